package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Iterables;
import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All founding nodes return with volume snapshots that nobody declares, and later nodes keep their
 * disks.
 */
class RestoredVotersTest {
  private static final int SHARD_ID = 1;
  private static final int CHILD_SHARD_ID = 2;

  /** Each restart of the restored nodes raises their term. */
  @ParameterizedTest
  @CsvSource({
    "3, 0, true", "3, 0, false", "3, 6, true", "3, 6, false",
    "1, 0, true", "1, 0, false", "1, 6, true", "1, 6, false"
  })
  void removedNodesDoNotTakeOver(int replicationFactor, int restartCount, boolean stopsLaterNodes) {
    try (SimulatedCluster cluster = startCluster(replicationFactor, ControllerSettings.DEFAULTS)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      List<SimulatedNode> formerNodes = List.copyOf(cluster.nodes);
      List<NodeStorage> backups = takeBackup(cluster);
      List<SimulatedNode> laterNodes = addNodes(cluster, replicationFactor);
      for (SimulatedNode node : formerNodes) {
        node.runOnControlPlane(
            control -> control.setNodeState(node.getId(), NodeRecord.State.REMOVING, reply -> {}));
        cluster.pollCondition(
            "the removal",
            () -> cluster.placement.map.findNode(node.getId()).state() == NodeRecord.State.REMOVED);
      }
      cluster.pollCondition("the placement", cluster.placement::isSettled);
      client.commitRecord(2);

      if (stopsLaterNodes) {
        shutDownNodes(cluster, laterNodes);
      }
      setPartitioned(cluster, formerNodes, laterNodes, true);
      restoreBackup(cluster, backups);
      for (int i = 0; i < restartCount; i++) {
        formerNodes.forEach(SimulatedNode::kill);
        formerNodes.forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(2));
      }
      setPartitioned(cluster, formerNodes, laterNodes, false);
      laterNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(20));

