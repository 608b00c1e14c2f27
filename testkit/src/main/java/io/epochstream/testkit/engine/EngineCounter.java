package io.epochstream.testkit.engine;

/** The things that an engine counts as it executes them. */
public enum EngineCounter {
  ATTEMPTS_STARTED,
  ATTEMPTS_COMPLETED,
  ATTEMPTS_FAILED,
  ATTEMPTS_TIMED_OUT,
  /** Retries outside the schedule, after the store refused a write of a healthy attempt. */
  UNSCHEDULED_RETRIES,
  /** Records handed to a client, without duplicates and replays. */
  RECORDS_APPENDED,
  PAYLOAD_BYTES_APPENDED,
  RECORDS_COMPLETED,
  OUTCOMES_LOST,
  ZOMBIES_RESUMED,
  ZOMBIES_REFUSED,
  DUPLICATE_APPENDS,
  STEPS_REPLAYED,
  /** Tasks scheduled while another task of their run was pending. */
  PARALLEL_TASKS,
  TASKS_RESCHEDULED,
  SECOND_WRITERS,
  LATE_WRITES,
  CHILD_WORKFLOWS,
  RUNS_CONTINUED,
  WORKFLOWS_COMPLETED,
  WORKFLOWS_TERMINATED
}
