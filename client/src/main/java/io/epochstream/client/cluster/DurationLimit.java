package io.epochstream.client.cluster;

import com.google.common.collect.Comparators;
import io.epochstream.protocol.InternalApi;
import java.time.Duration;

/** Bounds configured durations, so that ten times their nanoseconds fit in a {@code long}. */
@InternalApi
public final class DurationLimit {
  private static final Duration MAX_DURATION = Duration.ofDays(25 * 365);

  private DurationLimit() {}

  public static Duration clampDuration(Duration duration) {
    return Comparators.min(duration, MAX_DURATION);
  }
}
