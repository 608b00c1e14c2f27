package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One machine is lost for good, and the others restart in turn, with the default settings. */
class LostMachineTest {
  private enum Restart {
    GRACEFUL,
    KILL,
    POWER_LOSS,
    OLD_DISK,
    EMPTY_DISK
  }

  @ParameterizedTest
  @CsvSource({
    "3,GRACEFUL",
    "3,KILL",
    "3,POWER_LOSS",
    "3,OLD_DISK",
    "3,EMPTY_DISK",
    "5,GRACEFUL",
    "5,KILL",
    "5,OLD_DISK"
  })
  void everyGroupServesSoonAfterARestart(int machineCount, Restart restart) {
    NodeSettings settings =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS,
            ControllerSettings.DEFAULTS,
            64 << 10);
    try (SimulatedCluster cluster =
        ClusterFixture.startCluster(
            1,
            new SimulationSettings(
                machineCount, 1, 3, 2 * machineCount, 250_000, 2_000_000, settings))) {
      SimulatedClient workers = cluster.addClient("workers");
      AgentScenario scenario =
          AgentScenario.start(workers.loop, workers::openChannel, cluster.history, 1, 3);
      cluster.runFor(Duration.ofSeconds(3));
      List<SimulatedNode> survivors = cluster.nodes.subList(1, machineCount);
      List<NodeStorage> backups = survivors.stream().map(node -> node.getStorage().copy()).toList();
      cluster.getNode(1).cutPower();
      cluster.runFor(Duration.ofSeconds(15));

      for (SimulatedNode node : survivors) {
        stopNode(node, restart, backups.get(survivors.indexOf(node)));
        cluster.awaitCondition("the exit", () -> !node.getProcess().isAlive());
        cluster.runFor(Duration.ofSeconds(1));
        node.start();
        cluster.runFor(Duration.ofSeconds(4));
        assertThat(survivors).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
        assertThat(listLedGroupIds(survivors))
            .containsAll(
                cluster.placement.map.getShards().stream().map(ShardDescriptor::id).toList());
      }

      ScenarioResult result =
          cluster.awaitResult(
              "the workflows",
              workers.loop,
              callback -> scenario.stop(Duration.ofSeconds(15).toNanos(), callback));
      assertThat(result.isPassed()).as(result.toString()).isTrue();
      if (machineCount > 3) {
        cluster.runFor(settings.controller().planner().repairDelay());
        cluster.pollCondition(
            "the repair",
            () ->
                cluster.placement.map.getShards().stream()
                    .noneMatch(shard -> shard.membership().contains(1)));
      }
    }
  }

  @Test
  void changesOfTheControllersLeaderDoNotPostponeTheRepair() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(5)) {
      List<Integer> controllerIds = cluster.fetchStatus().controllerNodeIds();
      SimulatedNode lost =
          cluster.nodes.stream()
              .filter(node -> !controllerIds.contains(node.getId()))
              .findFirst()
              .orElseThrow();
      lost.cutPower();

      for (int round = 0; round < 4; round++) {
        cluster.runFor(ControllerSettings.DEFAULTS.planner().repairDelay().dividedBy(3));
        SimulatedNode leader =
            cluster.nodes.stream()
                .filter(node -> node != lost)
                .filter(
                    node ->
                        listLedGroupIds(List.of(node)).contains(ClusterMap.FOUNDING_CONTROLLER_ID))
                .findFirst()
                .orElseThrow();
        leader.getProcess().setPaused(true);
        cluster.runFor(Duration.ofSeconds(1));
        leader.getProcess().setPaused(false);
      }

      assertThat(cluster.placement.map.getShards())
          .noneMatch(shard -> shard.membership().contains(lost.getId()));
    }
  }

  @Test
  void rebuildContinuesFromOneReplicaAtNewAddresses() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      cluster.runFor(Duration.ofSeconds(1));
      List.of(2, 3).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
      List.of("machine4", "machine5").forEach(cluster::addNode);
      cluster.runFor(Duration.ofSeconds(5));
      ClusterFixture.rebuildCluster(cluster, cluster.getNode(1), 2, 3);
      assertThat(client.readTailOffset()).isOne();

      cluster.runFor(ControllerSettings.DEFAULTS.planner().repairDelay().multipliedBy(2));
      assertThat(cluster.placement.map.getShards())
          .as(cluster.describeReplicas())
          .allMatch(
              group ->
                  group.membership().voters().size() == 3
                      && !group.membership().contains(2)
                      && !group.membership().contains(3));
    }
  }

  private static void stopNode(SimulatedNode node, Restart restart, NodeStorage backup) {
    switch (restart) {
      case GRACEFUL -> node.shutDown();
      case KILL -> node.kill();
      case POWER_LOSS -> node.cutPower();
      case OLD_DISK -> node.replaceStorage(backup);
      case EMPTY_DISK -> node.replaceStorage(NodeStorage.createEmpty());
    }
  }

  private static List<Integer> listLedGroupIds(List<SimulatedNode> nodes) {
    return nodes.stream()
        .flatMap(
            node ->
                node.getGroupStatuses().stream()
                    .filter(status -> status.leaderId() == node.getId()))
        .map(GroupStatus::shardId)
        .toList();
  }
}
