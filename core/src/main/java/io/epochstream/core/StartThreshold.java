package io.epochstream.core;

import com.google.common.math.LongMath;

/**
 * The fence that a delete leaves: attempts that started at or before it are refused.
 *
 * <p>The time of the delete is kept on both clocks, and the earlier one counts. The wall clock time
 * is too late if the clocks were ahead at the delete. The shard time converts to a time that is too
 * late if they are ahead now, or after downtime. A correction of the clocks thus corrects the
 * fence.
 *
 * @param acceptedStartMs the latest start time that a deleted incarnation accepted
 * @param deleteWallClockMs the wall clock time of the delete, plus the clock skew margin
 * @param deleteShardTimeMs the shard time of the delete, plus the clock skew margin
 */
record StartThreshold(long acceptedStartMs, long deleteWallClockMs, long deleteShardTimeMs) {
  static final StartThreshold NONE = new StartThreshold(0, 0, 0);

  static StartThreshold ofStartTime(long startedAtMs) {
    return startedAtMs == 0 ? NONE : new StartThreshold(startedAtMs, 0, 0);
  }

  boolean isSet() {
    return acceptedStartMs != 0 || deleteWallClockMs != 0;
  }

  /** Returns the latest start time that is refused. */
  long toWallClockMs(WallClockEstimate wallClock) {
    return Math.max(acceptedStartMs, getDeleteTimeMs(wallClock));
  }

  /** Returns the wall clock time of the delete, plus the clock skew margin. */
  long getDeleteTimeMs(WallClockEstimate wallClock) {
    long convertedMs = LongMath.saturatedAdd(deleteShardTimeMs, wallClock.getMaxOffsetMs());
    return Math.min(deleteWallClockMs, convertedMs);
  }

  /** Returns a threshold that refuses every attempt that this one or {@code other} refuses. */
  StartThreshold mergeWith(StartThreshold other) {
    if (!isSet()) {
      return other;
    }
    return new StartThreshold(
        Math.max(acceptedStartMs, other.acceptedStartMs),
        Math.max(deleteWallClockMs, other.deleteWallClockMs),
        Math.max(deleteShardTimeMs, other.deleteShardTimeMs));
  }

  /**
   * Returns this threshold with {@code acceptedStartMs} on both clocks too. The purge horizon
   * applies to all names, so a correction of the clocks must be able to lower all of it.
   */
  StartThreshold toPurgeHorizon(WallClockEstimate wallClock) {
    return new StartThreshold(
        0,
        Math.max(deleteWallClockMs, acceptedStartMs),
        Math.max(deleteShardTimeMs, acceptedStartMs - wallClock.getMinOffsetMs()));
  }
}
