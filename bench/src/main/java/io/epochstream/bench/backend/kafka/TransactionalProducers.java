package io.epochstream.bench.backend.kafka;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Producer;

/**
 * A pool with one producer per running attempt. Fencing would need one per stream, but each
 * producer has a thread and up to four sockets. Thread-safe.
 */
final class TransactionalProducers {
  private static final int MAX_PRODUCER_COUNT = 2000;

  /** The preload asks for thousands of producers at once, although few suffice. */
  private static final int MAX_CONCURRENT_CREATIONS = 16;

  private final Executor executor;
  private final Supplier<Producer<byte[], byte[]>> factory;
  private final Queue<Producer<byte[], byte[]>> idleProducers = new ArrayDeque<>();
  private final Queue<Consumer<Producer<byte[], byte[]>>> waiters = new ArrayDeque<>();
  private int producerCount;
  private int creationCount;

  /** {@code executor} runs the blocking calls, and must not limit its threads. */
  TransactionalProducers(Executor executor, Supplier<Producer<byte[], byte[]>> factory) {
    this.executor = executor;
    this.factory = factory;
  }

  /** Passes a producer to {@code waiter}, on any thread. */
  synchronized void acquireProducer(Consumer<Producer<byte[], byte[]>> waiter) {
    waiters.add(waiter);
    serveWaiters();
  }

  /** Runs the blocking {@code endTransaction}, then returns {@code producer} to the pool. */
  void releaseProducer(
      Producer<byte[], byte[]> producer, Consumer<Producer<byte[], byte[]>> endTransaction) {
    executor.execute(
        () -> {
          endTransaction.accept(producer);
          addIdleProducer(producer);
        });
  }

  private synchronized void addIdleProducer(Producer<byte[], byte[]> producer) {
    idleProducers.add(producer);
    serveWaiters();
  }

  private void serveWaiters() {
    while (!waiters.isEmpty() && !idleProducers.isEmpty()) {
      waiters.remove().accept(idleProducers.remove());
    }
    if (creationCount < Math.min(waiters.size(), MAX_CONCURRENT_CREATIONS)
        && producerCount < MAX_PRODUCER_COUNT) {
      producerCount++;
      creationCount++;
      executor.execute(this::createProducer);
    }
  }

  private void createProducer() {
    Producer<byte[], byte[]> producer = factory.get();
    producer.initTransactions();
    synchronized (this) {
      creationCount--;
      addIdleProducer(producer);
    }
  }
}
