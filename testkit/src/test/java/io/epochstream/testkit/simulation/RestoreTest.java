package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.RestoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores volume snapshots beside nodes that keep their later data. */
class RestoreTest {
  /** Enough to reach every shard. */
  private static final int STREAM_COUNT = 60;

  private static final Duration CONTACT_TIME = Duration.ofSeconds(20);

  /** One restored voter then runs beside the later nodes, without the other restored ones. */
  @ParameterizedTest
  @CsvSource({"0, false", "8, false", "0, true", "8, true"})
  void writesSinceTheRestoreSurviveLaterNodesThatHaveTheShards(
      int restartCount, boolean cutsPower) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      SimulatedBackup backup = takeBackup(cluster, cluster.nodes);
      addNodes(cluster, 3);
      List<SimulatedNode> laterNodes = List.copyOf(cluster.nodes.subList(3, 6));
      setNodeState(cluster, 2, NodeRecord.State.REMOVING);
      setNodeState(cluster, 3, NodeRecord.State.REMOVING);
      writeStreams(cluster, "later");
      for (int i = 0; i < restartCount; i++) {
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(3));
      }
      laterNodes.forEach(SimulatedNode::kill);

      List<SimulatedNode> restoredNodes = backup.markNodes();
      restoredNodes.forEach(SimulatedNode::start);
      backup.awaitFounding(restoredNodes);
      writeStreams(cluster, "restored");
      restoredNodes.forEach(cutsPower ? SimulatedNode::cutPower : SimulatedNode::kill);
      restoredNodes.get(0).start();
      laterNodes.forEach(SimulatedNode::start);
      cluster.runFor(CONTACT_TIME);
      restoredNodes.forEach(SimulatedNode::start);

      assertRestoredHistory(cluster, backup, restoredNodes);
    }
  }

  /** Node 1 has no snapshot, and keeps running with node 5, to which shards have moved. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void restoredNodeThatStartsLateAndReachesOnlyLaterNodesDoesNotJoinThem(int lateIndex) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      SimulatedBackup backup = takeBackup(cluster, cluster.nodes.subList(1, 4));
      addNodes(cluster, 1);
      writeStreams(cluster, "later");

      List<SimulatedNode> restoredNodes = backup.markNodes();
      SimulatedNode lateNode = restoredNodes.get(lateIndex);
      restoredNodes.stream().filter(node -> !node.equals(lateNode)).forEach(SimulatedNode::start);
      cluster.runFor(CONTACT_TIME);
      setDisconnected(cluster, lateNode, restoredNodes, true);
      lateNode.start();
      cluster.runFor(CONTACT_TIME);
      assertThat(restoredNodes).allMatch(node -> node.getGroupStatuses().isEmpty());
      setDisconnected(cluster, lateNode, restoredNodes, false);
      backup.awaitFounding(restoredNodes);
      cluster.runFor(CONTACT_TIME);
      assertThat(lateNode.getGroupStatuses())
          .isNotEmpty()
          .noneMatch(status -> status.membership().contains(5));

      backup.emptyLaterNodes();
      writeStreams(cluster, "restored");
      assertRestoredHistory(cluster, backup, cluster.nodes);
    }
  }

  /** Nodes 2 and 3 have no snapshot, so some shards have no majority in the restored cluster. */
  @Test
  void shardsWithoutALeaderDoNotTakeTheLaterData() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(5)) {
      SimulatedBackup backup =
          takeBackup(cluster, IntStream.of(1, 4, 5).mapToObj(cluster::getNode).toList());
      setNodeState(cluster, 4, NodeRecord.State.DRAINING);
      writeStreams(cluster, "later");

      List<SimulatedNode> restoredNodes = backup.markNodes();
      restoredNodes.forEach(SimulatedNode::start);
      backup.awaitFounding(restoredNodes);
      cluster.runFor(CONTACT_TIME);

      ScriptedClient client = new ScriptedClient(cluster);
      assertThat(IntStream.range(0, STREAM_COUNT).mapToObj(i -> describeStream(client, "later", i)))
          .allMatch(Response.Refused.class::isInstance);
      assertThat(cluster.getNode(4).getGroupStatuses()).isNotEmpty();
    }
  }

  @Test
  void directoryThatIsMarkedAfterTheFoundingStaysOutside() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      SimulatedNode laterNode = cluster.getNode(3);
      SimulatedBackup backup = takeBackup(cluster, cluster.nodes.subList(0, 2));
      writeStreams(cluster, "later");
      List<SimulatedNode> restoredNodes = backup.markNodes();
      restoredNodes.forEach(SimulatedNode::start);
      backup.awaitFounding(restoredNodes);

      laterNode.kill();
      RestoreRequest.markDisk(
          laterNode.getStorage().disk(), RestorePlan.Kind.BACKUP, List.of(), List.of());
      laterNode.start();
      cluster.runFor(CONTACT_TIME);

      assertThat(laterNode.findMap()).isNull();
      backup.emptyLaterNodes();
      writeStreams(cluster, "restored");
      assertRestoredHistory(cluster, backup, cluster.nodes);
    }
  }

  @Test
  void nodesWithDifferentOptionsFoundNothing() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      SimulatedBackup backup = takeBackup(cluster, cluster.nodes);
      List<SimulatedNode> restoredNodes = backup.markNodes();
      SimulatedNode node = restoredNodes.get(2);
      RestoreRequest.markDisk(
          node.getStorage().disk(), RestorePlan.Kind.MOVE, List.of(), List.of());
      restoredNodes.forEach(SimulatedNode::start);
      cluster.runFor(CONTACT_TIME);
      assertThat(restoredNodes).allMatch(restored -> restored.findMap() == null);

      node.kill();
      RestoreRequest.markDisk(
          node.getStorage().disk(), RestorePlan.Kind.BACKUP, List.of(), List.of());
      node.start();
      backup.awaitFounding(restoredNodes);
    }
  }

  /** The first snapshot names only nodes that the later ones know to be removed. */
  @Test
  void snapshotsFromBothSidesOfAMoveContinueFromTheLatestCopy() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      SimulatedBackup backup = takeBackup(cluster, List.of(cluster.getNode(3)));
      addNodes(cluster, 2);
      setNodeState(cluster, 1, NodeRecord.State.REMOVING);
      setNodeState(cluster, 2, NodeRecord.State.REMOVING);
      writeStreams(cluster, "restored");
      backup.addSnapshots(cluster.nodes.subList(3, 5));

      List<SimulatedNode> restoredNodes = backup.markNodes();
      restoredNodes.forEach(SimulatedNode::start);
      backup.awaitFounding(restoredNodes);

      assertRestoredHistory(cluster, backup, restoredNodes);
    }
  }

  /** All voters of the earlier membership are restored, as after an undeclared restore. */
  @Test
  void oneSnapshotFromAfterAMoveOutranksAllEarlierVoters() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      SimulatedBackup backup = takeBackup(cluster, cluster.nodes);
      addNodes(cluster, 1);
      setNodeState(cluster, 1, NodeRecord.State.DRAINING);
      writeStreams(cluster, "restored");
      cluster.runFor(Duration.ofSeconds(3));
      backup.addSnapshots(List.of(cluster.getNode(4)));

      List<SimulatedNode> restoredNodes = backup.markNodes();
      restoredNodes.forEach(SimulatedNode::start);
      backup.awaitFounding(restoredNodes);

      assertRestoredHistory(cluster, backup, restoredNodes);
    }
  }

  /** The last snapshot has only the tombstones of node 4, and a map with the later voters. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void replicasThatMovedOffTheLastSnapshotContinueFromTheEarlierOnes(int drainedId) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      SimulatedNode drained = cluster.getNode(drainedId);
      SimulatedBackup backup =
          takeBackup(cluster, cluster.nodes.stream().filter(node -> node != drained).toList());
      setNodeState(cluster, drainedId, NodeRecord.State.DRAINING);
      writeStreams(cluster, "later");
      cluster.runFor(Duration.ofSeconds(3));
      backup.addSnapshots(List.of(drained));

      List<SimulatedNode> restoredNodes = backup.markNodes();
      restoredNodes.forEach(SimulatedNode::start);
      backup.awaitFounding(restoredNodes);
      cluster.pollCondition(
          "readiness", () -> restoredNodes.stream().allMatch(SimulatedNode::isReady));

      writeStreams(cluster, "restored");
      assertRestoredHistory(cluster, backup, restoredNodes);
    }
  }

  /** Node 4 became a learner after the voters' snapshots, {@code delayMs} before its own. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void shardContinuesFromTheSnapshotOfALearner(int delayMs) {
    try (SimulatedCluster cluster =
        ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS)) {
      addNodes(cluster, 1);
      SimulatedNode learner = cluster.getNode(4);
      SimulatedBackup backup = takeBackup(cluster, cluster.nodes.subList(0, 3));
      writeStreams(cluster, "later");
      ClusterFixture.planMove(cluster, 1, List.of(1, 2, 4));
      cluster.awaitCondition("the learner", () -> learner.hasRole(GroupStatus.Role.LEARNER));
      setDisconnected(cluster, learner, cluster.nodes, true);
      cluster.runFor(Duration.ofMillis(delayMs));
      backup.addSnapshots(List.of(learner));
      setDisconnected(cluster, learner, cluster.nodes, false);

      List<SimulatedNode> restoredNodes = backup.markNodes();
      restoredNodes.forEach(SimulatedNode::start);
      backup.awaitFounding(restoredNodes);
      cluster.runFor(CONTACT_TIME);

      Response response = describeStream(new ScriptedClient(cluster), "later", 0);
      assertThat(response).isInstanceOf(Response.Described.class);
    }
  }

  /**
   * Only the leader's snapshot has the entry that closes the second stream, and the source cluster
   * discards it. The first stream's entry is in all logs, but in no store or checkpoint.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void onlyEntriesThatNoMajorityHasGetANewIncarnation(boolean lacksSnapshot, boolean restarts) {
    try (SimulatedCluster cluster =
        ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS)) {
      ScriptedClient client = new ScriptedClient(cluster);
      List<String> names = List.of("committed", "discarded");
      names.forEach(name -> client.createStream(name, Expiry.UNSET));
      List<Long> incarnations =
          names.stream().map(name -> client.describeStream(name).incarnation()).toList();
      assertThat(client.sendRequest(createLastAppend("committed")))
          .isInstanceOf(Response.Written.class);
      cluster.runFor(Duration.ofMillis(20));
      SimulatedNode leader = ClusterFixture.getVoter(cluster, 1, 0);
      long lastIndex = leader.findStatus(1).orElseThrow().lastIndex();
      setDisconnected(cluster, leader, cluster.nodes, true);
      leader.runOnReplica(0, replica -> replica.submit(createLastAppend("discarded"), reply -> {}));
      cluster.runFor(Duration.ofMillis(20));
      assertThat(leader.findStatus(1).orElseThrow().lastIndex()).isGreaterThan(lastIndex);
      SimulatedNode omitted = lacksSnapshot ? ClusterFixture.getVoter(cluster, 1, 2) : null;
      SimulatedBackup backup = new SimulatedBackup(cluster);
      backup.addSnapshots(cluster.nodes.stream().filter(node -> node != omitted).toList());
      cluster.nodes.forEach(SimulatedNode::kill);
      setDisconnected(cluster, leader, cluster.nodes, false);

      List<SimulatedNode> restoredNodes = backup.markNodes();
      restoredNodes.forEach(SimulatedNode::start);
      if (omitted != null) {
        backup.awaitFounding(restoredNodes);
        cluster.runFor(Duration.ofSeconds(3));
        ClusterFixture.rebuildCluster(cluster, leader, omitted.getId());
      } else if (restarts) {
        cluster.awaitCondition(
            "the copies of the entry",
            () ->
                restoredNodes.stream()
                    .allMatch(
                        node ->
                            node.findStatus(1)
                                .filter(
                                    status ->
                                        status.takesPartInRaft() && status.lastIndex() > lastIndex)
                                .isPresent()));
        restoredNodes.forEach(SimulatedNode::kill);
        restoredNodes.forEach(SimulatedNode::start);
      }
      cluster.runFor(Duration.ofSeconds(5));

      StreamInfo committed = client.describeStream("committed");
      assertThat(committed.incarnation()).isEqualTo(incarnations.get(0));
      assertThat(committed.endReason()).isNotEmpty().isNotEqualTo(StreamInfo.REASON_DATA_LOST);
      StreamInfo discarded = client.describeStream("discarded");
      assertThat(discarded.nextOffset()).isEqualTo(1);
      assertThat(discarded.incarnation()).isNotEqualTo(incarnations.get(1));
      assertThat(discarded.endReason()).isEqualTo(StreamInfo.REASON_DATA_LOST);
    }
  }

  private static Command createLastAppend(String stream) {
    return new Command.PlainAppend(
        stream, ContentKind.DEFAULT_CONTENT_TYPE, RecordBatch.ofStrings("{}"), true, null, null);
  }

  /**
   * Each step marks a stopped node again, with or without a wrong {@code --lost-nodes}, and starts
   * or stops nodes. Node 5 has no snapshot, which the operator declares only in the end.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void onlyTheLastMarksDecideTheFounding(int seed) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(5)) {
      Random random = new Random(seed);
      cluster.getNode(5).kill();
      SimulatedBackup backup = takeBackup(cluster, cluster.nodes.subList(0, 4));
      List<SimulatedNode> nodes = backup.markNodes();
      nodes.forEach(node -> markNode(node, List.of()));
      for (int step = 0; step < 12; step++) {
        SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
        int wrongId = 1 + (node.getId() + random.nextInt(3)) % 4;
        markNode(node, random.nextBoolean() ? List.of(wrongId) : List.of());
        nodes.stream().filter(other -> random.nextInt(3) > 0).forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofMillis(random.nextInt(5000)));
      }

      for (SimulatedNode node : nodes) {
        markNode(node, List.of());
        node.start();
      }
      cluster.runFor(CONTACT_TIME);
      SimulatedNode informed = nodes.get(random.nextInt(nodes.size()));
      markNode(informed, List.of(5));
      informed.start();

      backup.awaitFounding(nodes);
    }
  }

  /** The founder has counted nodes 3 and 4 when node 2, which it awaits, starts again. */
  @Test
  void repeatedMarkKeepsANodeInTheRestore() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      SimulatedBackup backup = takeBackup(cluster, cluster.nodes);
      List<SimulatedNode> nodes = backup.markNodes();
      nodes.subList(0, 2).forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(5));
      nodes.get(1).kill();
      nodes.subList(2, 4).forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(5));

      nodes.subList(1, 4).forEach(node -> markNode(node, List.of()));
      nodes.get(1).start();
      cluster.runFor(CONTACT_TIME);
      nodes.forEach(SimulatedNode::start);

      backup.awaitFounding(nodes);
    }
  }

  private static void markNode(SimulatedNode node, List<Integer> lostNodeIds) {
    node.kill();
    RestoreRequest.markDisk(
        node.getStorage().disk(), RestorePlan.Kind.BACKUP, List.of(), lostNodeIds);
  }

  private static void assertRestoredHistory(
      SimulatedCluster cluster, SimulatedBackup backup, List<SimulatedNode> members) {
    cluster.pollCondition("readiness", () -> members.stream().allMatch(SimulatedNode::isReady));
    backup.awaitFounding(members);
    ScriptedClient client = new ScriptedClient(cluster);
    for (int i = 0; i < STREAM_COUNT; i++) {
      assertThat(describeStream(client, "backup", i)).isInstanceOf(Response.Described.class);
      assertThat(describeStream(client, "restored", i)).isInstanceOf(Response.Described.class);
      assertThat(((Response.Refused) describeStream(client, "later", i)).code())
          .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
    }
  }

  /** The leader that added node 4 has no snapshot, and node 4 starts last. */
  @Test
  void restoreWaitsForANodeThatHasJustBecomeAVoter() {
    try (SimulatedCluster cluster =
        ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS)) {
      // With 200 more records, a node saves a change of its map only after 1 s.
      for (int id = 100; id < 300; id++) {
        NodeInfo info = new NodeInfo(id, HostAndPort.fromParts("removed", id), "removed", "");
        NodeRecord removed =
            new NodeRecord(Version.INITIAL, info, 0, NodeRecord.State.REMOVED, false, false);
        cluster.nodes.forEach(
            node -> node.runOnControlPlane(control -> control.getMap().mergeRecord(removed)));
      }
      cluster.runFor(Duration.ofSeconds(3));
      cluster.addNode("machine4");
      SimulatedNode newVoter = cluster.nodes.get(3);
      cluster.awaitCondition(
          "the join",
          () ->
              cluster.nodes.stream()
                  .allMatch(node -> node.findMap() != null && node.findMap().findNode(4) != null));
      SimulatedNode leader = cluster.getNode(1);
      ClusterFixture.moveGroup(cluster, 1, List.of(1, 2, 4));
      SimulatedBackup backup = new SimulatedBackup(cluster);
      backup.addSnapshots(cluster.nodes.stream().filter(node -> node != leader).toList());

      List<SimulatedNode> restoredNodes = backup.markNodes();
      assertThat(restoredNodes).contains(newVoter);
      restoredNodes.stream().filter(node -> node != newVoter).forEach(SimulatedNode::start);
      cluster.runFor(CONTACT_TIME);
      newVoter.start();

      backup.awaitFounding(restoredNodes);
    }
  }

  private static SimulatedBackup takeBackup(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    writeStreams(cluster, "backup");
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedBackup backup = new SimulatedBackup(cluster);
    backup.addSnapshots(nodes);
    return backup;
  }

  private static void writeStreams(SimulatedCluster cluster, String prefix) {
    ScriptedClient client = new ScriptedClient(cluster);
    for (int i = 0; i < STREAM_COUNT; i++) {
      Command create =
          new Command.Create(
              prefix + i, "text/plain", Expiry.NEVER, RecordBatch.ofStrings(prefix), false);
      assertThat(client.sendRequest(create)).isInstanceOf(Response.Written.class);
    }
  }

  private static Response describeStream(ScriptedClient client, String prefix, int index) {
    return client.sendRequest(new Query.Describe(prefix + index));
  }

  private static void addNodes(SimulatedCluster cluster, int nodeCount) {
    for (int i = 0; i < nodeCount; i++) {
      cluster.addNode("machine" + (cluster.nodes.size() + 1));
      cluster.runFor(Duration.ofSeconds(10));
    }
  }

  private static void setNodeState(SimulatedCluster cluster, int nodeId, NodeRecord.State state) {
    SimulatedNode node = cluster.getNode(nodeId);
    node.runOnControlPlane(control -> control.setNodeState(nodeId, state, reply -> {}));
    cluster.pollCondition(
        "the moves", () -> node.getGroupStatuses().isEmpty() && cluster.placement.isSettled());
  }

  private static void setDisconnected(
      SimulatedCluster cluster,
      SimulatedNode node,
      List<SimulatedNode> peers,
      boolean disconnected) {
    peers.forEach(
        peer -> ClusterFixture.setDisconnected(cluster, node, peer.getHost(), disconnected));
  }
}
