package io.epochstream.shard;

import io.epochstream.core.ShardState;
import io.epochstream.core.WallClockEstimate;
import io.epochstream.replication.ReplicaGroup;
import java.util.Arrays;

/** Logs the wall clock of a majority of the voters, for one term of leadership. */
final class WallClockRecorder {
  /** Bounds the measured time that an idle shard loses when its replicas restart. */
  private static final long MAX_INTERVAL_MS = 60_000;

  /** A smaller change of the offset between the two clocks is measurement noise. */
  private static final long TOLERANCE_MS = 10;

  /** Bounds the drift of a correct wall clock from shard time between two confirmations. */
  private static final long MAX_DRIFT_MS = 2_000;

  private final ShardClock clock;
  private final ReplicaGroup group;
  private final Proposer proposer;
  private final ShardState speculativeShard;
  private long recordedAtMs;

  WallClockRecorder(
      ShardClock clock, ReplicaGroup group, Proposer proposer, ShardState speculativeShard) {
    this.clock = clock;
    this.group = group;
    this.proposer = proposer;
    this.speculativeShard = speculativeShard;
    recordedAtMs = speculativeShard.getTimeMs();
  }

  /** Must run before the leader's first operation, and on every tick. */
  void recordIfDue() {
    long wallClockMs = Math.max(1, readWallClockMs());
    if (speculativeShard.getTimeMs() == 0) {
      // A shard without entries has no deadline yet, so its time may start at any positive value.
      clock.setTimeMs(wallClockMs);
    }
    long timeMs = clock.getTimeMs();
    WallClockEstimate estimate = speculativeShard.getWallClock();
    if (!estimate.hasReading()
        || Math.abs(wallClockMs - timeMs - estimate.latestOffsetMs()) > TOLERANCE_MS
        || timeMs - recordedAtMs >= MAX_INTERVAL_MS) {
      recordedAtMs = timeMs;
      proposer.addWallClockEntry(wallClockMs).applyHeader(speculativeShard);
    }
    if (!estimate.hasReading()) {
      recordEarliestClock(wallClockMs);
    }
  }

  /**
   * Returns the majority's wall clock. {@link ReplicaGroup#getMajorityWallClockMs} counts an
   * unknown clock as the earliest, so a single clock that is behind can decide it. Shard time never
   * runs fast, so a clock below {@code minClockMs} is behind. The unknown clocks then count as
   * later ones, as far as that yields a known clock of at least {@code minClockMs}.
   */
  private long readWallClockMs() {
    long majorityClockMs = group.getMajorityWallClockMs();
    WallClockEstimate estimate = speculativeShard.getWallClock();
    long marginMs = MAX_DRIFT_MS + speculativeShard.getSettings().clockSkewMarginMs();
    long minOffsetMs = estimate.confirmedOffsetMs() - marginMs;
    if (estimate.latestOffsetMs() < minOffsetMs - TOLERANCE_MS) {
      // A majority of the clocks was below minOffsetMs, so confirmedOffsetMs may be ahead.
      minOffsetMs = estimate.latestOffsetMs() - marginMs;
    }
    long minClockMs = clock.getTimeMs() + minOffsetMs;
    if (!estimate.hasReading() || majorityClockMs >= minClockMs) {
      return majorityClockMs;
    }
    long[] clocksMs = group.getVoterWallClocksMs();
    long[] plausibleClocksMs =
        Arrays.stream(clocksMs).filter(clockMs -> clockMs == 0 || clockMs >= minClockMs).toArray();
    return plausibleClocksMs.length > clocksMs.length / 2
        ? Arrays.stream(plausibleClocksMs)
            .filter(clockMs -> clockMs != 0)
            .min()
            .orElse(majorityClockMs)
        : majorityClockMs;
  }

  /**
   * If no majority of the clocks agrees at the founding, {@code majorityClockMs} may be ahead. The
   * earliest clock is then logged as a brief reading, which only postpones fixed expiries.
   */
  private void recordEarliestClock(long majorityClockMs) {
    long[] clocksMs = group.getVoterWallClocksMs();
    long marginMs = speculativeShard.getSettings().clockSkewMarginMs();
    long agreeingCount =
        Arrays.stream(clocksMs)
            .filter(clockMs -> Math.abs(clockMs - majorityClockMs) <= marginMs)
            .count();
    long earliestMs =
        Arrays.stream(clocksMs).filter(clockMs -> clockMs > 0).reduce(majorityClockMs, Math::min);
    if (agreeingCount <= clocksMs.length / 2 && majorityClockMs - earliestMs > marginMs) {
      proposer.addWallClockEntry(earliestMs).applyHeader(speculativeShard);
      proposer.addWallClockEntry(majorityClockMs).applyHeader(speculativeShard);
    }
  }
}
