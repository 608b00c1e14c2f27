package io.epochstream.gateway.http.sse;

import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.DeferrableWork;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.LoadMeter;

/** How long one loop holds a provisional event, so that later ones share its socket write. */
final class ProvisionalDelay {
  private final CpuPressure pressure;
  private final LoadMeter events;

  ProvisionalDelay(CpuPressure pressure, long nowNanos) {
    this.pressure = pressure;
    events = new LoadMeter(nowNanos);
  }

  /**
   * Counts an event and returns its delay, which is 0 on a lightly loaded loop and grows with the
   * loop's rate of events and the CPU pressure.
   *
   * @param gapNanos the time since its connection's previous one. After a long gap no second event
   *     is likely to join it, and a delay would save nothing.
   * @param held whether the previous event is still being delayed
   */
  long computeDelayNanos(long nowNanos, long gapNanos, boolean held) {
    events.addEvents(1);
    long delayNanos =
        (long)
            Math.max(
                DelayBudget.EVENT_HOLD_NANOS * events.getDelayShare(nowNanos),
                DelayBudget.SATURATED_EVENT_HOLD_NANOS
                    * pressure.getDeferralShare(DeferrableWork.PROVISIONAL_EVENTS, nowNanos));
    if (!held) {
      return gapNanos < delayNanos * 3 / 2 ? delayNanos : 0;
    }
    // The earlier event's deadline still applies, and leaves time for a third event only after a
    // short gap.
    return gapNanos < delayNanos / 2 ? delayNanos : 0;
  }
}
