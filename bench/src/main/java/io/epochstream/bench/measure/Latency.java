package io.epochstream.bench.measure;

/** The intervals that a run measures. Each starts at a scheduled time. */
public enum Latency {
  COMMIT_VISIBILITY(false),
  APPEND_ACK(true),
  PROVISIONAL(true),
  WITHDRAW(false),
  UNREPORTED_OUTCOME(false),
  CATCH_UP(false),
  READER_FAILOVER(false),
  GENERATOR_LAG(false);

  private final boolean steadyOnly;

  Latency(boolean steadyOnly) {
    this.steadyOnly = steadyOnly;
  }

  /** Returns whether the limit on this latency applies to a sample from {@code scheduledNanos}. */
  boolean isLimitedAt(Timeline timeline, long scheduledNanos) {
    if (this == GENERATOR_LAG) {
      return true;
    }
    return steadyOnly ? timeline.isSteady(scheduledNanos) : timeline.isLimited(scheduledNanos);
  }
}
