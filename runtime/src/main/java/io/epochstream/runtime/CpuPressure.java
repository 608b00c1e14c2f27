package io.epochstream.runtime;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * The one signal by which all threads of a node defer {@link DeferrableWork} while the node lacks
 * CPU, so that commits stay fast. See journal/order-of-priority.md. Thread-safe.
 *
 * <p>The <em>level</em> rises while a monitored loop has no idle time, faster if its tasks also
 * wait, and falls once all loops have some. Busy time includes the wait for a CPU, so the level
 * also reflects other threads and processes. Response time is not used, because deferring work does
 * not cure a slow disk or peer. The level is updated by its readers, so an idle node pays nothing.
 */
public final class CpuPressure {
  static final int MAX_LEVEL = 10;

  private static final long WINDOW_NANOS = 100_000_000;
  private static final double SATURATED_UTILIZATION = 0.96;
  private static final double RELAXED_UTILIZATION = 0.88;

  /** A commit passes through loops about ten times, so this task delay costs it 100 ms. */
  private static final long LATE_TASK_NANOS = 10_000_000;

  private static final int LATE_LEVEL_STEP = 3;
  private static final long OVERLOADED_TASK_NANOS = 75_000_000;

  private final List<MonitoredLoop> loops = new ArrayList<>();
  private volatile DoubleSupplier congestionSource = () -> 0;
  private volatile long windowStartNanos;
  private volatile int level;
  private volatile long taskDelayNanos;

  public CpuPressure(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /**
   * Sets a thread-safe source, from 0 to 1, of the queueing of this machine's packets. The CPU that
   * carries them can saturate while the loops are idle, so it counts as a level for the work that
   * saves packets.
   */
  public void setCongestionSource(DoubleSupplier source) {
    congestionSource = source;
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
    double congestionLevel = work.savesPackets() ? MAX_LEVEL * congestionSource.getAsDouble() : 0;
    return Doubles.constrainToRange(
        (Math.max(getLevel(nowNanos), congestionLevel) - work.startLevel)
            / (work.fullLevel - work.startLevel),
        0,
        1);
  }

  /**
   * Returns whether a loop is far behind although all {@link DeferrableWork} is fully deferred. The
   * writes themselves then exceed the capacity.
   */
  public boolean isOverloaded(long nowNanos) {
    return getLevel(nowNanos) == MAX_LEVEL && taskDelayNanos > OVERLOADED_TASK_NANOS;
  }

  public int getLevel(long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      updateLevel(nowNanos);
    }
    return level;
  }

  private synchronized void updateLevel(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    windowStartNanos = nowNanos;
    double utilization = 0;
    long delayNanos = 0;
    for (MonitoredLoop loop : loops) {
      utilization = Math.max(utilization, (double) loop.pollBusyNanos() / elapsedNanos);
      delayNanos = Math.max(delayNanos, loop.pollTaskDelayNanos(nowNanos));
    }
    // A loop reports its busy time only at the end of a poll.
    utilization = Math.max(utilization, (double) delayNanos / elapsedNanos);
    taskDelayNanos = delayNanos;
    int previousLevel = level;
    if (utilization < RELAXED_UTILIZATION) {
      level = (int) Math.max(0, previousLevel - elapsedNanos / WINDOW_NANOS);
    } else if (delayNanos > LATE_TASK_NANOS) {
      level = Math.min(MAX_LEVEL, previousLevel + LATE_LEVEL_STEP);
    } else if (utilization > SATURATED_UTILIZATION) {
      level = Math.min(MAX_LEVEL, previousLevel + 1);
    }
    if (level > 0) {
      loops.forEach(loop -> loop.startProbe(nowNanos));
    }
  }

  /** Guarded by the lock of its {@link CpuPressure}, except for the volatile field. */
  private static final class MonitoredLoop {
    private static final long PENDING = -1;

    private final EventLoop loop;
    private long busyNanos;
    private long probeStartNanos;
    private volatile long probeDelayNanos;

    MonitoredLoop(EventLoop loop) {
      this.loop = loop;
      busyNanos = loop.getBusyNanos();
    }

    /** Returns the busy time since the previous call. */
    long pollBusyNanos() {
      long previousNanos = busyNanos;
      busyNanos = loop.getBusyNanos();
      return busyNanos - previousNanos;
    }

    /**
     * Returns how long the probe has waited, if that began or continued since the previous call.
     */
    long pollTaskDelayNanos(long nowNanos) {
      long delayNanos = probeDelayNanos;
      if (delayNanos == PENDING) {
        return nowNanos - probeStartNanos;
      }
      probeDelayNanos = 0;
      return delayNanos;
    }

    /** The probe also waits for a poll, which on a busy loop can take longer than its tasks. */
    void startProbe(long nowNanos) {
      if (probeDelayNanos != PENDING) {
        probeStartNanos = nowNanos;
        probeDelayNanos = PENDING;
        loop.execute(
            () ->
                loop.executeAfterPoll(
                    () -> probeDelayNanos = Math.max(0, loop.nanoTime() - nowNanos)));
      }
    }
  }
}
