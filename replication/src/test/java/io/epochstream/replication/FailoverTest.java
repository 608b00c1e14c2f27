package io.epochstream.replication;

import static io.epochstream.replication.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** All durations are simulated time. */
class FailoverTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);
  private final GroupChecker checker = cluster.getChecker(0);

  @Test
  void electsAtOnceWhenTheLeadersConnectionCloses() {
    cluster.start().runMillis(500);
    cluster.getNode(1).crash();
    assertThat(awaitSuccessor()).isLessThan(75);

    cluster.restartNode(1);
    cluster.awaitPreferredLeaders();
    cluster.runMillis(100);
    assertThat(cluster.nodes).allMatch(node -> node.leaders.get(0).nodeId() == 1);
  }

  @Test
  void replacesASilentLeaderWhichStepsDown() {
    cluster.start().runMillis(500);
    cluster.isolateNode(1);
    assertThat(awaitSuccessor()).isBetween(150L, 250L);
    cluster.waitUntil("step-down", () -> !cluster.isLeading(1, 0));
  }

  @Test
  void replacesALeaderWhoseDiskStalls() {
    cluster.start().runMillis(500);
    cluster.getNode(1).diskResumeNanos = cluster.scheduler.getNowNanos() + 10_000 * MILLISECOND;
    assertThat(awaitSuccessor()).isLessThan(3000);
    cluster.awaitPreferredLeaders();
  }

  @Test
  void shutdownHandsOverLeadership() {
    cluster.start().runMillis(500);
    boolean[] stopped = {false};
    cluster.getNode(1).service.shutdown(() -> stopped[0] = true);
    assertThat(awaitSuccessor()).isLessThan(100);
    cluster.waitUntil("shutdown", () -> stopped[0]);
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

  private long awaitSuccessor() {
    return cluster.waitUntil(
        "a successor", () -> cluster.isLeading(2, 0) || cluster.isLeading(3, 0));
  }
}
