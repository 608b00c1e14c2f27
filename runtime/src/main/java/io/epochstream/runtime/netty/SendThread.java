package io.epochstream.runtime.netty;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes the system calls for one loop's {@link SharedSocket}s, with CPU time that the node's other
 * threads leave. The queue is short, so the loop sends whatever this thread has no time for. The
 * thread starts with the first send. See journal/send-thread.md.
 */
final class SendThread implements AutoCloseable {
  /** About 3 ms of system calls. */
  static final int MAX_QUEUED_SOCKETS = 256;

  /** The sends of this interval share a wake-up, which the loop does not pay for. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int MAX_EMPTY_POLLS = 50;

  /** A longer send has waited for a CPU. */
  private static final long MAX_COUNTED_SEND_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  /** Lock-free, because the loop must not wait for a thread of low priority. */
  private final Queue<SharedSocket> queue = new ConcurrentLinkedQueue<>();

  private final AtomicLong removedCount = new AtomicLong();
  private final AtomicLong busyNanos = new AtomicLong();
  private volatile boolean waitsForUnpark;
  private volatile boolean closed;

  // Owned by the loop.
  private long addedCount;
  private @Nullable Thread thread;

  /** Must be called on the loop. */
  boolean isQueueFull() {
    return addedCount - removedCount.get() >= MAX_QUEUED_SOCKETS;
  }

  /** Must be called on the loop, while the queue is not full. */
  void queueSocket(SharedSocket socket) {
    addedCount++;
    queue.add(socket);
    if (thread == null) {
      thread =
          new DefaultThreadFactory("send", /* daemon= */ true).newThread(this::sendUntilClosed);
      thread.start();
    } else if (waitsForUnpark) {
      waitsForUnpark = false;
      LockSupport.unpark(thread);
    }
  }

  /** Returns the total time of the sends. Thread-safe. */
  long getBusyNanos() {
    return busyNanos.get();
  }

  private void sendUntilClosed() {
    ByteBuffer buffer = ByteBuffer.allocateDirect(SharedSocket.MAX_QUEUED_BYTES);
    int emptyPollCount = 0;
    while (!closed) {
      emptyPollCount = drainQueue(buffer) ? 0 : emptyPollCount + 1;
      if (emptyPollCount < MAX_EMPTY_POLLS) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        continue;
      }
      emptyPollCount = 0;
      waitsForUnpark = true;
      if (queue.isEmpty() && !closed) {
        LockSupport.park();
      }
      waitsForUnpark = false;
    }
  }

  /** Returns false if the queue was empty. */
  private boolean drainQueue(ByteBuffer buffer) {
    boolean foundSocket = false;
    for (SharedSocket socket = queue.poll(); socket != null; socket = queue.poll()) {
      removedCount.lazySet(removedCount.get() + 1);
      long startNanos = System.nanoTime();
      socket.sendQueuedBytes(buffer);
      busyNanos.lazySet(
          busyNanos.get() + Math.min(System.nanoTime() - startNanos, MAX_COUNTED_SEND_NANOS));
      foundSocket = true;
    }
    return foundSocket;
  }

  /** Must be called on the loop. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
