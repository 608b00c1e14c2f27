package io.epochstream.gateway.http;

import io.epochstream.runtime.DelayBudget;
import io.epochstream.shard.overload.SaturationMonitor;
import java.util.concurrent.TimeUnit;

/** How long one loop holds a provisional event, so that later ones share its socket write. */
final class ProvisionalDelay {
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** At one write per event, these rates take about 20% and 75% of a core. */
  private static final double MIN_DELAYED_EVENTS_PER_SECOND = 14_000;

  private static final double FULLY_DELAYED_EVENTS_PER_SECOND = 50_000;

  private final SaturationMonitor saturation;
  private long windowStartNanos;
  private long windowEventCount;
  private long delayNanos;

  ProvisionalDelay(SaturationMonitor saturation, long nowNanos) {
    this.saturation = saturation;
    this.windowStartNanos = nowNanos;
  }

  /**
   * Counts an event and returns its delay, which is 0 on a lightly loaded loop and grows with the
   * loop's rate of events and its saturation.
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
      delayNanos =
          (long)
              Math.max(
                  DelayBudget.EVENT_HOLD_NANOS * Math.min(1, load),
                  DelayBudget.SATURATED_EVENT_HOLD_NANOS * saturation.getEventDelayShare(nowNanos));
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
