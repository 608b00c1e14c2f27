package io.epochstream.testkit.engine;

/** What goes wrong in an attempt. */
public enum AttemptFault {
  NONE,
  /** The attempt completes in the engine, but its worker never sends {@code commit}. */
  LOST_OUTCOME,
  /** The worker stops, tells the engine and sends {@code abort}. The retry follows a backoff. */
  REPORTED_FAILURE,
  /** The worker goes silent. The retry follows the task timeout. */
  TIMEOUT,
  /** Like a timeout, but the worker later sends its remaining writes and tries to complete. */
  ZOMBIE,
  /** The workflow ends, with no retry and no message from the worker. */
  TERMINATION;

  boolean isCompleting() {
    return this == NONE || this == LOST_OUTCOME;
  }
}
