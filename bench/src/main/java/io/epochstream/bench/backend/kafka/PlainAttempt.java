package io.epochstream.bench.backend.kafka;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;

/** An attempt on its partition's shared producer. Open and prepare send nothing. */
final class PlainAttempt extends KafkaAttempt {
  private final Producer<byte[], byte[]> producer;

  PlainAttempt(EventLoop loop, KafkaStream stream, Epoch epoch, Producer<byte[], byte[]> producer) {
    super(loop, stream, epoch);
    this.producer = producer;
  }

  @Override
  void prepareAttempt(Runnable onPrepared) {
    awaitAcknowledgements(onPrepared);
  }

  @Override
  void commitAttempt(Consumer<Response> callback) {
    sendMarker(callback);
  }

  /** The records stay in the topic, without a marker. */
  @Override
  void cancelAttempt() {}

  @Override
  void useProducer(Consumer<Producer<byte[], byte[]>> action) {
    action.accept(producer);
  }
}
