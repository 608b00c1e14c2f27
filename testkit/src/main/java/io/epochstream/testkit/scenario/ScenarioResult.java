package io.epochstream.testkit.scenario;

import io.epochstream.testkit.engine.EngineCounters;
import io.epochstream.testkit.history.CheckResult;

/**
 * The outcome of an {@link AgentScenario}.
 *
 * @param drained whether every step finished within the timeout, which shows that the cluster made
 *     progress
 */
public record ScenarioResult(CheckResult check, EngineCounters counters, boolean drained) {
  public boolean isPassed() {
    return drained && check.isPassed();
  }

  @Override
  public String toString() {
    return check.formatReport()
        + (drained ? "" : "\nNO PROGRESS: steps were unfinished at the timeout")
        + "\n"
        + counters;
  }
}
