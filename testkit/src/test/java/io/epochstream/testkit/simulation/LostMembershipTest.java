package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.GroupStatus;
import io.epochstream.replication.ReplicationService;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes 1 and 3 are restored from before some joins and removals, and forced to recover. Node 2
 * then returns with the records of those changes.
 */
class LostMembershipTest {
  private final SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3);
  private final ScriptedClient client = new ScriptedClient(cluster);
  private final SimulatedNode staleNode = cluster.getNode(2);
  private final List<SimulatedNode> restoredNodes = List.of(cluster.getNode(1), cluster.getNode(3));
  private List<NodeStorage> backups = List.of();

  @BeforeEach
  void createBackups() {
    client.commitRecord(1);
    cluster.runFor(Duration.ofSeconds(3));
    backups = restoredNodes.stream().map(node -> node.getStorage().copy()).toList();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementDoesNotGetTheIdOfALostJoin(boolean hasForcedMap) {
    SimulatedNode lostNode = addNode();
    restoreBackups();
    forceRestoredNodes();
    SimulatedNode replacement = addNode();

    assertThat(readNodeId(replacement)).isNotEqualTo(readNodeId(lostNode));
    rejoinLostNodes(List.of(staleNode, lostNode), hasForcedMap);
    assertRunningNodesAreMembers();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addressThatJoinsInBothHistoriesKeepsItsLaterId(boolean hasForcedMap) {
    SimulatedNode node = addNode();
    restoreBackups();
    forceRestoredNodes();
    restartWithEmptyDisk(node);
    int nodeId = readNodeId(node);

    rejoinLostNodes(List.of(staleNode), hasForcedMap);

    assertRunningNodesAreMembers();
    assertThat(cluster.fetchStatus().settled()).isTrue();
    restartWithEmptyDisk(node);
    assertThat(readNodeId(node)).isEqualTo(nodeId);

    if (hasForcedMap) {
      removeNode(4);
      removeNode(nodeId);
    } else {
      // PlacementObserver retains the discarded history's records, so it cannot settle.
      requestRemoval(nodeId);
      cluster.runFor(Duration.ofSeconds(20));
      assertThat(requireNonNull(staleNode.findMap()).streamMembers().map(NodeRecord::id))
          .containsExactly(1, 2, 3);
      assertThat(node.getGroupStatuses()).isEmpty();
      assertThat(cluster.fetchStatus().settled()).isTrue();
    }
    restartWithEmptyDisk(node);
    assertThat(readNodeId(node)).isEqualTo(nodeId);
    assertThat(node.isReady()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningNodeDoesNotRepeatALostRemoval(boolean hasForcedMap) {
    replaceRestoredNodes();
    restoreBackups();
    forceRestoredNodes();

    rejoinLostNodes(List.of(staleNode), hasForcedMap);

    assertRunningNodesAreMembers();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningMajorityOfALostMoveDiscardsItsReplicas(boolean hasForcedMap) {
    replaceRestoredNodes();
    restoreBackups();
    forceRestoredNodes();

    rejoinLostNodes(listLaterMembers(), hasForcedMap);

    assertRunningNodesAreMembers();
  }

  @Test
  void forcedRecoveryCancelsARemovalThatItsMapAlreadyHas() {
    replaceRestoredNodes();
    restoreBackups();
    staleNode.start();
    cluster.runFor(Duration.ofSeconds(15));
    staleNode.kill();

    forceRestoredNodes();
    staleNode.start();

    assertRunningNodesAreMembers();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningNodeWithoutAControllerReplicaAcceptsTheRecoveredNodes(boolean hasForcedMap) {
    replaceRestoredNodes();
    addNode();
    staleNode.runOnControlPlane(
        control -> control.setNodeState(staleNode.getId(), NodeRecord.State.DRAINING, reply -> {}));
    cluster.pollCondition("the drain", () -> staleNode.getGroupStatuses().isEmpty());
    cluster.runFor(Duration.ofSeconds(3));
    restoreBackups();
    forceRestoredNodes();

    rejoinLostNodes(List.of(staleNode), hasForcedMap);

    assertRunningNodesAreMembers();
  }

  @Test
  void forcedNodesDoNotTakeOverAClusterThatReplacedAllTheirPeers() {
    replaceRestoredNodes();
    addNode();
    removeNode(staleNode.getId());
    restoreBackups();
    forceRestoredNodes();
    List<SimulatedNode> laterNodes = cluster.nodes.subList(3, 6);

    laterNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(60));

    for (SimulatedNode node : laterNodes) {
      assertThat(node.isReady()).as(cluster.describeReplicas()).isTrue();
      assertThat(node.getGroupStatuses())
          .noneMatch(status -> ReplicationService.isForcedSince(0, status.term()));
    }
    assertThat(restoredNodes)
        .as(cluster.describeReplicas())
        .noneMatch(node -> node.isReady() || node.hasRole(GroupStatus.Role.LEADER));

    laterNodes.forEach(SimulatedNode::kill);
    restoredNodes.forEach(ClusterFixture::forceRecovery);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(client.readTailOffset()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterNodesStopWithoutTheCommonMember(boolean isSuspended) {
    replaceRestoredNodes();
    if (isSuspended) {
      staleNode.kill();
      cluster.runFor(Duration.ofSeconds(15));
    }
    restoreBackups();
    forceRestoredNodes();

    rejoinLostNodes(cluster.nodes.subList(3, 5), /* hasForcedMap= */ false);

    assertRunningNodesAreMembers();
  }

  @Test
  void removedNodeAloneDoesNotStopARepairedCluster() {
    replaceRestoredNodes();
    repairForcedCluster();

    staleNode.start();
    cluster.runFor(Duration.ofSeconds(30));
    staleNode.kill();

    assertRunningNodesAreMembers();
  }

  @Test
  void removedNodeWithLaterNodesStopsBesideARepairedCluster() {
    replaceRestoredNodes();
    repairForcedCluster();

    rejoinLostNodes(listLaterMembers(), /* hasForcedMap= */ false);

    assertRunningNodesAreMembers();
  }

  @Test
  void twoRemovedNodesDoNotStopARepairedCluster() {
    SimulatedNode drainedNode = addNode();
    setNodeStates(staleNode, List.of(drainedNode), NodeRecord.State.DRAINING);
    backups = restoredNodes.stream().map(node -> node.getStorage().copy()).toList();
    replaceRestoredNodes();
    repairForcedCluster();
    setNodeStates(restoredNodes.get(0), List.of(drainedNode), NodeRecord.State.REMOVING);

    startLostNodes(List.of(staleNode, drainedNode));
  }

  @Test
  void forcingTheStoppedNodesSelectsTheirHistory() {
    replaceRestoredNodes();
    client.commitRecord(2);
    client.commitRecord(3);
    restoreBackups();
    forceRestoredNodes();
    startLostNodes(listLaterMembers());

    restoredNodes.forEach(SimulatedNode::kill);
    for (SimulatedNode node : listLaterMembers()) {
      ClusterFixture.forceRecovery(node);
      cluster.runFor(Duration.ofSeconds(12));
    }
    restoredNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(20));

    ClusterFixture.assertHistoryStopped(cluster, restoredNodes);
    assertThat(listLaterMembers()).allMatch(SimulatedNode::isReady);
    assertThat(client.readTailOffset()).isEqualTo(3);
  }

  @Test
  void lostMajorityDoesNotLeadWhileTheForcedNodesAreDown() throws Exception {
    replaceRestoredNodes();
    restoreBackups();
    forceRestoredNodes();
    restoredNodes.forEach(SimulatedNode::kill);

    listLaterMembers().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    KnownIssues.expectFailure(
        "A lost history accepts writes until it reaches a forced node",
        () ->
            assertThat(listLaterMembers())
                .noneMatch(node -> node.hasRole(GroupStatus.Role.LEADER)));
  }

  @Test
  void lostHistoryThatRemovedTheForcedNodesStopsWithoutItsRelayRoot() {
    replaceRestoredNodes();
    restoreBackups();
    forceRestoredNodes();
    restoredNodes.forEach(
        node -> ClusterFixture.setDisconnected(cluster, staleNode, node.getHost(), true));

    startLostNodes(listLaterMembers());
  }

  @Test
  void stoppedHistoryStaysStoppedAfterARestart() {
    replaceRestoredNodes();
    restoreBackups();
    forceRestoredNodes();
    startLostNodes(listLaterMembers());

    cluster.nodes.forEach(SimulatedNode::cutPower);
    listLaterMembers().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    ClusterFixture.assertHistoryStopped(cluster, listLaterMembers());
  }

  @Test
  void replacementNodeDoesNotTakeOverAClusterThatReplacedAllFounders() {
    List<SimulatedNode> laterNodes = replaceAllFounders();
    repairForcedCluster();
    List<SimulatedNode> forcedNodes =
        cluster.nodes.stream().filter(node -> node.getProcess().isAlive()).toList();

    laterNodes.get(0).start();
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(forcedNodes).as("beside a node without a quorum").allMatch(SimulatedNode::isReady);
    laterNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(laterNodes)
        .allMatch(SimulatedNode::isReady)
        .flatExtracting(SimulatedNode::getGroupStatuses)
        .noneMatch(status -> ReplicationService.isForcedSince(0, status.term()));
    ClusterFixture.assertHistoryStopped(cluster, forcedNodes);
  }

  @Test
  void childOfALostSplitServesNoRequestAtAForcedNode() {
    int initialGroupCount = staleNode.getGroupStatuses().size();
    replaceRestoredNodes();
    List<SimulatedNode> laterNodes = listLaterMembers();
    List<String> streams =
        requireNonNull(laterNodes.get(0).findMap()).getShards().stream()
            .filter(shard -> shard.id() >= initialGroupCount)
            .map(LostMembershipTest::findStreamName)
            .toList();
    repairForcedCluster();
    streams.forEach(stream -> client.createStream(stream, Expiry.UNSET));
    SimulatedClient reader = cluster.addClient("reader");

    laterNodes.forEach(SimulatedNode::start);
    List<ErrorCode> errorCodes = new ArrayList<>();
    for (int i = 0; i < 100 && !errorCodes.contains(ErrorCode.STREAM_NOT_FOUND); i++) {
      // The only seed is the forced node 1.
      RoutingChannel channel =
          new RoutingChannel(
              reader.loop, reader.network, cluster.seeds.subList(0, 1), ChannelOptions.DEFAULT);
      for (String stream : streams) {
        reader.loop.execute(
            () ->
                channel.send(
                    new Query.Describe(stream),
                    response -> {
                      if (response instanceof Response.Refused refused) {
                        errorCodes.add(refused.code());
                      }
                    }));
      }
      cluster.runFor(Duration.ofMillis(100));
      channel.close();
    }

    assertThat(errorCodes).doesNotContain(ErrorCode.STREAM_NOT_FOUND);
    ClusterFixture.assertHistoryStopped(cluster, laterNodes);
  }

  @Test
  void removedMajorityOfAnotherHistoryStopsBesideAForcedCluster() {
    List<SimulatedNode> laterNodes = List.of(addNode(), addNode(), addNode());
    setNodeStates(staleNode, laterNodes, NodeRecord.State.DRAINING);
    backups = restoredNodes.stream().map(node -> node.getStorage().copy()).toList();
    NodeStorage staleBackup = staleNode.getStorage().copy();
    setNodeStates(staleNode, laterNodes, NodeRecord.State.ACTIVE);
    restoredNodes.forEach(node -> removeNode(node.getId()));
    removeNode(staleNode.getId());
    restoreBackups();
    forceRestoredNodes();
    staleNode.replaceStorage(staleBackup);
    staleNode.start();
    cluster.runFor(Duration.ofSeconds(20));
    setNodeStates(restoredNodes.get(0), laterNodes, NodeRecord.State.REMOVING);

    startLostNodes(laterNodes);
  }

  @Test
  void secondForcedRecoveryFromOneBackupReplacesTheFirst() {
    List<NodeStorage> copies = backups.stream().map(NodeStorage::copy).toList();
    restoreBackups();
    forceRestoredNodes();
    staleNode.start();
    assertRunningNodesAreMembers();
    cluster.runFor(Duration.ofSeconds(3));
    backups = copies;
    restoreBackups();
    forceRestoredNodes();

    rejoinLostNodes(List.of(staleNode), /* hasForcedMap= */ false);

    assertRunningNodesAreMembers();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedReplicaThatRestartsBeforeLeadingSupersedesALostMove(boolean hasLaterMap) {
    replaceRestoredNodes();
    ShardDescriptor lostGroup =
        requireNonNull(staleNode.findMap()).findShard(ClusterMap.CONTROLLER_GROUP_ID);
    restoreBackups();
    if (hasLaterMap) {
      restoredNodes.get(0).runOnControlPlane(control -> control.getMap().mergeRecord(lostGroup));
    }
    SimulatedNode forcedNode = restoredNodes.get(0);
    ClusterFixture.forceRecovery(forcedNode);
    cluster.runFor(Duration.ofSeconds(5));
    forcedNode.kill();
    forcedNode.start();
    restartWithEmptyDisk(staleNode);
    client.commitRecord(2);
    assertThat(forcedNode.getGroupStatuses())
        .allMatch(status -> ReplicationService.isForcedSince(0, status.term()));

    if (hasLaterMap) {
      // A lost generation that is higher replaces the forced log if its voters elect a leader
      // first.
      assertThat(requireNonNull(forcedNode.findMap()).findShard(lostGroup.id()).generation())
          .isGreaterThan(lostGroup.generation());
    } else {
      startLostNodes(cluster.nodes.subList(3, 5));
    }
  }

  /** Returns nodes 2, 4 and 5, which remain after {@link #replaceRestoredNodes}. */
  private List<SimulatedNode> listLaterMembers() {
    return List.of(staleNode, cluster.nodes.get(3), cluster.nodes.get(4));
  }

  /** Starts {@code nodes}, and asserts that they stop while the forced nodes continue. */
  private void startLostNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(20));
    ClusterFixture.assertHistoryStopped(cluster, nodes);
    assertThat(restoredNodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
    assertThat(client.readTailOffset()).isEqualTo(2);
  }

  /** Unless {@code hasForcedMap}, the nodes stop first, and then start with empty disks. */
  private void rejoinLostNodes(List<SimulatedNode> nodes, boolean hasForcedMap) {
    if (hasForcedMap) {
      ClusterMap map = requireNonNull(restoredNodes.get(0).findMap());
      nodes.forEach(node -> ClusterFixture.mergeStoredMap(node, map));
    } else {
      startLostNodes(nodes);
      nodes.forEach(node -> node.replaceStorage(NodeStorage.createEmpty()));
    }
    nodes.forEach(SimulatedNode::start);
  }

  private SimulatedNode addNode() {
    cluster.addNode("machine" + (cluster.nodes.size() + 1));
    cluster.runFor(Duration.ofSeconds(20));
    return cluster.nodes.get(cluster.nodes.size() - 1);
  }

  private void restartWithEmptyDisk(SimulatedNode node) {
    node.replaceStorage(NodeStorage.createEmpty());
    node.start();
    cluster.runFor(Duration.ofSeconds(20));
  }

  private void replaceRestoredNodes() {
    addNode();
    addNode();
    restoredNodes.forEach(node -> removeNode(node.getId()));
  }

  private List<SimulatedNode> replaceAllFounders() {
    replaceRestoredNodes();
    addNode();
    removeNode(staleNode.getId());
    return List.copyOf(cluster.nodes.subList(3, 6));
  }

  private static String findStreamName(ShardDescriptor shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "stream" + index)
        .filter(name -> shard.toRoute().containsHash(StreamHash.hashName(name)))
        .findFirst()
        .orElseThrow();
  }

  private void setNodeStates(
      SimulatedNode caller, List<SimulatedNode> nodes, NodeRecord.State state) {
    for (SimulatedNode node : nodes) {
      caller.runOnControlPlane(control -> control.setNodeState(node.getId(), state, reply -> {}));
      cluster.runFor(Duration.ofSeconds(20));
    }
  }

  private void requestRemoval(int nodeId) {
    staleNode.runOnControlPlane(
        control -> control.setNodeState(nodeId, NodeRecord.State.REMOVING, reply -> {}));
  }

  private void removeNode(int nodeId) {
    requestRemoval(nodeId);
    cluster.pollCondition(
        "the removal",
        () -> cluster.placement.map.findNode(nodeId).state() == NodeRecord.State.REMOVED);
    cluster.pollCondition("the placement", cluster.placement::isSettled);
  }

  private void restoreBackups() {
    cluster.nodes.forEach(SimulatedNode::kill);
    for (int i = 0; i < restoredNodes.size(); i++) {
      restoredNodes.get(i).replaceStorage(backups.get(i));
    }
    restoredNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
  }

  /** Also commits a second record, which only the forced history has. */
  private void forceRestoredNodes() {
    restoredNodes.forEach(ClusterFixture::forceRecovery);
    cluster.runFor(Duration.ofSeconds(10));
    client.commitRecord(2);
  }

  /** Forces the restored nodes, and replaces node 2 with a new node. */
  private void repairForcedCluster() {
    restoreBackups();
    forceRestoredNodes();
    addNode();
    SimulatedNode forcedNode = restoredNodes.get(0);
    forcedNode.runOnControlPlane(
        control -> control.setNodeState(staleNode.getId(), NodeRecord.State.REMOVING, reply -> {}));
    ClusterMap map = requireNonNull(forcedNode.findMap());
    cluster.pollCondition(
        "the removal", () -> map.findNode(staleNode.getId()).state() == NodeRecord.State.REMOVED);
    cluster.runFor(Duration.ofSeconds(5));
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
