package io.epochstream.server.http;

import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the event streams of one loop write to their sockets, which costs far more than
 * encoding an event. See journal/sse-write-coalescing.md.
 *
 * <p>Writes start after the loop has handled its current batch of input, and yield to new input
 * every millisecond. Events that arrive while a writer is queued share its write, so an overloaded
 * loop makes fewer and larger writes.
 */
final class FlushScheduler {
  /** The queues, which are served in a weighted round robin. */
  enum Priority {
    /** Commits, withdrawals, end markers and the start of a response. */
    URGENT(32),
    PROVISIONAL(16),
    /** Events with very many readers, the remainder of large output, and keep-alives. */
    BULK(4);

    private final int writesPerRound;

    Priority(int writesPerRound) {
      this.writesPerRound = writesPerRound;
    }
  }

  /** The most content bytes of one socket write. */
  static final int MAX_WRITE_BYTES = 64 << 10;

  private static final int CHUNK_FRAMING_BYTES = 16;
  private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A delayed write may start this much early, to share a wake-up. */
  private static final long TIMER_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private record DelayedFlush(SseWriter writer, Priority priority, long deadlineNanos) {}

  private final EventLoop loop;
  private final ProvisionalDelay delay;
  private final CoarseTimers keepAliveTimers;
  private final ByteBuffer writeBuffer =
      ByteBuffer.allocateDirect(MAX_WRITE_BYTES + CHUNK_FRAMING_BYTES);
  private final Map<Priority, ArrayDeque<SseWriter>> queues = new EnumMap<>(Priority.class);

  /** Each has its own deadline, which spreads the writes over time. */
  private final ArrayDeque<DelayedFlush> delayedFlushes = new ArrayDeque<>();

  private int queuedCount;
  private boolean sliceScheduled;

  FlushScheduler(EventLoop loop, Duration maxDelay) {
    this.loop = loop;
    this.delay = new ProvisionalDelay(maxDelay.toNanos(), loop.nanoTime());
    this.keepAliveTimers = new CoarseTimers(loop);
    for (Priority priority : Priority.values()) {
      queues.put(priority, new ArrayDeque<>());
    }
  }

  ProvisionalDelay getProvisionalDelay() {
    return delay;
  }

  CoarseTimers getKeepAliveTimers() {
    return keepAliveTimers;
  }

  /** Returns the loop's empty buffer for one socket write. */
  ByteBuffer getWriteBuffer() {
    return writeBuffer.clear();
  }

  void scheduleFlush(SseWriter writer, Priority priority) {
    requireNonNull(queues.get(priority)).add(writer);
    queuedCount++;
    if (!sliceScheduled) {
      sliceScheduled = true;
      loop.execute(this::runTimeSlice);
    }
  }

  void scheduleDelayedFlush(SseWriter writer, Priority priority, long deadlineNanos) {
    if (delayedFlushes.isEmpty()) {
      loop.schedule(deadlineNanos - loop.nanoTime(), this::endDelays);
    }
    delayedFlushes.add(new DelayedFlush(writer, priority, deadlineNanos));
  }

  private void runTimeSlice() {
    long startNanos = loop.nanoTime();
    for (long nowNanos = startNanos; queuedCount > 0; nowNanos = loop.nanoTime()) {
      if (nowNanos - startNanos >= TIME_SLICE_NANOS) {
        // Unlike a task, a timer lets the loop poll its sockets first.
        loop.schedule(0, this::runTimeSlice);
        return;
      }
      runRound(nowNanos);
    }
    sliceScheduled = false;
  }

  private void runRound(long nowNanos) {
    queues.forEach(
        (priority, queue) -> {
          for (int i = 0; i < priority.writesPerRound && !queue.isEmpty(); i++) {
            queuedCount--;
            queue.remove().onFlushDue(priority, nowNanos);
          }
        });
  }

  private void endDelays() {
    long nowNanos = loop.nanoTime();
    while (!delayedFlushes.isEmpty()) {
      DelayedFlush next = delayedFlushes.element();
      long remainingNanos = next.deadlineNanos() - nowNanos;
      if (remainingNanos > TIMER_SLACK_NANOS) {
        loop.schedule(remainingNanos, this::endDelays);
        return;
      }
      delayedFlushes.remove();
      next.writer().onDelayEnded(next.priority());
    }
  }
}
