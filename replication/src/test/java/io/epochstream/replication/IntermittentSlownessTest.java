package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six nodes lead two groups each, and some lose their CPU for 3 s of every 66 s. */
class IntermittentSlownessTest {
  private static final int NODE_COUNT = 6;
  private static final int GROUP_COUNT = 2 * NODE_COUNT;
  private static final int PERIOD_SECONDS = 66;
  private static final int BURST_SECONDS = 3;
  private static final int STEP_MS = 50;
  private static final long MAX_STALL_NANOS = 100_000_000;

  private final TestCluster cluster = new TestCluster(1, 3, GROUP_COUNT, NODE_COUNT);

  @BeforeEach
  void startCluster() {
    cluster.proposalIntervalNanos = 40_000_000;
    cluster.start();
    var unused = cluster.startWatchdogs();
    runForSeconds(12, nodeId -> false);
  }

  @Test
  void nodeWithRepeatedBurstsRegainsItsGroupsOnlyAfterTheyHaveEnded() {
    assertThat(runPeriods(4, List.of(1))).isPositive();

    assertThat(runPeriods(2, List.of(1))).isZero();
    assertThat(countLedGroups(1)).isZero();

    cluster.proposalIntervalNanos = 1_000_000_000;
    runForSeconds(780, nodeId -> false);
    assertThat(countLedGroups(1)).isEqualTo(2);
  }

  @Test
  void movesEndIfAllNodesHaveBurstsButALastingSlowdownStillMovesGroups() {
    List<Integer> nodeIds = cluster.nodes.stream().map(node -> node.id).toList();
    assertThat(runPeriods(4, nodeIds)).isPositive();

    assertThat(runPeriods(2, nodeIds)).isZero();

    int leaderId = cluster.findLeader(0).orElseThrow().id;
    runForSeconds(5 * BURST_SECONDS, nodeId -> nodeId == leaderId);
    assertThat(countLedGroups(leaderId)).isZero();
  }

  /** Gives each of {@code nodeIds} one burst per period, and returns the number of elections. */
  private int runPeriods(int periodCount, List<Integer> nodeIds) {
    int startCount = sumElectionCounts();
    for (int slot = 0; slot < periodCount * NODE_COUNT; slot++) {
      int slotNodeId = slot % NODE_COUNT + 1;
      runForSeconds(BURST_SECONDS, nodeId -> nodeId == slotNodeId && nodeIds.contains(nodeId));
      runForSeconds(PERIOD_SECONDS / NODE_COUNT - BURST_SECONDS, nodeId -> false);
    }
    return sumElectionCounts() - startCount;
  }

  private void runForSeconds(int seconds, IntPredicate isSlow) {
    for (int step = 0; step < seconds * 1000 / STEP_MS; step++) {
      for (TestNode node : cluster.nodes) {
        if (isSlow.test(node.id) && node.loop.getRandom().nextInt(4) > 0) {
          node.loop.pause(node.loop.getRandom().nextLong(MAX_STALL_NANOS));
        }
        node.loop.busyNanos += (20 + 8 * countLedGroups(node.id)) * 10_000L * STEP_MS;
      }
      cluster.runMillis(STEP_MS);
    }
  }

  private long countLedGroups(int nodeId) {
    return IntStream.range(0, GROUP_COUNT)
        .filter(groupId -> cluster.isLeading(nodeId, groupId))
        .count();
  }

  private int sumElectionCounts() {
    return IntStream.range(0, GROUP_COUNT)
        .map(groupId -> cluster.getChecker(groupId).getElectionCount())
        .sum();
  }
}
