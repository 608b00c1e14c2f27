package io.epochstream.resolver.temporal.format;

import java.time.Duration;

/** Converts Temporal's times to start times that the cluster accepts. */
public final class StartTimes {
  /** The cluster refuses a start time that is over an hour ahead of its clock. */
  private static final Duration MAX_LEAD = Duration.ofMinutes(55);

  private StartTimes() {}

  /** Has an effect only if Temporal's clock is far ahead, as on a server that skips time. */
  public static long clampStartTime(long startedAtMs) {
    return Math.min(startedAtMs, System.currentTimeMillis() + MAX_LEAD.toMillis());
  }
}
