package io.epochstream.client.cluster;

import java.util.concurrent.TimeUnit;

/**
 * A lower bound on the monotonic clock of one connection's node, from the readings that the node
 * sends. A delayed reading only loosens the bound.
 */
final class NodeClock {
  /** Two clocks differ by at most 0.1%, because NTP slews each by at most half of that. */
  private static final long ELAPSED_PER_DRIFT = 1_000;

  /**
   * Without it, the first read after an idle day would be in time for a TTL that passed long ago.
   */
  private static final long MAX_ISSUE_DRIFT_MS = 100;

  private long baseMs;
  private long baseNanos;
  private long lastReadingMs = -1;

  void recordReading(long clockMs, long nowNanos) {
    if (lastReadingMs < 0 || clockMs >= getLowerBoundMs(nowNanos)) {
      baseMs = clockMs;
      baseNanos = nowNanos;
    }
    lastReadingMs = Math.max(lastReadingMs, clockMs);
  }

  /** Returns a value that the node's clock has reached by {@code localNanos}. */
  long getLowerBoundMs(long localNanos) {
    return convertTime(localNanos, Long.MAX_VALUE);
  }

  /** Like {@link #getLowerBoundMs}, but assumes little drift since an old reading. */
  long toIssueTimeMs(long localNanos) {
    return convertTime(localNanos, MAX_ISSUE_DRIFT_MS);
  }

  private long convertTime(long localNanos, long maxDriftMs) {
    long elapsedMs = Math.floorDiv(localNanos - baseNanos, TimeUnit.MILLISECONDS.toNanos(1));
    return baseMs + elapsedMs - Math.min(maxDriftMs, Math.abs(elapsedMs) / ELAPSED_PER_DRIFT);
  }

  /** Returns at least how long ago the node sent the latest reading that has arrived. */
  long getLagMs(long nowNanos) {
    return getLowerBoundMs(nowNanos) - lastReadingMs;
  }
}
