package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.shard.ShardReplica;
import io.epochstream.storage.wal.WriteAheadLog;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard waits for an operator if acknowledged writes may be lost, and only then. */
class LostLogTest {
  private static final int SHARD_ID = 1;
  private static final int CHILD_ID = 2;

  /**
   * What the new voter's map file has of a move. Only for CURRENT does the node write it itself.
   */
  enum SavedMap {
    CURRENT,
    PLAN_AND_VOTERS,
    PLAN_ONLY,
    PLAN_LOST
  }

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(
          ReplicationSettings.DEFAULTS.withLogLimits(8 << 10, 8 << 10, 1 << 10));
  private final SimulatedNode nodeA = ClusterFixture.getVoter(cluster, SHARD_ID, 0);
  private final SimulatedNode nodeB = ClusterFixture.getVoter(cluster, SHARD_ID, 1);
  private final SimulatedNode nodeC = ClusterFixture.getVoter(cluster, SHARD_ID, 2);
  private final ScriptedClient client = new ScriptedClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void twoEmptyDisksBesideALaggingReplicaWaitForAnOperator() {
    eraseBothCopiesOfARecord();

    assertThat(client.readTailOffset()).isEqualTo(-1);
    assertThat(getStatus(nodeA).lostNodeIds()).containsExactly(nodeA.getId(), nodeB.getId());

    ClusterFixture.rebuildCluster(cluster, nodeA);
    assertThat(client.readTailOffset()).isOne();
    assertThat(client.describeStream(ScriptedClient.STREAM).endReason())
        .isEqualTo(StreamInfo.REASON_DATA_LOST);
  }

  /** A simulated disk is restored like a volume, so its node cannot tell that it is a copy. */
  @Test
  void emptyDiskAndOldVolumeBesideALaggingReplicaLoseNothing() throws Exception {
    client.commitRecord(1);
    cluster.runFor(Duration.ofMillis(100));
    NodeStorage snapshot = nodeB.getStorage().copy();
    nodeC.cutPower();
    client.commitRecord(2);
    nodeA.replaceStorage(NodeStorage.createEmpty());
    nodeB.replaceStorage(snapshot);
    cluster.nodes.forEach(SimulatedNode::start);
    long tailOffset = client.readTailOffset();

    KnownIssues.expectFailure(
        "Old disks in a majority can lose writes silently",
        "1L to be in: [-1L, 2L]",
        () -> assertThat(tailOffset).isIn(-1L, 2L));
  }

  /** The first round rebuilds only the controller, which leaves logs that are not empty. */
  @Test
  void lossIsRememberedAcrossRestarts() {
    eraseBothCopiesOfARecord();
    var unused =
        new SimulatedOperator(cluster)
            .runRound(nodeA, SimulatedOperator.createRequest(List.of(), List.of()));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.nodes.forEach(SimulatedNode::cutPower);
    cluster.nodes.forEach(SimulatedNode::start);

    assertThat(client.readTailOffset()).isEqualTo(-1);
    assertThat(nodeA.findStatus(cluster.placement.map.getControllerId()).orElseThrow().leaderId())
        .isPositive();
  }

  /** The proof is the checkpoint of a shutdown, or the number of later entries. */
  @ParameterizedTest
  @CsvSource({"2, true", "30, false"})
  void oldDiskWaitsIfADamagedLogProvesALaterCommit(int recordCount, boolean shutsDown) {
    client.commitRecord(1);
    cluster.runFor(Duration.ofMillis(100));
    NodeStorage backup = nodeB.getStorage().copy();
    nodeC.cutPower();
    LongStream.rangeClosed(2, recordCount).forEach(client::commitRecord);
    nodeB.replaceStorage(backup);
    if (shutsDown) {
      nodeA.shutDown();
      cluster.awaitCondition("the shutdown", () -> !nodeA.getProcess().isAlive());
    }
    damageLog(nodeA);
    if (!shutsDown) {
      // The store has the first segment's entries, so that damage alone leaves the log usable.
      NodeStorage storage = nodeA.getStorage().copy();
      storage.disk().deleteFile("wal.end");
      nodeA.replaceStorage(storage);
    }
    cluster.nodes.forEach(SimulatedNode::start);

    assertThat(client.readTailOffset()).isEqualTo(-1);
    assertThat(getStatus(nodeB).lostNodeIds()).containsExactly(nodeA.getId());
  }

