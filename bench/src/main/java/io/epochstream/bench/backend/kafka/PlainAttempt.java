package io.epochstream.bench.backend.kafka;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** An attempt on its partition's shared producer. Open and prepare send nothing. */
final class PlainAttempt extends KafkaAttempt {
  private final PartitionWriter writer;

  PlainAttempt(EventLoop loop, KafkaStream stream, Epoch epoch, PartitionWriter writer) {
    super(loop, stream, epoch);
    this.writer = writer;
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
  void sendMessage(ProducerRecord<byte[], byte[]> message, @Nullable Runnable onAcknowledged) {
    writer.sendMessage(message, onAcknowledged);
  }
}
