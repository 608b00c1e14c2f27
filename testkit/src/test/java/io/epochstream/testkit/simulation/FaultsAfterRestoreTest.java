package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.replication.GroupStatus;
import io.epochstream.replication.LogLoss;
import io.epochstream.server.node.ControlPlane;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of a restored cluster is down for a while, and returns with an intact disk. */
class FaultsAfterRestoreTest {
  @Test
  void restoredNodeRejoinsAfterItsFormerVotersWereRemoved() {
    try (SimulatedCluster cluster = startRestoredCluster(3)) {
      SimulatedNode absentNode = cluster.getNode(3);
      absentNode.kill();
      for (int i = 0; i < 3; i++) {
        addNode(cluster);
      }
      removeNode(cluster, 1);
      removeNode(cluster, 2);

      absentNode.start();
      cluster.runFor(Duration.ofSeconds(60));

      assertThat(absentNode.isReady()).as(cluster.describeReplicas()).isTrue();
    }
  }

  /** Node 3 receives the same removals as in the previous test, but from before the restore. */
  @Test
  void restoredNodeKeepsItsLogsIfLaterNodesHadRemovedItsVoters() {
    try (SimulatedCluster cluster = startRestoredCluster(3)) {
      List<NodeStorage> backups = copyStorage(cluster);
      for (int i = 0; i < 3; i++) {
        addNode(cluster);
      }
      removeNode(cluster, 1);
      removeNode(cluster, 2);
      cluster.nodes.forEach(SimulatedNode::kill);
      for (int i = 0; i < backups.size(); i++) {
        cluster.nodes.get(i).replaceStorage(backups.get(i));
        cluster.nodes.get(i).start();
      }
      cluster.runFor(Duration.ofSeconds(5));
      int replicaCount = cluster.getNode(3).getGroupStatuses().size();
      cluster.nodes.forEach(SimulatedNode::kill);

      cluster.nodes.subList(2, 6).forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(cluster.getNode(3).getGroupStatuses())
          .as(cluster.describeReplicas())
          .filteredOn(status -> status.lastIndex() > 0 && status.membership().contains(1))
          .hasSize(replicaCount);
    }
  }

  /** Node 1 is the relay parent of the stopped nodes, so it receives their forwarded stop. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptiedNodesJoinDuringTheSelectionOfAStoppedHistory(int stoppingNodeId) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      cluster.runFor(Duration.ofSeconds(3));
      List<NodeStorage> backups = copyStorage(cluster);
      addNode(cluster);
      addNode(cluster);
      List<SimulatedNode> restoredNodes = Stream.of(1, 3).map(cluster::getNode).toList();
      List<SimulatedNode> laterNodes = Stream.of(2, 4, 5).map(cluster::getNode).toList();
      SimulatedNode unreachableNode = cluster.getNode(stoppingNodeId == 1 ? 3 : 1);
      cluster.nodes.forEach(SimulatedNode::kill);
      restoredNodes.forEach(node -> node.replaceStorage(backups.get(node.getId() - 1)));
      startAndForceNodes(cluster, restoredNodes);
      for (SimulatedNode node : laterNodes) {
        ClusterFixture.setDisconnected(cluster, unreachableNode, node.getHost(), true);
        node.start();
        cluster.runFor(Duration.ofSeconds(15));
      }
      ClusterFixture.assertHistoryStopped(cluster, laterNodes);
      restoredNodes.forEach(node -> node.replaceStorage(NodeStorage.createEmpty()));
      ClusterFixture.setIsolated(cluster, unreachableNode, false);
      restoredNodes.forEach(SimulatedNode::start);

      List<Boolean> refusals = new ArrayList<>();
      for (SimulatedNode node : laterNodes) {
        node.runOnControlPlane(
            control -> control.findRunningConflict(peer -> refusals.add(peer != null)));
        cluster.runFor(Duration.ofSeconds(3));
        // Extends the interval between the command and the first forced leader's change of the map.
        node.runOnControlPlane(control -> node.getReplication().resumeHistory());
        cluster.runFor(Duration.ofSeconds(15));
      }

      assertThat(refusals).containsExactly(false, false, false);
      assertThat(restoredNodes).noneMatch(FaultsAfterRestoreTest::isStopped);
      laterNodes.forEach(node -> node.runOnControlPlane(ControlPlane::forceBlockedReplicas));
      cluster.runFor(Duration.ofSeconds(15));
      cluster.nodes.forEach(node -> node.runOnControlPlane(ControlPlane::forceBlockedReplicas));
      cluster.runFor(Duration.ofSeconds(30));
      assertThat(cluster.nodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
    }
  }

  @Test
  void restoredNodeJoinsTheForcedHistoryBesideANodeWithALostMove() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      cluster.runFor(Duration.ofSeconds(3));
      List<NodeStorage> backups = copyStorage(cluster);
      addNode(cluster);
      cluster.nodes.forEach(SimulatedNode::kill);
      for (int i = 1; i < backups.size(); i++) {
        cluster.nodes.get(i).replaceStorage(backups.get(i));
      }
      startAndForceNodes(cluster, cluster.nodes.subList(1, 3));
      cluster.getNode(1).start();
      cluster.runFor(Duration.ofSeconds(20));

      cluster.getNode(4).start();
      cluster.runFor(Duration.ofSeconds(20));

      assertThat(isStopped(cluster.getNode(4))).isFalse();
      assertThat(requireNonNull(cluster.getNode(4).findMap()).getHistoryChecksum())
          .isEqualTo(requireNonNull(cluster.getNode(2).findMap()).getHistoryChecksum());
      ClusterFixture.assertHistoryStopped(cluster, List.of(cluster.getNode(1)));
    }
  }

  /** Node 4 opens a peer session with node 5 while both wait for node 1, their relay parent. */
  @Test
  void lateRestoredNodeDoesNotCopyALostMoveIntoTheForcedHistory() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      cluster.runFor(Duration.ofSeconds(3));
      List<NodeStorage> backups = copyStorage(cluster);
      addNode(cluster);
      cluster.nodes.forEach(SimulatedNode::kill);
      for (int i = 1; i < backups.size(); i++) {
        cluster.nodes.get(i).replaceStorage(backups.get(i));
      }
      startAndForceNodes(cluster, cluster.nodes.subList(1, 3));
      ClusterFixture.setIsolated(cluster, cluster.getNode(1), true);

