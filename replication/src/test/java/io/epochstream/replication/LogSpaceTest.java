package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.testsupport.KnownIssues;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void fullFollowerKeepsNoExpiredEntryInItsLeadersLog() {
    TestCluster cluster = new TestCluster(1, 3, 1).start();
    TestNode leader = cluster.getNode(1);
    exhaustDisk(cluster, 3);
    cluster.proposing = false;
    cluster.runMillis(500);
    long lastIndex = leader.wal.getLastIndex(0);
    assertThat(cluster.getNode(3).getStatus(0).lastIndex()).isLessThan(lastIndex);

    leader.wal.startCleanSegment(leader.service::expireLog);
    cluster.runMillis(5000);

    assertThat(leader.wal.getFirstIndex(0)).isGreaterThan(lastIndex);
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
    TestCluster cluster = startClusterWithBacklogs(32);
    TestNode fullNode = cluster.getNode(3);
    long startBytes = fullNode.wal.getSizeBytes();

    if (restarts) {
      cluster.restartNode(3);
    } else {
      cluster.getNode(2).crash();
    }
    limitFreeSpace(fullNode, 0);
    cluster.runMillis(40_000);

    assertThat(fullNode.wal.getSizeBytes() - startBytes).isLessThan(1 << 20);
    limitFreeSpace(fullNode, 200);
    cluster.proposing = true;
    cluster.awaitProgress();
  }

  /** A backlog takes twice its size, and 3 MiB must remain. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, -2",
    "26, 1, 24",
    "38, 2, 12",
    "50, 2, 24",
    "75, 3, 25",
    "90, 4, 16",
    "115, 4, 16",
    "200, 4, 126"
  })
  void groupsCommitAsFarAsTheirBacklogsFit(
      int freeMebibytes, int expectedGroupCount, long minFreeMebibytes) {
    TestCluster cluster = startClusterWithBacklogs(12, 12, 12, 0);
    LongSupplier freeBytes = limitFreeSpace(cluster.getNode(3), freeMebibytes);

    cluster.getNode(2).crash();

    assertThat(listCommittingGroups(cluster)).hasSize(expectedGroupCount).contains(3);
    assertThat(freeBytes.getAsLong()).isGreaterThan(minFreeMebibytes << 20);
  }

  /** The backlogs of the groups 0 and 1 take 60 and 24 MiB, so 80 MiB hold only one of them. */
  @ParameterizedTest
  @CsvSource({"50, 1", "60, 1", "80, 0"})
  void restartedNodeRecoversTheGroupsWhoseBacklogsFit(int freeMebibytes, int expectedGroupId) {
    TestCluster cluster = startClusterWithBacklogs(30, 12, 0);
    cluster.restartNode(3);
    limitFreeSpace(cluster.getNode(3), freeMebibytes);
    exhaustDisk(cluster, 3);
    cluster.runMillis(5000);

    cluster.getNode(2).crash();

    assertThat(listCommittingGroups(cluster)).containsExactly(expectedGroupId, 2);
  }

  @ParameterizedTest
  @CsvSource({"24, 0", "40, 8"})
  void snapshotIsCopiedOnlyIfItFits(int freeMebibytes, int expectedPageCount) {
    TestCluster cluster = startSnapshotCopy(freeMebibytes);

    cluster.runMillis(10_000);

    assertThat(cluster.getChecker(0).writtenPageCount).isEqualTo(expectedPageCount);
  }

  @Test
  void groupCommitsIfItsBacklogBarelyFits() {
    TestCluster cluster = startClusterWithBacklogs(32, 0);
    LongSupplier freeBytes = limitFreeSpace(cluster.getNode(3), 70);
    cluster.getNode(2).crash();

    assertThat(listCommittingGroups(cluster)).containsExactly(0, 1);
    assertThat(freeBytes.getAsLong()).isGreaterThan(3L << 20);
  }

  @Test
  void groupCommitsAlthoughItsBacklogDoesNotFit() throws Exception {
    TestCluster cluster = startClusterWithBacklogs(40, 0);
    limitFreeSpace(cluster.getNode(3), 70);

    cluster.getNode(2).crash();

    List<Integer> groupIds = listCommittingGroups(cluster);
    assertThat(groupIds).contains(1);
    KnownIssues.expectFailure(
        "A shard waits for a lagging replica whose disk is almost full",
        "could not find the following element(s): [0]",
        () -> assertThat(groupIds).contains(0));
  }

  @Test
  void almostFullNodeShortensItsLog() {
    TestCluster cluster = new TestCluster(1, 3, 1).start();
    TestNode node = cluster.getNode(1);
    assertThat(measurePeakLogBytes(cluster, node)).isGreaterThan(RETAINED_BYTES);

    node.service.setFreeSpaceSource(
        () -> true, callback -> callback.accept(RETAINED_BYTES - node.wal.getSizeBytes()));
    cluster.runMillis(2000);

    assertThat(measurePeakLogBytes(cluster, node)).isLessThan(RETAINED_BYTES);
  }

  @Test
  void smallBacklogsDoNotUseTheLastFreeBytes() {
    TestCluster cluster = startClusterWithBacklogs(1, 1, 1, 0);
    LongSupplier freeBytes = limitFreeSpace(cluster.getNode(3), 4);

    cluster.getNode(2).crash();

    assertThat(listCommittingGroups(cluster)).contains(3);
    assertThat(freeBytes.getAsLong()).isPositive();
  }

  /** One entry is a single batch above 64 KiB, and eight entries are several batches. */
  @ParameterizedTest
  @CsvSource({"7, 1", "15, 8"})
  void groupCommitsIfItsBacklogFitsOnlyInsideTheMargin(int freeMebibytes, int entryCount) {
    TestCluster cluster = startClusterWithMissingEntries(entryCount, 0);
    LongSupplier freeBytes = limitFreeSpace(cluster.getNode(3), freeMebibytes);

    cluster.getNode(2).crash();

    assertThat(listCommittingGroups(cluster)).containsExactly(0, 1);
    assertThat(freeBytes.getAsLong()).isGreaterThan(3L << 20);
  }

  @Test
  void snapshotThatWaitsForSpaceIsNotPinned() {
    TestCluster cluster = startSnapshotCopy(20);
    DigestStateMachine source = cluster.getNode(1).stateMachines.get(0);
    cluster.waitUntil("an open snapshot", () -> source.openSnapshotCount > 0);
    int pinnedSeconds = 0;
    for (int second = 0; second < 100; second++) {
      cluster.runMillis(1000);
      pinnedSeconds += source.openSnapshotCount;
    }

    assertThat(pinnedSeconds).isLessThan(15);
    limitFreeSpace(cluster.getNode(3), 200);
    cluster.runMillis(5000);
    assertThat(cluster.getChecker(0).installedSnapshotCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"60, 1", "75, 2"})
  void unappliedEntriesCountAsUsedSpace(long freeMebibytes, int expectedGroupCount) {
    TestCluster cluster = startClusterWithBacklogs(12, 12);
    TestNode fullNode = cluster.getNode(3);
    fullNode.stateMachines.values().forEach(machine -> machine.applyBacklogBytes = 9 << 20);
    // Beside those 18 MiB, both backlogs fit into the log, but into the store too only with 75 MiB.
    long capacityBytes = fullNode.wal.getSizeBytes() + (freeMebibytes << 20);
    fullNode.service.setFreeSpaceSource(
        () -> true, callback -> callback.accept(capacityBytes - fullNode.wal.getSizeBytes()));

    cluster.getNode(2).crash();

    assertThat(listCommittingGroups(cluster)).hasSize(expectedGroupCount);
  }

  /** The log holds at most the entries, as many bytes of other groups, and the next copy. */
  @Test
  void groupWithoutAMajorityAndWithManyEntriesDoesNotGrowTheLog() {
    TestCluster cluster = startClusterWithTwoGroups();
    TestNode survivor = cluster.getNode(1);
    crashFollowersDuringLease(cluster);
    for (int entryIndex = 0; entryIndex < 2; entryIndex++) {
      survivor.loop.execute(() -> survivor.stateMachines.get(0).proposeIfLeading(33 << 20));
    }
    cluster.runMillis(10_000);
    assertThat(survivor.wal.isSuffixWithin(0, 64 << 20)).isFalse();
    long startIndex = survivor.getStatus(1).commitIndex();

    long peakBytes = 0;
    for (int entryIndex = 0; entryIndex < 200; entryIndex++) {
      for (int nodeId : SECOND_GROUP_VOTERS) {
        TestNode node = cluster.getNode(nodeId);
        node.loop.execute(() -> node.stateMachines.get(1).proposeIfLeading(1 << 20));
      }
      cluster.runMillis(200);
      peakBytes = Math.max(peakBytes, survivor.wal.getSizeBytes());
    }

    assertThat(survivor.getStatus(1).commitIndex() - startIndex).isGreaterThan(180);
    assertThat(peakBytes).isLessThan((3 * 66L + 10) << 20);
  }

  /** The copy, its margin and the unapplied entries in the store each need 6 MiB, above 3 MiB. */
  @ParameterizedTest
  @CsvSource({"3, false", "8, false", "20, false", "24, true"})
  void stalledGroupIsRewrittenOnlyIfTheCopyFits(long freeMebibytes, boolean expectsRewrite) {
    TestCluster cluster = startClusterWithTwoGroups();
    TestNode survivor = cluster.getNode(1);
    crashFollowersDuringLease(cluster);
    long entryBytes = 6L << 20;
    long startPosition = survivor.wal.getAppendedPosition();
    long capacityBytes = survivor.wal.getSizeBytes() + entryBytes + (freeMebibytes << 20);
    LongSupplier freeBytes = () -> capacityBytes - survivor.wal.getSizeBytes();
    survivor.service.setSpareDiskSource(() -> freeBytes.getAsLong() - (1L << 30));
    survivor.service.setFreeSpaceSource(
        () -> true, callback -> callback.accept(freeBytes.getAsLong()));
    for (int entryIndex = 0; entryIndex < 2; entryIndex++) {
      survivor.loop.execute(() -> survivor.stateMachines.get(0).proposeIfLeading(3 << 20));
    }

    cluster.proposing = true;
    cluster.runMillis(10_000);

    assertThat(survivor.wal.isSuffixWithin(0, entryBytes)).isFalse();
    long copyCount = (survivor.wal.getAppendedPosition() - startPosition) / entryBytes - 1;
    assertThat(copyCount).isEqualTo(expectsRewrite ? 1 : 0);
    assertThat(freeBytes.getAsLong()).isPositive();
  }

  /** Leaves node 1 without a majority in group 0, but still able to append to its log. */
  private static void crashFollowersDuringLease(TestCluster cluster) {
    cluster.proposing = false;
    cluster.runMillis(100);
    cluster.getNode(1).stateMachines.get(0).confirmIfLeading();
    cluster.runMillis(5);
    cluster.getNode(2).crash();
    cluster.getNode(3).crash();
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

  /** Node 3 needs a snapshot of 8 MiB from node 1. */
  private static TestCluster startSnapshotCopy(int freeMebibytes) {
    TestCluster cluster = new TestCluster(1, 3, 1).start();
    cluster.nodes.forEach(node -> node.stateMachines.get(0).pageBytes = 1 << 20);
    exhaustDisk(cluster, 3);
    cluster.runMillis(60_000);
    limitFreeSpace(cluster.getNode(3), freeMebibytes);
    cluster.getNode(2).crash();
    return cluster;
  }

  /** Node 3 has an exhausted disk, and lacks {@code backlogMebibytes[i]} of group {@code i}. */
  private static TestCluster startClusterWithBacklogs(int... backlogMebibytes) {
    return startClusterWithMissingEntries(
        IntStream.of(backlogMebibytes).map(mebibytes -> 4 * mebibytes).toArray());
  }

  /** Like {@link #startClusterWithBacklogs}, with {@code entryCounts[i]} entries of 256 KiB. */
  private static TestCluster startClusterWithMissingEntries(int... entryCounts) {
    TestCluster cluster = new TestCluster(1, 3, entryCounts.length);
    cluster.settings = ReplicationSettings.DEFAULTS;
    cluster.start();
    exhaustDisk(cluster, 3);
    cluster.proposing = false;
    for (int groupId = 0; groupId < entryCounts.length; groupId++) {
      for (int entryIndex = 0; entryIndex < entryCounts[groupId]; entryIndex++) {
        for (TestNode node : List.of(cluster.getNode(1), cluster.getNode(2))) {
          DigestStateMachine machine = node.stateMachines.get(groupId);
          node.loop.execute(() -> machine.proposeIfLeading(1 << 18));
        }
        cluster.runMillis(20);
      }
    }
    return cluster;
  }

  /** Returns the free space, which falls as if the store copied each new byte of the log. */
  private static LongSupplier limitFreeSpace(TestNode node, long freeMebibytes) {
    long startBytes = node.wal.getSizeBytes();
    LongSupplier freeBytes =
        () -> (freeMebibytes << 20) - 2 * (node.wal.getSizeBytes() - startBytes);
    node.service.setFreeSpaceSource(() -> true, callback -> callback.accept(freeBytes.getAsLong()));
    return freeBytes;
  }

  /** Returns the groups in which node 1 commits new entries after 20 s of catching up. */
  private static List<Integer> listCommittingGroups(TestCluster cluster) {
    TestNode node = cluster.getNode(1);
    cluster.runMillis(20_000);
    List<GroupStatus> statuses =
        IntStream.range(0, cluster.groupCount).mapToObj(node::getStatus).toList();
    cluster.proposing = true;
    cluster.runMillis(500);
    return IntStream.range(0, cluster.groupCount)
        .filter(
            groupId -> node.getStatus(groupId).commitIndex() > statuses.get(groupId).commitIndex())
        .boxed()
        .toList();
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
