package io.epochstream.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The timing of a {@link Resolver}.
 *
 * @param idleThreshold how long an undecided attempt is idle before the engine is asked about it
 * @param pollInterval the pause between passes over the undecided attempts
 * @param sweepIdleThreshold how long an open stream is idle before the engine is asked whether its
 *     workflow has ended; also the pause between sweeps
 * @param sweepStreamsPerSecond the bound on the sweep's queries to the engine; 0 disables the sweep
 */
public record ResolverOptions(
    Duration idleThreshold,
    Duration pollInterval,
    Duration sweepIdleThreshold,
    int sweepStreamsPerSecond) {
  public static final ResolverOptions DEFAULT =
      new ResolverOptions(Duration.ofSeconds(2), Duration.ofSeconds(1), Duration.ofMinutes(1), 100);

  public ResolverOptions {
    checkArgument(
        !idleThreshold.isNegative(), "idleThreshold must not be negative: %s", idleThreshold);
    checkArgument(pollInterval.toNanos() > 0, "pollInterval must be positive: %s", pollInterval);
    checkArgument(
        sweepIdleThreshold.toNanos() > 0,
        "sweepIdleThreshold must be positive: %s",
        sweepIdleThreshold);
    checkArgument(
        sweepStreamsPerSecond >= 0,
        "sweepStreamsPerSecond must not be negative: %s",
        sweepStreamsPerSecond);
  }

  public ResolverOptions withIdleThreshold(Duration value) {
    return new ResolverOptions(value, pollInterval, sweepIdleThreshold, sweepStreamsPerSecond);
  }

  public ResolverOptions withPollInterval(Duration value) {
    return new ResolverOptions(idleThreshold, value, sweepIdleThreshold, sweepStreamsPerSecond);
  }

  public ResolverOptions withSweep(Duration streamIdleThreshold, int streamsPerSecond) {
    return new ResolverOptions(idleThreshold, pollInterval, streamIdleThreshold, streamsPerSecond);
  }
}
