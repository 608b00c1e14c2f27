package io.epochstream.client;

/** What a workflow engine knows about one execution of an attempt. */
public enum Outcome {
  /** The engine recorded the completion of this epoch by this writer. */
  COMPLETED,
  /** The attempt did not complete and never can. */
  FAILED,
  /** The attempt may still complete. */
  RUNNING,
  /** The engine has no record of the attempt. This decides nothing. */
  UNKNOWN,
  /**
   * The engine has deleted the only record of the outcome. The attempt is withdrawn. If it was
   * prepared, its stream ends with {@code outcome-lost}, because it may lack those records.
   */
  LOST
}
