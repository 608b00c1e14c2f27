package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.server.node.NodeIdentity;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Nodes 1 and 3 return to volume snapshots from before their removal, and rebuild without node 2.
 * That node then returns with the records of the lost joins and removals.
 */
class LostMembershipTest {
  private final SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3);
  private final ScriptedClient client = new ScriptedClient(cluster);
  private final SimulatedNode staleNode = cluster.getNode(2);
  private final List<SimulatedNode> restoredNodes = List.of(cluster.getNode(1), cluster.getNode(3));
  private List<NodeStorage> backups = List.of();

  @BeforeEach
  void replaceRestoredNodes() {
    client.commitRecord(1);
    cluster.runFor(Duration.ofSeconds(3));
    backups = restoredNodes.stream().map(node -> node.getStorage().copy()).toList();
    addNode();
    addNode();
    restoredNodes.forEach(this::removeNode);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void returningNodeDoesNotRepeatALostRemoval() {
    rebuildFromBackups();

    startStoppedNodes(List.of(staleNode));
    ClusterFixture.discardStoppedReplicas(cluster, restoredNodes.get(0));

    assertRunningNodesAreMembers();
  }

  @Test
  void returningMajorityOfALostMoveKeepsItsReplicas() {
    rebuildFromBackups();

    startStoppedNodes(List.of(staleNode, cluster.getNode(4), cluster.getNode(5)));
    ClusterFixture.discardStoppedReplicas(cluster, restoredNodes.get(0));

    assertRunningNodesAreMembers();
  }

  @Test
  void lostHistoryThatRemovedTheRebuiltNodesStopsWithoutItsRelayRoot() {
    rebuildFromBackups();
    restoredNodes.forEach(
        node -> ClusterFixture.setDisconnected(cluster, staleNode, node.getHost(), true));

    startStoppedNodes(List.of(staleNode, cluster.getNode(4), cluster.getNode(5)));
  }

  @Test
  void returningNodeWithoutAControllerReplicaAcceptsTheRebuiltNodes() {
    addNode();
    setNodeState(staleNode, NodeRecord.State.DRAINING);
    cluster.pollCondition("the drain", () -> staleNode.getGroupStatuses().isEmpty());
    cluster.runFor(Duration.ofSeconds(3));
    rebuildFromBackups();

    staleNode.start();

    assertRunningNodesAreMembers();
  }

  private void addNode() {
    cluster.addNode("machine" + (cluster.nodes.size() + 1));
    cluster.runFor(Duration.ofSeconds(20));
  }

  private void setNodeState(SimulatedNode node, NodeRecord.State state) {
    staleNode.runOnControlPlane(control -> control.setNodeState(node.getId(), state, reply -> {}));
  }

  private void removeNode(SimulatedNode node) {
    setNodeState(node, NodeRecord.State.REMOVING);
    cluster.pollCondition(
        "the removal",
        () -> cluster.placement.map.findNode(node.getId()).state() == NodeRecord.State.REMOVED);
    cluster.pollCondition("the placement", cluster.placement::isSettled);
  }

  /** Also commits a second record, which only the rebuilt history has. */
  private void rebuildFromBackups() {
    cluster.nodes.forEach(SimulatedNode::kill);
    for (int i = 0; i < restoredNodes.size(); i++) {
      restoredNodes.get(i).replaceStorage(backups.get(i));
    }
    restoredNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
    ClusterFixture.rebuildCluster(cluster, restoredNodes.get(0), staleNode.getId());
    client.commitRecord(2);
  }

  /** Asserts that {@code nodes} keep their replicas, while the rebuilt groups serve. */
  private void startStoppedNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(nodes)
        .as(cluster.describeReplicas())
        .noneMatch(SimulatedNode::isReady)
        .allMatch(node -> node.hasRole(GroupStatus.Role.SEALED));
    assertThat(restoredNodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
    assertThat(client.readTailOffset()).isEqualTo(2);
  }

  private void assertRunningNodesAreMembers() {
    cluster.runFor(Duration.ofSeconds(60));
    List<SimulatedNode> runningNodes =
        cluster.nodes.stream().filter(node -> node.getProcess().isAlive()).toList();
    assertThat(runningNodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
    for (SimulatedNode node : runningNodes) {
      assertThat(requireNonNull(node.findMap()).getNodes())
          .filteredOn(record -> record.state() == NodeRecord.State.ACTIVE && !record.down())
          .extracting(NodeRecord::id)
          .containsExactlyInAnyOrderElementsOf(
              runningNodes.stream().map(LostMembershipTest::readNodeId).toList());
    }
    assertThat(client.readTailOffset()).isEqualTo(2);
    client.commitRecord(3);
  }

  private static int readNodeId(SimulatedNode node) {
    return requireNonNull(NodeIdentity.readFrom(node.getStorage().disk())).nodeId();
  }
}