      assertThat(laterNodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
      assertThat(formerNodes)
          .as(cluster.describeReplicas())
          .noneMatch(node -> node.hasRole(GroupStatus.Role.LEADER));
      assertThat(client.readTailOffset()).isEqualTo(2);
      client.commitRecord(3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restoreBesideALaterVoterWaitsForAnOperator(int replicationFactor) {
    try (SimulatedCluster cluster =
        startCluster(replicationFactor, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      List<SimulatedNode> restoredNodes = restoreBesideLaterVoter(cluster, client);
      // The verdict must survive a restart.
      restoredNodes.forEach(SimulatedNode::cutPower);
      restoredNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(cluster.fetchStatus().settled()).isFalse();
      for (SimulatedNode node : restoredNodes) {
        assertThat(node.isReady()).isFalse();
        assertThat(node.findStatus(SHARD_ID).orElseThrow().lostNodeIds()).isNotEmpty();
      }
      assertThat(client.readTailOffset()).isEqualTo(replicationFactor == 1 ? 2 : -1);

      // The later voter answers each probe last.
      SimulatedNode laterNode = cluster.nodes.get(replicationFactor);
      restoredNodes.forEach(
          node ->
              cluster
                  .network
                  .getLink(laterNode.getHost(), node.getHost())
                  .setConditions(0, 30_000_000));
      ClusterFixture.discardStoppedReplicas(cluster, laterNode);
      cluster.pollCondition(
          "the status", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
      assertThat(client.readTailOffset()).isEqualTo(2);
      client.createStream("next", Expiry.UNSET);
    }
  }

  @Test
  void restoreWithTheLaterNodeEmptiedReturnsToTheBackup() {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      List<NodeStorage> backups = takeBackup(cluster);
      moveShardToNewNode(cluster, client);

      cluster.nodes.get(3).replaceStorage(NodeStorage.createEmpty());
      restoreBackup(cluster, backups);
      cluster.nodes.get(3).start();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(cluster.nodes).allMatch(SimulatedNode::isReady);
      assertThat(client.readTailOffset()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredMajorityWaitsForADeadVoter(boolean restartsVoter) {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      List<NodeStorage> backups = takeBackup(cluster);
      moveShardToNewNode(cluster, client);

      List<SimulatedNode> runningNodes = restoreWithDeadVoter(cluster, backups);

      for (SimulatedNode node : runningNodes) {
        assertThat(node.findStatus(SHARD_ID).map(GroupStatus::awaitedNodeIds))
            .as(cluster.describeReplicas())
            .contains(List.of(2));
      }
      if (restartsVoter) {
        cluster.getNode(2).start();
        cluster.runFor(Duration.ofSeconds(5));
        runningNodes = cluster.nodes.subList(0, 3);
        assertThat(runningNodes)
            .noneMatch(node -> node.findStatus(SHARD_ID).orElseThrow().lostNodeIds().isEmpty());
      }
      assertThat(runningNodes).allMatch(RestoredVotersTest::hasRestoredLog);
      ClusterFixture.rebuildCluster(
          cluster, cluster.getNode(4), restartsVoter ? new Integer[0] : new Integer[] {2});
      assertThat(client.readTailOffset()).as(cluster.describeReplicas()).isEqualTo(2);
      client.createStream("next", Expiry.UNSET);
    }
  }

  @Test
  void oneRebuildStartsTheChildrenOfARestoredShard() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      List<NodeStorage> backups = takeBackup(cluster);
      addNodes(cluster, 1);
      cluster.runFor(Duration.ofSeconds(30));
      restoreWithDeadVoter(cluster, backups);

      ClusterFixture.rebuildCluster(cluster, cluster.getNode(1), 2);
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(cluster.nodes)
          .as(cluster.describeReplicas())
          .flatExtracting(SimulatedNode::getGroupStatuses)
          .allMatch(status -> status.leaderId() != 0);
    }
  }

  @Test
  void restoredReplicasKeepTheirLogsAcrossARestartBesideADeadVoter() {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      List<NodeStorage> backups = takeBackup(cluster);
      addNodes(cluster, 1);
      ClusterFixture.moveGroup(cluster, SHARD_ID, List.of(1, 3, 4));
      client.commitRecord(2);
      List<SimulatedNode> runningNodes = restoreWithDeadVoter(cluster, backups);
      assertThat(runningNodes).allMatch(RestoredVotersTest::hasRestoredLog);

      runningNodes.forEach(SimulatedNode::kill);
      runningNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(runningNodes).allMatch(RestoredVotersTest::hasRestoredLog);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9})
  void restoredReplicaKeepsItsLogBesideTwoDeadVoters(int restartCount) {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      for (int i = 0; i < restartCount; i++) {
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(2));
      }
      List<NodeStorage> backups = takeBackup(cluster);

      List<SimulatedNode> laterNodes = addNodes(cluster, 2);
      ClusterFixture.moveGroup(cluster, SHARD_ID, List.of(1, 4, 5));
      client.commitRecord(2);
      shutDownNodes(cluster, cluster.nodes);
      restoreBackup(cluster, backups);
      client.commitRecord(2);
      cluster.nodes.forEach(SimulatedNode::kill);

      cluster.getNode(1).start();
      laterNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));

