package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.GroupStatus;
import io.epochstream.server.node.ControlPlane;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Nodes 2 and 3 are restored from before two joins, and forced to recover. Nodes 1, 4 and 5 keep
 * the later history, in which node 1 is the relay root.
 */
class HistoryContactTest {
  private final SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3);
  private final SimulatedNode relayRoot = cluster.getNode(1);
  private final List<SimulatedNode> forcedNodes = List.of(cluster.getNode(2), cluster.getNode(3));
  private List<SimulatedNode> laterNodes = List.of();
  private List<NodeStorage> backups = List.of();

  @BeforeEach
  void createDivergedHistories() {
    cluster.runFor(Duration.ofSeconds(3));
    backups = cluster.nodes.stream().map(node -> node.getStorage().copy()).toList();
    for (String machine : List.of("machine4", "machine5")) {
      cluster.addNode(machine);
      cluster.runFor(Duration.ofSeconds(10));
    }
    laterNodes = Stream.of(1, 4, 5).map(cluster::getNode).toList();
    restoreNodes(forcedNodes);
    forceNodes(forcedNodes);
    assertThat(forcedNodes).allMatch(SimulatedNode::isReady);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void laterNodesStopIfOnlyTheirRelayRootCannotReachTheForcedNodes() {
    forcedNodes.forEach(
        node -> ClusterFixture.setDisconnected(cluster, relayRoot, node.getHost(), true));
    laterNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(hasLeader(forcedNodes) && hasLeader(laterNodes)).isFalse();
    ClusterFixture.setIsolated(cluster, relayRoot, false);
    cluster.runFor(Duration.ofSeconds(30));
    ClusterFixture.assertHistoryStopped(cluster, laterNodes);
  }

  @Test
  void oneHistoryStopsIfResumedNodesHaveAStoppedRelayRoot() {
    stopLaterHistory();
    forcedNodes.forEach(SimulatedNode::kill);
    forceNodes(laterNodes.subList(1, 3));
    assertThat(hasLeader(laterNodes)).isTrue();

    forcedNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(hasLeader(forcedNodes) && hasLeader(laterNodes)).isFalse();
    relayRoot.kill();
    cluster.runFor(Duration.ofSeconds(30));
    ClusterFixture.assertHistoryStopped(cluster, forcedNodes);
  }

  @Test
  void restoredClusterServesAfterAStoppedNodeHasExited() {
    stopLaterHistory();
    List<SimulatedNode> founders = List.copyOf(cluster.nodes.subList(0, 3));
    restoreNodes(founders);
    assertThat(founders).allMatch(SimulatedNode::isReady);

    cluster.getNode(4).start();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNode(4).kill();
    cluster.runFor(Duration.ofMinutes(2));

    assertThat(founders).allMatch(SimulatedNode::isReady);
    founders.forEach(SimulatedNode::kill);
    founders.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(founders).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
  }

  private void stopLaterHistory() {
    laterNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(30));
    ClusterFixture.assertHistoryStopped(cluster, laterNodes);
  }

  /** Kills all nodes, and starts {@code nodes} from their backups. */
  private void restoreNodes(List<SimulatedNode> nodes) {
    cluster.nodes.forEach(SimulatedNode::kill);
    nodes.forEach(node -> node.replaceStorage(backups.get(node.getId() - 1).copy()));
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
  }

  private void forceNodes(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.runOnControlPlane(ControlPlane::forceBlockedReplicas));
    cluster.runFor(Duration.ofSeconds(10));
  }

  private static boolean hasLeader(List<SimulatedNode> nodes) {
    return nodes.stream().anyMatch(node -> node.hasRole(GroupStatus.Role.LEADER));
  }
}
