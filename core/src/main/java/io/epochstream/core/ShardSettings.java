package io.epochstream.core;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import java.util.concurrent.TimeUnit;

/**
 * The settings that affect the result of a command. They are part of the replicated state and
 * change only through the log, so replicas with different local configurations cannot diverge.
 *
 * @param defaultAttemptTimeoutMs how long an attempt may stay unprepared if its open gives no
 *     timeout
 * @param retentionAfterCloseMs how long a stream is kept after its end marker, or {@link
 *     Expiry#UNSET} to keep it
 * @param clockSkewMarginMs how far an engine's clock may be ahead of the shard's time without
 *     letting a zombie recreate a deleted stream
 * @param tombstoneGraceMs the age at which a tombstone's threshold folds into the purge horizon
 * @param maxFutureStartMs how far an attempt's start time may be ahead of the shard's time
 * @param maxClockErrorMs how far ahead a fixed expiry assumes that a stable wall clock can be. A
 *     bound limits the delay that earlier downtime adds to fixed expiries. It is {@link
 *     Expiry#UNSET} by default, because a larger error would delete records early. Set it after a
 *     long downtime. See journal/fixed-expiry.md
 */
public record ShardSettings(
    Limits limits,
    long defaultAttemptTimeoutMs,
    long retentionAfterCloseMs,
    long clockSkewMarginMs,
    long tombstoneGraceMs,
    long maxFutureStartMs,
    long maxClockErrorMs) {
  public static final ShardSettings DEFAULT =
      new ShardSettings(
          Limits.DEFAULT,
          TimeUnit.HOURS.toMillis(1),
          Expiry.UNSET,
          TimeUnit.SECONDS.toMillis(2),
          TimeUnit.HOURS.toMillis(24),
          TimeUnit.HOURS.toMillis(1),
          Expiry.UNSET);

  public ShardSettings {
    checkAtLeast("defaultAttemptTimeoutMs", defaultAttemptTimeoutMs, 1);
    checkAtLeast("retentionAfterCloseMs", retentionAfterCloseMs, Expiry.UNSET);
    checkAtLeast("clockSkewMarginMs", clockSkewMarginMs, 0);
    checkAtLeast("tombstoneGraceMs", tombstoneGraceMs, 0);
    checkAtLeast("maxFutureStartMs", maxFutureStartMs, 0);
    checkAtLeast("maxClockErrorMs", maxClockErrorMs, Expiry.UNSET);
  }

  private static void checkAtLeast(String name, long value, long minimum) {
    checkArgument(value >= minimum, "%s is %s, expected at least %s", name, value, minimum);
  }
}
