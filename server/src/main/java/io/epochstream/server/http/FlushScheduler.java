package io.epochstream.server.http;

import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the event streams of one loop write to their sockets, which costs far more than
 * encoding an event.
 *
 * <p>Each stream is flushed once, after the loop has handled its current batch of input.
 * Provisional events may wait longer, so that several share a write. Their delay is 0 on a lightly
 * loaded loop, and grows with the loop's rate of provisional events.
 */
final class FlushScheduler {
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** At one write per event, these rates take about 3% and 15% of a core. */
  private static final double MIN_DELAYED_EVENTS_PER_SECOND = 2_000;

  private static final double FULLY_DELAYED_EVENTS_PER_SECOND = 10_000;
  private static final long MIN_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record DelayedFlush(SseWriter writer, long requestedAtNanos) {}

  private final EventLoop loop;
  private final long maxDelayNanos;
  private final ArrayDeque<SseWriter> immediateFlushes = new ArrayDeque<>();

  /** Each has its own deadline: flushing all on one tick would stall commits behind the burst. */
  private final ArrayDeque<DelayedFlush> delayedFlushes = new ArrayDeque<>();

  private long windowStartNanos;
  private long windowEventCount;
  private long delayNanos;

  FlushScheduler(EventLoop loop, Duration maxDelay) {
    this.loop = loop;
    this.maxDelayNanos = maxDelay.toNanos();
    this.windowStartNanos = loop.nanoTime();
  }

  /**
   * Counts a provisional event, and returns whether to delay it.
   *
   * @param gapNanos the time since its connection's previous one. After a long gap no second event
   *     is likely to join it, and a delay would save nothing.
   */
  boolean shouldDelayProvisionalEvent(long nowNanos, long gapNanos) {
    windowEventCount++;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= RATE_WINDOW_NANOS) {
      double load =
          (windowEventCount * 1e9 / elapsedNanos - MIN_DELAYED_EVENTS_PER_SECOND)
              / (FULLY_DELAYED_EVENTS_PER_SECOND - MIN_DELAYED_EVENTS_PER_SECOND);
      delayNanos = (long) (maxDelayNanos * Math.max(0, Math.min(1, load)));
      windowStartNanos += elapsedNanos;
      windowEventCount = 0;
    }
    return gapNanos < 2 * delayNanos;
  }

  void scheduleImmediateFlush(SseWriter writer) {
    if (immediateFlushes.isEmpty()) {
      loop.execute(this::runImmediateFlushes);
    }
    immediateFlushes.add(writer);
  }

  void scheduleDelayedFlush(SseWriter writer) {
    if (delayedFlushes.isEmpty()) {
      loop.schedule(delayNanos, this::runDelayedFlushes);
    }
    delayedFlushes.add(new DelayedFlush(writer, loop.nanoTime()));
  }

  private void runImmediateFlushes() {
    while (!immediateFlushes.isEmpty()) {
      immediateFlushes.remove().onImmediateFlush();
    }
  }

  private void runDelayedFlushes() {
    long nowNanos = loop.nanoTime();
    while (!delayedFlushes.isEmpty()) {
      long remainingNanos = delayedFlushes.element().requestedAtNanos() + delayNanos - nowNanos;
      if (remainingNanos > 0) {
        loop.schedule(Math.max(remainingNanos, MIN_TIMER_NANOS), this::runDelayedFlushes);
        return;
      }
      delayedFlushes.remove().writer().onDelayedFlush();
    }
  }
}
