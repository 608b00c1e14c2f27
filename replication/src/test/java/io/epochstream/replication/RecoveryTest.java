package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.GroupStatus.Role;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.log.SalvagedLog;
import io.epochstream.replication.replica.OutageTracker;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.wal.ScannedLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void replaysTheLogAfterAllNodesCrash(int voterCount) {
    TestCluster cluster = new TestCluster(1, voterCount, 2).start();
    cluster.runMillis(2000);
    cluster.nodes.forEach(TestNode::crash);
    cluster.nodes.forEach(node -> cluster.restartNode(node.id));
    cluster.awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recoversFromANodeThatHasTheLogButStartsNoReplica(int nodeId) {
    TestCluster cluster = new TestCluster(1, 3, 1).start();
    cluster.runMillis(500);
    cluster.isolateNode(1);
    cluster.runMillis(50);
    cluster.nodes.forEach(TestNode::crash);
    cluster.network.heal();
    cluster.getNode(nodeId).boot();
    cluster.nodes.stream()
        .filter(node -> node.id != nodeId)
        .forEach(node -> cluster.restartNode(node.id));
    cluster.waitUntil("a leader is elected", () -> cluster.findLeader(0).isPresent());
  }

  @Test
  void laggingReplicaTakesItsSnapshotFromANodeWithState() {
    TestCluster cluster = new TestCluster(1, 3, 1);
    cluster.settings = cluster.settings.withSuspensionDelay(Duration.ofHours(1));
    replaceLeaderWithLaggingVoter(cluster);

    cluster.waitUntil("a leader is elected", () -> cluster.findLeader(0).isPresent());
    cluster.awaitProgress();
    assertThat(cluster.getChecker(0).installedSnapshotCount).isOne();
  }

  @Test
  void replicaAfterALongOutageTakesItsSnapshotFromANodeWithState() {
    TestCluster cluster = new TestCluster(1, 3, 1);
    cluster.hasBootWitnesses = true;
    replaceLeaderWithLaggingVoter(cluster);
    cluster.runMillis(30_000);

    assertThat(cluster.findLeader(0)).isPresent();
  }

  /** Node 1 commits with an acknowledgement that node 2 has forgotten, and then forgets it too. */
  @Test
  void twoOfFiveOldDisksLoseNoEntryThatCommitsDuringTheProbes() {
    TestCluster cluster = new TestCluster(1, 5, 1);
    cluster.proposing = false;
    cluster.start().runMillis(500);
    TestNode leader = cluster.getNode(1);
    TestNode.DiskImage leaderDisk = leader.copyDisk();
    TestNode.DiskImage followerDisk = cluster.getNode(2).copyDisk();
    long index = leader.getStatus(0).lastIndex() + 1;
    // The first entry renews the lease, without which the leader appends no second one.
    leader.loop.execute(() -> leader.stateMachines.get(0).proposeIfLeading(64));
    cluster.runMillis(10);
    List.of(3, 4, 5).forEach(nodeId -> cluster.network.block(1, nodeId));
    leader.loop.execute(() -> leader.stateMachines.get(0).proposeIfLeading(64));
    cluster.runMillis(5);
    assertThat(cluster.getNode(2).getStatus(0).lastIndex()).isEqualTo(index + 1);

    cluster.network.block(2, 1);
    restartWithDisk(cluster, 2, followerDisk);
    cluster.waitUntil(
        "the first replies",
        () -> cluster.getNode(2).getStatus(0).awaitedNodeIds().equals(List.of(1)));
    cluster.network.block(5, 2);
    cluster.network.unblock(1, 5);
    cluster.runMillis(5);
    assertThat(leader.getStatus(0).commitIndex()).isEqualTo(index + 1);

    cluster.isolateNode(5);
    List.of(3, 4).forEach(cluster.network::closeConnections);
    restartWithDisk(cluster, 1, leaderDisk);
    for (int nodeId : List.of(2, 3, 4)) {
      cluster.network.unblock(1, nodeId);
      cluster.network.unblock(nodeId, 1);
    }
    cluster.proposing = true;
    cluster.runMillis(5000);
    cluster.network.heal();
    cluster.awaitProgress();
  }

  private static void restartWithDisk(TestCluster cluster, int nodeId, TestNode.DiskImage disk) {
    cluster.getNode(nodeId).crash();
    cluster.getNode(nodeId).restoreDisk(disk);
    cluster.restartNode(nodeId);
  }

  /** Node 1 has the best log but no state, and node 2 cannot lead without node 3. */
  private static void replaceLeaderWithLaggingVoter(TestCluster cluster) {
    cluster.start().runMillis(100);
    cluster.getNode(3).crash();
    cluster.runMillis(20_000);
    cluster.isolateNode(1);
    cluster.runMillis(50);
    cluster.getNode(1).crash();
    cluster.network.closeConnections(2);
    cluster.network.heal();
    cluster.getNode(1).boot();
    cluster.restartNode(3);
  }

  @Test
  void outageExtendsTheRetainedLogUntilTheVoterHasCaughtUp() {
    TestCluster cluster = new TestCluster(3, 3, 1);
    cluster.settings = cluster.settings.withLogLimits(16 << 10, 64 << 10, 1 << 20, 4 << 10);
    cluster.start().runMillis(100);
    cluster.getNode(3).crash();
    cluster.runMillis(20_000);
    cluster.restartNode(3);
    cluster.awaitProgress();
    assertThat(cluster.getChecker(0).installedSnapshotCount).isZero();

    cluster.runMillis(TimeUnit.NANOSECONDS.toMillis(OutageTracker.CATCH_UP_NANOS) / 4);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(cluster.getNode(nodeId).wal.getSizeBytes())
          .as("log of node %s", nodeId)
          .isLessThan(2 * cluster.settings.retainedLogBytes());
    }
  }

  /**
   * All entries that node 1 has of group 0 are released, and the next leader's first one is not.
   */
  @Test
  void formerLeaderOfAQuietGroupReturnsWithoutASnapshot() {
    TestCluster cluster = new TestCluster(3, 3, 2);
    cluster.settings = cluster.settings.withLogLimits(16 << 10, 64 << 10, 1 << 20, 4 << 10);
    cluster.start().getChecker(0).quiet = true;
    cluster.runMillis(20_000);
    cluster.getNode(1).crash();
    cluster.runMillis(20_000);
    cluster.restartNode(1);

    cluster.awaitPreferredLeaders();
    assertThat(cluster.getChecker(0).installedSnapshotCount).isZero();
  }

  @Test
  void outageLogTakesAtMostHalfOfTheAvailableDisk() {
    long availableBytes = 400 << 10;
    TestCluster cluster = new TestCluster(3, 3, 1);
    cluster.settings = cluster.settings.withLogLimits(16 << 10, 64 << 10, 1 << 20, 4 << 10);
    TestNode survivor = cluster.start().getNode(1);
    survivor.service.setSpareDiskSource(() -> availableBytes - survivor.wal.getSizeBytes());
    cluster.runMillis(100);
    cluster.getNode(3).crash();
    cluster.runMillis(20_000);

    assertThat(survivor.wal.getSizeBytes())
        .isBetween(availableBytes * 2 / 5, availableBytes * 2 / 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkpointsBoundTheLog(boolean hasQuietGroup) {
    TestCluster cluster = new TestCluster(2, 3, 3).start();
    cluster.getChecker(0).quiet = hasQuietGroup;
    for (int second = 0; second < 20; second++) {
      cluster.runMillis(1000);
      for (TestNode node : cluster.nodes) {
        assertThat(node.wal.getSizeBytes()).isLessThan(2 * cluster.settings.retainedLogBytes());
      }
    }
    for (TestNode node : cluster.nodes) {
      assertThat(node.wal.getAppendedPosition())
          .isGreaterThan(10 * cluster.settings.retainedLogBytes());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkpointForcesAWriteOnlyIfTheLatestOneHasLeftTheRetainedLog(boolean keepsWriting) {
    TestCluster cluster = new TestCluster(2, 3, 3).start();
    cluster.runMillis(1000);
    TestNode node = cluster.getNode(1);
    for (DigestStateMachine machine : node.stateMachines.values()) {
      machine.recentlyWrittenIndex = () -> keepsWriting ? machine.state.index() - 5 : 1;
      machine.checkpointWriteCount = 0;
    }

    for (int step = 0; step < 200; step++) {
      cluster.runMillis(100);
      assertThat(node.wal.getSizeBytes()).isLessThan(3 * cluster.settings.retainedLogBytes());
    }

    assertThat(node.wal.getAppendedPosition())
        .isGreaterThan(10 * cluster.settings.retainedLogBytes());
    assertThat(node.stateMachines.values())
        .allMatch(machine -> (machine.checkpointWriteCount == 0) == keepsWriting);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 20_000})
  void catchesUpBySnapshotOnlyWhenTheLogWasReleased(int outageMillis) {
    TestCluster cluster = new TestCluster(3, 3, 1).start();
    cluster.runMillis(100);
    cluster.getNode(3).crash();
    cluster.runMillis(outageMillis);
    cluster.restartNode(3);
    cluster.awaitProgress();
    assertThat(cluster.getChecker(0).installedSnapshotCount)
        .isEqualTo(outageMillis == 1000 ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 20_000})
  void isolatedFollowerCatchesUpWithoutAnElection(int outageMillis) {
    TestCluster cluster = new TestCluster(4, 3, 1).start();
    cluster.runMillis(100);
    int electionCount = cluster.getChecker(0).getElectionCount();
    cluster.isolateNode(3);
    cluster.runMillis(outageMillis);
    cluster.network.heal();
    cluster.awaitProgress();
    assertThat(cluster.getChecker(0).installedSnapshotCount)
        .isEqualTo(outageMillis == 1000 ? 0 : 1);
    assertThat(cluster.getChecker(0).getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void snapshotContinuesAfterItsConnectionsClose() {
    TestCluster cluster = new TestCluster(3, 3, 1).start();
    GroupChecker checker = cluster.getChecker(0);
    cluster.getNode(3).crash();
    cluster.runMillis(20_000);
    cluster.network.latencyNanos = 2_000_000;
    cluster.restartNode(3);
    for (int pageCount : List.of(2, 4, 6)) {
      cluster.waitUntil("page " + pageCount, () -> checker.writtenPageCount >= pageCount);
      assertThat(checker.installedSnapshotCount).isZero();
      cluster.network.closeConnections(3);
    }
    cluster.awaitProgress();
    assertThat(checker.installedSnapshotCount).isOne();
    assertThat(checker.writtenPageCount).isEqualTo(Long.BYTES);
  }

  /** Plain Raft would let nodes 2 and 3 elect a leader that lacks the entries of nodes 1 and 2. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWithOldOrEmptyDiskWaitsForTheOnlyCompleteReplica(boolean empty) {
    TestCluster cluster = loseSecondCopy(empty);
    assertThat(cluster.getNode(2).getStatus(0).role()).isEqualTo(Role.RECOVERING);
    assertThat(cluster.getNode(2).getStatus(0).awaitedNodeIds()).containsExactly(1);
    assertThat(cluster.isLeading(3, 0)).isFalse();

    cluster.restartNode(1);
    cluster.awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sealedReplicaStopsThePeerThatReturnsWithLaterEntries(boolean empty) {
    TestCluster cluster = loseSecondCopy(empty);
    cluster.getNode(3).service.getReplacer().sealGroup(0);
    cluster.runMillis(100);
    long sealedIndex = cluster.getNode(3).getStatus(0).lastIndex();
    cluster.restartNode(3);
    cluster.restartNode(1);
    cluster.runMillis(5_000);

    assertThat(cluster.nodes).allMatch(node -> node.getStatus(0).role() == Role.SEALED);
    assertThat(cluster.getNode(3).getStatus(0).lastIndex()).isEqualTo(sealedIndex);
    assertThat(cluster.getNode(1).getStatus(0).lastIndex()).isGreaterThan(sealedIndex);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void damagedMajorityWaitsForAnOperator(int voterCount) {
    TestCluster cluster = new TestCluster(5, voterCount, 1).start();
    cluster.proposing = false;
    cluster.runMillis(500);
    List<TestNode> majority = cluster.nodes.subList(0, voterCount / 2 + 1);
    majority.forEach(TestNode::damageDisk);
    majority.forEach(node -> cluster.restartNode(node.id));
    cluster.runMillis(15_000);

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(cluster.getNode(1).getStatus(0).lostNodeIds())
        .isEqualTo(majority.stream().map(node -> node.id).toList());
  }

  @Test
  void bestLogWithoutAUsableStateWaitsForAnOperator() {
    TestCluster cluster = new TestCluster(5, 3, 1).start();
    List<TestNode> staleNodes = cluster.nodes.subList(1, 3);
    List<TestNode.DiskImage> images = staleNodes.stream().map(TestNode::copyDisk).toList();
    TestNode current = cluster.getNode(1);
    long staleIndex = current.getStatus(0).lastIndex();
    cluster.waitUntil("the log is released", () -> current.wal.getFirstIndex(0) > staleIndex + 100);
    cluster.proposing = false;
    cluster.runMillis(500);
    cluster.nodes.forEach(TestNode::crash);
    current.durableStates.clear();
    for (int index = 0; index < staleNodes.size(); index++) {
      staleNodes.get(index).restoreDisk(images.get(index));
    }
    cluster.nodes.forEach(node -> cluster.restartNode(node.id));
    cluster.runMillis(30_000);

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(staleNodes).allMatch(node -> node.getStatus(0).lostNodeIds().equals(List.of(1)));

    cluster.isolateNode(1);
    cluster.runMillis(30_000);
    assertThat(staleNodes).allMatch(node -> node.getStatus(0).lostNodeIds().isEmpty());
  }

  /** With a replication factor of 3, the two nodes could have removed a third voter. */
  @ParameterizedTest
  @CsvSource({"3, true", "5, false"})
  void twoDamagedVotersOfFourWaitOnlyIfTheGroupCanShrink(int replicationFactor, boolean waits) {
    TestCluster cluster = new TestCluster(5, replicationFactor, 1).start();
    cluster.addNode().boot();
    cluster.waitUntil(
        "four voters", () -> TestController.reconcile(cluster, 0, List.of(1, 2, 3, 4)));
    cluster.runMillis(100);
    List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).damageDisk());
    List.of(1, 2).forEach(cluster::restartNode);
    cluster.runMillis(5000);

    assertThat(cluster.findLeader(0).isEmpty()).isEqualTo(waits);
  }

  @Test
  void logWithTheMostUncommittedEntriesProvesExactlyItsCommitIndex() {
    TestCluster cluster = new TestCluster(5, 3, 1).start();
    cluster.runMillis(200);
    TestNode leader = cluster.getNode(1);
    cluster.isolateNode(1);
    cluster.runMillis(10);
    for (int i = 0; i < 2 * ReplicaGroup.MAX_UNAPPLIED_PROPOSALS; i++) {
      leader.stateMachines.get(0).proposeIfLeading(cluster.entryBytes);
    }
    leader.service.changeMembership(0, leader.getStatus(0).membership().withPreferredLeader(2));
    cluster.runMillis(100);

    GroupStatus status = leader.getStatus(0);
    try (ScannedLog log = new ScannedLog(leader.copyDisk().disk(), StorageOwner.of("cluster", 1))) {
      assertThat(SalvagedLog.findProvenCommit(log.getGroup(0)))
          .isEqualTo(new LogPosition(status.term(), status.commitIndex()));
    }
  }

  /** The old log ends in uncommitted entries, at indexes that the newer store has applied. */
  @Test
  void oldLogBesideANewerStoreNeedsNoOperator() {
    TestCluster cluster = new TestCluster(5, 3, 1).start();
    cluster.runMillis(200);
    TestNode node = cluster.getNode(1);
    cluster.isolateNode(1);
    cluster.runMillis(500);
    TestNode.DiskImage oldDisk = node.copyDisk();
    cluster.network.heal();
    cluster.awaitProgress();
    node.flushStore(() -> {});
    cluster.runMillis(10);
    node.crash();
    node.restoreDisk(new TestNode.DiskImage(oldDisk.disk(), node.durableStates));

    cluster.restartNode(1);
    cluster.awaitProgress();
  }

  @Test
  void damageOfOneReplicaAtATimeNeedsNoOperator() {
    TestCluster cluster = new TestCluster(5, 3, 1).start();
    for (TestNode node : cluster.nodes) {
      cluster.awaitProgress();
      node.damageDisk();
      cluster.restartNode(node.id);
    }
    cluster.awaitProgress();

    cluster.nodes.forEach(TestNode::crash);
    cluster.nodes.forEach(node -> cluster.restartNode(node.id));
    cluster.awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptyDisksNeverCreateAGroup(int voterCount) {
    TestCluster cluster = new TestCluster(6, voterCount, 1);
    cluster.nodes.forEach(node -> cluster.startNode(node, false));
    cluster.runMillis(15_000);
    assertThat(cluster.nodes)
        .allMatch(node -> !node.isRecovered() && node.wal.getGroupIds().isEmpty());
  }

  @Test
  void creatingAnExistingGroupOnAnEmptyDiskKeepsItsData() {
    TestCluster cluster = new TestCluster(7, 3, 1).start();
    cluster.runMillis(500);
    cluster.getNode(1).crash();
    cluster.getNode(1).eraseDisk();
    cluster.startNode(cluster.getNode(1), true);
    cluster.awaitProgress();
  }

  @Test
  void oneFounderCreatesTheGroupOnAllVoters() {
    TestCluster cluster = new TestCluster(9, 3, 1);
    cluster.nodes.forEach(node -> cluster.startNode(node, node.id == 2));
    cluster.waitUntil(
        "the first entry",
        () -> cluster.nodes.stream().allMatch(node -> node.getStatus(0).appliedIndex() > 0));
  }

  @Test
  void installsNoStateBelowTheMinimumIndex() {
    TestCluster cluster = new TestCluster(10, 3, 1).start();
    cluster.runMillis(100);
    cluster.restartNode(3);
    cluster.getNode(3).stateMachines.get(0).minStateIndex = 500;
    cluster.waitUntil("recovery", cluster.getNode(3)::isRecovered);
    assertThat(cluster.getNode(3).getStatus(0).appliedIndex()).isGreaterThanOrEqualTo(500);
    assertThat(cluster.getChecker(0).installedSnapshotCount).isEqualTo(1);
  }

  /** Only node 2 has the log, and its restart has reset its commit index. */
  @Test
  void minimumIndexTellsTheOnlySourceWhatHasCommitted() {
    TestCluster cluster = new TestCluster(10, 3, 1).start();
    cluster.runMillis(200);
    long committedIndex = cluster.getNode(2).getStatus(0).commitIndex();
    cluster.proposing = false;
    cluster.runMillis(20);
    cluster.nodes.forEach(TestNode::crash);
    cluster.getNode(2).durableStates.clear();
    cluster.restartNode(2);
    assertThat(cluster.getNode(2).getStatus(0).commitIndex()).isLessThan(committedIndex);
    for (int nodeId : List.of(1, 3)) {
      cluster.getNode(nodeId).eraseDisk();
      cluster.restartNode(nodeId);
      cluster.getNode(nodeId).stateMachines.get(0).minStateIndex = committedIndex;
    }

    cluster.proposing = true;
    cluster.awaitProgress();
  }

  /**
   * As above, but node 3 has a log whose checkpoint is ahead of its store, and node 1 no replica.
   */
  @Test
  void checkpointBesideAnOldStoreTellsTheOnlySourceWhatHasCommitted() {
    TestCluster cluster = new TestCluster(10, 3, 1).start();
    cluster.runMillis(200);
    AtomicBoolean checkpointed = new AtomicBoolean();
    cluster.getNode(3).service.shutdown(() -> checkpointed.set(true));
    cluster.waitUntil("the checkpoint of the shutdown", checkpointed::get);
    for (TestNode node : cluster.nodes) {
      node.crash();
      node.durableStates.clear();
    }
    cluster.getNode(1).boot();
    cluster.restartNode(2);
    cluster.restartNode(3);
    assertThat(cluster.getNode(2).getStatus(0).commitIndex())
        .isLessThan(cluster.getNode(3).getStatus(0).commitIndex());

    cluster.awaitProgress();
  }

  @Test
  void refusesANodeOfAnotherCluster() {
    TestCluster cluster = new TestCluster(8, 3, 1).start();
    cluster.runMillis(100);
    cluster.getNode(3).clusterId = "other";
    cluster.restartNode(3);
    cluster.runMillis(3000);
    assertThat(cluster.getNode(3).getStatus(0).awaitedNodeIds()).containsExactly(1, 2);
    assertThat(cluster.getNode(1).service.getPeers().isPeerAlive(3)).isFalse();
  }

  private static TestCluster loseSecondCopy(boolean empty) {
    TestCluster cluster = new TestCluster(5, 3, 1).start();
    cluster.runMillis(200);
    TestNode second = cluster.getNode(2);
    TestNode.DiskImage oldDisk = second.copyDisk();
    cluster.isolateNode(3);
    cluster.runMillis(3000);
    cluster.getNode(1).crash();
    second.crash();
    cluster.network.closeConnections(3);
    second.restoreDisk(oldDisk);
    if (empty) {
      second.eraseDisk();
    }
    cluster.network.heal();
    cluster.restartNode(2);
    cluster.runMillis(5000);
    return cluster;
  }
}
