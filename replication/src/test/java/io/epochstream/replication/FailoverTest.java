package io.epochstream.replication;

import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.raft.LeaderLease;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
class FailoverTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final GroupChecker checker = cluster.getChecker(0);

  @Test
  void electsAtOnceWhenTheLeadersConnectionCloses() {
    cluster.start().runMillis(500);
    cluster.getNode(1).crash();
    assertThat(awaitSuccessor()).isLessThan(10);

    cluster.restartNode(1);
    cluster.awaitPreferredLeaders();
    cluster.runMillis(100);
    assertThat(cluster.nodes).allMatch(node -> node.leaders.get(0).nodeId() == 1);
  }

  @Test
  void successorAwaitsTheLeaseOnlyAfterAClosedConnection() {
    cluster.start().runMillis(500);
    cluster.getNode(1).service.transferLeadership(0, 2);
    awaitSuccessor();
    assertThat(getPredecessorLeaseNanos()).as("after a transfer").isZero();

    cluster.awaitPreferredLeaders();
    cluster.isolateNode(1);
    awaitSuccessor();
    assertThat(getPredecessorLeaseNanos()).as("after a silence").isZero();

    cluster.network.heal();
    cluster.waitUntil("step-down", () -> !cluster.isLeading(1, 0));
    cluster.awaitPreferredLeaders();
    cluster.getNode(1).service.disconnectPeers();
    awaitSuccessor();
    assertThat(getPredecessorLeaseNanos()).isBetween(40 * MILLISECOND, LeaderLease.MAX_WAIT_NANOS);
    cluster.waitUntil("step-down", () -> !cluster.isLeading(1, 0));
  }

  private long getPredecessorLeaseNanos() {
    TestNode successor = cluster.getNode(cluster.isLeading(2, 0) ? 2 : 3);
    return successor.stateMachines.get(0).group.getPredecessorLeaseNanos();
  }

  /** A retained callback would run after the new leader has become a follower again. */
  @Test
  void newLeaderDiscardsItsUnansweredReads() {
    cluster.start().runMillis(500);
    cluster.isolateNode(1);
    List<Integer> answeredNodeIds = new ArrayList<>();
    for (int nodeId : List.of(2, 3)) {
      ReplicaGroup group = cluster.getNode(nodeId).stateMachines.get(0).group;
      group.awaitReadIndex(() -> answeredNodeIds.add(nodeId));
    }
    awaitSuccessor();
    int followerId = cluster.isLeading(2, 0) ? 3 : 2;

    cluster.runMillis(500);
    cluster.network.heal();
    cluster.awaitPreferredLeaders();
    cluster.runMillis(500);

    assertThat(answeredNodeIds).containsExactly(followerId);
  }

  static LongStream getTickPhasesMs() {
    return LongStream.range(0, FailureDetector.TICK_NANOS / MILLISECOND);
  }

  @ParameterizedTest
  @MethodSource("getTickPhasesMs")
  void replacesASilentLeaderWhichStepsDown(long tickPhaseMs) {
    cluster.start().runMillis(500 + tickPhaseMs);
    // The timeout starts at the leader's last frame, so the leader sends one as the isolation
    // starts.
    cluster.getNode(1).stateMachines.get(0).confirmIfLeading();
    cluster.runMillis(0);
    cluster.isolateNode(1);
    assertThat(awaitSuccessor()).isBetween(150L, 200L);
    cluster.waitUntil("step-down", () -> !cluster.isLeading(1, 0));
    cluster.runMillis(250);
    assertThat(cluster.nodes)
        .map(node -> node.service.isIsolated())
        .containsExactly(true, false, false);
  }

  /** Node 1 leads. The other follower expects a heartbeat from node 3 only once per second. */
  @ParameterizedTest
  @CsvSource({"1,500", "3,1500"})
  void nodeThatOnlyReceivesIsIsolated(int nodeId, long limitMs) {
    cluster.start().runMillis(500);
    TestNode node = cluster.getNode(nodeId);
    cluster.nodes.forEach(peer -> cluster.network.block(nodeId, peer.id));

    assertThat(cluster.waitUntil("the isolation", node.service::isIsolated)).isLessThan(limitMs);
    for (int elapsedMs = 0; elapsedMs < 5000; elapsedMs += 10) {
      cluster.runMillis(10);
      assertThat(cluster.nodes).filteredOn(peer -> peer.service.isIsolated()).containsExactly(node);
    }
    cluster.network.heal();
    cluster.waitUntil("the end of the isolation", () -> !node.service.isIsolated());
  }

  /** After the pause, the node reads frames in which its peers report that it has timed out. */
  @ParameterizedTest
  @CsvSource({"1,500", "1,2000", "3,2000"})
  void nodeThatResumesFromAPauseIsNotIsolated(int nodeId, long pauseMs) {
    cluster.start().runMillis(500);
    cluster.getNode(nodeId).loop.pause(pauseMs * MILLISECOND);

    for (int elapsedMs = 0; elapsedMs < pauseMs + 2000; elapsedMs++) {
      cluster.runMillis(1);
      assertThat(cluster.nodes).noneMatch(node -> node.service.isIsolated());
    }
  }

  @Test
  void replacesALeaderWhoseDiskStalls() {
    cluster.start().runMillis(500);
    cluster.getNode(1).diskResumeNanos = cluster.scheduler.getNowNanos() + 10_000 * MILLISECOND;
    assertThat(awaitSuccessor()).isLessThan(1100);
    cluster.awaitPreferredLeaders();
  }

  /** Node 2 has priority in the election, but its own vote never becomes durable. */
  @Test
  void candidateWhoseDiskStallsDelaysTheElectionOnlyOnce() {
    TestCluster large = new TestCluster(1, 5, 1).start();
    large.proposing = false;
    large.runMillis(500);
    large.getNode(2).diskResumeNanos = large.scheduler.getNowNanos() + 10_000 * MILLISECOND;
    large.getNode(1).crash();

    assertThat(large.waitUntil("a successor", () -> large.findLeader(0).isPresent()))
        .isLessThan(300);
  }

  @Test
  void nodeThatAcceptsNoConnectionHandsOverUntilItDoes() {
    cluster.undialableIds.add(1);
    cluster.start();
    assertThat(awaitSuccessor()).isLessThan(3500);
    int electionCount = checker.getElectionCount();
    cluster.runMillis(20_000);
    assertThat(checker.getElectionCount()).isEqualTo(electionCount);

    cluster.undialableIds.clear();
    cluster.awaitPreferredLeaders();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWhoseAddressBreaksAfterItsStartHandsOver(boolean endsSessions) {
    cluster.proposalIntervalNanos = 100 * MILLISECOND;
    cluster.start().runMillis(70_000);
    assertThat(checker.getElectionCount()).isOne();
    cluster.undialableIds.add(1);
    if (endsSessions) {
      cluster.network.closeConnections(1);
    }
    cluster.runMillis(endsSessions ? 4000 : 67_000);
    for (int second = 0; second < 30; second++) {
      assertThat(cluster.findLeader(0).orElseThrow().id).isNotEqualTo(1);
      cluster.runMillis(1000);
    }

    cluster.undialableIds.clear();
    cluster.awaitPreferredLeaders();
  }

  @Test
  void shutdownHandsOverLeadership() {
    cluster.start().runMillis(500);
    boolean[] stopped = {false};
    cluster.getNode(1).service.shutdown(() -> stopped[0] = true);
    assertThat(awaitSuccessor()).isLessThan(10);
    cluster.waitUntil("shutdown", () -> stopped[0]);
  }

  /** The followers' fsyncs outlast each transfer, and a single voter has no successor. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shutdownWithoutAHandoverAbandonsNoProposal(int voterCount) {
    TestCluster slow = new TestCluster(1, voterCount, 1);
    slow.start().runMillis(500);
    boolean[] stopped = {false};
    for (int step = 0; step < 20 && !stopped[0]; step++) {
      long resumeNanos = slow.scheduler.getNowNanos() + 699 * MILLISECOND;
      slow.nodes.forEach(node -> node.diskResumeNanos = resumeNanos);
      slow.runMillis(100);
      if (step == 1) {
        slow.getNode(1).service.shutdown(() -> stopped[0] = true);
      }
      slow.runMillis(599);
    }
    assertThat(stopped[0]).isTrue();
    assertThat(slow.getNode(1).stateMachines.get(0).getPendingProposalCount()).isZero();
    assertThat(slow.getChecker(0).abandonedProposalCount).isZero();
  }

  @Test
  void keepsOneConnectionPerPairAndItsLeaderWhenAllNodesPause() {
    cluster.start().runMillis(500);
    int electionCount = checker.getElectionCount();
    cluster.nodes.forEach(node -> node.loop.pause(500 * MILLISECOND));
    cluster.runMillis(5000);
    assertThat(checker.getElectionCount()).isEqualTo(electionCount);
    assertThat(checker.confirmationCount).isPositive();
    assertThat(cluster.network.countOpenSockets()).isEqualTo(6);
  }

  @Test
  void electsQuicklyWhenTheRemainingFollowerLags() {
    cluster.settings = ReplicationSettings.DEFAULTS;
    cluster.proposalIntervalNanos = MILLISECOND;
    cluster.network.latencyNanos = MILLISECOND / 2;
    cluster.start().runMillis(500);
    cluster.isolateNode(3);
    cluster.network.closeConnections(3);
    cluster.runMillis(1000);
    cluster.getNode(1).crash();
    cluster.network.heal();
    assertThat(awaitSuccessor()).isLessThan(250);
  }

  @Test
  void leadershipReturnsWithoutLeavingAProposalInDoubt() {
    cluster.start().runMillis(500);
    cluster.proposalIntervalNanos = MILLISECOND / 10;
    cluster.settings = ReplicationSettings.DEFAULTS;
    cluster.restartNode(1);
    awaitSuccessor();
    cluster.awaitPreferredLeaders();
    cluster.awaitProgress();
    assertThat(checker.discardedEntries).isNotEmpty();
    assertThat(checker.abandonedProposalCount).isZero();
  }

  @Test
  void commitsNothingUntilAMajorityHasSynced() {
    cluster.start().runMillis(500);
    long resumeNanos = cluster.scheduler.getNowNanos() + 800 * MILLISECOND;
    cluster.getNode(1).diskResumeNanos = resumeNanos;
    cluster.getNode(2).diskResumeNanos = resumeNanos;
    cluster.runMillis(10);
    int commitCount = checker.getCommitCount();
    cluster.runMillis(700);
    assertThat(checker.getCommitCount()).isEqualTo(commitCount);
    cluster.awaitProgress();
  }

  @Test
  void keepsItsLeaderWhenTheRoundTripExceedsTheFailureTimeout() {
    cluster.network.latencyNanos = 150 * MILLISECOND;
    cluster.start();
    int electionCount = checker.getElectionCount();
    cluster.runMillis(30_000);
    assertThat(checker.getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void idleTrafficDoesNotGrowWithTheGroupCount() {
    TestCluster idle = new TestCluster(1, 3, 60);
    idle.proposing = false;
    idle.start().runMillis(3000);
    idle.network.resetFrameCount();
    idle.runMillis(10_000);
    long framesPerSecondAndDirection = idle.network.getFrameCount() / 10 / 6;
    assertThat(framesPerSecondAndDirection).isBetween(20L, 30L);
  }

  @Test
  void concurrentConfirmationsShareOneRoundTrip() {
    cluster.proposing = false;
    cluster.start().runMillis(500);
    cluster.network.resetFrameCount();
    for (int index = 0; index < 1000; index++) {
      cluster.getNode(1).stateMachines.get(0).confirmIfLeading();
    }
    cluster.runMillis(1);
    assertThat(checker.confirmationCount).isEqualTo(1000);
    assertThat(cluster.network.getFrameCount()).isBetween(4L, 10L);
  }

  @Test
  void majorityWallClockIgnoresOneClockThatIsAhead() {
    cluster.start();
    ReplicaGroup group = cluster.getNode(1).stateMachines.get(0).group;
    cluster.getNode(1).loop.wallClockOffsetMs = 2_000_000;
    cluster.runMillis(500);
    assertThat(group.getMajorityWallClockMs()).isBetween(400L, 5000L);
    cluster.getNode(3).loop.wallClockOffsetMs = 1_000_000;
    cluster.runMillis(100);
    assertThat(group.getMajorityWallClockMs()).isBetween(1_000_000L, 1_005_000L);
  }

  @Test
  void restartedNodesLearnADeadVotersClockFromEachOther() {
    cluster.start();
    cluster.getNode(3).loop.wallClockOffsetMs = 1_000_000;
    cluster.runMillis(3_000);
    cluster.getNode(3).crash();
    cluster.runMillis(15_000);

    for (int nodeId : List.of(1, 2)) {
      cluster.restartNode(nodeId);
      cluster.runMillis(2_000);

      long[] clocksMs = cluster.getNode(nodeId).stateMachines.get(0).group.getVoterWallClocksMs();
      long aheadMs = cluster.getNode(nodeId).loop.currentTimeMillis() + 1_000_000;
      assertThat(LongStream.of(clocksMs).max().orElseThrow()).isBetween(aheadMs - 20, aheadMs + 20);
    }
  }

  @Test
  void keepsItsLeaderWhileAllNodesAreStarved() {
    cluster.start().runMillis(500);
    int electionCount = checker.getElectionCount();
    for (int round = 1; round <= 200; round++) {
      for (TestNode node : cluster.nodes) {
        boolean longPause = node.id == 1 && round % 20 == 0;
        node.loop.pause(
            (longPause ? 300 : 40 + cluster.scheduler.getRandom().nextInt(60)) * MILLISECOND);
        cluster.runMillis(350);
      }
    }
    assertThat(checker.getElectionCount() - electionCount).isZero();

    cluster.isolateNode(1);
    assertThat(awaitSuccessor()).isLessThan(420);
  }

  @Test
  void watchdogKeepsABusyLeaderButNotABlockedOrPausedOne() {
    TestNode leader = cluster.start().getNode(1);
    TestLoop watchdogLoop = new TestLoop(cluster.scheduler, leader.id);
    leader.service.startWatchdog(watchdogLoop, leader.createNetwork(watchdogLoop));
    int electionCount = checker.getElectionCount();
    // Followers with spare CPU would take the group from so slow a leader.
    runWithBusyFollowers(3000);
    for (int round = 0; round < 70; round++) {
      leader.loop.pause(900 * MILLISECOND);
      runWithBusyFollowers(950);
    }
    assertThat(checker.getElectionCount()).isEqualTo(electionCount);

    leader.loop.pause(2000 * MILLISECOND);
    assertThat(awaitSuccessor()).isBetween(1000L, 1250L);

    cluster.waitUntil("step-down", () -> !cluster.isLeading(1, 0));
    cluster.awaitPreferredLeaders();
    leader.loop.pause(2000 * MILLISECOND);
    watchdogLoop.pause(2000 * MILLISECOND);
    assertThat(awaitSuccessor()).isLessThan(250);
  }

  private void runWithBusyFollowers(int millis) {
    for (int elapsedMs = 0; elapsedMs < millis; elapsedMs += 50) {
      cluster.nodes.stream().skip(1).forEach(node -> node.loop.busyNanos += 40 * MILLISECOND);
      cluster.runMillis(50);
    }
  }

  @Test
  void leaderWhoseStallsTheWatchdogHidesIsSlowAndShedsItsGroup() {
    TestNode leader = cluster.start().getNode(1);
    var unused = cluster.startWatchdogs();
    cluster.runMillis(3000);
    for (int round = 0; round < 3; round++) {
      leader.loop.pause(900 * MILLISECOND);
      cluster.runMillis(950);
    }

    assertThat(leader.service.isSlow()).isTrue();
    assertThat(cluster.isLeading(1, 0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 75, 110", "40, 100, 250"})
  void watchdogShortensTheTimeoutOfBusyNodes(int maxProcessPauseMs, long minMs, long maxMs) {
    List<TestLoop> watchdogLoops = cluster.start().startWatchdogs();
    int electionCount = checker.getElectionCount();
    for (int round = 0; round < 100; round++) {
      watchdogLoops
          .get(0)
          .pause(cluster.scheduler.getRandom().nextInt(maxProcessPauseMs + 1) * MILLISECOND);
      cluster.nodes.forEach(
          node -> node.loop.pause(cluster.scheduler.getRandom().nextInt(200) * MILLISECOND));
      cluster.runMillis(250);
    }
    assertThat(checker.getElectionCount()).isEqualTo(electionCount);

    cluster.isolateNode(1);
    assertThat(awaitSuccessor()).isBetween(minMs, maxMs);
  }

  private long awaitSuccessor() {
    return cluster.waitUntil(
        "a successor", () -> cluster.isLeading(2, 0) || cluster.isLeading(3, 0));
  }
}
