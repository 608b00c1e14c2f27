package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.ChangeResult;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.shard.ShardReplica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node runs the replicas that the groups' logs give it, whatever the cluster maps say. */
class MoveTest {
  private static final int SHARD_ID = 1;
  private static final int CHILD_ID = 2;
  private static final int NEW_NODE_ID = 4;

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final SimulatedNode nodeA = ClusterFixture.getVoter(cluster, SHARD_ID, 0);
  private final SimulatedNode nodeB = ClusterFixture.getVoter(cluster, SHARD_ID, 1);
  private final SimulatedNode nodeC = ClusterFixture.getVoter(cluster, SHARD_ID, 2);

  @BeforeEach
  void addNode() {
    cluster.addNode("machine4");
    cluster.runFor(Duration.ofSeconds(3));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /**
   * Node C is suspended, so every election needs the new voter. After a split, the maps also have a
   * range for the parent that overlaps the new voter's replica of the child.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voterThatNoMapNamesRestartsItsLostReplica(boolean splitsFirst) {
    ScriptedClient client = new ScriptedClient(cluster);
    SimulatedNode newNode = cluster.getNode(NEW_NODE_ID);
    nodeC.kill();
    cluster.runFor(Duration.ofSeconds(3));
    List<NodeStorage> backups =
        cluster.nodes.stream().map(node -> node.getStorage().copy()).toList();
    List<Integer> voterIds = List.of(nodeA.getId(), nodeC.getId(), NEW_NODE_ID);
    if (splitsFirst) {
      long hash = StreamHash.hashName(ScriptedClient.STREAM);
      nodeA.runOnReplica(
          hash, replica -> ((ShardReplica) replica).proposeSplit(CHILD_ID, hash + 1));
      cluster.runFor(Duration.ofMillis(200));
      ClusterFixture.moveGroup(cluster, CHILD_ID, voterIds);
    }
    ClusterFixture.moveGroup(cluster, SHARD_ID, voterIds);
    client.commitRecord(1);

    // A large map is saved many seconds after a change.
    cluster.nodes.forEach(SimulatedNode::cutPower);
    for (int i = 0; i < backups.size(); i++) {
      byte[] oldMap = backups.get(i).disk().readFile(ClusterMapFile.FILE_NAME);
      cluster.nodes.get(i).getStorage().disk().replaceFile(ClusterMapFile.FILE_NAME, oldMap);
    }
    newNode.replaceStorage(backups.get(cluster.nodes.indexOf(newNode)));
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(nodeA.findStatus(SHARD_ID).orElseThrow().leaderId()).isPositive();
    assertThat(client.readTailOffset()).isOne();
  }

  /** The node may still have a replica from an earlier membership, which it would delete. */
  @Test
  void leaderConfirmsNoRemovalOfANodeWhoseAdditionIsUncommitted() {
    assertThat(confirmRemoval(LogPosition.ORIGIN)).isInstanceOf(ControlMessage.Accepted.class);

    List.of(nodeB, nodeC).forEach(node -> node.getProcess().setDiskStalled(true));
    nodeA.runOnReplication(
        replication ->
            assertThat(
                    replication.changeMembership(
                        SHARD_ID,
                        replication.getGroupStatus(SHARD_ID).membership().withLearner(NEW_NODE_ID)))
                .isEqualTo(ChangeResult.ACCEPTED));

    assertThat(confirmRemoval(LogPosition.ORIGIN)).isInstanceOf(ControlMessage.Refused.class);
    assertThat(nodeA.findStatus(SHARD_ID).orElseThrow().membership().learners()).isEmpty();
  }

  @Test
  void leaderConfirmsNoRemovalOfAReplicaWithACommitThatItLacks() {
    GroupStatus leader = nodeA.findStatus(SHARD_ID).orElseThrow();

    assertThat(confirmRemoval(new LogPosition(leader.term(), leader.lastIndex())))
        .isEqualTo(new ControlMessage.Accepted());
    assertThat(confirmRemoval(new LogPosition(leader.term(), leader.lastIndex() + 1)))
        .isEqualTo(new ControlMessage.Diverged(nodeA.getId()));
  }

  private ControlMessage confirmRemoval(LogPosition committed) {
    SimulatedClient sender = cluster.addClient("sender");
    return cluster.awaitResult(
        "the leader's reply",
        sender.loop,
        callback ->
            new ControlClient(sender.loop, sender.network, SimulatedCluster.CLUSTER_ID)
                .sendRequest(
                    cluster.placement.map.findAddress(nodeA.getId()),
                    new ControlMessage.ConfirmRemoval(
                        SHARD_ID, NEW_NODE_ID, new CommitHistory(List.of(committed)), 0),
                    callback));
  }
}
