package io.epochstream.temporal;

/**
 * The output of one local activity invocation. Thread-safe.
 *
 * <p>The SDK discards the result of an attempt that has timed out, and retries none that succeeded.
 * So if the invocation succeeds, the attempt with the highest number produced its result.
 */
final class LocalActivityRecords {
  private int highestAttemptNumber;
  private String activityId = "";
  private RecordBuffer buffer = new RecordBuffer();

  /** Ignores an attempt that returns after its retry has started. */
  synchronized void addAttempt(int attemptNumber, String activityId, RecordBuffer output) {
    if (attemptNumber >= highestAttemptNumber) {
      highestAttemptNumber = attemptNumber;
      this.activityId = activityId;
      buffer = output;
    }
  }

  synchronized String getLastActivityId() {
    return activityId;
  }

  synchronized RecordBuffer getLastAttemptOutput() {
    return buffer;
  }
}
