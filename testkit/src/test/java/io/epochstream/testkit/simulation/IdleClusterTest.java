package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.testkit.simulation.ScaleSimulation.IdleTraffic;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An idle node's traffic is limited to its copyset and its edges of the metadata tree. */
class IdleClusterTest {
  @Test
  void busiestNodeIsNoBusierInAClusterOfFiveTimesTheSize() {
    IdleTraffic small = measureIdleTraffic(24);
    IdleTraffic large = measureIdleTraffic(120);

    assertThat(small.connectionCount()).isPositive();
    assertThat(large.connectionCount()).isLessThanOrEqualTo(small.connectionCount() * 5 / 4);
    assertThat(large.framesPerSecond()).isLessThan(small.framesPerSecond() * 5 / 4);
    assertThat(large.bytesPerSecond()).isLessThan(small.bytesPerSecond() * 5 / 4);
  }

  @Test
  void idleClientClosesAllButFiveConnections() {
    try (SimulatedCluster cluster =
        ClusterFixture.startCluster(1, ScaleSimulation.createSettings(8, 1, 16))) {
      SimulatedClient client = cluster.addClient("client");
      ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
      for (int i = 0; i < 100; i++) {
        Query query = new Query.Describe("stream" + i);
        cluster.<Response>awaitResult(
            "a response", client.loop, callback -> channel.send(query, callback));
      }

      cluster.runFor(Duration.ofSeconds(59));
      assertThat(cluster.network.getTraffic("client").connectionCount()).isEqualTo(8);
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(cluster.network.getTraffic("client").connectionCount()).isEqualTo(5);
    }
  }

  private static IdleTraffic measureIdleTraffic(int nodeCount) {
    SimulationSettings settings = ScaleSimulation.createSettings(nodeCount, 1, 2 * nodeCount);
    try (SimulatedCluster cluster = ClusterFixture.startCluster(1, settings)) {
      cluster.runFor(Duration.ofSeconds(5));
      return ScaleSimulation.measureIdleTraffic(cluster);
    }
  }
}
