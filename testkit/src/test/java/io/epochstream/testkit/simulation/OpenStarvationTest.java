package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.epochstream.replication.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.ReplicaSettings;
import io.epochstream.testkit.scenario.AgentScenario;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With a slow disk and a small memory budget, leaders refuse some opens of 24 workflows. */
class OpenStarvationTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void newerOpensDoNotStarveTheOldestOfAShortQueue(long seed) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT.withMemoryBudgetBytes(24 << 10),
            ReplicationSettings.DEFAULTS,
            SimulationSettings.FIXED_PLACEMENT,
            32 << 10);
    try (SimulatedCluster cluster =
        ClusterFixture.startCluster(
            seed, new SimulationSettings(3, 1, 3, 3, 3_000_000, 20_000_000, node))) {
      SimulatedClient workers = cluster.addClient("workers");
      cluster.waits.enforceLimit(Duration.ofMillis(3500));
      AgentScenario.start(workers.loop, workers::openChannel, cluster.history, seed, 24);

      assertThatCode(() -> cluster.runFor(Duration.ofSeconds(10))).doesNotThrowAnyException();
    }
  }
}
