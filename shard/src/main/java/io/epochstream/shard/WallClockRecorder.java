package io.epochstream.shard;

import io.epochstream.core.ShardState;
import io.epochstream.core.WallClockEstimate;
import io.epochstream.replication.ReplicaGroup;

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
  }
}
