package io.epochstream.bench.measure;

/** The intervals that a run measures. Those with a limit start at a scheduled time. */
public enum Latency {
  COMMIT_VISIBILITY(false),
  APPEND_ACK(true),
  PROVISIONAL(true),
  WITHDRAW(false),
  UNREPORTED_OUTCOME(false),
  CATCH_UP(false),
  READER_FAILOVER(false),
  GENERATOR_LAG(false),
  /** From sending {@code open} to its acknowledgement. */
  OPEN_ACK(true),
  /** From the scheduled completion to the acknowledgement of {@code prepare}. */
  PREPARE_ACK(true),
  /** From sending {@code commit} to its acknowledgement. */
  COMMIT_ACK(true),
  /** From sending {@code commit} until a reader has it. It follows {@link #PREPARE_ACK}. */
  COMMIT_DELIVERY(true);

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
