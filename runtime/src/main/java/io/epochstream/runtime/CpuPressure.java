package io.epochstream.runtime;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;

/**
 * The one signal by which all threads of a node defer {@link DeferrableWork} while the node lacks
 * CPU, so that commits stay fast. See journal/saturation.md. Thread-safe.
 *
 * <p>The <em>level</em> rises while a monitored loop has no idle time, and falls once all have
 * some. Busy time includes the wait for a CPU, so the level also reflects other threads and
 * processes. Response time is not used, because deferring work does not cure a slow disk or peer.
 */
public final class CpuPressure {
  static final long WINDOW_NANOS = 100_000_000;
  static final int MAX_LEVEL = 10;

  private static final double SATURATED_UTILIZATION = 0.96;
  private static final double RELAXED_UTILIZATION = 0.88;

  private final List<MonitoredLoop> loops = new ArrayList<>();
  private volatile long windowStartNanos;
  private volatile int level;

  private static final class MonitoredLoop {
    final EventLoop loop;
    long windowStartBusyNanos;

    MonitoredLoop(EventLoop loop) {
      this.loop = loop;
      windowStartBusyNanos = loop.getBusyNanos();
    }
  }

  public CpuPressure(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Adds a loop through which commits pass. */
  public synchronized void monitorLoop(EventLoop loop) {
    loops.add(new MonitoredLoop(loop));
  }

  /**
   * Returns how far to defer {@code work}: 0 for no delay, and 1 for its longest delay or its
   * guaranteed minimum rate. Cheap enough for each event.
   */
  public double getDeferralShare(DeferrableWork work, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      updateLevel(nowNanos);
    }
    return Doubles.constrainToRange(
        (double) (level - work.startLevel) / (work.fullLevel - work.startLevel), 0, 1);
  }

  private synchronized void updateLevel(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    windowStartNanos = nowNanos;
    double utilization = 0;
    for (MonitoredLoop entry : loops) {
      long busyNanos = entry.loop.getBusyNanos();
      utilization =
          Math.max(utilization, (double) (busyNanos - entry.windowStartBusyNanos) / elapsedNanos);
      entry.windowStartBusyNanos = busyNanos;
    }
    int previousLevel = level;
    if (utilization > SATURATED_UTILIZATION) {
      level = Math.min(MAX_LEVEL, previousLevel + 1);
    } else if (utilization < RELAXED_UTILIZATION) {
      level = (int) Math.max(0, previousLevel - elapsedNanos / WINDOW_NANOS);
    }
  }
}
