package io.epochstream.replication.balance;

/**
 * Measures for how long a node has been a current follower with spare CPU. After a start, a pause
 * or a partition it first catches up, writes its backlog, compiles and accepts returning readers.
 */
final class WarmUpMeter {
  /** A cold sample cancels this many warm ones, so that a brief lag does not restart the count. */
  private static final int COLD_WEIGHT = 3;

  private static final long MIN_PAUSE_NANOS = 1_000_000_000L;

  private final long windowNanos;
  private final long maxNanos;
  private long warmNanos;

  WarmUpMeter(long windowNanos, long maxNanos) {
    this.windowNanos = windowNanos;
    this.maxNanos = maxNanos;
  }

  void recordSample(long elapsedNanos, boolean isWarm) {
    if (elapsedNanos > Math.min(windowNanos, MIN_PAUSE_NANOS)) {
      // The loop was paused, which makes its utilization look low for one more window.
      warmNanos = -windowNanos;
    } else if (isWarm || warmNanos < 0) {
      warmNanos = Math.min(maxNanos, warmNanos + elapsedNanos);
    } else {
      warmNanos = Math.max(0, warmNanos - COLD_WEIGHT * elapsedNanos);
    }
  }

  void restart() {
    warmNanos = Math.min(warmNanos, 0);
  }

  long getWarmNanos() {
    return warmNanos;
  }
}
