package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.placement.DiskState;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.fakes.MemoryDisk;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole nodes that are short of disk space. */
class FullDiskTest {
  private static final long NEARLY_FULL_FREE_BYTES = 900_000_000;

  private SimulatedCluster cluster;
  private ScriptedClient client;
  private int leaderId;
  private int lastTask;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {NEARLY_FULL_FREE_BYTES, 0})
  void writesContinueWhileReplicasLeaveAFullNodeAndReturn(long freeBytes) {
    startCluster(5);
    commitRecords(60);

    setFreeBytes(leaderId, freeBytes);
    assertThat(cluster.getNode(leaderId).hasRole(GroupStatus.Role.LEADER)).isFalse();
    assertThat(getNodeStatus(leaderId).diskState()).isEqualTo(DiskState.FULL);
    assertThat(cluster.fetchStatus().settled()).isFalse();
    commitRecords(60);
    assertThat(cluster.getNode(leaderId).getGroupStatuses()).isEmpty();

    setFreeBytes(leaderId, ReplicaSettings.DEFAULT.minFreeDiskBytes() + 1);
    commitRecords(20);
    assertThat(getNodeStatus(leaderId).diskState()).isEqualTo(DiskState.LOW);
    assertThat(getNodeStatus(leaderId).plannedReplicaCount()).isZero();

    setFreeBytes(leaderId, MemoryDisk.DEFAULT_FREE_BYTES);
    commitRecords(30);
    assertThat(getNodeStatus(leaderId).replicaCount()).isPositive();
    assertThat(cluster.fetchStatus().settled()).isTrue();
  }

  @Test
  void exhaustedNodeWithoutAReplacementStoresNothingUntilItHasSpace() {
    startCluster(3);
    setFreeBytes(leaderId, 0);
    long entryCount = countEntries(leaderId);

    commitRecords(20);
    assertThat(countEntries(leaderId)).isEqualTo(entryCount);

    setFreeBytes(leaderId, MemoryDisk.DEFAULT_FREE_BYTES);
    assertThat(countEntries(leaderId)).isGreaterThan(entryCount + 20);
    cluster.getNode(leaderId % 3 + 1).kill();
    commitRecords(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shardWithoutAMajorityThatHasSpaceRefusesRecordsButNotOutcomesAndDeletes(
      boolean secondNodeFails) {
    startCluster(3);
    setFreeBytes(leaderId, 0);
    AttemptId attempt = client.prepareRecord(1);
    int secondId = leaderId % 3 + 1;
    if (secondNodeFails) {
      cluster.getNode(secondId).kill();
    }
    setFreeBytes(secondId, NEARLY_FULL_FREE_BYTES);

    assertThat(client.sendRequest(new Command.Append(attempt, 0, RecordBatch.ofStrings("{}"))))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.STORAGE_FULL));
    assertThat(cluster.fetchStatus().storageFullShardCount()).isEqualTo(6);
    assertThat(client.sendRequest(new Command.Commit(attempt)))
        .isEqualTo(new Response.Committed(0, 1));
    assertThat(client.sendRequest(new Command.Delete(ScriptedClient.STREAM, 0)))
        .isInstanceOf(Response.Done.class);

    setFreeBytes(leaderId, MemoryDisk.DEFAULT_FREE_BYTES);
    cluster.runFor(Duration.ofSeconds(1));
    commitRecords(1);
  }

  /** If the full nodes were all unready, no load balancer would pass on a delete. */
  @Test
  void fullNodeIsUnreadyWhileWritesDependOnEachOtherNode() {
    startCluster(3);
    SimulatedNode full = cluster.getNode(leaderId);
    setFreeBytes(leaderId, NEARLY_FULL_FREE_BYTES);
    assertThat(cluster.nodes).filteredOn(node -> !node.isReady()).containsExactly(full);

    setFreeBytes(leaderId % 3 + 1, NEARLY_FULL_FREE_BYTES);
    assertThat(cluster.nodes).allMatch(SimulatedNode::isReady);
  }

  @Test
  void exhaustedNodeHelpsToEndTheSuspensionOfAReturningVoter() {
    startCluster(3);
    setFreeBytes(leaderId, 0);
    commitRecords(5);
    SimulatedNode restarted = cluster.getNode(leaderId % 3 + 1);

    restarted.kill();
    cluster.runFor(Duration.ofSeconds(20));
    restarted.start();
    cluster.runFor(Duration.ofSeconds(5));

    commitRecords(5);
  }

  @Test
  void exhaustedNodeKeepsReadsAvailableWhileAnotherVoterRebuilds() {
    startCluster(3);
    setFreeBytes(leaderId, 0);
    commitRecords(5);
    SimulatedNode emptied = cluster.getNode(leaderId % 3 + 1);

    emptied.replaceStorage(NodeStorage.createEmpty());
    emptied.start();
    cluster.awaitCondition("the rebuild", () -> emptied.hasRole(GroupStatus.Role.RECOVERING));
    emptied.getProcess().setDiskStalled(true);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(client.readTailOffset()).isEqualTo(5);

    emptied.getProcess().setDiskStalled(false);
    cluster.runFor(Duration.ofSeconds(5));
    commitRecords(5);
  }

  private void startCluster(int nodeCount) {
    cluster = ClusterFixture.startDefaultCluster(nodeCount);
    cluster.runFor(Duration.ofSeconds(5));
    client = new ScriptedClient(cluster);
    leaderId =
        cluster.fetchStatus().shards().stream()
            .filter(shard -> StreamHash.hashName(ScriptedClient.STREAM) < shard.endHash())
            .findFirst()
            .orElseThrow()
            .voters()
            .get(0);
  }

  private void setFreeBytes(int nodeId, long freeBytes) {
    cluster.getNode(nodeId).getStorage().disk().setFreeBytes(freeBytes);
    cluster.runFor(Duration.ofSeconds(2));
  }

  /** Commits one record per second. */
  private void commitRecords(int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      client.commitRecord(++lastTask);
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  private ClusterStatus.NodeStatus getNodeStatus(int nodeId) {
    return cluster.fetchStatus().nodes().get(nodeId - 1);
  }

  private long countEntries(int nodeId) {
    return cluster.getNode(nodeId).getGroupStatuses().stream()
        .mapToLong(GroupStatus::lastIndex)
        .sum();
  }
}
