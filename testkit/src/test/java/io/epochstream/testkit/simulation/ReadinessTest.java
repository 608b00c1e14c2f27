package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ClusterHealth.NodeHealth;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's next step is safe from the first moment at which a check passes. */
class ReadinessTest {
  private enum Check {
    READY,
    SETTLED
  }

  @ParameterizedTest
  @CsvSource({"READY, false", "READY, true", "SETTLED, false", "SETTLED, true"})
  void nextNodeMayFailOnceASuspendedNodePassesTheCheck(Check check, boolean restarts) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      SimulatedNode returningNode = cluster.getNode(3);
      SimulatedNode nextNode = cluster.getNode(2);
      if (restarts) {
        returningNode.kill();
      } else {
        returningNode.getProcess().setPaused(true);
      }
      cluster.runFor(Duration.ofSeconds(14));

      // No reinstatement can commit while this disk is stalled.
      nextNode.getProcess().setDiskStalled(true);
      returningNode.getProcess().setPaused(false);
      returningNode.start();
      for (int i = 0; i < 300; i++) {
        assertThat(passesCheck(cluster, returningNode, check)).isFalse();
        cluster.runFor(Duration.ofMillis(10));
      }
      nextNode.getProcess().setDiskStalled(false);
      for (int i = 0; i < 10_000 && !passesCheck(cluster, returningNode, check); i++) {
        cluster.runFor(Duration.ofMillis(1));
      }
      assertThat(passesCheck(cluster, returningNode, check)).isTrue();

      nextNode.cutPower();
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(cluster.fetchStatus().unavailableShardCount()).isZero();
      client.commitRecord(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void idleNodeWithAStalledDiskIsNeitherReadyNorSettled(int nodeId) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      cluster.runFor(Duration.ofSeconds(30));
      assertThat(cluster.fetchStatus().settled()).isTrue();
      SimulatedNode stalledNode = cluster.getNode(nodeId);

      stalledNode.getProcess().setDiskStalled(true);

      assertThat(cluster.fetchStatus().settled()).isFalse();
      cluster.runFor(Duration.ofSeconds(10));
      assertThat(stalledNode.isReady()).isFalse();
      ClusterStatus status = cluster.fetchStatus();
      assertThat(status.nodes().get(nodeId - 1).health()).isEqualTo(NodeHealth.DOWN);
      assertThat(status.underReplicatedShardCount()).isEqualTo(7);

      stalledNode.getProcess().setDiskStalled(false);
      cluster.runFor(Duration.ofSeconds(10));
      assertThat(stalledNode.isReady()).isTrue();
      assertThat(cluster.fetchStatus().settled()).isTrue();
    }
  }

  @Test
  void replicasLeaveANodeWithAStalledDisk() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      cluster.pollCondition("the placement", cluster.placement::isSettled);
      cluster.getNode(2).getProcess().setDiskStalled(true);
      new ScriptedClient(cluster).commitRecord(1);

      cluster.runFor(Duration.ofMinutes(2));

      assertThat(cluster.fetchStatus().shards()).noneMatch(shard -> shard.voters().contains(2));
    }
  }

  @Test
  void statusIsSettledOnlyOnceReplicasCoverTheNewZones() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(6)) {
      cluster.pollCondition("the placement", cluster.placement::isSettled);
      SimulatedClient sender = cluster.addClient("sender");
      ControlClient client =
          new ControlClient(sender.loop, sender.network, SimulatedCluster.CLUSTER_ID);
      for (SimulatedNode node : cluster.nodes) {
        ControlMessage request =
            new ControlMessage.SetZone(node.getId(), "zone" + (node.getId() + 1) / 2);
        ControlMessage reply =
            cluster.awaitResult(
                "the controller's reply",
                sender.loop,
                callback ->
                    client.sendToLeader(
                        cluster.placement.map,
                        ClusterMap.FOUNDING_CONTROLLER_ID,
                        request,
                        callback));
        assertThat(reply).isInstanceOf(ControlMessage.Accepted.class);
      }

      ClusterStatus status = cluster.fetchStatus();
      for (int i = 0; i < 3000 && !isSettledWithZones(status); i++) {
        cluster.runFor(Duration.ofMillis(20));
        status = cluster.fetchStatus();
      }

      assertThat(status.settled()).isTrue();
      assertThat(status.shards()).allMatch(shard -> countZones(cluster, shard.voters()) == 3);
    }
  }

  private static boolean passesCheck(SimulatedCluster cluster, SimulatedNode node, Check check) {
    return check == Check.READY ? node.isReady() : cluster.fetchStatus().settled();
  }

  private static boolean isSettledWithZones(ClusterStatus status) {
    return status.settled() && status.nodes().stream().noneMatch(node -> node.zone().isEmpty());
  }

  private static long countZones(SimulatedCluster cluster, List<Integer> nodeIds) {
    return nodeIds.stream()
        .map(nodeId -> cluster.placement.map.findNode(nodeId).info().zone())
        .distinct()
        .count();
  }
}
