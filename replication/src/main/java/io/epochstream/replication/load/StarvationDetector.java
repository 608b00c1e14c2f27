package io.epochstream.replication.load;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Evaluates the shard loop's {@link CpuTimes} over a sliding window. Owned by that loop. */
public final class StarvationDetector {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long CONTENTION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A loop that works or waits for a CPU for this share of the time does not keep up. */
  private static final double MIN_SATURATED_SHARE = 0.85;

  /** The second window gives equally contended peers the time to report that. */
  private static final int MIN_BACKLOGGED_WINDOWS = 2;

  private record Sample(CpuTimes times, long busyNanos) {}

  private final Queue<Sample> samples = new ArrayDeque<>();
  private volatile Supplier<CpuTimes> source = () -> CpuTimes.UNKNOWN;
  private long lastSampleNanos;
  private long lastContentionNanos;
  private long lastStarvationNanos;
  private boolean contended;
  private boolean recentlyStarved;
  private boolean starved;
  private int backloggedWindowCount;

  public void setSource(Supplier<CpuTimes> threadSafeSource) {
    source = threadSafeSource;
  }

  /** May be called on any thread. */
  public CpuTimes readTimes() {
    return source.get();
  }

  /** {@code busyNanos} is the total time for which the shard loop has had work. */
  public void sampleIfDue(long nowNanos, long busyNanos) {
    if (!samples.isEmpty() && nowNanos - lastSampleNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    contended &= nowNanos - lastContentionNanos < CONTENTION_LIFETIME_NANOS;
    recentlyStarved &= nowNanos - lastStarvationNanos < CONTENTION_LIFETIME_NANOS;
    Sample sample = new Sample(readTimes(), busyNanos);
    if (sample.times.equals(CpuTimes.UNKNOWN)) {
      starved = false;
      backloggedWindowCount = 0;
      return;
    }
    while (!samples.isEmpty()
        && sample.times.timeNanos() - samples.element().times.timeNanos() >= WINDOW_NANOS) {
      evaluateWindow(samples.remove(), sample, nowNanos);
    }
    samples.add(sample);
    lastSampleNanos = nowNanos;
  }

  private void evaluateWindow(Sample start, Sample end, long nowNanos) {
    starved = end.times.isStarvedSince(start.times);
    if (starved) {
      recentlyStarved = true;
      lastStarvationNanos = nowNanos;
    }
    if (end.times.isContendedSince(start.times)) {
      contended = true;
      lastContentionNanos = nowNanos;
    }
    // The busy time omits the wait after a wake-up, and the wait omits the work.
    long activeNanos =
        Math.max(
            end.busyNanos - start.busyNanos,
            end.times.runQueueNanos() - start.times.runQueueNanos());
    boolean saturated =
        activeNanos >= MIN_SATURATED_SHARE * (end.times.timeNanos() - start.times.timeNanos());
    backloggedWindowCount =
        starved && saturated ? Math.min(MIN_BACKLOGGED_WINDOWS, backloggedWindowCount + 1) : 0;
  }

  /** See {@link CpuTimes#isStarvedSince}. */
  public boolean isStarved() {
    return starved;
  }

  public boolean wasRecentlyStarved() {
    return recentlyStarved;
  }

  /** Returns whether the loop is starved and has no idle time, so that its queues grow. */
  public boolean isBacklogged() {
    return backloggedWindowCount == MIN_BACKLOGGED_WINDOWS;
  }

  /** Returns whether other processes have delayed the loop in the last seconds. */
  public boolean isContended() {
    return contended;
  }
}
