package io.epochstream.shard.leader;

import io.epochstream.core.MachineClockReading;
import io.epochstream.core.ShardState;
import io.epochstream.core.WallClockEstimate;
import io.epochstream.protocol.Feature;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.ShardClock;
import io.epochstream.shard.state.ShardEntry;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
  private final @Nullable Supplier<MachineClockReading> machineClock;
  private long recordedAtMs;

  /** The reading that this leader has logged last, or null. */
  private @Nullable MachineClockReading machineReading;

  WallClockRecorder(
      AppliedState state, ReplicaGroup group, Proposer proposer, ShardState speculativeShard) {
    clock = state.clock;
    machineClock = state.context.machineClock;
    this.group = group;
    this.proposer = proposer;
    this.speculativeShard = speculativeShard;
    recordedAtMs = speculativeShard.getTimeMs();
  }

  /** Must run before the leader's first operation, and on every tick. */
  void recordIfDue() {
    long majorityClockMs = Math.max(1, group.getMajorityWallClockMs());
    long wallClockMs = Math.max(majorityClockMs, computeUpperBoundMs(group.getVoterWallClocksMs()));
    if (speculativeShard.getTimeMs() == 0) {
      // A shard without entries has no deadline yet, so its time may start at any positive value.
      clock.setTimeMs(majorityClockMs);
    }
    long timeMs = clock.getTimeMs();
    if (!speculativeShard.getWallClock().hasReading()) {
      // The first reading is confirmed at once, so it needs a majority.
      recordedAtMs = timeMs;
      recordReading(majorityClockMs);
      recordEarliestClock(majorityClockMs);
    }
    WallClockEstimate estimate = speculativeShard.getWallClock();
    if (Math.abs(wallClockMs - timeMs - estimate.latestOffsetMs()) > TOLERANCE_MS
        || timeMs - recordedAtMs >= MAX_INTERVAL_MS) {
      recordedAtMs = timeMs;
      long supportedClockMs = Math.max(majorityClockMs, timeMs + estimate.confirmedOffsetMs());
      if (wallClockMs - supportedClockMs > WallClockEstimate.MAX_DRIFT_MS) {
        // Only a minority has reached wallClockMs. A step restarts its confirmation period, so it
        // never purges a tombstone or advances a fixed expiry.
        recordReading(supportedClockMs);
      }
      recordReading(wallClockMs);
    }
    recordMachineClockIfDue();
  }

  private void recordMachineClockIfDue() {
    if (machineClock != null
        && Feature.MACHINE_CLOCKS.isEnabledAt(speculativeShard.getFeatureLevel())
        && (machineReading == null
            || !speculativeShard.hasMachineClock(machineReading.clockId()))) {
      ShardEntry entry = proposer.tryAddMachineClockEntry(machineClock);
      if (entry != null) {
        entry.applyHeader(speculativeShard);
        machineReading = entry.machineClock();
      }
    }
  }

  /**
   * Returns the latest known clock that a majority has reached if the unknown clocks, which are 0,
   * count as the latest. Returns 0 if all are known. A slow clock beside an unknown one cannot be
   * distinguished from a fast one, and only a wall clock that is behind admits a zombie.
   */
  private static long computeUpperBoundMs(long[] clocksMs) {
    int unknownCount = 0;
    for (long clockMs : clocksMs) {
      unknownCount += clockMs == 0 ? 1 : 0;
    }
    if (unknownCount == 0) {
      return 0;
    }
    Arrays.sort(clocksMs);
    int lastIndex = clocksMs.length - 1;
    return clocksMs[Math.min(lastIndex / 2 + unknownCount, lastIndex)];
  }

  private void recordReading(long wallClockMs) {
    proposer.addWallClockEntry(wallClockMs).applyHeader(speculativeShard);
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
      recordReading(earliestMs);
      recordReading(majorityClockMs);
    }
  }
}