  @Test
  void damagedSegmentWhoseEntriesTheStoreHasNeedsNoOperator() {
    client.commitRecord(1);
    cluster.runFor(Duration.ofMillis(100));
    NodeStorage backup = nodeB.getStorage().copy();
    nodeC.cutPower();
    LongStream.rangeClosed(2, 30).forEach(client::commitRecord);
    nodeB.replaceStorage(backup);
    damageLog(nodeA);
    cluster.nodes.forEach(SimulatedNode::start);

    assertThat(client.readTailOffset()).isEqualTo(30);
  }

  @Test
  void damagedLogWithAnUncommittedEntryNeedsNoOperator() {
    client.commitRecord(1);
    nodeB.cutPower();
    nodeC.cutPower();
    proposeSplit(nodeA);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(getStatus(nodeA).lastIndex()).isGreaterThan(getStatus(nodeA).commitIndex());
    damageLog(nodeA);
    cluster.nodes.forEach(SimulatedNode::start);

    assertThat(client.readTailOffset()).isOne();
  }

  /**
   * Node C is damaged while the controller's group moves away from it, so it never recovers that
   * group. Later it misses a split, and node A is damaged.
   */
  @Test
  void earlierLossDoesNotCountForTheChildOfAMissedSplit() {
    client.commitRecord(1);
    damageLog(nodeC);
    cluster.addNode("machine4");
    cluster.runFor(Duration.ofSeconds(3));
    ClusterFixture.moveGroup(
        cluster, ClusterMap.FOUNDING_CONTROLLER_ID, List.of(nodeA.getId(), nodeB.getId(), 4));
    nodeC.start();
    nodeC.getProcess().setDiskStalled(true);
    cluster.runFor(Duration.ofMillis(500));
    assertThat(nodeC.findStatus(ClusterMap.FOUNDING_CONTROLLER_ID)).isEmpty();
    nodeC.getProcess().setDiskStalled(false);
    cluster.pollCondition("the recovery of node C", nodeC::isReady);

    ClusterFixture.setIsolated(cluster, nodeC, true);
    cluster.network.resetConnections(nodeC.getHost(), 1);
    proposeSplit(nodeA);
    // These records release the split's entry, so that node C skips it by a snapshot.
    LongStream.rangeClosed(2, 60).forEach(client::commitRecord);
    cluster.runFor(Duration.ofSeconds(3));
    damageLog(nodeA);
    nodeA.start();
    ClusterFixture.setIsolated(cluster, nodeC, false);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(client.readTailOffset()).isEqualTo(60);
  }

  /** 60 later records release the part of the log that would contradict the commits of node D. */
  @ParameterizedTest
  @CsvSource({
    "0, true, CURRENT",
    "5, true, CURRENT",
    "60, true, CURRENT",
    "0, true, PLAN_AND_VOTERS",
    "5, true, PLAN_AND_VOTERS",
    "60, true, PLAN_AND_VOTERS",
    "0, false, PLAN_AND_VOTERS",
    "5, false, PLAN_AND_VOTERS",
    "60, false, PLAN_AND_VOTERS",
    "0, true, PLAN_ONLY",
    "5, true, PLAN_ONLY",
    "60, true, PLAN_ONLY",
    "0, false, PLAN_ONLY",
    "5, false, PLAN_ONLY",
    "60, false, PLAN_ONLY",
    "0, true, PLAN_LOST",
    "5, true, PLAN_LOST",
    "60, true, PLAN_LOST",
    "0, false, PLAN_LOST",
    "5, false, PLAN_LOST",
    "60, false, PLAN_LOST"
  })
  void replicaKeepsCommitsThatItsGroupHasLost(
      int laterRecordCount, boolean shutsDown, SavedMap savedMap) {
    SimulatedNode nodeD = loseCommitOfNewVoter(laterRecordCount, shutsDown, savedMap);

    // Node D is a voter of the latest membership, so the superseded voters report the loss.
    assertThat(getStatus(nodeD).membership().voters()).contains(nodeD.getId());
    assertLossIsReported(nodeA);
    assertLossIsReported(nodeC);
    assertLossIsReported(nodeB);
    assertThat(client.readTailOffset()).isEqualTo(-1);

    ClusterFixture.rebuildCluster(cluster, nodeA);
    cluster.observeRunningMaps();
    cluster.pollCondition("the placement", cluster.placement::isSettled);
    assertThat(cluster.nodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
    assertThat(cluster.nodes).noneMatch(node -> node.hasRole(GroupStatus.Role.RECOVERING));
    assertThat(client.readTailOffset()).isEqualTo(2);
  }

  @Test
  void rebuildWithoutTheNewVoterKeepsTheLaterRecords() {
    SimulatedNode nodeD = loseCommitOfNewVoter(5, /* shutsDown= */ true, SavedMap.CURRENT);
    nodeD.kill();
    ClusterFixture.rebuildCluster(cluster, nodeA, 4);
    assertThat(client.readTailOffset()).isEqualTo(6);

    nodeD.start();
    cluster.runFor(Duration.ofSeconds(5));
    ClusterFixture.discardStoppedReplicas(cluster, nodeA);
    cluster.pollCondition("the placement", cluster.placement::isSettled);
    assertThat(client.readTailOffset()).isEqualTo(6);
  }

  /** A replica keeps only those lost entries that it knows to be committed. */
  @Test
  void crashedReplicaRemembersItsCommitIndex() {
    client.commitRecord(1);
    cluster.runFor(Duration.ofSeconds(1));
    long commitIndex = getStatus(nodeA).commitIndex();
    cluster.nodes.forEach(SimulatedNode::cutPower);
    nodeA.start();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getStatus(nodeA).commitIndex()).isEqualTo(commitIndex);
  }

