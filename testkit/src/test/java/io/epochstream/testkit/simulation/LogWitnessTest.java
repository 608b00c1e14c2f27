package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.ReplicationSettings;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Returns volumes to snapshots, on machines that keep running. */
class LogWitnessTest {
  private static final int SHARD_ID = 1;

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final SimulatedNode nodeA = ClusterFixture.getVoter(cluster, SHARD_ID, 0);
  private final SimulatedNode nodeB = ClusterFixture.getVoter(cluster, SHARD_ID, 1);
  private final SimulatedNode nodeC = ClusterFixture.getVoter(cluster, SHARD_ID, 2);
  private final ScriptedClient client = new ScriptedClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** The loss must also outlast a reboot, which erases the witness. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyDiskAndOldVolumeBesideALaggingReplicaWait(boolean rebootsLater) {
    client.commitRecord(1);
    cluster.runFor(Duration.ofMillis(100));
    NodeStorage snapshot = nodeB.getStorage().copy();
    nodeC.cutPower();
    client.commitRecord(2);
    nodeA.replaceStorage(NodeStorage.createEmpty());
    nodeB.replaceVolume(snapshot);
    if (rebootsLater) {
      nodeB.start();
      cluster.runFor(Duration.ofSeconds(1));
      nodeB.cutPower();
    }
    cluster.nodes.forEach(SimulatedNode::start);

    assertThat(client.readTailOffset()).isEqualTo(-1);
    assertThat(nodeB.findStatus(SHARD_ID).orElseThrow().lostNodeIds()).contains(nodeB.getId());
  }

  @Test
  void oneOldVolumeRecoversWithoutAnOperator() {
    client.commitRecord(1);
    NodeStorage snapshot = nodeB.getStorage().copy();
    client.commitRecord(2);
    nodeB.replaceVolume(snapshot);
    nodeB.start();

    cluster.pollCondition("the recovery", nodeB::isReady);
    assertThat(client.readTailOffset()).isEqualTo(2);
  }

  @Test
  void killedProcessesReportNoLoss() {
    for (int task = 1; task <= 20; task++) {
      client.commitRecord(task);
      cluster.nodes.forEach(SimulatedNode::kill);
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.awaitCondition(
          "the start", () -> cluster.nodes.stream().allMatch(node -> node.findMap() != null));
      assertThat(cluster.nodes)
          .noneMatch(node -> node.getStorage().disk().listFiles().contains("wal.lost"));
    }
  }
}
