package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.CorruptStorageException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Cuts the power of all nodes after a checkpoint, so that the log replays nothing. */
class PowerLossTest {
  /** A power loss keeps a random subset of the unsynced writes, so one seed can lose none. */
  private static final int COMMIT_COUNT = 10;

  private static final int SEED_COUNT = 8;

  @Test
  void recordStoreKeepsACheckpointedRecord() {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      assertThat(readAfterPowerLoss(seed).ranges())
          .as("seed %s", seed)
          .map(CommittedRecords::records)
          .containsExactly(RecordBatch.ofStrings("{}"));
    }
  }

  @Test
  void recordStoreLosesItWithoutTheSegmentFsync() throws Exception {
    PlantedBug.NO_SEGMENT_FSYNC.runPlanted(
        () ->
            assertThatThrownBy(this::recordStoreKeepsACheckpointedRecord)
                .hasStackTraceContaining(CorruptStorageException.class.getName()));
  }

  @Test
  void logWithBlockCopiesKeepsEachAcknowledgedCommit() {
    NodeSettings node =
        new NodeSettings(
                ReplicaSettings.DEFAULT,
                ReplicationSettings.DEFAULTS,
                SimulationSettings.FIXED_PLACEMENT,
                64 << 10)
            .withSlowSyncNanos(0);
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      try (SimulatedCluster cluster =
          ClusterFixture.startCluster(
              seed, new SimulationSettings(3, 1, 3, 1, 250_000, 5_000_000, node))) {
        ScriptedClient client = new ScriptedClient(cluster);
        for (int task = 1; task <= COMMIT_COUNT; task++) {
          client.commitRecord(task);
        }
        assertThat(cluster.nodes)
            .allSatisfy(
                member -> assertThat(member.getStorage().disk().listFiles()).contains("wal.copy0"));
        cluster.nodes.forEach(SimulatedNode::cutPower);
        cluster.nodes.forEach(SimulatedNode::start);

        Response.Records page =
            (Response.Records)
                client.sendRequest(new Query.Read(ScriptedClient.STREAM, 0, 0, 1 << 10));
        assertThat(page.stream().nextOffset()).as("seed %s", seed).isEqualTo(COMMIT_COUNT);
      }
    }
  }

  private static Response.Records readAfterPowerLoss(long seed) {
    try (SimulatedCluster cluster = ClusterFixture.startCluster(seed)) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.commitRecord(1);
      cluster.runFor(Duration.ofSeconds(1));
      cluster.nodes.forEach(SimulatedNode::shutDown);
      cluster.pollCondition(
          "the final checkpoints",
          () -> cluster.nodes.stream().noneMatch(node -> node.getProcess().isAlive()));
      cluster.nodes.forEach(SimulatedNode::cutPower);
      cluster.nodes.forEach(SimulatedNode::start);
      return (Response.Records)
          client.sendRequest(new Query.Read(ScriptedClient.STREAM, 0, 0, 1 << 10));
    }
  }
}