  private void assertLossIsReported(SimulatedNode node) {
    assertThat(getStatus(node).lostNodeIds()).as(cluster.describeReplicas()).isNotEmpty();
    assertThat(node.isReady()).as(cluster.describeReplicas()).isFalse();
  }

  /** The other nodes cannot detect this loss while the new voter, which is returned, is down. */
  private SimulatedNode loseCommitOfNewVoter(
      int laterRecordCount, boolean shutsDown, SavedMap savedMap) {
    cluster.addNode("machine4");
    client.commitRecord(1);
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedNode nodeD = cluster.getNode(4);
    NodeStorage backup = nodeA.getStorage().copy();
    ClusterMap oldMap = new ClusterMap();
    requireNonNull(nodeD.findMap()).listRecords().forEach(oldMap::mergeRecord);
    nodeC.cutPower();
    ClusterFixture.moveGroup(cluster, SHARD_ID, List.of(nodeA.getId(), nodeC.getId(), 4));
    client.commitRecord(2);
    if (savedMap == SavedMap.CURRENT) {
      cluster.runFor(Duration.ofSeconds(1));
    }
    if (shutsDown) {
      nodeD.shutDown();
      cluster.awaitCondition("the shutdown", () -> !nodeD.getProcess().isAlive());
    } else {
      nodeD.cutPower();
    }
    if (savedMap != SavedMap.PLAN_LOST) {
      oldMap.mergeRecord(requireNonNull(cluster.placement.map.findPlan(SHARD_ID)));
    }
    if (savedMap == SavedMap.PLAN_AND_VOTERS) {
      oldMap.mergeRecord(requireNonNull(cluster.placement.map.findShard(SHARD_ID)));
    }
    if (savedMap != SavedMap.CURRENT) {
      replaceMapFile(nodeD, oldMap);
    }
    nodeA.replaceStorage(backup);
    nodeB.replaceStorage(NodeStorage.createEmpty());
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::start);
    assertThat(client.readTailOffset()).isOne();
    LongStream.range(2, 2 + laterRecordCount).forEach(client::commitRecord);

    nodeD.start();
    cluster.runFor(Duration.ofSeconds(5));
    return nodeD;
  }

  private static void replaceMapFile(SimulatedNode node, ClusterMap map) {
    var disk = node.getStorage().disk();
    var contents = requireNonNull(ClusterMapFile.Contents.readFrom(disk));
    new ClusterMapFile.Contents(contents.clusterId(), contents.nodeId(), null, map.listRecords())
        .writeTo(disk);
  }

  private void eraseBothCopiesOfARecord() {
    client.commitRecord(1);
    cluster.runFor(Duration.ofMillis(100));
    nodeC.cutPower();
    client.commitRecord(2);
    nodeA.replaceStorage(NodeStorage.createEmpty());
    nodeB.replaceStorage(NodeStorage.createEmpty());
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
  }

  /** Flips a bit in the first block. */
  private static void damageLog(SimulatedNode node) {
    node.cutPower();
    NodeStorage storage = node.getStorage().copy();
    String name = WriteAheadLog.listFileNames(storage.disk()).get(0);
    byte[] contents = storage.disk().readFile(name);
    contents[40] ^= 1;
    storage.disk().replaceFile(name, contents);
    node.replaceStorage(storage);
  }

  /** Puts the client's stream into the child. */
  private static void proposeSplit(SimulatedNode leader) {
    long hash = StreamHash.hashName(ScriptedClient.STREAM);
    leader.runOnReplica(
        hash,
        replica -> assertThat(((ShardReplica) replica).proposeSplit(CHILD_ID, hash)).isTrue());
  }

  private static GroupStatus getStatus(SimulatedNode node) {
    return node.findStatus(SHARD_ID).orElseThrow();
  }
}
