package io.epochstream.server.overload;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;

/**
 * Limits the rate of new attempts to what one congested resource sustains. Owned by one loop.
 *
 * <p>There is no limit until congestion has lasted longer than a burst or a pause does. The limit
 * then falls in each congested interval and rises in each other one, and ends once it refuses
 * nothing. It is a rate, not a switch, because an attempt's load arrives for seconds after its
 * admission.
 */
public final class AttemptRateLimiter {
  /** The answer to a request for which {@link #tryAdmit} returns false. */
  public static final Response.Refused REFUSAL =
      new Response.Refused(
          ErrorCode.OVERLOADED,
          "requests are queueing, so the rate of new attempts and streams is limited");

  private static final long INTERVAL_NANOS = 100_000_000;
  private static final long TOLERATED_CONGESTION_NANOS = 500_000_000;
  private static final long LIMIT_LIFETIME_NANOS = 1_000_000_000L;
  private static final double DECREASE_FACTOR = 0.8;
  private static final double INCREASE_FACTOR = 1.05;

  /** Keeps some attempts flowing when they are not the cause of the congestion. */
  private static final double MIN_LIMIT = 10;

  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;

  /** The attempts that may start per interval. */
  private double limit = NO_LIMIT;

  /** Half the rate at which the latest congestion began. Below it, the limit doubles. */
  private double safeLimit;

  private boolean decreasing;
  private int admittedCount;
  private long intervalStartNanos;
  private long uncongestedNanos;
  private long lastCallNanos;

  /** The latest time at which the limit was lowered or refused a request. */
  private long limitUseNanos;

  public AttemptRateLimiter(long nowNanos) {
    intervalStartNanos = nowNanos;
    uncongestedNanos = nowNanos;
    lastCallNanos = nowNanos;
    limitUseNanos = nowNanos;
  }

  /** Returns whether {@code request} is subject to the limit. */
  public static boolean startsWork(Request request) {
    return request instanceof Command.Open || request instanceof Command.Create;
  }

  /** Counts one new attempt and returns true, unless it exceeds the limit. */
  public boolean tryAdmit(boolean congested, long nowNanos) {
    // Nothing is known about the time between two distant calls.
    if (!congested || nowNanos - lastCallNanos > LIMIT_LIFETIME_NANOS) {
      uncongestedNanos = nowNanos;
    }
    lastCallNanos = nowNanos;
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      updateLimit(nowNanos);
      intervalStartNanos = nowNanos;
      admittedCount = 0;
    }
    if (admittedCount >= limit) {
      limitUseNanos = nowNanos;
      return false;
    }
    admittedCount++;
    return true;
  }

  private void updateLimit(long nowNanos) {
    long toleratedNanos = limit == NO_LIMIT ? TOLERATED_CONGESTION_NANOS : INTERVAL_NANOS;
    boolean overloaded = nowNanos - uncongestedNanos >= toleratedNanos;
    if (overloaded) {
      safeLimit = decreasing ? safeLimit : admittedCount / 2.0;
      limit = Math.max(MIN_LIMIT, DECREASE_FACTOR * admittedCount);
      limitUseNanos = nowNanos;
    } else if (admittedCount >= limit) {
      limit = Math.max(INCREASE_FACTOR * limit, Math.min(2 * limit, safeLimit));
    } else if (nowNanos - limitUseNanos > LIMIT_LIFETIME_NANOS) {
      limit = NO_LIMIT;
    }
    decreasing = overloaded;
  }
}