      cluster.getNode(4).start();
      cluster.runFor(Duration.ofMillis(600));
      cluster.getNode(5).start();
      cluster.runFor(Duration.ofSeconds(25));
      cluster.getNode(4).runOnControlPlane(ControlPlane::forceBlockedReplicas);
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(cluster.nodes)
          .filteredOn(FaultsAfterRestoreTest::isStopped)
          .containsExactly(cluster.getNode(5));
      assertThat(cluster.getNode(3).getGroupStatuses())
          .noneMatch(status -> status.membership().contains(5));
    }
  }

  @Test
  void lateRestoredNodeThatReachesOnlyLaterNodesKeepsItsLogs() throws Exception {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      cluster.runFor(Duration.ofSeconds(3));
      List<NodeStorage> backups = copyStorage(cluster);
      addNode(cluster);
      restoreNodes(cluster, backups, List.of(2, 3, 4));
      List<SimulatedNode> forcedNodes = cluster.nodes.subList(1, 3);
      startAndForceNodes(cluster, forcedNodes);
      forcedNodes.forEach(node -> ClusterFixture.setIsolated(cluster, node, true));

      Stream.of(1, 4, 5).map(cluster::getNode).forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));

      KnownIssues.expectFailure(
          "A restored node that starts late can join a lost history",
          () ->
              assertThat(cluster.getNode(4).getGroupStatuses())
                  .noneMatch(status -> status.lastIndex() > 0 && status.membership().contains(5)));
    }
  }

  /** Node 2 merges the map of node 1, its relay parent, before it has the forced map. */
  @Test
  void lateRestoredNodeDoesNotStopWithTheLaterNodes() throws Exception {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      cluster.runFor(Duration.ofSeconds(3));
      List<NodeStorage> backups = copyStorage(cluster);
      addNode(cluster);
      restoreNodes(cluster, backups, List.of(2, 3, 4));
      List<SimulatedNode> forcedNodes = cluster.nodes.subList(2, 4);
      startAndForceNodes(cluster, forcedNodes);

      Stream.of(2, 1, 5).map(cluster::getNode).forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(25));

      assertThat(forcedNodes).noneMatch(FaultsAfterRestoreTest::isStopped);
      KnownIssues.expectFailure(
          "A restored node that starts late can join a lost history",
          () -> assertThat(isStopped(cluster.getNode(2))).isFalse());
    }
  }

  /** The drain moves only shards that have no majority on the forced nodes 1 and 5. */
  @Test
  void laterNodesStopIfOnlyLeaderlessShardsHadMoved() throws Exception {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(5)) {
      cluster.runFor(Duration.ofSeconds(3));
      List<NodeStorage> backups = copyStorage(cluster);
      cluster
          .getNode(4)
          .runOnControlPlane(
              control -> control.setNodeState(4, NodeRecord.State.DRAINING, reply -> {}));
      cluster.runFor(Duration.ofSeconds(14));
      restoreNodes(cluster, backups, List.of(1, 4, 5));
      startAndForceNodes(cluster, List.of(cluster.getNode(5), cluster.getNode(1)));

      cluster.getNode(3).start();
      cluster.runFor(Duration.ofSeconds(8));
      Stream.of(2, 4).map(cluster::getNode).forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(25));

      KnownIssues.expectFailure(
          "Shards that a forced recovery left without a leader can take the later data",
          () ->
              assertThat(cluster.nodes.subList(1, 3)).allMatch(FaultsAfterRestoreTest::isStopped));
    }
  }

  @Test
  void restoredNodeWithoutARestoreIdRejoinsAfterItsFormerVotersWereRemoved() throws Exception {
    try (SimulatedCluster cluster = startRestoredCluster(3)) {
      SimulatedNode absentNode = cluster.getNode(3);
      cluster.nodes.forEach(SimulatedNode::kill);
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.awaitCondition(
          "the recovery",
          () ->
              cluster.nodes.stream()
                  .allMatch(
                      node ->
                          !node.getGroupStatuses().isEmpty()
                              && !node.hasRole(GroupStatus.Role.RECOVERING)));
      absentNode.kill();
      for (int i = 0; i < 3; i++) {
        addNode(cluster);
      }
      removeNode(cluster, 1);
      removeNode(cluster, 2);

      absentNode.start();
      cluster.runFor(Duration.ofSeconds(60));

      KnownIssues.expectFailure(
          "A restored node can wait for voters that were removed",
          () -> assertThat(absentNode.isReady()).isTrue());
      absentNode.runOnControlPlane(ControlPlane::forceBlockedReplicas);
      cluster.pollCondition("the forced recovery", absentNode::isReady);
    }
  }

  /** These delays make node 1 discard a log while its split waits for a write to the store. */
  @Test
  void restoredNodeReplaysASplitAfterAForcedRecovery() {
    try (SimulatedCluster cluster = startRestoredCluster(5)) {
      cluster.addNode("machine6");
      cluster.awaitCondition(
          "the join", () -> cluster.nodes.get(5).getStorage().disk().readFile("node.json") != null);
      for (int i = 0; i < 2; i++) {
        long previousSum = sumDescriptorChanges(cluster);
        cluster.runUntil(() -> sumDescriptorChanges(cluster) != previousSum, Duration.ofSeconds(3));
      }
      cluster.runFor(Duration.ofMillis(150));
      List<SimulatedNode> forcedNodes = Stream.of(4, 2, 5, 6, 3).map(cluster::getNode).toList();
      forcedNodes.forEach(SimulatedNode::kill);
      cluster.runFor(Duration.ofMillis(600));
      List<Integer> storedIds =
          cluster.getNode(1).getGroupStatuses().stream()
              .filter(status -> status.lastIndex() > 0)
              .map(GroupStatus::shardId)
              .toList();
      cluster.getNode(1).kill();
      forcedNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(4));
      List<Integer> delaysMs = List.of(634, 2301, 1788, 10, 8126);
      for (int i = 0; i < forcedNodes.size(); i++) {
        SimulatedNode node = forcedNodes.get(i);
        node.runOnControlPlane(
            control ->
                control
                    .listBlockedReplicas()
                    .forEach(status -> node.getReplication().forceRecovery(status.shardId())));
        cluster.runFor(Duration.ofMillis(delaysMs.get(i)));
      }

      cluster.getNode(1).start();
      boolean hasDiscardedLog =
          cluster.runUntil(
              () ->
                  cluster.getNode(1).getGroupStatuses().stream()
                      .anyMatch(
                          status ->
                              status.lastIndex() == 0 && storedIds.contains(status.shardId())),
              Duration.ofSeconds(5));
      cluster.runFor(Duration.ofSeconds(30));

      assertThat(cluster.nodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
      assertThat(hasDiscardedLog).isFalse();
    }
  }

  @Test
  void forcedNodesServeAChildThatOnlyTheyHadBeforeTheRestore() throws Exception {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      cluster.runFor(Duration.ofSeconds(3));
      List<NodeStorage> backups = copyStorage(cluster);
      addNode(cluster);
      ShardDescriptor child = cluster.placement.map.findShard(7);
      int parentId =
          cluster.placement.map.getShards().stream()
              .filter(shard -> shard.endHash() == child.startHash())
              .findFirst()
              .orElseThrow()
              .id();
      ClusterFixture.moveGroup(cluster, parentId, List.of(2, 3, 4));
      ClusterFixture.moveGroup(cluster, child.id(), List.of(1, 2, 3));
      cluster.runFor(Duration.ofSeconds(6));
      cluster.nodes.forEach(SimulatedNode::kill);
      List<SimulatedNode> restoredNodes = cluster.nodes.subList(0, 3);
      restoredNodes.forEach(node -> node.replaceStorage(backups.get(node.getId() - 1)));
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));

      for (int i = 0; i < 2; i++) {
        restoredNodes.forEach(node -> node.runOnControlPlane(ControlPlane::forceBlockedReplicas));
        cluster.runFor(Duration.ofSeconds(20));
      }

      assertThat(cluster.nodes)
          .flatExtracting(SimulatedNode::getGroupStatuses)
          .allMatch(status -> status.shardId() == child.id() || status.leaderId() != 0);
      KnownIssues.expectFailure(
          "Keeping the later data leaves a split's child without a copy",
          () -> assertThat(cluster.nodes).allMatch(SimulatedNode::isReady));
    }
  }

  private static List<NodeStorage> copyStorage(SimulatedCluster cluster) {
    return cluster.nodes.stream().map(node -> node.getStorage().copy()).toList();
  }

  /** Kills all nodes, and replaces the storage of {@code nodeIds} with their {@code backups}. */
  private static void restoreNodes(
      SimulatedCluster cluster, List<NodeStorage> backups, List<Integer> nodeIds) {
    cluster.nodes.forEach(SimulatedNode::kill);
    nodeIds.forEach(id -> cluster.getNode(id).replaceStorage(backups.get(id - 1)));
  }

  private static boolean isStopped(SimulatedNode node) {
    return node.getStorage().disk().listFiles().contains("history.stopped");
  }

  private static long sumDescriptorChanges(SimulatedCluster cluster) {
    return cluster.placement.map.getShards().stream()
        .mapToLong(shard -> shard.generation() + shard.rangeIndex())
        .sum();
  }

  /** Restarts all nodes with the file that records an extraction from an archive. */
  private static SimulatedCluster startRestoredCluster(int nodeCount) {
    SimulatedCluster cluster = ClusterFixture.startDefaultCluster(nodeCount);
    new ScriptedClient(cluster).commitRecord(1);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.nodes.forEach(SimulatedNode::kill);
    Map<String, Object> contents =
        Map.of(
            "cause",
            LogLoss.Cause.COPIED,
            "provenCommits",
            Map.of(),
            "recoveredGroupIds",
            List.of());
    for (SimulatedNode node : cluster.nodes) {
      node.getStorage().disk().replaceFile("wal.lost", MetadataCodec.encodeValue(contents));
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(5));
    return cluster;
  }

  private static void startAndForceNodes(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(4));
    nodes.forEach(ClusterFixture::forceRecovery);
    cluster.runFor(Duration.ofSeconds(10));
  }

  private static void addNode(SimulatedCluster cluster) {
    cluster.addNode("machine" + (cluster.nodes.size() + 1));
    cluster.runFor(Duration.ofSeconds(10));
  }

  private static void removeNode(SimulatedCluster cluster, int nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    node.runOnControlPlane(
        control -> control.setNodeState(nodeId, NodeRecord.State.REMOVING, reply -> {}));
    cluster.pollCondition(
        "the removal",
        () -> cluster.placement.map.findNode(nodeId).state() == NodeRecord.State.REMOVED);
    cluster.runFor(Duration.ofSeconds(3));
    node.kill();
  }
}
