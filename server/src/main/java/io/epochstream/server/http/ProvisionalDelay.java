package io.epochstream.server.http;

import java.util.concurrent.TimeUnit;

/** How long one loop holds a provisional event, so that later ones share its socket write. */
final class ProvisionalDelay {

  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** At one write per event, these rates take about 1% and 15% of a core. */
  private static final double MIN_DELAYED_EVENTS_PER_SECOND = 500;

  private static final double FULLY_DELAYED_EVENTS_PER_SECOND = 10_000;

  private final long maxDelayNanos;
  private long windowStartNanos;
  private long windowEventCount;
  private long delayNanos;

  ProvisionalDelay(long maxDelayNanos, long nowNanos) {
    this.maxDelayNanos = maxDelayNanos;
    this.windowStartNanos = nowNanos;
  }

  /**
   * Counts an event and returns its delay, which is 0 on a lightly loaded loop and grows with the
   * loop's rate of events.
   *
   * @param gapNanos the time since its connection's previous one. After a long gap no second event
   *     is likely to join it, and a delay would save nothing.
   * @param held whether the previous event is still being delayed
   */
  long computeDelayNanos(long nowNanos, long gapNanos, boolean held) {

    windowEventCount++;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= RATE_WINDOW_NANOS) {
      double load =
          (windowEventCount * 1e9 / elapsedNanos - MIN_DELAYED_EVENTS_PER_SECOND)
              / (FULLY_DELAYED_EVENTS_PER_SECOND - MIN_DELAYED_EVENTS_PER_SECOND);
      delayNanos = (long) (maxDelayNanos * Math.max(0, Math.min(1, load)));
      windowStartNanos = nowNanos;
      windowEventCount = 0;
    }
    if (!held) {
      return gapNanos < delayNanos * 3 / 2 ? delayNanos : 0;
    }
    // The earlier event's deadline still applies, and leaves time for a third event only after a
    // short gap.
    return gapNanos < delayNanos / 2 ? delayNanos : 0;
  }
}
