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
    long wallClockMs = Math.max(1, group.getMajorityWallClockMs());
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
