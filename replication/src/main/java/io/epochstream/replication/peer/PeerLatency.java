package io.epochstream.replication.peer;

import java.util.Arrays;

/**
 * The highest latencies to one peer in the latest intervals of the {@link SlowNodeDetector}. They
 * exclude the link's usual round trip, so a distant peer is not a slow one.
 */
final class PeerLatency {
  /** The delay of an interval without samples. */
  static final long UNKNOWN = -1;

  /** Gives a second by default. */
  private static final int INTERVAL_COUNT = 5;

  /** The growth of the lowest round trip per interval, by which it follows a longer route. */
  private static final long BASELINE_DRIFT_NANOS = 20_000;

  /** A commit takes four round trips, so this much queueing uses up half of its steady limit. */
  private static final long MIN_QUEUED_NANOS = 3_000_000;

  /** The round trips of one interval, and those among them that waited in queues. */
  record RoundTripCounts(int total, int queued) {}

  /** Samples that include the same steps, and so are comparable between peers. */
  static final class Series {
    private final long[] delaysNanos = new long[INTERVAL_COUNT];
    private long runningMaxNanos = UNKNOWN;
    private long lastKnownNanos = UNKNOWN;

    Series() {
      Arrays.fill(delaysNanos, UNKNOWN);
    }

    long getLatestDelayNanos() {
      return delaysNanos[0];
    }

    long getMaxDelayNanos() {
      return Arrays.stream(delaysNanos).max().orElseThrow();
    }

    /** Like {@link #getMaxDelayNanos}, but keeps an older delay until the next sample. */
    long getMaxOrLastDelayNanos() {
      return Math.max(getMaxDelayNanos(), lastKnownNanos);
    }

    void recordSample(long nanos) {
      runningMaxNanos = Math.max(runningMaxNanos, nanos);
    }

    void finishInterval(long usualNanos) {
      System.arraycopy(delaysNanos, 0, delaysNanos, 1, INTERVAL_COUNT - 1);
      delaysNanos[0] =
          runningMaxNanos == UNKNOWN ? UNKNOWN : Math.max(0, runningMaxNanos - usualNanos);
      lastKnownNanos = runningMaxNanos == UNKNOWN ? lastKnownNanos : delaysNanos[0];
      runningMaxNanos = UNKNOWN;
    }
  }

  private final Series roundTrips = new Series();
  private final Series appends = new Series();
  private long baselineNanos = UNKNOWN;
  private int roundTripCount;
  private int queuedCount;
  private RoundTripCounts latestCounts = new RoundTripCounts(0, 0);

  RoundTripCounts getLatestCounts() {
    return latestCounts;
  }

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
    roundTripCount++;
    queuedCount += nanos - getUsualNanos() > MIN_QUEUED_NANOS ? 1 : 0;
  }

  /** A stalled peer yields no round trips, so the delay of its overdue frame stands in for them. */
  void recordStall(long overdueNanos) {
    if (overdueNanos > 0) {
      roundTrips.recordSample(overdueNanos);
    }
  }

  void recordAppend(long nanos) {
    appends.recordSample(nanos);
  }

  void finishInterval() {
    roundTrips.finishInterval(getUsualNanos());
    appends.finishInterval(getUsualNanos());
    latestCounts = new RoundTripCounts(roundTripCount, queuedCount);
    roundTripCount = 0;
    queuedCount = 0;
    baselineNanos += baselineNanos == UNKNOWN ? 0 : BASELINE_DRIFT_NANOS;
  }

  /** A long path also varies more. */
  private long getUsualNanos() {
    return baselineNanos + baselineNanos / 4;
  }
}
