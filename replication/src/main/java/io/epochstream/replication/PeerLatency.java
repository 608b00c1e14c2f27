package io.epochstream.replication;

import java.util.Arrays;

/**
 * The highest latencies to one peer in the latest intervals of the {@link SlowNodeDetector}. They
 * exclude the link's usual round trip, so a distant peer is not a slow one.
 */
final class PeerLatency {
  /** The delay of an interval without samples. */
  static final long UNKNOWN = -1;

  /** Covers the slowest heartbeat. */
  private static final int INTERVAL_COUNT = 5;

  /** The growth of the lowest round trip per interval, by which it follows a longer route. */
  private static final long BASELINE_DRIFT_NANOS = 20_000;

  /** Samples that include the same steps, and so are comparable between peers. */
  static final class Series {
    private final long[] delaysNanos = new long[INTERVAL_COUNT];
    private long runningMaxNanos = UNKNOWN;

    Series() {
      Arrays.fill(delaysNanos, UNKNOWN);
    }

    long getLatestDelayNanos() {
      return delaysNanos[0];
    }

    long getMaxDelayNanos() {
      return Arrays.stream(delaysNanos).max().orElseThrow();
    }

    void recordSample(long nanos) {
      runningMaxNanos = Math.max(runningMaxNanos, nanos);
    }

    void finishInterval(long usualNanos) {
      System.arraycopy(delaysNanos, 0, delaysNanos, 1, INTERVAL_COUNT - 1);
      delaysNanos[0] =
          runningMaxNanos == UNKNOWN ? UNKNOWN : Math.max(0, runningMaxNanos - usualNanos);
      runningMaxNanos = UNKNOWN;
    }
  }

  private final Series roundTrips = new Series();
  private final Series appends = new Series();
  private long baselineNanos = UNKNOWN;

  /** Returns the delays in the network and in both shard loops. */
  Series getRoundTrips() {
    return roundTrips;
  }

  /** Returns the delays that also include the peer's disk. */
  Series getAppends() {
    return appends;
  }

  void recordRoundTrip(long nanos) {
    roundTrips.recordSample(nanos);
    if (baselineNanos == UNKNOWN || nanos < baselineNanos) {
      baselineNanos = Math.max(0, nanos);
    }
  }

  void recordAppend(long nanos) {
    appends.recordSample(nanos);
  }

  void finishInterval() {
    // A long path also varies more.
    long usualNanos = baselineNanos + baselineNanos / 4;
    roundTrips.finishInterval(usualNanos);
    appends.finishInterval(usualNanos);
    baselineNanos += baselineNanos == UNKNOWN ? 0 : BASELINE_DRIFT_NANOS;
  }
}
