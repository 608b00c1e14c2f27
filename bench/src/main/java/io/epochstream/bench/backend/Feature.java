package io.epochstream.bench.backend;

import io.epochstream.bench.workload.Workload;

/** A workload key that a {@link Target} may be unable to run. */
public enum Feature {
  ATTEMPT_FAILURES("attempt_failure_rate", "attemptFailureRate", "0.0"),
  LOST_OUTCOMES("lost_outcome_rate", "lostOutcomeRate", "0.0"),
  ZOMBIES("zombie_rate", "zombieRate", "0.0"),
  TERMINATIONS("terminate_rate", "terminateRate", "0.0"),
  DUPLICATE_APPENDS("duplicate_append_rate", "duplicateAppendRate", "0.0"),
  REPLAYS("replay_rate", "replayRate", "0.0"),
  PARALLEL_STEPS("parallel_steps", "parallelSteps", "1"),
  CLOSES("close_rate", "closeRate", "0.0"),
  PROVISIONAL_READERS("mode = \"provisional\"", "mode", "COMMITTED"),
  READS_FROM_START("from_start_share", "fromStartShare", "0.0"),
  RECONNECTS("reconnect_mean_s", "reconnectMeanSeconds", "0.0"),
  HALF_OPEN_READERS("half_open_share", "halfOpenShare", "0.0"),
  THROTTLED_READERS("read_bytes_per_s", "readBytesPerSecond", "0.0");

  final String tomlName;

  /** The name of the key's record component within {@link Workload}. */
  final String componentName;

  /** The component's value, as text, in a workload that does not use the feature. */
  final String disabledValue;

  Feature(String tomlName, String componentName, String disabledValue) {
    this.tomlName = tomlName;
    this.componentName = componentName;
    this.disabledValue = disabledValue;
  }
}
