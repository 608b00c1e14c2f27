package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochstream.replication.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.ReplicaSettings;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a slow disk and a small memory budget, leaders refuse some opens of 24 workflows. */
class OpenStarvationTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void newerOpensDoNotStarveTheOldestOfAShortQueue(long seed) {
    assertThat(findViolation(seed, 24 << 10, Duration.ofMillis(20))).isNull();
  }

  /**
   * Both random seeds draw a disk latency of about 19 ms, and a memory budget below 28 KB. Their
   * waits are so close to the bound that any change of timing decides whether they fail.
   */
  @Test
  void slowDiskWithASmallMemoryBudgetKeepsTheWaitBound() throws Exception {
    List<String> seedFailures =
        Stream.of(66202686, 66208411)
            .map(seed -> Simulation.runSeed(seed, null).failure())
            .filter(Objects::nonNull)
            .toList();
    List<String> slowerDiskFailures =
        Stream.of(1, 2, 3, 4)
            .map(seed -> findViolation(seed, 16 << 10, Duration.ofMillis(40)))
            .filter(Objects::nonNull)
            .toList();

    assertThat(seedFailures)
        .allMatch(failure -> failure.contains("has waited over 3500 ms for Open"));
    assertThat(slowerDiskFailures)
        .allSatisfy(
            failure ->
                assertThat(failure).containsPattern("has waited over 3500 ms for (Open|Append)"));
    KnownIssues.expectFailure(
        "An open can wait over 3.5 s with a slow disk and little memory",
        "has waited over 3500 ms for Open",
        () ->
            assertThat(Stream.concat(seedFailures.stream(), slowerDiskFailures.stream()))
                .noneMatch(failure -> failure.contains("for Open")));
  }

  /**
   * The seed draws a disk latency of 19.9 ms and a memory budget of 4,324 bytes. Any change of
   * timing decides whether it fails, unlike the case with a slower disk.
   */
  @Test
  void workflowsFinishWithASlowDiskAndASmallMemoryBudget() throws Exception {
    String failure = Simulation.runSeed(75001859, null).failure();
    ScenarioResult slowerDiskResult = drainWorkflows(4 << 10, Duration.ofMillis(80));

    assertThat(slowerDiskResult.toString()).containsPattern("(?m)^0 violations");
    assertThat(Stream.ofNullable(failure))
        .allSatisfy(text -> assertThat(text).contains("did not finish", "\n0 violations"));
    KnownIssues.expectFailure(
        "An open can wait over 3.5 s with a slow disk and little memory",
        "the workflows did not finish",
        () -> {
          assertThat(failure).isNull();
          assertThat(slowerDiskResult.isPassed())
              .as("the workflows did not finish: %s", slowerDiskResult)
              .isTrue();
        });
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
