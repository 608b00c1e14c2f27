package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.replication.group.GroupStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Nodes 2 and 3 return to volume snapshots from before two joins, and rebuild. Nodes 1, 4 and 5
 * keep the later history, in which node 1 is the relay root.
 */
class HistoryContactTest {
  private final SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3);
  private final SimulatedNode relayRoot = cluster.getNode(1);
  private final List<SimulatedNode> rebuiltNodes = List.of(cluster.getNode(2), cluster.getNode(3));
  private List<SimulatedNode> laterNodes = List.of();

  @BeforeEach
  void createDivergedHistories() {
    cluster.runFor(Duration.ofSeconds(3));
    List<NodeStorage> backups =
        cluster.nodes.stream().map(node -> node.getStorage().copy()).toList();
    for (String machine : List.of("machine4", "machine5")) {
      cluster.addNode(machine);
      cluster.runFor(Duration.ofSeconds(10));
    }
    laterNodes = Stream.of(1, 4, 5).map(cluster::getNode).toList();
    cluster.nodes.forEach(SimulatedNode::kill);
    rebuiltNodes.forEach(node -> node.replaceStorage(backups.get(node.getId() - 1)));
    rebuiltNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
    ClusterFixture.rebuildCluster(cluster, rebuiltNodes.get(0), relayRoot.getId());
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(rebuiltNodes).allMatch(SimulatedNode::isReady);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void laterNodesStopIfOnlyTheirRelayRootCannotReachTheRebuiltNodes() {
    rebuiltNodes.forEach(
        node -> ClusterFixture.setDisconnected(cluster, relayRoot, node.getHost(), true));
    laterNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(30));

    assertOnlyRebuiltGroupsRun();
    ClusterFixture.setIsolated(cluster, relayRoot, false);
    cluster.runFor(Duration.ofSeconds(30));
    assertLaterNodesKeepTheirReplicas();
  }

  @Test
  void oneHistoryRunsIfNodesRebuildAgainBesideAStoppedRelayRoot() {
    laterNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(30));
    assertLaterNodesKeepTheirReplicas();
    rebuiltNodes.forEach(SimulatedNode::kill);
    // The stopped replicas keep their ranges, so the successors need other machines.
    List.of("machine6", "machine7").forEach(cluster::addNode);
    cluster.runFor(Duration.ofSeconds(3));
    ClusterFixture.rebuildCluster(cluster, cluster.getNode(4), 2, 3);
    assertThat(relayRoot.hasRole(GroupStatus.Role.SEALED)).isTrue();

    rebuiltNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(30));

    assertOneLeaderPerRange();
    relayRoot.kill();
    cluster.runFor(Duration.ofSeconds(30));
    assertOneLeaderPerRange();
  }

  private ClusterMap getMap(int nodeId) {
    return requireNonNull(cluster.getNode(nodeId).findMap());
  }

  private void assertOnlyRebuiltGroupsRun() {
    assertThat(cluster.nodes)
        .as(cluster.describeReplicas())
        .flatExtracting(SimulatedNode::getGroupStatuses)
        .filteredOn(GroupStatus::takesPartInRaft)
        .isNotEmpty()
        .allMatch(status -> getMap(2).findShard(status.shardId()) != null);
  }

  private void assertOneLeaderPerRange() {
    assertThat(cluster.nodes)
        .as(cluster.describeReplicas())
        .flatExtracting(SimulatedNode::getGroupStatuses)
        .filteredOn(status -> status.role() == GroupStatus.Role.LEADER)
        .extracting(GroupStatus::shardId)
        .containsExactlyInAnyOrderElementsOf(
            getMap(4).getShards().stream().map(ShardDescriptor::id).toList());
  }

  private void assertLaterNodesKeepTheirReplicas() {
    assertOnlyRebuiltGroupsRun();
    assertThat(laterNodes)
        .as(cluster.describeReplicas())
        .noneMatch(SimulatedNode::isReady)
        .allMatch(node -> node.hasRole(GroupStatus.Role.SEALED));
  }
}
