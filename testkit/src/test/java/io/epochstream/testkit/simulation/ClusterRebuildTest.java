package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.Disk;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted rebuilds of a cluster that starts with three nodes and one shard, and seeded ones. */
class ClusterRebuildTest {
  private static final int SHARD_ID = 1;
  private static final int CHILD_ID = 2;
  private static final long SPLIT_HASH = StreamHash.END / 2;
  private static final String PARENT_STREAM = findName(/* isInChild= */ false);
  private static final String CHILD_STREAM = findName(/* isInChild= */ true);
  private static final int SEED_COUNT = 60;

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final ScriptedClient client = new ScriptedClient(cluster);
  private final SimulatedOperator operator = new SimulatedOperator(cluster);

  @BeforeEach
  void createStreams() {
    for (String name : List.of(PARENT_STREAM, CHILD_STREAM)) {
      client.createStream(name, Expiry.UNSET);
      appendRecord(name);
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void seedsKeepTheirRecordsAndReachEveryKindOfSource() {
    Multiset<String> eventCounts = HashMultiset.create();
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      SimulationResult result = Simulation.runRebuildSeed(seed, null);
      assertThat(result.failure()).as("seed %s", seed).isNull();
      eventCounts.addAll(result.eventCounts());
    }
    assertThat(eventCounts.elementSet())
        .contains(
            "rebuild: CONTROLLER",
            "rebuild: REPLICA",
            "rebuild: REPLICA LOSSLESS",
            "rebuild: SALVAGE",
            "rebuild: SALVAGE LOSSLESS",
            "rebuild: NONE");
  }

  @Test
  void intactMajorityLosesNothingAndTheLostNodeRejoinsByItself() {
    loseNodeBesideARestart();
    RebuildReport report = ClusterFixture.rebuildCluster(cluster, cluster.getNode(2), 1);

    assertThat(report.ranges()).hasSize(2).allMatch(RebuildReport.RangeReport::lossless);
    appendRecord(PARENT_STREAM);
    cluster.getNode(1).start();
    awaitSettled();
    assertStream(PARENT_STREAM, 2, /* isMarked= */ false);
  }

  /** Every commit since the suspension of node 3 needed node 2. */
  @Test
  void survivorBesideASuspendedVoterLosesNothing() {
    cluster.getNode(3).kill();
    cluster.runFor(Duration.ofSeconds(3));
    appendRecord(PARENT_STREAM);
    cluster.getNode(1).cutPower();
    cluster.getNode(3).start();
    cluster.runFor(Duration.ofSeconds(3));

    ClusterFixture.rebuildCluster(cluster, cluster.getNode(3), 1);

    appendRecord(PARENT_STREAM);
    assertStream(PARENT_STREAM, 3, /* isMarked= */ false);
    cluster.getNode(2).kill();
    cluster.getNode(2).start();
    appendRecord(PARENT_STREAM);
  }

  @Test
  void previewAndBadInputChangeNothing() {
    loseNodeBesideARestart();
    SimulatedNode node = cluster.getNode(2);
    Map<String, Integer> filesBefore = hashFiles(node);

    RebuildReport preview =
        operator.runRebuild(
            node,
            new RebuildRequest(
                List.of(1), /* acceptsDataLoss= */ false, false, false, false, false, List.of()));
    assertThat(preview.state()).isEqualTo(RebuildReport.State.PREVIEWED);
    assertThat(preview.ranges())
        .extracting(RebuildReport.RangeReport::shardId)
        .containsExactly(ClusterMap.FOUNDING_CONTROLLER_ID, SHARD_ID);
    assertRefused(node, List.of(), "nodes [1] do not answer");
    assertRefused(node, List.of(1, 9), "no node 9");
    assertRefused(node, List.of(1, 3), "nodes [3] are running");
    assertRefused(node, List.of(1, 2), "nodes [2] are running");
    cluster.getNode(3).kill();
    assertRefused(node, List.of(1, 3), "--without-majority");

    assertThat(hashFiles(node)).isEqualTo(filesBefore);
    cluster.nodes.forEach(SimulatedNode::start);
    appendRecord(PARENT_STREAM);
    assertThat(cluster.placement.map.getRebuilds()).isEmpty();
  }

  /** The power fails on all nodes at a different moment of each run. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6, 10, 15, 20, 30, 45, 70, 100, 150, 250})
  void interruptedRebuildCanBeRepeated(int delayMs) {
    loseNodeBesideARestart();
    List<SimulatedNode> survivors = cluster.nodes.subList(1, 3);
    RebuildRequest request = SimulatedOperator.createRequest(List.of(1), List.of());
    for (int i = 0; i < 3; i++) {
      survivors.get(0).runOnControlPlane(control -> control.runRebuildRound(request, report -> {}));
      cluster.runFor(Duration.ofMillis(delayMs));
      survivors.forEach(SimulatedNode::cutPower);
      survivors.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(2));
    }

    ClusterFixture.rebuildCluster(cluster, survivors.get(1), 1);

    appendRecord(PARENT_STREAM);
    assertStream(PARENT_STREAM, 2, /* isMarked= */ false);
  }

  @Test
  void concurrentCommandsOnTwoNodesLeaveOneHistory() {
    loseNodeBesideARestart();
    RebuildRequest request = SimulatedOperator.createRequest(List.of(1), List.of());
    for (int i = 0; i < 10; i++) {
      cluster.nodes.forEach(
          node ->
              node.runOnControlPlane(control -> control.runRebuildRound(request, report -> {})));
      cluster.runFor(Duration.ofMillis(300));
    }
    ClusterFixture.rebuildCluster(cluster, cluster.getNode(2), 1);
    cluster.getNode(1).start();

    awaitSettled();
    assertStream(PARENT_STREAM, 1, /* isMarked= */ false);
  }

  /**
   * Nodes 1 and 2 return with a record that the rebuild lacks, and reach only the sealed node 3.
   */
  @Test
  void returningMajorityNeverLeadsAndKeepsItsFiles() {
    List<SimulatedNode> lostNodes = loseMajorityAfter(() -> appendRecord(PARENT_STREAM));
    List.of(4, 5)
        .forEach(
            index ->
                lostNodes.forEach(
                    node -> ClusterFixture.setDisconnected(cluster, node, "node" + index, true)));

    lostNodes.forEach(SimulatedNode::start);
    assertThat(
            cluster.runUntil(
                () -> lostNodes.stream().anyMatch(node -> node.hasRole(GroupStatus.Role.LEADER)),
                Duration.ofSeconds(10)))
        .isFalse();
    lostNodes.forEach(node -> ClusterFixture.setIsolated(cluster, node, false));
    List.of(4, 5)
        .forEach(
            index ->
                lostNodes.forEach(
                    node -> ClusterFixture.setDisconnected(cluster, node, "node" + index, false)));
    lostNodes.forEach(SimulatedNode::kill);
    lostNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertRetained(lostNodes, SHARD_ID);
    assertStream(PARENT_STREAM, 1, /* isMarked= */ true);
    assertThat(ClusterFixture.rebuildCluster(cluster, cluster.getNode(3)).stoppedReplicas())
        .extracting(RebuildReport.StoppedReplica::nodeId)
        .containsExactlyInAnyOrder(1, 2);
    assertRetained(lostNodes, SHARD_ID);
    ClusterFixture.discardStoppedReplicas(cluster, cluster.getNode(3));
    awaitSettled();
  }

  /**
   * A restarted voter asks all others, so a majority waits for the node that has sealed its group.
   */
  @Test
  void returningMajorityDoesNotLeadWhileTheRebuiltNodesAreDown() {
    List<SimulatedNode> lostNodes = loseMajorityAfter(() -> appendRecord(PARENT_STREAM));
    cluster.nodes.forEach(SimulatedNode::kill);

    lostNodes.forEach(SimulatedNode::start);

    assertThat(
            cluster.runUntil(
                () -> lostNodes.stream().anyMatch(node -> node.hasRole(GroupStatus.Role.LEADER)),
                Duration.ofSeconds(20)))
        .isFalse();
  }

  /** Nodes 1 and 2 never stopped, and their partition from node 3 looks like its failure. */
  @Test
  void majorityThatRanBehindAPartitionStopsAtTheFirstContact() {
    List<SimulatedNode> hiddenNodes = List.copyOf(cluster.nodes.subList(0, 2));
    setPartitioned(hiddenNodes, true);
    List.of("machine4", "machine5").forEach(cluster::addNode);
    cluster.runFor(Duration.ofSeconds(15));
    appendRecord(PARENT_STREAM);
    hiddenNodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "client", true));
    ClusterFixture.rebuildCluster(cluster, cluster.getNode(3), 1, 2);

    setPartitioned(hiddenNodes, false);
    hiddenNodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "client", false));
    cluster.runFor(Duration.ofSeconds(10));

    assertRetained(hiddenNodes, SHARD_ID);
    assertStream(PARENT_STREAM, 1, /* isMarked= */ true);
  }

  @Test
  void childOfALostSplitStopsWhenItsNodesReturn() {
    List<SimulatedNode> lostNodes =
        loseMajorityAfter(
            () -> {
              splitShard();
              appendRecord(CHILD_STREAM);
            });
    lostNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    assertRetained(lostNodes, CHILD_ID);
    assertStream(CHILD_STREAM, 1, /* isMarked= */ true);
    ClusterFixture.discardStoppedReplicas(cluster, cluster.getNode(3));
    awaitSettled();
  }

  /** Node 3 has missed the split, so its replica also has the range of the child. */
  @Test
  void childThatRunsOnOtherNodesKeepsItsRangeAndItsWrites() {
    addNodes(2);
    cluster.getNode(3).kill();
    splitShard();
    ClusterFixture.moveGroup(cluster, CHILD_ID, List.of(4, 5, 2));
    appendRecord(CHILD_STREAM);
    cluster.runFor(Duration.ofSeconds(15));
    cluster.nodes.subList(0, 2).forEach(SimulatedNode::cutPower);
    cluster.getNode(3).start();
    cluster.runFor(Duration.ofSeconds(3));

    RebuildReport report = ClusterFixture.rebuildCluster(cluster, cluster.getNode(3), 1, 2);

    assertThat(report.ranges())
        .filteredOn(range -> !range.controller())
        .extracting(RebuildReport.RangeReport::endHash)
        .containsExactly(SPLIT_HASH);
    appendRecord(CHILD_STREAM);
    assertStream(CHILD_STREAM, 3, /* isMarked= */ false);
    assertStream(PARENT_STREAM, 1, /* isMarked= */ true);
  }

  /** No running node has applied the split, but the maps have it. */
  @Test
  void oneReplicaBecomesTheSourceOfAParentAndItsChild() {
    addNodes(2);
    cluster.getNode(3).kill();
    splitShard();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.nodes.subList(0, 2).forEach(SimulatedNode::cutPower);
    cluster.getNode(3).start();
    cluster.runFor(Duration.ofSeconds(3));

    RebuildReport report = ClusterFixture.rebuildCluster(cluster, cluster.getNode(3), 1, 2);

    assertThat(report.ranges())
        .filteredOn(range -> !range.controller())
        .extracting(range -> range.source().groupId())
        .containsExactly(SHARD_ID, SHARD_ID);
    assertStream(PARENT_STREAM, 1, /* isMarked= */ true);
    assertStream(CHILD_STREAM, 1, /* isMarked= */ true);
  }

  /**
   * The lagging node 3 has the only state, and only logs without a store have the split and the
   * later records.
   */
  @Test
  void logsWithoutStoresExtendALaggingReplicaThroughASplit() {
    cluster.getNode(3).kill();
    splitShard();
    appendRecord(PARENT_STREAM);
    appendRecord(CHILD_STREAM);
    for (SimulatedNode node : cluster.nodes.subList(0, 2)) {
      node.shutDown();
      cluster.awaitCondition("the shutdown", () -> !node.getProcess().isAlive());
      NodeStorage damaged = node.getStorage().copyWithoutStore();
      node.replaceStorage(damaged.copyWithoutReplicas());
    }
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));

    ClusterFixture.rebuildCluster(cluster, cluster.getNode(3));

    assertThat(client.describeStream(PARENT_STREAM).nextOffset()).isEqualTo(2);
    assertThat(client.describeStream(CHILD_STREAM).nextOffset()).isEqualTo(2);
  }

  /** Node 4 joined, and a third node was drained, in entries that only the lost nodes had. */
  @Test
  void rebuiltControllerKeepsALostJoinAndOverridesALostDrain() {
    List<SimulatedNode> lostNodes =
        loseMajorityAfter(
            () -> {
              addNodes(1);
              cluster.pollCondition("the join", () -> cluster.nodes.get(3).findMap() != null);
              cluster
                  .getNode(1)
                  .runOnControlPlane(
                      control -> control.setNodeState(3, NodeRecord.State.DRAINING, reply -> {}));
              cluster.runFor(Duration.ofSeconds(3));
              assertThat(cluster.placement.map.findNode(3).state())
                  .isEqualTo(NodeRecord.State.DRAINING);
              cluster.getNode(4).cutPower();
            });
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));
    ClusterFixture.discardStoppedReplicas(cluster, lostNodes.get(0));
    awaitSettled();

    assertThat(cluster.placement.map.streamMembers())
        .hasSize(6)
        .allMatch(node -> node.state() == NodeRecord.State.ACTIVE);
    assertThat(cluster.placement.map.findNode(4).info().address().getHost()).isEqualTo("node4");
  }

  @Test
  void nodeThatAnEarlierReleaseStoppedKeepsItsFilesAndJoinsNoGroup() {
    SimulatedNode node = cluster.getNode(3);
    node.kill();
    node.getStorage().disk().replaceFile("history.stopped", new byte[1]);
    node.start();
    cluster.runFor(Duration.ofSeconds(15));
    appendRecord(PARENT_STREAM);

    assertThat(node.isReady()).isFalse();
    assertThat(node.getGroupStatuses()).isEmpty();
    assertThat(cluster.getNode(1).getReplication().getPeers().isPeerAlive(3)).isFalse();
    assertThat(ShardRow.readAll(cluster.openStore(node.getStorage().copy()))).hasSize(1);
    assertRefused(node, List.of(), "another history");
  }

  /** Node 3 cannot rule out that its disk is old, so it waits for node 1. */
  /** Only the lost nodes know the first id of node 4. */
  @Test
  void unusedIdOfANodeThatJoinedTwiceIsRemoved() {
    List<SimulatedNode> lostNodes =
        loseMajorityAfter(
            () -> {
              addNodes(1);
              cluster.pollCondition("the first join", () -> cluster.nodes.get(3).findMap() != null);
              cluster.nodes.get(3).replaceStorage(NodeStorage.createEmpty());
            });
    SimulatedNode joining = cluster.nodes.get(3);
    joining.start();
    cluster.pollCondition("the second join", () -> joining.findMap() != null);

    lostNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(joining.findMap().getNodes())
        .filteredOn(node -> node.info().address().getHost().equals(joining.getHost()))
        .extracting(NodeRecord::state)
        .containsExactly(NodeRecord.State.REMOVED, NodeRecord.State.ACTIVE);
  }

  private void loseNodeBesideARestart() {
    cluster.getNode(1).cutPower();
    cluster.getNode(3).kill();
    cluster.getNode(3).start();
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(cluster.nodes).noneMatch(node -> node.hasRole(GroupStatus.Role.LEADER));
  }

  /** Runs {@code change} without node 3, and then rebuilds from node 3 and two new nodes. */
  private List<SimulatedNode> loseMajorityAfter(Runnable change) {
    List<SimulatedNode> lostNodes = List.copyOf(cluster.nodes.subList(0, 2));
    cluster.getNode(3).cutPower();
    change.run();
    cluster.runFor(Duration.ofSeconds(1));
    lostNodes.forEach(SimulatedNode::cutPower);
    cluster.getNode(3).start();
    addNodes(2);
    ClusterFixture.rebuildCluster(cluster, cluster.getNode(3), 1, 2);
    cluster.runFor(Duration.ofSeconds(1));
    return lostNodes;
  }

  private void addNodes(int nodeCount) {
    for (int i = 0; i < nodeCount; i++) {
      cluster.addNode("machine" + (cluster.nodes.size() + 1));
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  private void splitShard() {
    cluster.pollCondition(
        "a leader",
        () ->
            cluster.nodes.stream()
                .anyMatch(
                    node ->
                        node.findStatus(SHARD_ID)
                            .filter(status -> status.leaderId() == node.getId())
                            .isPresent()));
    cluster.nodes.forEach(
        node ->
            node.runOnReplica(
                0,
                replica -> {
                  var unused = ((ShardReplica) replica).proposeSplit(CHILD_ID, SPLIT_HASH);
                }));
    cluster.pollCondition(
        "the split", () -> cluster.placement.map.hasEstablishedShardAt(SPLIT_HASH));
  }

  private void setPartitioned(List<SimulatedNode> side, boolean partitioned) {
    side.forEach(
        node ->
            List.of(3, 4, 5)
                .forEach(
                    index ->
                        ClusterFixture.setDisconnected(
                            cluster, node, "node" + index, partitioned)));
  }

  private void awaitSettled() {
    cluster.runFor(Duration.ofSeconds(8));
    cluster.observeRunningMaps();
    cluster.pollCondition(
        "the placement",
        () ->
            cluster.placement.isSettled()
                && cluster.nodes.stream().allMatch(SimulatedNode::isReady));
  }

  private void appendRecord(String name) {
    assertThat(
            client.sendRequest(
                new Command.PlainAppend(
                    name,
                    ContentKind.DEFAULT_CONTENT_TYPE,
                    RecordBatch.ofStrings("{}"),
                    false,
                    null,
                    null)))
        .isInstanceOf(Response.Written.class);
  }

  private void assertStream(String name, long recordCount, boolean isMarked) {
    StreamInfo stream = client.describeStream(name);
    assertThat(stream.nextOffset()).isEqualTo(recordCount);
    assertThat(stream.endReason()).isEqualTo(isMarked ? StreamInfo.REASON_DATA_LOST : null);
  }

  private void assertRetained(List<SimulatedNode> nodes, int groupId) {
    for (SimulatedNode node : nodes) {
      assertThat(node.isReady()).isFalse();
      assertThat(node.findStatus(groupId))
          .as(cluster.describeReplicas())
          .hasValueSatisfying(
              status -> {
                assertThat(status.role()).isEqualTo(GroupStatus.Role.SEALED);
                assertThat(status.appliedIndex()).isPositive();
              });
    }
  }

  private void assertRefused(SimulatedNode node, List<Integer> lostNodeIds, String reason) {
    RebuildReport report =
        operator.runRound(
            node,
            new RebuildRequest(
                lostNodeIds, /* acceptsDataLoss= */ true, false, false, false, false, List.of()));
    assertThat(report.state()).isEqualTo(RebuildReport.State.REFUSED);
    assertThat(report.detail()).contains(reason);
  }

  private static Map<String, Integer> hashFiles(SimulatedNode node) {
    Disk disk = node.getStorage().disk();
    return disk.listFiles().stream()
        .collect(Collectors.toMap(name -> name, name -> Arrays.hashCode(disk.readFile(name))));
  }

  private static String findName(boolean isInChild) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "plain" + index)
        .filter(name -> (StreamHash.hashName(name) >= SPLIT_HASH) == isInChild)
        .findFirst()
        .orElseThrow();
  }
}
