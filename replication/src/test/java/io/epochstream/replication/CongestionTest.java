package io.epochstream.replication;

import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Three nodes lead one busy group each. All durations are simulated time. */
class CongestionTest {
  private final TestCluster cluster = new TestCluster(1, 3, 3);

  @Test
  void onlyTheNodeWhoseLinksAllQueueIsCongestedAndOnlyUntilTheyDrain() {
    cluster.start().runMillis(1000);
    setQueueingOfFirstNode(10 * MILLISECOND);
    cluster.runMillis(3000);
    assertThat(listCongestionShares()).containsExactly(1.0, 0.0, 0.0);

    setQueueingOfFirstNode(0);
    cluster.runMillis(3000);
    assertThat(listCongestionShares()).containsOnly(0.0);
  }

  @Test
  void neitherDistanceNorSlowDisksAreCongestion() {
    cluster.network.latencyNanos = 20 * MILLISECOND;
    cluster.start();
    cluster.nodes.forEach(node -> node.syncNanos = 20 * MILLISECOND);
    cluster.runMillis(5000);

    assertThat(listCongestionShares()).containsOnly(0.0);
  }

  private void setQueueingOfFirstNode(long nanos) {
    cluster.network.setLinkConditions(1, 2, 0, nanos);
    cluster.network.setLinkConditions(1, 3, 0, nanos);
  }

  private List<Double> listCongestionShares() {
    return cluster.nodes.stream().map(node -> node.service.getCongestionShare()).toList();
  }
}
