package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testsupport.KnownIssues;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk space that a node's log takes while a replica makes no progress. */
class LogSpaceTest {
  private static final long RETAINED_BYTES = 64 << 10;
  private static final List<Integer> SECOND_GROUP_VOTERS = List.of(1, 4, 5);

  @Test
  void logForAFullFollowerLeavesHalfOfTheSpareSpace() {
    TestCluster cluster = new TestCluster(1, 3, 1).start();
    TestNode leader = cluster.getNode(1);
    long availableBytes = 5 * RETAINED_BYTES;
    leader.service.setSpareDiskSource(() -> availableBytes - leader.wal.getSizeBytes());

    exhaustDisk(cluster, 3);

    assertThat(measurePeakLogBytes(cluster, leader))
        .isBetween(2 * RETAINED_BYTES, 4 * RETAINED_BYTES);
  }

  @Test
  void newLeaderDoesNotMakeAFullFollowerCatchUp() {
    TestCluster cluster = new TestCluster(1, 3, 1).start();
    exhaustDisk(cluster, 3);
    long lastIndex = cluster.getNode(3).getStatus(0).lastIndex();
    long term = cluster.getNode(1).getStatus(0).term();
    cluster.runMillis(30_000);

    cluster.getNode(1).service.transferLeadership(0, 2);
    cluster.runMillis(2000);

    assertThat(cluster.getNode(3).getStatus(0).term()).isGreaterThan(term);
    assertThat(cluster.getNode(3).getStatus(0).lastIndex()).isEqualTo(lastIndex);
  }

  @Test
  void groupWithoutAMajorityKeepsItsEntriesButNoOldSegments() {
    TestCluster cluster = startClusterWithTwoGroups();
    TestNode survivor = cluster.getNode(1);

    cluster.getNode(2).crash();
    cluster.getNode(3).crash();
    long peakBytes = measurePeakLogBytes(cluster, survivor);

    GroupStatus stalled = survivor.getStatus(0);
    assertThat(stalled.lastIndex()).isGreaterThan(stalled.commitIndex());
    assertThat(peakBytes).isLessThan(2 * RETAINED_BYTES);
    cluster.restartNode(1);
    survivor.startGroup(1, SECOND_GROUP_VOTERS, false);
    assertThat(survivor.wal.getLastIndex(0)).isEqualTo(stalled.lastIndex());
    cluster.restartNode(2);
    cluster.restartNode(3);
    cluster.awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpOnACriticalDiskWaitsForSpace(boolean restarts) {
    TestCluster cluster = new TestCluster(1, 3, 1);
    cluster.settings = ReplicationSettings.DEFAULTS;
    cluster.entryBytes = 64 << 10;
    cluster.start();
    TestNode fullNode = cluster.getNode(3);
    exhaustDisk(cluster, 3);
    long startBytes = fullNode.wal.getSizeBytes();
    cluster.waitUntil(
        "a backlog of twice the quota",
        () -> cluster.getNode(1).wal.getSizeBytes() > startBytes + 2 * CatchUpQuota.QUOTA_BYTES);
    cluster.proposing = false;

    if (restarts) {
      cluster.restartNode(3);
    } else {
      cluster.getNode(2).crash();
    }
    fullNode.service.setCriticalDiskCheck(() -> true);
    cluster.runMillis(40_000);

    assertThat(fullNode.wal.getSizeBytes() - startBytes)
        .isLessThan(CatchUpQuota.QUOTA_BYTES * 5 / 4);
    fullNode.service.setCriticalDiskCheck(() -> false);
    cluster.entryBytes = 64;
    cluster.proposing = true;
    cluster.awaitProgress();
  }

  @Test
  void pausedCatchUpBlocksNoOtherGroup() throws Exception {
    TestCluster cluster = new TestCluster(1, 3, 2);
    cluster.settings = ReplicationSettings.DEFAULTS;
    cluster.start();
    TestNode survivor = cluster.getNode(1);
    TestNode fullNode = cluster.getNode(3);
    exhaustDisk(cluster, 3);
    cluster.proposing = false;
    for (int i = 0; i < (2 * CatchUpQuota.QUOTA_BYTES) >> 18; i++) {
      for (TestNode node : List.of(survivor, cluster.getNode(2))) {
        node.loop.execute(() -> node.stateMachines.get(0).proposeIfLeading(1 << 18));
      }
      cluster.runMillis(20);
    }
    fullNode.service.setCriticalDiskCheck(() -> true);
    cluster.getNode(2).crash();
    cluster.runMillis(20_000);
    long laggingCommitIndex = survivor.getStatus(0).commitIndex();
    long currentCommitIndex = survivor.getStatus(1).commitIndex();

    cluster.proposing = true;
    cluster.runMillis(2000);

    assertThat(survivor.getStatus(1).commitIndex()).isGreaterThan(currentCommitIndex);
    KnownIssues.expectFailure(
        "A shard waits for a lagging replica whose disk is almost full",
        () -> assertThat(survivor.getStatus(0).commitIndex()).isGreaterThan(laggingCommitIndex));
  }

  @Test
  void groupWithoutAMajorityAndWithManyEntriesDoesNotGrowTheLog() throws Exception {
    TestCluster cluster = startClusterWithTwoGroups();
    TestNode survivor = cluster.getNode(1);
    cluster.proposing = false;
    cluster.runMillis(100);
    cluster.getNode(2).crash();
    cluster.getNode(3).crash();
    survivor.loop.execute(() -> survivor.stateMachines.get(0).proposeIfLeading(64 << 20));
    cluster.proposing = true;
    cluster.runMillis(10_000);
    long startBytes = survivor.wal.getSizeBytes();

    cluster.runMillis(30_000);

    KnownIssues.expectFailure(
        "A stalled shard with a long log fills the disk",
        () -> assertThat(survivor.wal.getSizeBytes() - startBytes).isLessThan(2 * RETAINED_BYTES));
  }

  /** Group 0 is on the nodes 1 to 3, and group 1 on {@link #SECOND_GROUP_VOTERS}. */
  private static TestCluster startClusterWithTwoGroups() {
    TestCluster cluster = new TestCluster(1, 3, 1).start();
    cluster.addNode().boot();
    cluster.addNode().boot();
    SECOND_GROUP_VOTERS.forEach(id -> cluster.getNode(id).startGroup(1, SECOND_GROUP_VOTERS, true));
    cluster.awaitProgress();
    return cluster;
  }

  private static void exhaustDisk(TestCluster cluster, int nodeId) {
    cluster.getNode(nodeId).service.setPressureSource(() -> Pressure.DISK_FULL);
    cluster.getNode(nodeId).service.setDiskExhaustionCheck(() -> true);
    cluster.runMillis(500);
  }

  private static long measurePeakLogBytes(TestCluster cluster, TestNode node) {
    long peakBytes = 0;
    for (int step = 0; step < 300; step++) {
      cluster.runMillis(100);
      peakBytes = Math.max(peakBytes, node.wal.getSizeBytes());
    }
    return peakBytes;
  }
}
