package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.shard.ShardReplica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 4 and 5 return to copies of their directories from while they held no replica. */
class DrainedCopyTest {
  private static final int SHARD_ID = 1;
  private static final int CHILD_ID = 2;
  private static final List<Integer> FOUNDING_VOTER_IDS = List.of(1, 2, 3);
  private static final List<Integer> LATER_VOTER_IDS = List.of(3, 4, 5);

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final ScriptedClient client = new ScriptedClient(cluster);
  private List<SimulatedNode> copiedNodes = List.of();

  @BeforeEach
  void addNodes() {
    client.commitRecord(1);
    for (String machine : List.of("machine4", "machine5")) {
      cluster.addNode(machine);
      cluster.runFor(Duration.ofSeconds(3));
    }
    copiedNodes = List.of(cluster.getNode(4), cluster.getNode(5));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void majorityBesideALaggingVoterWaitsForAnOperator(boolean isArchive, boolean hasTombstones) {
    if (hasTombstones) {
      moveShard(LATER_VOTER_IDS);
      moveShard(FOUNDING_VOTER_IDS);
    }
    List<NodeStorage> copies = copyDirectories(isArchive);
    moveShard(LATER_VOTER_IDS);

    loseSecondRecord(copies);

    assertLossIsReported(SHARD_ID);
  }

  /** The archives have no map with the child, and node 3 has it from the split itself. */
  @Test
  void childOfALaterSplitWaitsForAnOperator() {
    List<NodeStorage> copies = copyDirectories(/* isArchive= */ true);
    moveShard(LATER_VOTER_IDS);
    long splitHash = StreamHash.hashName(ScriptedClient.STREAM);
    cluster
        .getNode(3)
        .runOnReplica(
            0,
            replica ->
                assertThat(((ShardReplica) replica).proposeSplit(CHILD_ID, splitHash)).isTrue());
    cluster.pollCondition(
        "the split", () -> cluster.placement.map.hasEstablishedShardAt(splitHash));
    cluster.runFor(Duration.ofSeconds(3));
    // The parent serves again, and its leader confirms that nodes 4 and 5 are no members.
    moveShard(FOUNDING_VOTER_IDS);

    loseSecondRecord(copies);

    assertLossIsReported(CHILD_ID);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void oneCopyRecoversWithoutAnOperator(boolean isArchive) {
    copiedNodes = List.of(cluster.getNode(4));
    List<NodeStorage> copies = copyDirectories(isArchive);
    moveShard(LATER_VOTER_IDS);

    loseSecondRecord(copies);

    assertThat(client.readTailOffset()).isEqualTo(2);
    assertThat(cluster.nodes).allMatch(SimulatedNode::isReady);
    assertThat(cluster.getNode(4).getStorage().disk().listFiles()).doesNotContain("wal.lost");
  }

  @Test
  void lossOfAnArchiveEndsOnlyOnceEveryLeaderHasAnswered() {
    SimulatedNode node = cluster.getNode(4);
    NodeStorage archive = copyDirectories(/* isArchive= */ true).get(0);
    ClusterFixture.setIsolated(cluster, node, true);
    node.replaceStorage(archive);
    node.start();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(node.getStorage().disk().listFiles()).contains("wal.lost");

    ClusterFixture.setIsolated(cluster, node, false);

    cluster.pollCondition(
        "the end of the loss", () -> !node.getStorage().disk().listFiles().contains("wal.lost"));
    assertThat(node.findStatus(ClusterMap.FOUNDING_CONTROLLER_ID)).isEmpty();
  }

  private void moveShard(List<Integer> voterIds) {
    ClusterFixture.moveGroup(cluster, SHARD_ID, voterIds);
    cluster.runFor(Duration.ofSeconds(5));
  }

  private List<NodeStorage> copyDirectories(boolean isArchive) {
    assertThat(copiedNodes).allMatch(node -> node.getGroupStatuses().isEmpty());
    copiedNodes.forEach(SimulatedNode::shutDown);
    cluster.awaitCondition(
        "the shutdown", () -> copiedNodes.stream().noneMatch(node -> node.getProcess().isAlive()));
    List<NodeStorage> copies = copiedNodes.stream().map(node -> node.getStorage().copy()).toList();
    if (isArchive) {
      copies.forEach(ClusterFixture::recordCopy);
    }
    copiedNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
    return copies;
  }

  /** Commits a record without node 3, and then starts all nodes, some of them on {@code copies}. */
  private void loseSecondRecord(List<NodeStorage> copies) {
    cluster.getNode(3).cutPower();
    client.commitRecord(2);
    for (int i = 0; i < copies.size(); i++) {
      copiedNodes.get(i).replaceStorage(copies.get(i));
    }
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(15));
  }

  private void assertLossIsReported(int shardId) {
    assertThat(client.readTailOffset()).as(cluster.describeReplicas()).isEqualTo(-1);
    assertThat(cluster.getNode(4).findStatus(shardId).orElseThrow().lostNodeIds())
        .containsExactlyInAnyOrder(4, 5);

    ClusterFixture.rebuildCluster(cluster, cluster.getNode(3));

    assertThat(client.describeStream(ScriptedClient.STREAM).endReason())
        .isEqualTo(StreamInfo.REASON_DATA_LOST);
  }
}
