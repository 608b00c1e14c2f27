package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.load.CpuTimes;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Three nodes lead two groups each. All durations are simulated time. */
class LeadershipBalanceTest {
  private static final int GROUP_COUNT = 6;
  private static final int STEP_MS = 50;
  private static final long BUSY_PROPOSAL_INTERVAL_NANOS = 20_000_000;
  private static final long LINK_DELAY_NANOS = 50_000_000;

  enum Cause {
    DISK,
    STOLEN_CPU,
    SATURATED_LINK,
    LOSSY_LINK
  }

  private final TestCluster cluster = new TestCluster(1, 3, GROUP_COUNT);

  /** The utilization in percent, by node id. */
  private IntUnaryOperator utilization = this::computeNormalUtilization;

  private final long normalSyncNanos = cluster.getNode(1).syncNanos;
  private IntPredicate isSlow = nodeId -> false;
  private Cause slowdownCause = Cause.DISK;

  @BeforeEach
  void startCluster() {
    cluster.proposalIntervalNanos = 100_000_000;
    cluster.start();
    countElections(12);
  }

  @ParameterizedTest
  @EnumSource
  void slowNodeShedsAllGroupsWithinTwoSecondsAndRegainsThemOneAtATime(Cause cause) {
    slowdownCause = cause;
    cluster.proposalIntervalNanos = BUSY_PROPOSAL_INTERVAL_NANOS;
    isSlow = nodeId -> nodeId == 1;
    assertThat(countElections(2)).isEqualTo(2);
    assertThat(listLedGroupCounts()).containsExactly(0, 3, 3);
    assertThat(listSlowFlags()).containsExactly(true, false, false);
    assertThat(countElections(40)).isZero();

    isSlow = nodeId -> false;
    assertThat(countElections(7)).isZero();
    assertThat(listSlowFlags()).containsOnly(false);
    assertThat(IntStream.range(0, 4).map(step -> countElections(2))).containsOnly(0, 1);
    assertThat(listLedGroupCounts()).containsExactly(2, 2, 2);
  }

  /** Losses on all links exceed the failure timeout, which causes elections. */
  @ParameterizedTest
  @EnumSource(names = "LOSSY_LINK", mode = EnumSource.Mode.EXCLUDE)
  void nothingMovesWhileAllNodesAreSlow(Cause cause) {
    slowdownCause = cause;
    cluster.proposalIntervalNanos = BUSY_PROPOSAL_INTERVAL_NANOS;
    isSlow = nodeId -> true;

    assertThat(countElections(30)).isZero();
  }

  @Test
  void oneSlowLinkMovesNothing() {
    cluster.network.setLinkConditions(1, 2, 0, LINK_DELAY_NANOS);

    assertThat(countElections(30)).isZero();
  }

  @Test
  void saturatedNodeThatAnswersPromptlyKeepsItsGroups() {
    utilization = nodeId -> nodeId == 1 ? 100 : 30;

    assertThat(countElections(30)).isZero();
  }

  @Test
  void retriesOfASlowNodeBecomeRarer() {
    isSlow = nodeId -> nodeId == 1 && countLedGroups(1) > 0;

    // Two moves, and one in each direction after 12, 48 and 192 s.
    assertThat(countElections(600)).isEqualTo(8);
  }

  private List<Boolean> listSlowFlags() {
    return cluster.nodes.stream().map(node -> node.service.isSlow()).toList();
  }

  @Test
  void followerWithAnApplyBacklogReceivesNoGroup() {
    setPeerBacklogBytes(4 << 20);
    countElections(4);
    isSlow = nodeId -> nodeId == 1;
    assertThat(countElections(10)).isZero();

    setPeerBacklogBytes(0);
    assertThat(countElections(5)).isEqualTo(2);
  }

  private void setPeerBacklogBytes(long backlogBytes) {
    for (int nodeId = 2; nodeId <= 3; nodeId++) {
      cluster
          .getNode(nodeId)
          .stateMachines
          .values()
          .forEach(machine -> machine.applyBacklogBytes = backlogBytes);
    }
  }

  /** Only the scheduler statistics show the starvation: the peers measure no delay. */
  @Test
  void starvedNodeShedsAllGroupsWithinASecondEvenToSaturatedPeers() {
    setCpuShares(0.2, 1, 1);
    utilization = nodeId -> 100;

    assertThat(countElections(1)).isEqualTo(2);
  }

  @Test
  void starvedNodeShedsAllGroupsEvenToSaturatedPeers() {
    utilization = nodeId -> 100;
    countElections(3);
    setCpuShares(0.2, 1, 1);
    slowdownCause = Cause.STOLEN_CPU;
    cluster.proposalIntervalNanos = BUSY_PROPOSAL_INTERVAL_NANOS;
    isSlow = nodeId -> nodeId == 1;

    assertThat(countElections(2)).isEqualTo(2);
    assertThat(countElections(30)).isZero();
    assertThat(countLedGroups(1)).isZero();
    assertThat(listStarvationFlags()).containsExactly(true, false, false);

    setCpuShares(1, 1, 1);
    isSlow = nodeId -> false;
    utilization = nodeId -> 30;
    countElections(20);
    assertThat(listLedGroupCounts()).containsExactly(2, 2, 2);
    assertThat(listStarvationFlags()).containsOnly(false);
  }

