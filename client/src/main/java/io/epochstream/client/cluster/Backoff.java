package io.epochstream.client.cluster;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Exponential backoff with jitter, so that clients that failed together do not retry together. */
record Backoff(long initialMs, long maxMs) {
  static final Backoff RECONNECT = new Backoff(50, 1000);
  static final Backoff RESEND = new Backoff(10, 200);

  /** Returns the delay after {@code failureCount} consecutive failures, counted from 1. */
  long drawDelayNanos(int failureCount, RandomGenerator random) {
    long ceilingNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.min(maxMs, initialMs << Math.min(failureCount - 1, 16)));
    return random.nextLong(ceilingNanos / 2, ceilingNanos);
  }
}
