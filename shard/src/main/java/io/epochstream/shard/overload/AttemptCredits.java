package io.epochstream.shard.overload;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;

/**
 * Lets a congested leader start new attempts only as earlier ones finish. Owned by one loop.
 *
 * <p>An attempt's load arrives for seconds after its open, so admitting all opens whenever the node
 * has idle time would overshoot. Each finished attempt instead returns one credit, or half of one
 * during congestion. A guaranteed rate adds to that, and doubles while there is no congestion. See
 * journal/admission-queue.md.
 */
public final class AttemptCredits {
  /** The answer to a request for which {@link #tryAcquireCredit} returns false. */
  public static final Response.Refused REFUSAL =
      new Response.Refused(
          ErrorCode.OVERLOADED,
          "requests are queueing, so new attempts and streams start only as others finish");

  private static final long INTERVAL_NANOS = 100_000_000;

  // A pause of any length ends only one interval, so it never reaches these counts.
  private static final int INTERVALS_BEFORE_FIRST_LIMIT = 8;
  private static final int INTERVALS_BEFORE_RECURRING_LIMIT = 2;

  private static final long RECURRENCE_NANOS = 5_000_000_000L;
  private static final double CONGESTED_CREDITS_PER_ATTEMPT = 0.5;
  private static final double GUARANTEED_CREDITS_PER_SECOND = 100;
  private static final long DOUBLING_NANOS = 200_000_000;
  private static final long HALVING_NANOS = 50_000_000;

  /** The guaranteed rate has then reached 100,000 attempts per second. */
  private static final int MAX_DOUBLING_COUNT = 10;

  private enum Limit {
    NONE,
    /** Ends with the congestion, which may have another cause than new attempts. */
    FIRST,
    /** The congestion returned soon after a limit, so new attempts are its cause. */
    RECURRING
  }

  private Limit limit = Limit.NONE;
  private double creditCount;
  private double doublingCount;
  private boolean congested;
  private boolean congestedThroughout;
  private int congestedIntervalCount;
  private long intervalStartNanos;
  private long updateNanos;

  /** The latest time of congestion under a limit. */
  private long congestionNanos;

  public AttemptCredits(long nowNanos) {
    intervalStartNanos = nowNanos;
    updateNanos = nowNanos;
    congestionNanos = nowNanos - RECURRENCE_NANOS;
  }

  /** Takes the credit of one new attempt, or returns false if there is none. */
  public boolean tryAcquireCredit(boolean isCongested, long nowNanos) {
    congested = isCongested;
    congestedThroughout &= isCongested;
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      finishInterval(nowNanos);
    }
    long elapsedNanos = Math.min(nowNanos - updateNanos, INTERVAL_NANOS);
    updateNanos = nowNanos;
    if (limit == Limit.NONE) {
      return true;
    }
    if (isCongested) {
      congestionNanos = nowNanos;
      doublingCount = Math.max(0, doublingCount - (double) elapsedNanos / HALVING_NANOS);
    } else {
      doublingCount += (double) elapsedNanos / DOUBLING_NANOS;
    }
    double growthFactor = isCongested ? 1 : Math.pow(2, doublingCount);
    creditCount += GUARANTEED_CREDITS_PER_SECOND * growthFactor * elapsedNanos / 1e9;
    if (creditCount < 1) {
      return false;
    }
    creditCount--;
    return true;
  }

  public void onAttemptFinished() {
    creditCount += congested ? CONGESTED_CREDITS_PER_ATTEMPT : 1;
  }

  private void finishInterval(long nowNanos) {
    congestedIntervalCount = congestedThroughout ? congestedIntervalCount + 1 : 0;
    long uncongestedNanos = nowNanos - congestionNanos;
    if (limit == Limit.NONE) {
      boolean isRecurring = uncongestedNanos < RECURRENCE_NANOS;
      if (congestedIntervalCount
          >= (isRecurring ? INTERVALS_BEFORE_RECURRING_LIMIT : INTERVALS_BEFORE_FIRST_LIMIT)) {
        limit = isRecurring ? Limit.RECURRING : Limit.FIRST;
        doublingCount = 0;
      }
    } else if (limit == Limit.FIRST
        ? !congestedThroughout
        : doublingCount >= MAX_DOUBLING_COUNT || uncongestedNanos >= RECURRENCE_NANOS) {
      limit = Limit.NONE;
    }
    if (congestedThroughout || limit == Limit.NONE) {
      // Unused credits would let the congestion grow.
      creditCount = Math.min(creditCount, 1);
    }
    intervalStartNanos = nowNanos;
    congestedThroughout = true;
  }
}
