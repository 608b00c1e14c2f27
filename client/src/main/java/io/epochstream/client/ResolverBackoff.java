package io.epochstream.client;

import com.google.common.primitives.Longs;
import java.util.concurrent.TimeUnit;

/** The timing of a request that is repeated until a resolver has acted. */
final class ResolverBackoff {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private ResolverBackoff() {}

  /** The delay adds at most a quarter to a wait that has lasted {@code elapsedNanos}. */
  static long getDelayNanos(long elapsedNanos) {
    return Longs.constrainToRange(elapsedNanos / 4, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
  }
}
