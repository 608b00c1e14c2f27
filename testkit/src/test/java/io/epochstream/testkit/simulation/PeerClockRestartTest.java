package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.ReplicationSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 dies with a clock that is ahead, and the other two then stop together. */
class PeerClockRestartTest {
  private static final long OFFSET_MS = 1_000_000;

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final List<SimulatedNode> survivors = cluster.nodes.subList(0, 2);

  @BeforeEach
  void loseThirdNode() {
    cluster.getNode(3).setClockOffsetMillis(OFFSET_MS);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getNode(3).cutPower();
    cluster.runFor(Duration.ofSeconds(15));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void deadVotersClockOutlastsRestartsOfTheProcesses() {
    for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
      survivors.forEach(SimulatedNode::kill);
      Map<Integer, Long> clocksMs = restartAndReadClocks();

      assertThat(clocksMs.get(3) - clocksMs.get(2)).isBetween(OFFSET_MS - 300, OFFSET_MS + 300);
    }
  }

  @Test
  void rebootVoidsTheStoredClocks() {
    survivors.forEach(node -> node.getStorage().disk().openFile("peer.clocks").sync());
    survivors.forEach(node -> node.getStorage().disk().syncDirectory());
    survivors.forEach(SimulatedNode::cutPower);

    assertThat(restartAndReadClocks()).containsOnlyKeys(2);
  }

  @Test
  void damagedFileIsIgnored() {
    survivors.forEach(SimulatedNode::kill);
    cluster.getNode(1).getStorage().disk().replaceFile("peer.clocks", new byte[3]);
    cluster.getNode(2).getStorage().disk().replaceFile("peer.clocks", new byte[32]);

    assertThat(restartAndReadClocks()).containsOnlyKeys(2);
  }

  /** Returns the estimates of node 1, by node id. */
  private Map<Integer, Long> restartAndReadClocks() {
    cluster.runFor(Duration.ofSeconds(60));
    survivors.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
    Map<Integer, Long> clocksMs = new HashMap<>();
    cluster.getNode(1).getReplication().getPeers().forEachEstimatedClock(clocksMs::put);
    return clocksMs;
  }
}
