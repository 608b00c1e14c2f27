package io.epochstream.shard.overload;

import io.epochstream.runtime.EventLoop;
import java.util.List;

/**
 * Decides how much latency of provisional events and acknowledgements an I/O loop gives up for CPU,
 * so that commits stay fast while the node lacks capacity, as after the loss of a peer. See
 * journal/saturation.md. Owned by that loop.
 *
 * <p>The <em>level</em> rises while a monitored loop has no idle time, and falls once all have
 * some. The signal is busy time rather than response time, because a slow disk or peer is not cured
 * by batching.
 */
public final class SaturationMonitor {
  static final long WINDOW_NANOS = 100_000_000;

  private static final double SATURATED_UTILIZATION = 0.96;
  private static final double RELAXED_UTILIZATION = 0.88;

  /** The level has no effect up to here, so that a burst or a pause changes no delay. */
  private static final int TOLERATED_LEVEL = 2;

  /** Up to here only events are held. That acts at once, and their limit has more margin. */
  private static final int EVENTS_ONLY_LEVEL = 4;

  private static final int MAX_LEVEL = 10;

  private final List<EventLoop> loops;
  private final long[] windowStartBusyNanos;
  private long windowStartNanos;
  private int level;

  /** {@code loops} are those whose work the longer delays reduce. */
  public SaturationMonitor(List<EventLoop> loops, long nowNanos) {
    this.loops = List.copyOf(loops);
    windowStartBusyNanos = loops.stream().mapToLong(EventLoop::getBusyNanos).toArray();
    windowStartNanos = nowNanos;
  }

  /** Returns the share, from 0 to 1, of the longest event hold that applies. */
  public double getEventDelayShare(long nowNanos) {
    return computeShareAbove(TOLERATED_LEVEL, nowNanos);
  }

  /** Returns the share, from 0 to 1, of the longest linger and merge window that applies. */
  public double getAppendDelayShare(long nowNanos) {
    return computeShareAbove(EVENTS_ONLY_LEVEL, nowNanos);
  }

  private double computeShareAbove(int baseLevel, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      updateLevel(nowNanos - windowStartNanos);
      windowStartNanos = nowNanos;
    }
    return (double) Math.max(0, level - baseLevel) / (MAX_LEVEL - baseLevel);
  }

  private void updateLevel(long elapsedNanos) {
    double utilization = 0;
    for (int i = 0; i < loops.size(); i++) {
      long busyNanos = loops.get(i).getBusyNanos();
      utilization =
          Math.max(utilization, (double) (busyNanos - windowStartBusyNanos[i]) / elapsedNanos);
      windowStartBusyNanos[i] = busyNanos;
    }
    if (utilization > SATURATED_UTILIZATION) {
      level = Math.min(MAX_LEVEL, level + 1);
    } else if (utilization < RELAXED_UTILIZATION) {
      level = (int) Math.max(0, level - elapsedNanos / WINDOW_NANOS);
    }
  }
}
