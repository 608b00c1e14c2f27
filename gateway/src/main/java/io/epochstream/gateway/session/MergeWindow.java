package io.epochstream.gateway.session;

import com.google.common.primitives.Longs;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.LoadMeter;

/**
 * Adapts how long clients collect the records of an attempt into one append. Each command costs all
 * replicas the same cache misses, however many records it has, so larger appends raise a node's
 * capacity. They also delay acknowledgements and provisional records, so the window opens only at a
 * rate that would otherwise take most of the node's CPU. See journal/merge-window.md.
 */
final class MergeWindow {
  private static final int MAX_WINDOW_MS = DelayBudget.MERGE_WINDOW_MS;

  /** The window for each multiple of the target rate by which the rate exceeds it. */
  private static final int WINDOW_MS_PER_EXCESS_LOAD = 100;

  private static final double LOAD_DECAY_PER_INTERVAL = 0.75;
  private static final int FAST_STEP_MS = 40;
  private static final int SLOW_STEP_MS = 2;

  /** A mean response time that shows queueing. */
  private static final int SLOW_RESPONSE_MS = 25;

  /** A node that is cold or short of CPUs may be overloaded at this share of the target rate. */
  private static final double MIN_OVERLOAD_SHARE = 0.6;

  private static final int OVERLOADED_RESPONSE_MS = 100;

  /** The rate of one-record appends on this loop above which the window opens. */
  private int targetAppendsPerSecond = SessionGroup.NODE_APPENDS_PER_SECOND;

  private long windowMs;
  private long recordCount;

  /**
   * The record rate as a multiple of the target. Smoothed, so that a short burst opens no window.
   */
  private double load;

  void setTargetAppendRate(int appendsPerSecond) {
    targetAppendsPerSecond = appendsPerSecond;
  }

  void countAppend(int appendRecordCount) {
    recordCount += LoadMeter.computeAppendWeight(appendRecordCount);
  }

  /**
   * Returns the new window.
   *
   * @param intervalCount the number of update intervals in {@code elapsedNanos}
   * @param responseMs the mean time that a commit spent on the node since the previous call
   */
  int updateWindowMs(long elapsedNanos, long intervalCount, long responseMs) {
    double latestLoad = recordCount * 1e9 / elapsedNanos / targetAppendsPerSecond;
    load =
        latestLoad
            + (load - latestLoad) * Math.pow(LOAD_DECAY_PER_INTERVAL, (double) intervalCount);
    recordCount = 0;
    if (load > MIN_OVERLOAD_SHARE && responseMs > OVERLOADED_RESPONSE_MS) {
      windowMs = MAX_WINDOW_MS;
      return MAX_WINDOW_MS;
    }
    long goalMs =
        load > 1 && responseMs > SLOW_RESPONSE_MS
            ? MAX_WINDOW_MS
            : Longs.constrainToRange(
                (long) (WINDOW_MS_PER_EXCESS_LOAD * (load - 1)), 0, MAX_WINDOW_MS);
    long maxDecreaseMs = intervalCount * (load > 1 ? SLOW_STEP_MS : FAST_STEP_MS);
    windowMs = Longs.constrainToRange(goalMs, windowMs - maxDecreaseMs, windowMs + FAST_STEP_MS);
    return (int) windowMs;
  }
}
