package io.epochstream.bench.backend.kafka;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** An attempt as one transaction, which holds its records and, from prepare on, its marker. */
final class TransactionalAttempt extends KafkaAttempt {
  private final TransactionalProducers producers;
  private final List<Consumer<Producer<byte[], byte[]>>> waitingActions = new ArrayList<>();
  private @Nullable Producer<byte[], byte[]> producer;
  private @Nullable Response committed;

  TransactionalAttempt(
      EventLoop loop, KafkaStream stream, Epoch epoch, TransactionalProducers producers) {
    super(loop, stream, epoch);
    this.producers = producers;
    producers.acquireProducer(acquired -> loop.execute(() -> beginTransaction(acquired)));
  }

  private void beginTransaction(Producer<byte[], byte[]> acquired) {
    producer = acquired;
    acquired.beginTransaction();
    waitingActions.forEach(action -> action.accept(acquired));
    waitingActions.clear();
  }

  @Override
  void prepareAttempt(Runnable onPrepared) {
    sendMarker(
        response -> {
          committed = response;
          onPrepared.run();
        });
  }

  @Override
  void commitAttempt(Consumer<Response> callback) {
    Response response = requireNonNull(committed);
    producers.releaseProducer(
        requireNonNull(producer),
        acquired -> {
          acquired.commitTransaction();
          loop.execute(() -> callback.accept(response));
        });
  }

  @Override
  void cancelAttempt() {
    releaseOffsets();
    useProducer(acquired -> producers.releaseProducer(acquired, Producer::abortTransaction));
  }

  @Override
  void sendMessage(ProducerRecord<byte[], byte[]> message, @Nullable Runnable onAcknowledged) {
    useProducer(
        acquired -> acquired.send(message, KafkaClients.createCallback(loop, onAcknowledged)));
  }

  private void useProducer(Consumer<Producer<byte[], byte[]>> action) {
    if (producer == null) {
      waitingActions.add(action);
    } else {
      action.accept(producer);
    }
  }
}
