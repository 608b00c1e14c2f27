package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.engine.EngineCounter;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testkit.scenario.ScenarioThread;

/** Agents that write and read beside a test, with the history checker running. */
final class CheckedLoad {
  private static final int AGENT_COUNT = Integer.getInteger("audit.agents", 3);

  private final ScenarioThread thread;
  private final AgentScenario scenario;

  CheckedLoad(AuditCluster cluster) throws InterruptedException {
    thread =
        new ScenarioThread(
            cluster.getNodes().stream().map(node -> node.getInfo().address()).toList());
    scenario =
        thread.awaitResult(
            HttpApi.TIMEOUT,
            result ->
                result.accept(
                    AgentScenario.start(
                        thread.getLoop(),
                        thread::createChannel,
                        History.create(System::nanoTime),
                        1,
                        AGENT_COUNT)));
  }

  /** Stops the load, and fails unless all its work finished without a violation. */
  void stopAndVerify() throws InterruptedException {
    try (thread) {
      ScenarioResult result =
          thread.awaitResult(
              HttpApi.TIMEOUT.multipliedBy(3),
              callback -> scenario.stop(HttpApi.TIMEOUT.toNanos(), callback));
      assertThat(result.isPassed()).as(result.toString()).isTrue();
      assertThat(result.counters().get(EngineCounter.RECORDS_COMPLETED)).isPositive();
    }
  }
}
