package io.epochstream.resolver;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.client.cluster.DurationLimit;
import java.time.Duration;

/**
 * The timing and the rate limits of a {@link Resolver}. Rates are totals for a group of resolvers.
 *
 * @param idleThreshold how long an undecided attempt is idle before the engine is asked about it
 * @param pollInterval the pause between passes over the undecided attempts
 * @param sweepIdleThreshold how long an open stream is idle before the engine is asked whether its
 *     workflow has ended; also the pause between sweeps
 * @param sweepStreamsPerSecond the bound on the sweep's queries to the engine; 0 disables the sweep
 * @param maxRequestsPerSecond the bound on all requests to the engine. Only the confirmation of
 *     ended workflows may use all of it; the other scans together use at most a tenth, or 200 if
 *     that is more. Requests to the cluster are bounded by {@link #CLUSTER_REQUEST_FACTOR} times
 *     this value
 */
public record ResolverOptions(
    Duration idleThreshold,
    Duration pollInterval,
    Duration sweepIdleThreshold,
    int sweepStreamsPerSecond,
    int maxRequestsPerSecond) {
  public static final int CLUSTER_REQUEST_FACTOR = 50;

  private static final int DEFAULT_MAX_REQUESTS_PER_SECOND = 2000;
  private static final int MIN_POLLS_PER_SECOND = 200;
  private static final int POLLING_RATE_DIVISOR = 10;

  public static final ResolverOptions DEFAULT =
      new ResolverOptions(Duration.ofSeconds(2), Duration.ofSeconds(1), Duration.ofMinutes(1), 100);

  public ResolverOptions {
    checkArgument(
        !idleThreshold.isNegative(), "idleThreshold must not be negative: %s", idleThreshold);
    checkArgument(
        pollInterval.compareTo(Duration.ZERO) > 0,
        "pollInterval must be positive: %s",
        pollInterval);
    checkArgument(
        sweepIdleThreshold.compareTo(Duration.ZERO) > 0,
        "sweepIdleThreshold must be positive: %s",
        sweepIdleThreshold);
    checkArgument(
        sweepStreamsPerSecond >= 0,
        "sweepStreamsPerSecond must not be negative: %s",
        sweepStreamsPerSecond);
    checkArgument(
        maxRequestsPerSecond > 0,
        "maxRequestsPerSecond must be positive: %s",
        maxRequestsPerSecond);
    idleThreshold = DurationLimit.clampDuration(idleThreshold);
    pollInterval = DurationLimit.clampDuration(pollInterval);
    sweepIdleThreshold = DurationLimit.clampDuration(sweepIdleThreshold);
  }

  public ResolverOptions(
      Duration idleThreshold,
      Duration pollInterval,
      Duration sweepIdleThreshold,
      int sweepStreamsPerSecond) {
    this(
        idleThreshold,
        pollInterval,
        sweepIdleThreshold,
        sweepStreamsPerSecond,
        DEFAULT_MAX_REQUESTS_PER_SECOND);
  }

  /** Returns the bound on the requests about attempts and workflows that may still be running. */
  int getMaxPollsPerSecond() {
    return Math.min(
        maxRequestsPerSecond,
        Math.max(MIN_POLLS_PER_SECOND, maxRequestsPerSecond / POLLING_RATE_DIVISOR));
  }

  public ResolverOptions withIdleThreshold(Duration value) {
    return new ResolverOptions(
        value, pollInterval, sweepIdleThreshold, sweepStreamsPerSecond, maxRequestsPerSecond);
  }

  public ResolverOptions withPollInterval(Duration value) {
    return new ResolverOptions(
        idleThreshold, value, sweepIdleThreshold, sweepStreamsPerSecond, maxRequestsPerSecond);
  }

  public ResolverOptions withSweep(Duration streamIdleThreshold, int streamsPerSecond) {
    return new ResolverOptions(
        idleThreshold, pollInterval, streamIdleThreshold, streamsPerSecond, maxRequestsPerSecond);
  }

  public ResolverOptions withMaxRequestsPerSecond(int value) {
    return new ResolverOptions(
        idleThreshold, pollInterval, sweepIdleThreshold, sweepStreamsPerSecond, value);
  }
}
