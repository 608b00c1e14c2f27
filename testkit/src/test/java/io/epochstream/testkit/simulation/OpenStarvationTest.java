package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a slow disk and a small memory budget, leaders lack memory for 24 workflows. */
class OpenStarvationTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void newerOpensDoNotStarveTheOldestOfAShortQueue(long seed) {
    assertThat(findViolation(seed, 24 << 10, Duration.ofMillis(20))).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 8, 17, 22})
  void slowDiskWithASmallMemoryBudgetKeepsTheWaitBound(long seed) {
    assertThat(findViolation(seed, 16 << 10, Duration.ofMillis(40))).isNull();
  }

  /** Each seed draws a disk latency of about 19 ms, and a memory budget below 28 KB. */
  @ParameterizedTest
  @ValueSource(longs = {66202686, 66208411, 75001859})
  void seedWithASlowDiskAndASmallMemoryBudgetPasses(long seed) {
    assertThat(Simulation.runSeed(seed, null).failure()).isNull();
  }

  @Test
  void workflowsFinishWithASlowDiskAndASmallMemoryBudget() {
    ScenarioResult result = drainWorkflows(4 << 10, Duration.ofMillis(80));

    assertThat(result.isPassed()).as("the workflows did not finish: %s", result).isTrue();
  }

  /** Uses the load duration and the drain timeout of {@link Simulation}, without faults. */
  private static ScenarioResult drainWorkflows(long memoryBudgetBytes, Duration diskLatency) {
    try (SimulatedCluster cluster = startCluster(1, memoryBudgetBytes, diskLatency)) {
      SimulatedClient workers = cluster.addClient("workers");
      AgentScenario scenario =
          AgentScenario.start(workers.loop, workers::openChannel, cluster.history, 1, 24);
      cluster.runFor(Duration.ofSeconds(6));
      long timeoutNanos = SimulatedCluster.PROGRESS_TIMEOUT.dividedBy(4).toNanos();
      return cluster.awaitResult(
          "the workflows", workers.loop, callback -> scenario.stop(timeoutNanos, callback));
    }
  }

  private static SimulatedCluster startCluster(
      long seed, long memoryBudgetBytes, Duration diskLatency) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT.withMemoryBudgetBytes(memoryBudgetBytes),
            ReplicationSettings.DEFAULTS,
            SimulationSettings.FIXED_PLACEMENT,
            32 << 10);
    return ClusterFixture.startCluster(
        seed, new SimulationSettings(3, 1, 3, 3, 3_000_000, diskLatency.toNanos(), node));
  }

  private static String findViolation(long seed, long memoryBudgetBytes, Duration diskLatency) {
    try (SimulatedCluster cluster = startCluster(seed, memoryBudgetBytes, diskLatency)) {
      SimulatedClient workers = cluster.addClient("workers");
      cluster.waits.enforceLimit(Duration.ofMillis(3500));
      AgentScenario.start(workers.loop, workers::openChannel, cluster.history, seed, 24);
      Throwable violation = catchThrowable(() -> cluster.runFor(Duration.ofSeconds(10)));
      return violation == null ? null : violation.toString();
    }
  }
}
