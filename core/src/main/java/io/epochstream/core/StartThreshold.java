package io.epochstream.core;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import com.google.common.primitives.ImmutableLongArray;
import java.util.stream.LongStream;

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
 * @param fencedStartsMs single start times that are refused too, in ascending order. Each belongs
 *     to an open that was fenced by its arrival time.
 */
record StartThreshold(
    long acceptedStartMs,
    long deleteWallClockMs,
    long deleteShardTimeMs,
    ImmutableLongArray fencedStartsMs) {
  static final StartThreshold NONE = new StartThreshold(0, 0, 0);

  private static final int MAX_FENCED_START_COUNT = 8;

  StartThreshold(long acceptedStartMs, long deleteWallClockMs, long deleteShardTimeMs) {
    this(acceptedStartMs, deleteWallClockMs, deleteShardTimeMs, ImmutableLongArray.of());
  }

  static StartThreshold ofStartTime(long startedAtMs) {
    return startedAtMs == 0 ? NONE : new StartThreshold(startedAtMs, 0, 0);
  }

  boolean isSet() {
    return acceptedStartMs != 0 || deleteWallClockMs != 0;
  }

  /** Returns the time up to which every start time is refused. */
  long toWallClockMs(WallClockEstimate wallClock) {
    return Math.max(acceptedStartMs, getDeleteTimeMs(wallClock));
  }

  /** Returns the wall clock time of the delete, plus the clock skew margin. */
  long getDeleteTimeMs(WallClockEstimate wallClock) {
    long convertedMs = LongMath.saturatedAdd(deleteShardTimeMs, wallClock.getMaxOffsetMs());
    return Math.min(deleteWallClockMs, convertedMs);
  }

  /**
   * Returns a threshold that also refuses {@code startedAtMs}. If {@code fencedStartsMs} is full,
   * its earliest element raises {@code acceptedStartMs} instead.
   */
  StartThreshold withFencedStart(long startedAtMs) {
    ImmutableLongArray startsMs =
        ImmutableLongArray.copyOf(
            LongStream.concat(fencedStartsMs.stream(), LongStream.of(startedAtMs)).sorted());
    boolean overflows = startsMs.length() > MAX_FENCED_START_COUNT;
    return new StartThreshold(
        overflows ? Math.max(acceptedStartMs, startsMs.get(0)) : acceptedStartMs,
        deleteWallClockMs,
        deleteShardTimeMs,
        overflows ? startsMs.subArray(1, startsMs.length()) : startsMs);
  }

  /** Returns the maximum of {@code acceptedStartMs} and {@code fencedStartsMs}. */
  long getLatestStartMs() {
    return fencedStartsMs.stream().reduce(acceptedStartMs, Math::max);
  }

  /** Returns a threshold that refuses every attempt that this one or {@code other} refuses. */
  StartThreshold mergeWith(StartThreshold other) {
    if (!isSet()) {
      return other;
    }
    checkArgument(other.fencedStartsMs.isEmpty(), "other has fencedStartsMs: %s", other);
    return new StartThreshold(
        Math.max(acceptedStartMs, other.acceptedStartMs),
        Math.max(deleteWallClockMs, other.deleteWallClockMs),
        Math.max(deleteShardTimeMs, other.deleteShardTimeMs),
        fencedStartsMs);
  }

  /**
   * Returns this threshold with {@link #getLatestStartMs} on both clocks too. The purge horizon
   * applies to all names, so a correction of the clocks must be able to lower all of it.
   */
  StartThreshold toPurgeHorizon(WallClockEstimate wallClock) {
    return new StartThreshold(
        0,
        Math.max(deleteWallClockMs, getLatestStartMs()),
        Math.max(deleteShardTimeMs, getLatestStartMs() - wallClock.getMinOffsetMs()));
  }
}
