package io.epochstream.server.session;

import com.google.common.primitives.Longs;

/**
 * Adapts how long clients collect the records of an attempt into one append. Each command costs all
 * replicas the same cache misses, however many records it has, so larger appends raise a node's
 * capacity. They also delay acknowledgements and provisional records, but no outcome. The window
 * therefore opens only on a loop that would otherwise queue. See journal/merge-window.md.
 */
final class MergeWindow {
  private static final int MAX_WINDOW_MS = 200;
  private static final int GROWTH_STEP_MS = 8;
  private static final int SLOW_DECAY_STEP_MS = 1;

  /** A mean response time that shows queueing, on a loop with many appends. */
  private static final int SLOW_RESPONSE_MS = 25;

  /** Below this share of the target rate, appends are too few to cause slow responses. */
  private static final double MIN_LOAD_SHARE = 0.15;

  /** The window shrinks below this share of the target rate. */
  private static final double HYSTERESIS = 0.7;

  /** The window grows above this rate, at which appends take about a third of a core per node. */
  private int targetAppendsPerSecond = 80_000;

  private long windowMs;
  private long appendCount;

  void setTargetAppendRate(int appendsPerSecond) {
    targetAppendsPerSecond = appendsPerSecond;
  }

  void countAppend() {
    appendCount++;
  }

  /**
   * Returns the new window.
   *
   * @param intervalCount the number of update intervals in {@code elapsedNanos}
   * @param responseMs the mean time that a commit spent on the node since the previous call
   */
  int updateWindowMs(long elapsedNanos, long intervalCount, long responseMs) {
    double load = appendCount * 1e9 / elapsedNanos / targetAppendsPerSecond;
    appendCount = 0;
    if (load < MIN_LOAD_SHARE) {
      windowMs -= GROWTH_STEP_MS * intervalCount;
    } else if (load > 1 || responseMs > SLOW_RESPONSE_MS) {
      windowMs += GROWTH_STEP_MS;
    } else if (load < HYSTERESIS) {
      windowMs -= SLOW_DECAY_STEP_MS * intervalCount;
    }
    windowMs = Longs.constrainToRange(windowMs, 0, MAX_WINDOW_MS);
    return (int) windowMs;
  }
}
