package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes lead two groups each. All durations are simulated time. */
class LeadershipBalanceTest {
  private static final int GROUP_COUNT = 6;
  private static final int STEP_MS = 50;

  private final TestCluster cluster = new TestCluster(1, 3, GROUP_COUNT);

  /** The utilization in percent, by node id. */
  private IntUnaryOperator utilization = this::computeNormalUtilization;

  @BeforeEach
  void startCluster() {
    cluster.proposalIntervalNanos = 100_000_000;
    cluster.start();
    countElections(12);
  }

  @Test
  void slowNodeShedsOnlyAsManyGroupsAsItMust() {
    slowDownFirstNode(2);

    assertThat(countElections(5)).isEqualTo(1);
    assertThat(countElections(100)).isZero();
    assertThat(countLedGroups(1)).isEqualTo(1);
  }

  @Test
  void verySlowNodeShedsAllGroupsAndRegainsThemAfterItRecovers() {
    slowDownFirstNode(4);
    assertThat(countElections(10)).isEqualTo(2);
    assertThat(countLedGroups(1)).isZero();
    assertThat(countElections(100)).isZero();

    slowDownFirstNode(1);
    assertThat(countElections(10)).isEqualTo(2);
    assertThat(listLedGroupCounts()).containsExactly(2, 2, 2);
  }

  @Test
  void retriesOfASlowNodeBecomeRarer() {
    utilization = nodeId -> 20 + (nodeId == 1 ? 40 : 10) * countLedGroups(nodeId);

    // The first move, and one in each direction after 12, 48 and 192 s.
    assertThat(countElections(600)).isEqualTo(7);
  }

  @Test
  void followerWithAnApplyBacklogReceivesNoGroup() {
    setPeerBacklogBytes(4 << 20);
    countElections(1);
    slowDownFirstNode(2);
    assertThat(countElections(10)).isZero();

    setPeerBacklogBytes(0);
    assertThat(countElections(5)).isEqualTo(1);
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

  @Test
  void starvedNodeShedsAllGroupsWithinASecondEvenToSaturatedPeers() {
    setCpuShares(0.2, 1, 1);
    utilization = nodeId -> 100;

    assertThat(countElections(1)).isEqualTo(2);
    assertThat(countElections(30)).isZero();
    assertThat(countLedGroups(1)).isZero();
    assertThat(listStarvationFlags()).containsExactly(true, false, false);

    setCpuShares(1, 1, 1);
    utilization = nodeId -> 30;
    countElections(20);
    assertThat(listLedGroupCounts()).containsExactly(2, 2, 2);
    assertThat(listStarvationFlags()).containsOnly(false);
  }

  @Test
  void nothingMovesWhileAllNodesAreStarved() {
    setCpuShares(0.2, 0.2, 0.2);
    utilization = nodeId -> 100;

    assertThat(countElections(30)).isZero();
    assertThat(listStarvationFlags()).containsOnly(false);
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
  void burstMovesNothing() {
    slowDownFirstNode(4);
    int burstElectionCount = countElections(2);
    slowDownFirstNode(1);

    assertThat(burstElectionCount + countElections(10)).isZero();
  }

  @Test
  void nothingMovesWithoutHeadroom() {
    utilization = nodeId -> 100;
    assertThat(countElections(30)).isZero();

    utilization = nodeId -> nodeId == 1 ? 100 : 75;
    assertThat(countElections(30)).isZero();

    utilization = nodeId -> nodeId == 1 ? 90 : 60;
    assertThat(countElections(30)).isZero();
  }

  @Test
  void groupThatSaturatesAnyLeaderMovesEverMoreRarely() {
    utilization = nodeId -> cluster.isLeading(nodeId, 0) ? 100 : 40;
    int earlyElectionCount = countElections(200);
    countElections(200);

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

  private void slowDownFirstNode(int factor) {
    utilization = nodeId -> computeNormalUtilization(nodeId) * (nodeId == 1 ? factor : 1);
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
