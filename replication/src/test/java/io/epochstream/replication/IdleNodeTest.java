package io.epochstream.replication;

import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
class IdleNodeTest {
  private static final int IDLE_MS = 31_000;

  private final TestCluster cluster = new TestCluster(1, 3, 1);

  @BeforeEach
  void startWithoutLoad() {
    cluster.start().runMillis(500);
    cluster.proposing = false;
    cluster.runMillis(500);
  }

  @Test
  void sendsFewerHeartbeatsAndKeepsItsLeader() {
    int electionCount = cluster.getChecker(0).getElectionCount();
    long activeFrameCount = countFrames(10_000);
    cluster.runMillis(IDLE_MS);

    assertThat(countFrames(10_000)).isLessThan(activeFrameCount * 6 / 10);
    assertThat(cluster.getChecker(0).getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void entryWithoutOperationsDoesNotEndTheIdlePeriod() {
    cluster.nodes.forEach(node -> node.service.setOperationCountSource(() -> 0));
    long activeFrameCount = countFrames(10_000);
    cluster.runMillis(IDLE_MS);
    cluster.getNode(1).stateMachines.get(0).proposeIfLeading(/* sizeBytes= */ 64);

    assertThat(countFrames(10_000)).isLessThan(activeFrameCount * 6 / 10);
  }

  @Test
  void replacesASilentLeaderWhileIdle() {
    cluster.runMillis(IDLE_MS);

    assertThat(measureFailoverMs()).isLessThan(350);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 525, 550, 575})
  void longTicksAndRecentDelaysDoNotAddUp(int faultDelayMs) {
    cluster.runMillis(IDLE_MS);
    cluster.getNode(2).loop.pause(200 * MILLISECOND);
    cluster.getNode(3).loop.pause(200 * MILLISECOND);
    cluster.runMillis(faultDelayMs);

    assertThat(measureFailoverMs()).isLessThan(420);
  }

  @Test
  void writesRestoreTheFastFailover() {
    cluster.runMillis(IDLE_MS);
    cluster.proposing = true;
    cluster.runMillis(150);
    cluster.proposing = false;

    assertThat(measureFailoverMs()).isLessThan(200);
  }

  private long countFrames(int durationMs) {
    long startCount = cluster.network.getFrameCount();
    cluster.runMillis(durationMs);
    return cluster.network.getFrameCount() - startCount;
  }

  private long measureFailoverMs() {
    long startNanos = cluster.scheduler.getNowNanos();
    cluster.isolateNode(1);
    cluster.waitUntil("a successor", () -> cluster.isLeading(2, 0) || cluster.isLeading(3, 0));
    return (cluster.scheduler.getNowNanos() - startNanos) / MILLISECOND;
  }
}
