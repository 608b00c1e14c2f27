package io.epochstream.core;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.epochstream.protocol.Expiry;
import java.util.concurrent.TimeUnit;

/**
 * Relates shard time to the wall clock. Each offset is a wall clock time minus a shard time.
 *
 * <p>A shard cannot tell downtime from a forward step of the clocks, or a correction from a
 * backward step. After either, it keeps both the old and the new offset until the new one has been
 * stable for {@link #CONFIRMATION_MS}. Each decision uses the one that is safe for it: purging a
 * tombstone the minimum, and fencing the maximum.
 *
 * <p>No stable period proves that a higher offset is right, so a fixed expiry, which deletes
 * records, uses the lowest offset that was ever confirmed. See journal/fixed-expiry.md.
 *
 * @param latestOffsetMs the offset of the latest reading
 * @param confirmedOffsetMs the offset of the first reading, or the latest one that was stable
 * @param candidateOffsetMs the offset near which all readings since {@code candidateSinceMs} were
 * @param lowestOffsetMs the minimum of all values of {@code confirmedOffsetMs} so far, and of each
 *     {@code unconfirmedOffsetMs} after which the clocks did not return to the confirmed offset
 * @param unconfirmedOffsetMs the lowest offset below {@code lowestOffsetMs} that was read since the
 *     last confirmation, or {@link #NO_OFFSET}
 */
public record WallClockEstimate(
    long latestOffsetMs,
    long confirmedOffsetMs,
    long candidateOffsetMs,
    long candidateSinceMs,
    long lowestOffsetMs,
    long unconfirmedOffsetMs) {
  static final long NO_OFFSET = Long.MAX_VALUE;
  static final long CONFIRMATION_MS = TimeUnit.HOURS.toMillis(1);

  /** Exceeds the 1.8 s by which a clock that is slewed at 500 ppm moves in one hour. */
  public static final long MAX_DRIFT_MS = 2_000;

  /** A larger backward step counts only once confirmed, or a boot in 1970 would stop expiries. */
  private static final long MAX_CORRECTION_MS = TimeUnit.HOURS.toMillis(1);

  /** The estimate before the first reading, which equates shard time with the wall clock. */
  static final WallClockEstimate NONE = new WallClockEstimate(0, 0, 0, -1, 0, NO_OFFSET);

  /** Returns whether the log has had a wall clock reading. */
  public boolean hasReading() {
    return candidateSinceMs >= 0;
  }

  WallClockEstimate withReading(long shardTimeMs, long wallClockMs) {
    long offsetMs = wallClockMs - shardTimeMs;
    if (!hasReading()) {
      return new WallClockEstimate(offsetMs, offsetMs, offsetMs, shardTimeMs, offsetMs, NO_OFFSET);
    }
    if (Math.abs(offsetMs - candidateOffsetMs) > MAX_DRIFT_MS) {
      return new WallClockEstimate(
          offsetMs, confirmedOffsetMs, offsetMs, shardTimeMs, lowestOffsetMs, unconfirmedOffsetMs);
    }
    if (shardTimeMs - candidateSinceMs < CONFIRMATION_MS) {
      return new WallClockEstimate(
          offsetMs,
          confirmedOffsetMs,
          candidateOffsetMs,
          candidateSinceMs,
          lowestOffsetMs,
          unconfirmedOffsetMs);
    }
    // A return to confirmedOffsetMs marks unconfirmedOffsetMs as an error, not as a correction.
    long correctionOffsetMs =
        Math.abs(offsetMs - confirmedOffsetMs) <= MAX_DRIFT_MS ? NO_OFFSET : unconfirmedOffsetMs;
    return new WallClockEstimate(
        offsetMs,
        offsetMs,
        offsetMs,
        shardTimeMs,
        Longs.min(lowestOffsetMs, offsetMs, correctionOffsetMs),
        NO_OFFSET);
  }

  /** Raises the lower bounds by time that has certainly passed without shard time. */
  WallClockEstimate withDowntime(long downtimeMs) {
    return new WallClockEstimate(
        latestOffsetMs,
        confirmedOffsetMs,
        candidateOffsetMs,
        candidateSinceMs,
        lowestOffsetMs + downtimeMs,
        LongMath.saturatedAdd(unconfirmedOffsetMs, downtimeMs));
  }

  /** Retains {@code latestOffsetMs} if it may be the correction of clocks that were ahead. */
  WallClockEstimate withLatestOffsetRetained() {
    long stepMs = lowestOffsetMs - latestOffsetMs;
    return stepMs <= 0 || stepMs > MAX_CORRECTION_MS
        ? this
        : new WallClockEstimate(
            latestOffsetMs,
            confirmedOffsetMs,
            candidateOffsetMs,
            candidateSinceMs,
            lowestOffsetMs,
            Math.min(unconfirmedOffsetMs, latestOffsetMs));
  }

  /**
   * Returns a lower bound on the real offset. {@code maxClockErrorMs} may be {@link Expiry#UNSET}.
   */
  long getExpiryOffsetMs(long maxClockErrorMs) {
    long offsetMs = Longs.min(latestOffsetMs, lowestOffsetMs, unconfirmedOffsetMs);
    return maxClockErrorMs == Expiry.UNSET
        ? offsetMs
        : Math.max(offsetMs, LongMath.saturatedSubtract(getMinOffsetMs(), maxClockErrorMs));
  }

  long getMinOffsetMs() {
    return Math.min(latestOffsetMs, confirmedOffsetMs);
  }

  long getMaxOffsetMs() {
    return Math.max(latestOffsetMs, confirmedOffsetMs);
  }
}