  @Test
  void nodeThatWaitsForACpuButAnswersPromptlyKeepsItsGroups() {
    setCpuShares(0.2, 1, 1);

    assertThat(countElections(30)).isZero();
    assertThat(listStarvationFlags()).containsOnly(false);
  }

  @Test
  void nodeThatItsOwnLoadSlowsShedsOnlyAsManyGroupsAsItMust() {
    isSlow = nodeId -> nodeId == 1 && countLedGroups(1) > 1;

    assertThat(countElections(10)).isEqualTo(1);
  }

  @Test
  void nothingMovesWhileAllNodesAreStarved() {
    setCpuShares(0.2, 0.2, 0.2);
    utilization = nodeId -> 100;

    assertThat(countElections(30)).isZero();
    assertThat(listStarvationFlags()).containsOnly(false);
  }

  @Test
  void amongStarvedNodesOnlyALastingSlowdownMovesGroups() {
    setCpuShares(0.2, 0.2, 0.2);
    slowdownCause = Cause.SATURATED_LINK;
    cluster.proposalIntervalNanos = BUSY_PROPOSAL_INTERVAL_NANOS;
    countElections(1);
    isSlow = nodeId -> nodeId == 1;

    assertThat(countElections(2)).isZero();
    assertThat(listSlowFlags()).containsExactly(true, false, false);
    assertThat(countElections(2)).isEqualTo(2);
  }

  /** Every shard loop mostly waits for a CPU. With a share of 1, its own process has that CPU. */
  private void setCpuShares(double... shares) {
    for (TestNode node : cluster.nodes) {
      node.service.setCpuTimesSource(
          () -> {
            long nowNanos = node.loop.nanoTime();
            return new CpuTimes(
                nowNanos, (long) (shares[node.id - 1] * nowNanos), nowNanos / 4 * 3);
          });
    }
  }

  private List<Boolean> listStarvationFlags() {
    return cluster.nodes.stream().map(node -> node.service.isStarvedUnlikePeers()).toList();
  }

  @Test
  void equallyLoadedSurvivorsShareTheGroupsOfAFailedNode() {
    cluster.isolateNode(1);

    assertThat(countElections(1)).isEqualTo(2);
    assertThat(listLedGroupCounts()).containsExactly(0, 3, 3);
  }

  @Test
  void muchBusierSurvivorGetsNoGroupOfAFailedNode() {
    utilization = nodeId -> nodeId == 2 ? 80 : 30;
    countElections(5);
    cluster.getNode(1).crash();

    assertThat(countElections(1)).isEqualTo(2);
    assertThat(listLedGroupCounts()).containsExactly(0, 2, 4);
  }

  @Test
  void stoppingNodeHandsNoGroupToAMuchBusierVoter() {
    utilization = nodeId -> nodeId == 2 ? 80 : 30;
    countElections(5);
    cluster.getNode(1).service.shutdown(() -> {});

    assertThat(countElections(1)).isEqualTo(2);
    assertThat(listLedGroupCounts()).containsExactly(0, 2, 4);
  }

  @Test
  void singleStallsMoveNothing() {
    for (int i = 0; i < 10; i++) {
      cluster.getNode(1).diskResumeNanos = cluster.scheduler.getNowNanos() + 400_000_000;
      assertThat(countElections(3)).isZero();
    }
  }

  @Test
  void nothingMovesWithoutHeadroom() {
    utilization = nodeId -> nodeId == 1 ? 100 : 75;
    countElections(3);
    isSlow = nodeId -> nodeId == 1;

    assertThat(countElections(30)).isZero();
  }

  @Test
  void groupThatSlowsAnyLeaderMovesEverMoreRarely() {
    isSlow = nodeId -> cluster.isLeading(nodeId, 0);
    int earlyElectionCount = countElections(200);
    countElections(200);

    assertThat(earlyElectionCount).isPositive();
    assertThat(countElections(200)).isLessThanOrEqualTo(earlyElectionCount / 2);
  }

  @Test
  void restartedNodeRegainsItsGroupsOneAtATimeAfterAWarmUp() {
    restartFirstNode();
    assertThat(countElections(8)).isZero();
    assertThat(countElections(3)).isEqualTo(1);
    assertThat(countElections(3)).isEqualTo(1);
    assertThat(listLedGroupCounts()).containsExactly(2, 2, 2);
  }

  @Test
  void restartedNodeIsRegainingLeadershipUntilItHasLedItsGroupsForAWindow() {
    assertThat(cluster.nodes).noneMatch(node -> node.service.isRegainingLeadership());
    restartFirstNode();
    countElections(14);
    assertThat(countLedGroups(1)).isEqualTo(2);
    assertThat(cluster.getNode(1).service.isRegainingLeadership()).isTrue();

    countElections(3);
    assertThat(cluster.getNode(1).service.isRegainingLeadership()).isFalse();
  }

