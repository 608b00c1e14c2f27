package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.ReplicationSettings;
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

  /** The idle period includes a clock entry. */
  @Test
  void onlyAWriteRestoresTheFastHeartbeats() {
    try (SimulatedCluster cluster =
        ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS)) {
      ScriptedClient client = new ScriptedClient(cluster);
      SimulatedNode leader = ClusterFixture.getVoter(cluster, 1, 0);
      client.createStream("expiring", Duration.ofHours(1).toMillis());
      long threshold = countFrames(cluster, leader) * 7 / 10;
      cluster.runFor(Duration.ofSeconds(21));
      long startIndex = leader.findStatus(1).orElseThrow().lastIndex();

      for (int i = 0; i < 7; i++) {
        assertThat(countFrames(cluster, leader)).isLessThan(threshold);
      }
      assertThat(leader.findStatus(1).orElseThrow().lastIndex()).isGreaterThan(startIndex);
      client.commitRecord(1);
      assertThat(countFrames(cluster, leader)).isGreaterThan(threshold);
    }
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

  private static long countFrames(SimulatedCluster cluster, SimulatedNode sender) {
    cluster.network.resetTraffic();
    cluster.runFor(Duration.ofSeconds(10));
    return cluster.network.getTraffic(sender.getHost()).frameCount();
  }

  private static IdleTraffic measureIdleTraffic(int nodeCount) {
    SimulationSettings settings = ScaleSimulation.createSettings(nodeCount, 1, 2 * nodeCount);
    try (SimulatedCluster cluster = ClusterFixture.startCluster(1, settings)) {
      cluster.runFor(Duration.ofSeconds(5));
      return ScaleSimulation.measureIdleTraffic(cluster);
    }
  }
}
