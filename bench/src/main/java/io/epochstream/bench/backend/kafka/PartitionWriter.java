package io.epochstream.bench.backend.kafka;

import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Carries one event loop's messages to the thread of a partition's producer, and their
 * acknowledgements back, in batches. Event loops that call a shared producer themselves wait for
 * its lock, which counts as generator lag. The workers' buffer budgets bound the queue.
 */
final class PartitionWriter {
  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final SharedProducer shared;
  private List<ProducerRecord<byte[], byte[]>> messages = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();

  /** The producer of one partition, with the single thread that calls it. */
  record SharedProducer(Producer<byte[], byte[]> producer, Executor thread) {}

  PartitionWriter(EventLoop loop, SharedProducer shared) {
    this.loop = loop;
    this.shared = shared;
  }

  void sendMessage(ProducerRecord<byte[], byte[]> message, @Nullable Runnable onAcknowledged) {
    if (messages.isEmpty()) {
      loop.schedule(BATCH_DELAY_NANOS, this::flushMessages);
    }
    messages.add(message);
    if (onAcknowledged != null) {
      callbacks.add(onAcknowledged);
    }
  }

  /** A partition acknowledges in order, so the last message stands for the batch. */
  private void flushMessages() {
    List<ProducerRecord<byte[], byte[]>> batch = messages;
    List<Runnable> batchCallbacks = callbacks;
    messages = new ArrayList<>();
    callbacks = new ArrayList<>();
    Callback errorCallback = KafkaClients.createCallback(loop, null);
    Callback lastCallback =
        KafkaClients.createCallback(loop, () -> batchCallbacks.forEach(Runnable::run));
    shared
        .thread()
        .execute(
            () -> {
              for (int i = 0; i < batch.size(); i++) {
                shared
                    .producer()
                    .send(batch.get(i), i == batch.size() - 1 ? lastCallback : errorCallback);
              }
            });
  }
}