  @Test
  void saturatedNodeStopsRegainingLeadershipAfterAMinute() {
    utilization = nodeId -> nodeId == 1 ? 95 : 50;
    restartFirstNode();
    countElections(58);
    assertThat(cluster.getNode(1).service.isRegainingLeadership()).isTrue();

    countElections(4);
    assertThat(cluster.getNode(1).service.isRegainingLeadership()).isFalse();
    assertThat(countLedGroups(1)).isZero();
  }

  @Test
  void winnerOfAnElectionAfterAColdStartIsNotRegainingLeadership() {
    cluster.nodes.forEach(TestNode::crash);
    List.of(1, 2, 3).forEach(cluster::restartNode);
    countElections(3);

    assertThat(cluster.nodes)
        .filteredOn(node -> countLedGroups(node.id) > 0)
        .isNotEmpty()
        .noneMatch(node -> node.service.isRegainingLeadership());
  }

  @Test
  void warmUpStartsOnceTheProcessHasSpareCpu() {
    utilization = nodeId -> 45 + 15 * countLedGroups(nodeId);
    restartFirstNode();
    TestNode node = cluster.getNode(1);
    long compiledNanos = node.loop.nanoTime() + Duration.ofSeconds(30).toNanos();
    node.service.monitorProcess(() -> Math.min(node.loop.nanoTime(), compiledNanos));

    assertThat(countElections(33)).isZero();
    countElections(15);
    assertThat(listLedGroupCounts()).containsExactly(2, 2, 2);
  }

  @Test
  void warmUpStartsOnceEveryVoterHasCaughtUp() {
    restartFirstNode();
    DigestStateMachine laggingMachine = cluster.getNode(1).stateMachines.get(1);
    laggingMachine.applyBacklogBytes = 4 << 20;
    assertThat(countElections(20)).isZero();

    laggingMachine.applyBacklogBytes = 0;
    assertThat(countElections(8)).isZero();
    assertThat(countElections(6)).isEqualTo(2);
  }

  @Test
  void warmUpIsRepeatedAfterAPause() {
    cluster.getNode(1).loop.pause(Duration.ofSeconds(10).toNanos());
    assertThat(countElections(10)).isEqualTo(2);

    assertThat(countElections(11)).isZero();
    assertThat(countElections(3)).isEqualTo(1);
    assertThat(countElections(3)).isEqualTo(1);
  }

  @Test
  void saturatedPeersShortenTheWarmUp() {
    utilization = nodeId -> 45 + 15 * countLedGroups(nodeId);
    restartFirstNode();
    countElections(5);

    assertThat(countLedGroups(1)).isEqualTo(1);
  }

  @Test
  void idleNodeRegainsItsGroupsAtOnce() {
    utilization = nodeId -> 2;
    restartFirstNode();

    assertThat(countElections(4)).isEqualTo(2);
  }

  private void restartFirstNode() {
    cluster.getNode(1).crash();
    countElections(5);
    cluster.restartNode(1);
  }

  /** Applies {@link #slowdownCause} to {@code node} for the next step, or ends it. */
  private void applySlowdown(TestNode node) {
    boolean slow = isSlow.test(node.id);
    switch (slowdownCause) {
      case DISK -> node.syncNanos = slow ? 60_000_000 : normalSyncNanos;
      case STOLEN_CPU -> {
        if (slow && node.loop.getRandom().nextInt(4) > 0) {
          node.loop.pause(node.loop.getRandom().nextLong(100_000_000));
        }
      }
      case SATURATED_LINK, LOSSY_LINK -> {
        for (int otherId = 1; otherId < node.id; otherId++) {
          boolean affected = slow || isSlow.test(otherId);
          cluster.network.setLinkConditions(
              node.id,
              otherId,
              affected && slowdownCause == Cause.LOSSY_LINK ? 0.1 : 0,
              affected && slowdownCause == Cause.SATURATED_LINK ? LINK_DELAY_NANOS : 0);
        }
      }
    }
  }

  private int computeNormalUtilization(int nodeId) {
    return 30 + 10 * countLedGroups(nodeId);
  }

  private List<Integer> listLedGroupCounts() {
    return cluster.nodes.stream().map(node -> countLedGroups(node.id)).toList();
  }

  private int countLedGroups(int nodeId) {
    return (int)
        IntStream.range(0, GROUP_COUNT)
            .filter(groupId -> cluster.isLeading(nodeId, groupId))
            .count();
  }

  /** Runs the cluster for {@code seconds}, and returns the number of elections in that time. */
  private int countElections(int seconds) {
    int startCount = sumElectionCounts();
    for (int step = 0; step < seconds * 1000 / STEP_MS; step++) {
      for (TestNode node : cluster.nodes) {
        applySlowdown(node);
        node.loop.busyNanos += Math.min(100, utilization.applyAsInt(node.id)) * 10_000L * STEP_MS;
      }
      cluster.runMillis(STEP_MS);
    }
    return sumElectionCounts() - startCount;
  }

  private int sumElectionCounts() {
    return IntStream.range(0, GROUP_COUNT)
        .map(groupId -> cluster.getChecker(groupId).getElectionCount())
        .sum();
  }
}