      // A merged log would apply record 2 twice, which stops the node.
      assertThat(cluster.getNode(1).getProcess().isAlive()).isTrue();
      assertThat(hasRestoredLog(cluster.getNode(1))).as(cluster.describeReplicas()).isTrue();
      assertOneHistoryRemains(cluster, client, 2);
    }
  }

  /** Both histories split the shard after the backup, so their children have the same id. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childOfARestoredReplicaKeepsItsLogBesideTwoDeadVoters(boolean isPlannedInBackup) {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      List<ShardPlan> plans = createSplitPlans(cluster);
      List<NodeStorage> backups = takeBackup(cluster);
      if (isPlannedInBackup) {
        backups.forEach(backup -> storePlans(backup, plans));
      }
      applyPlans(cluster, plans);
      List<SimulatedNode> laterNodes = addNodes(cluster, 2);
      ClusterFixture.moveGroup(cluster, CHILD_SHARD_ID, List.of(1, 4, 5));
      cluster.runFor(Duration.ofSeconds(3));
      shutDownNodes(cluster, cluster.nodes);
      restoreBackup(cluster, backups);
      applyPlans(cluster, plans);
      // The checkpoint of the shutdown lets the child start while its parent waits.
      shutDownNodes(cluster, cluster.nodes.subList(0, 3));

      cluster.getNode(1).start();
      laterNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));

      GroupStatus child = cluster.getNode(1).findStatus(CHILD_SHARD_ID).orElseThrow();
      assertThat(child.membership().voters()).containsExactlyInAnyOrder(1, 2, 3);
      assertThat(child.lostNodeIds()).isNotEmpty();
      assertOneHistoryRemains(cluster, client, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childFollowsAMissedMoveWithoutARestore(boolean missesSplit) {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      takeBackup(cluster);
      addNodes(cluster, 2);
      SimulatedNode absentNode = cluster.getNode(3);
      ClusterFixture.setIsolated(cluster, absentNode, missesSplit);
      applyPlans(cluster, createSplitPlans(cluster));
      absentNode.cutPower();
      ClusterFixture.setIsolated(cluster, absentNode, false);
      for (int groupId = CHILD_SHARD_ID; groupId >= 0; groupId--) {
        ClusterFixture.moveGroup(cluster, groupId, List.of(4, 5, 3));
      }
      cluster.nodes.subList(0, 2).forEach(SimulatedNode::kill);

      absentNode.start();
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(absentNode.isReady()).as(cluster.describeReplicas()).isTrue();
      assertThat(absentNode.findStatus(CHILD_SHARD_ID).orElseThrow().membership().voters())
          .containsExactlyInAnyOrder(3, 4, 5);
    }
  }

  /**
   * The restored nodes lose power before they store a commit index. Node 1 is a later voter, or the
   * later leader confirms its removal.
   */
  @ParameterizedTest
  @CsvSource({"1, 0", "1, 8", "1, 40", "2, 0", "2, 8"})
  void restoredReplicaKeepsItsLogAfterLaterColdStarts(int laterVoterId, int coldStartCount) {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.createStream(ScriptedClient.STREAM, Expiry.UNSET);
      List<NodeStorage> backups = takeBackup(cluster);
      List<SimulatedNode> laterNodes = addNodes(cluster, 2);
      ClusterFixture.moveGroup(cluster, SHARD_ID, List.of(laterVoterId, 4, 5));
      for (int i = 0; i < coldStartCount; i++) {
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(1));
      }
      IntStream.range(0, 30).forEach(index -> client.createStream("later" + index, Expiry.UNSET));
      shutDownNodes(cluster, cluster.nodes);
      List<SimulatedNode> restoredNodes = cluster.nodes.subList(0, 3);
      restoredNodes.forEach(node -> node.replaceStorage(backups.get(node.getId() - 1)));
      restoredNodes.forEach(SimulatedNode::start);
      client.commitRecord(1);
      restoredNodes.forEach(SimulatedNode::cutPower);

      cluster.getNode(1).start();
      cluster.getNode(laterVoterId).start();
      laterNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(hasRestoredLog(cluster.getNode(1))).as(cluster.describeReplicas()).isTrue();
      assertThat(cluster.getNode(1).findStatus(SHARD_ID).orElseThrow().lostNodeIds()).isNotEmpty();
    }
  }

  /** Node 1 copies the later log if it is a later voter, and otherwise deletes its replica. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void restoredWritesSurviveAVoterThatMissedThem(int laterVoterId) {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.createStream(ScriptedClient.STREAM, Expiry.UNSET);
      List<SimulatedNode> restoredNodes = List.copyOf(cluster.nodes);
      List<SimulatedNode> writingNodes = restoredNodes.subList(1, 3);
      List<NodeStorage> backups = takeBackup(cluster);
      List<SimulatedNode> laterNodes = addNodes(cluster, 2);
      ClusterFixture.moveGroup(cluster, SHARD_ID, List.of(laterVoterId, 4, 5));
      shutDownNodes(cluster, cluster.nodes);
      restoredNodes.forEach(node -> node.replaceStorage(backups.get(node.getId() - 1)));
      restoredNodes.forEach(SimulatedNode::start);
      cluster.awaitCondition(
          "the recovery", () -> writingNodes.stream().allMatch(RestoredVotersTest::hasRecovered));
      cluster.getNode(1).kill();
      client.commitRecord(1);
      assertThat(writingNodes).allMatch(RestoredVotersTest::hasRestoredLog);
      shutDownNodes(cluster, writingNodes);

      cluster.getNode(1).start();
      laterNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));
      writingNodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(writingNodes).allMatch(RestoredVotersTest::hasRestoredLog);
      assertOneHistoryRemains(cluster, client, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void restoredReplicaFollowsAMoveThatItMissed(int addedNodeCount) {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      List<NodeStorage> backups = takeBackup(cluster);

      restoreBackup(cluster, backups);
      addNodes(cluster, addedNodeCount);
      cluster.getNode(3).kill();
      ClusterFixture.moveGroup(cluster, SHARD_ID, List.of(4, addedNodeCount == 1 ? 2 : 5, 3));
      client.commitRecord(2);

      cluster.getNode(3).start();
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(cluster.nodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
      assertThat(client.readTailOffset()).isEqualTo(2);
    }
  }

  /** The rebuild cannot tell that nodes 1 and 2 run on snapshots, and reports no loss. */
  @Test
  void replicaWithCommitsBeyondALosslessRebuildKeepsItsFiles() {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      List<NodeStorage> backups = takeBackup(cluster);
      client.commitRecord(2);
      cluster.runFor(Duration.ofSeconds(1));
      cluster.nodes.forEach(SimulatedNode::cutPower);
      restoreBackup(cluster, backups.subList(0, 2));
      assertThat(ClusterFixture.rebuildCluster(cluster, cluster.getNode(1), 3).ranges())
          .allMatch(RebuildReport.RangeReport::lossless);

      cluster.getNode(3).start();
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(hasRestoredLog(cluster.getNode(3))).as(cluster.describeReplicas()).isTrue();
      assertThat(cluster.getNode(3).isReady()).isFalse();
      assertOneHistoryRemains(cluster, client, 1);
    }
  }

  /** Nodes 1 and 2 take part in the rebuild. Node 3 does not, and each restart skips terms. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void restoredWritesSurviveARebuildOfTheLaterHistory(int coldStartCount) {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.createStream(ScriptedClient.STREAM, Expiry.UNSET);
      List<SimulatedNode> restoredNodes = List.copyOf(cluster.nodes);
      List<NodeStorage> backups = takeBackup(cluster);
      SimulatedNode laterNode = addNodes(cluster, 1).get(0);
      for (int i = 0; i < coldStartCount; i++) {
        cluster.nodes.forEach(SimulatedNode::kill);
        cluster.nodes.forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(1));
      }
      IntStream.range(0, 30).forEach(index -> client.createStream("later" + index, Expiry.UNSET));
      restoredNodes.forEach(SimulatedNode::cutPower);
      cluster.getNode(2).replaceStorage(NodeStorage.createEmpty());
      restoredNodes.subList(0, 2).forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(5));
      ClusterFixture.rebuildCluster(cluster, laterNode, 3);
      shutDownNodes(cluster, List.of(cluster.getNode(1), cluster.getNode(2), laterNode));
      restoreBackup(cluster, backups);
      client.commitRecord(1);
      assertThat(restoredNodes).allMatch(RestoredVotersTest::hasRestoredLog);

      laterNode.start();
      cluster.runFor(Duration.ofSeconds(15));

      assertThat(restoredNodes)
          .as(cluster.describeReplicas())
          .allMatch(
              node ->
                  node.findStatus(SHARD_ID)
                      .filter(status -> status.role() == GroupStatus.Role.SEALED)
                      .isPresent())
          .allMatch(RestoredVotersTest::hasRestoredLog)
          .noneMatch(SimulatedNode::isReady);
    }
  }

  @Test
  void copiedMajorityWaitsForADeclaredRestore() {
    try (SimulatedCluster cluster = startCluster(3, SimulationSettings.FIXED_PLACEMENT)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      List<NodeStorage> backups = takeBackup(cluster);
      backups.forEach(ClusterFixture::recordCopy);
      restoreBackup(cluster, backups);

      assertThat(client.readTailOffset()).isEqualTo(-1);
      RebuildReport report =
          new SimulatedOperator(cluster)
              .runRound(cluster.getNode(1), SimulatedOperator.createRequest(List.of(), List.of()));
      assertThat(report.state()).isEqualTo(RebuildReport.State.REFUSED);
      assertThat(report.detail()).contains("epochstream cluster restore");
      assertThat(cluster.nodes).noneMatch(node -> node.hasRole(GroupStatus.Role.SEALED));
    }
  }

  /** Node 3 stops as soon as it has recovered from the snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredNodeRejoinsAfterItsFormerVotersWereRemoved(boolean stopsAtOnce) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      new ScriptedClient(cluster).commitRecord(1);
      List<NodeStorage> backups = takeBackup(cluster);
      cluster.nodes.forEach(node -> node.replaceStorage(backups.get(node.getId() - 1)));
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.awaitCondition(
          "the recovery",
          () ->
              cluster.nodes.stream()
                  .allMatch(
                      node ->
                          !node.getGroupStatuses().isEmpty()
                              && !node.hasRole(GroupStatus.Role.RECOVERING)));
      cluster.runFor(Duration.ofSeconds(stopsAtOnce ? 0 : 5));
      SimulatedNode absentNode = cluster.getNode(3);
      absentNode.kill();
      SimulatedNode caller = addNodes(cluster, 3).get(0);
      for (int nodeId : List.of(1, 2)) {
        cluster.runFor(Duration.ofSeconds(30));
        caller.runOnControlPlane(
            control -> control.setNodeState(nodeId, NodeRecord.State.REMOVING, reply -> {}));
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(cluster.placement.map.findNode(nodeId).state())
            .isEqualTo(NodeRecord.State.REMOVED);
        cluster.getNode(nodeId).kill();
      }
      absentNode.start();
      cluster.runFor(Duration.ofSeconds(60));

      assertThat(absentNode.isReady()).as(cluster.describeReplicas()).isTrue();
    }
  }

  /**
   * The child of a later split ran only on the restored nodes, which have its range in their
   * parent.
   */
  @Test
  void rebuildServesAChildThatOnlyTheRestoredNodesHad() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3)) {
      ScriptedClient client = new ScriptedClient(cluster);
      List<String> names = IntStream.range(0, 60).mapToObj(index -> "stream" + index).toList();
      names.forEach(name -> client.createStream(name, Expiry.UNSET));
      List<NodeStorage> backups = takeBackup(cluster);
      addNodes(cluster, 1);
      cluster.runFor(Duration.ofSeconds(30));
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
      restoreBackup(cluster, backups);
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(15));

      ClusterFixture.discardStoppedReplicas(cluster, cluster.getNode(4));

      cluster.pollCondition(
          "the readiness", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
      assertThat(names).anyMatch(name -> child.toRoute().containsHash(StreamHash.hashName(name)));
      names.forEach(name -> assertThat(client.describeStream(name).name()).isEqualTo(name));
    }
  }

  private static boolean hasRecovered(SimulatedNode node) {
    return node.findStatus(SHARD_ID)
        .filter(status -> status.role() != GroupStatus.Role.RECOVERING)
        .isPresent();
  }

  /** Once an operator has discarded the stopped replicas, all must have the later data. */
  private static void assertOneHistoryRemains(
      SimulatedCluster cluster, ScriptedClient client, long tailOffset) {
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(15));
    ClusterFixture.discardStoppedReplicas(cluster, Iterables.getLast(cluster.nodes));
    assertThat(client.readTailOffset()).isEqualTo(tailOffset);
    cluster.pollCondition(
        "the readiness", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    cluster.observeRunningMaps();
    assertThatCode(new ReplicaAudit(cluster)::checkReplicas)
        .as(cluster::describeReplicas)
        .doesNotThrowAnyException();
  }

  private static List<ShardPlan> createSplitPlans(SimulatedCluster cluster) {
    ShardDescriptor parent = cluster.placement.map.findShard(SHARD_ID);
    List<Integer> voterIds = parent.membership().voters();
    long splitHash = parent.endHash() / 2;
    Version version = new Version(1, 999);
    return List.of(
        new ShardPlan(version, SHARD_ID, 0, splitHash, splitHash, voterIds),
        new ShardPlan(version, CHILD_SHARD_ID, splitHash, parent.endHash(), splitHash, voterIds));
  }

  private static void storePlans(NodeStorage backup, List<ShardPlan> plans) {
    ClusterMap map = ClusterMapFile.readMap(backup.disk());
    plans.forEach(map::mergeRecord);
    NodeIdentity.readFrom(backup.disk()).initializeDisk(backup.disk(), map.listRecords());
  }

  private static void applyPlans(SimulatedCluster cluster, List<ShardPlan> plans) {
    for (SimulatedNode node : cluster.nodes.subList(0, 3)) {
      node.runOnControlPlane(control -> plans.forEach(control.getMap()::mergeRecord));
    }
    cluster.pollCondition(
        "the split", () -> cluster.getNode(1).findStatus(CHILD_SHARD_ID).isPresent());
    cluster.runFor(Duration.ofSeconds(3));
  }

  private static boolean hasRestoredLog(SimulatedNode node) {
    return node.findStatus(SHARD_ID)
        .filter(status -> status.lastIndex() > 0)
        .filter(status -> status.membership().voters().containsAll(List.of(1, 2, 3)))
        .isPresent();
  }

  /** Kills the restored node 2 before node 4 starts, and returns the other restored nodes. */
  private static List<SimulatedNode> restoreWithDeadVoter(
      SimulatedCluster cluster, List<NodeStorage> backups) {
    shutDownNodes(cluster, cluster.nodes);
    restoreBackup(cluster, backups);
    cluster.getNode(2).kill();
    cluster.runFor(Duration.ofSeconds(4));
    cluster.nodes.get(3).start();
    cluster.runFor(Duration.ofSeconds(15));
    return List.of(cluster.getNode(1), cluster.getNode(3));
  }

  private static List<SimulatedNode> restoreBesideLaterVoter(
      SimulatedCluster cluster, ScriptedClient client) {
    client.commitRecord(1);
    List<SimulatedNode> restoredNodes = List.copyOf(cluster.nodes);
    List<NodeStorage> backups = takeBackup(cluster);
    SimulatedNode laterNode = moveShardToNewNode(cluster, client);
    shutDownNodes(cluster, cluster.nodes);
    restoreBackup(cluster, backups);
    laterNode.start();
    cluster.runFor(Duration.ofSeconds(10));
    return restoredNodes;
  }

  /** Replaces the shard's first voter, and commits a second record. */
  private static SimulatedNode moveShardToNewNode(SimulatedCluster cluster, ScriptedClient client) {
    SimulatedNode newNode = addNodes(cluster, 1).get(0);
    ClusterFixture.moveGroup(
        cluster, SHARD_ID, IntStream.rangeClosed(2, newNode.getId()).boxed().toList());
    client.commitRecord(2);
    return newNode;
  }

  private static SimulatedCluster startCluster(int nodeCount, ControllerSettings controller) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT, ReplicationSettings.DEFAULTS, controller, 64 << 10);
    SimulatedCluster cluster =
        ClusterFixture.startCluster(
            1, new SimulationSettings(nodeCount, 1, nodeCount, 1, 250_000, 2_000_000, node));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.pollCondition("the placement", cluster.placement::isSettled);
    return cluster;
  }

  private static List<SimulatedNode> addNodes(SimulatedCluster cluster, int nodeCount) {
    int previousCount = cluster.nodes.size();
    for (int i = 1; i <= nodeCount; i++) {
      cluster.addNode("machine" + (previousCount + i));
      cluster.runFor(Duration.ofSeconds(3));
    }
    return List.copyOf(cluster.nodes.subList(previousCount, cluster.nodes.size()));
  }

  private static List<NodeStorage> takeBackup(SimulatedCluster cluster) {
    shutDownNodes(cluster, cluster.nodes);
    List<NodeStorage> backups =
        cluster.nodes.stream().map(node -> node.getStorage().copy()).toList();
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
    return backups;
  }

  private static void restoreBackup(SimulatedCluster cluster, List<NodeStorage> backups) {
    for (int i = 0; i < backups.size(); i++) {
      cluster.nodes.get(i).replaceStorage(backups.get(i));
    }
    cluster.nodes.subList(0, backups.size()).forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
  }

  private static void shutDownNodes(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::shutDown);
    cluster.awaitCondition(
        "the shutdown", () -> nodes.stream().noneMatch(node -> node.getProcess().isAlive()));
  }

  private static void setPartitioned(
      SimulatedCluster cluster,
      List<SimulatedNode> formerNodes,
      List<SimulatedNode> laterNodes,
      boolean partitioned) {
    for (SimulatedNode node : formerNodes) {
      laterNodes.forEach(
          other -> ClusterFixture.setDisconnected(cluster, node, other.getHost(), partitioned));
    }
  }
}
