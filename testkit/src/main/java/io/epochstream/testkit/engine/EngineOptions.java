package io.epochstream.testkit.engine;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.resolver.ResolverOptions;
import java.util.concurrent.TimeUnit;

/**
 * The configuration of a {@link WorkflowEngine}.
 *
 * @param workerCount the number of clients, which share no connection
 * @param taskTimeoutMs the delay from a worker's death or pause to the retry of its attempts
 * @param retryBackoffMs the delay after a reported failure; it doubles per attempt, up to 100 times
 * @param retentionMs how long after its workflow's end a stream must stay readable
 */
public record EngineOptions(
    long seed,
    int workerCount,
    long taskTimeoutMs,
    long retryBackoffMs,
    long retentionMs,
    FaultRates faults,
    ResolverOptions resolver) {
  private static final int MAX_BACKOFF_FACTOR = 100;

  public EngineOptions {
    checkArgument(workerCount > 0, "workerCount must be positive: %s", workerCount);
    checkArgument(
        taskTimeoutMs >= 0 && retryBackoffMs >= 0 && retentionMs >= 0,
        "taskTimeoutMs %s, retryBackoffMs %s and retentionMs %s must not be negative",
        taskTimeoutMs,
        retryBackoffMs,
        retentionMs);
  }

  public EngineOptions(
      long seed,
      int workerCount,
      long taskTimeoutMs,
      long retryBackoffMs,
      long retentionMs,
      FaultRates faults) {
    this(
        seed,
        workerCount,
        taskTimeoutMs,
        retryBackoffMs,
        retentionMs,
        faults,
        ResolverOptions.DEFAULT);
  }

  long getTaskTimeoutNanos() {
    return TimeUnit.MILLISECONDS.toNanos(taskTimeoutMs);
  }

  /** Returns the delay after a step's {@code attemptCount}-th attempt has reported a failure. */
  long getBackoffNanos(int attemptCount) {
    return TimeUnit.MILLISECONDS.toNanos(retryBackoffMs)
        * (long) Math.min(MAX_BACKOFF_FACTOR, Math.pow(2, attemptCount - 1));
  }
}
