package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.GroupStatus;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Whole nodes that are short of CPU time. */
class OverloadTest {
  @Test
  void starvedLeadersStayLeaders() {
    assertThat(countElectionsUnderStarvation()).isZero();
  }

  @Test
  void starvedLeadersAreReplacedWithoutTheWatchdog() throws Exception {
    new PlantedBug(
            "no watchdog",
            "replication.peer.PeerTransport",
            "updateWatchdogPeers",
            PlantedBug.removeCalls("setPeerAddresses"))
        .runPlanted(() -> assertThat(countElectionsUnderStarvation()).isPositive());
  }

  /** Without the watchdog, a seed has no election if short delays lengthen the timeout first. */
  private static long countElectionsUnderStarvation() {
    long electionCount = 0;
    for (long seed = 1; seed <= 6; seed++) {
      try (SimulatedCluster cluster = startClusterWithoutShedding(seed)) {
        electionCount += countElectionsUnderStarvation(cluster);
      }
    }
    return electionCount;
  }

  private static long countElectionsUnderStarvation(SimulatedCluster cluster) {
    ScriptedClient client = new ScriptedClient(cluster);
    cluster.runFor(Duration.ofSeconds(3));
    long initialTerms = sumTerms(cluster);
    cluster.nodes.stream()
        .filter(node -> node.hasRole(GroupStatus.Role.LEADER))
        .forEach(node -> node.getProcess().setCpuDelayNanos(400_000_000));
    for (int task = 1; task <= 10; task++) {
      client.commitRecord(task);
    }
    return sumTerms(cluster) - initialTerms;
  }

  /**
   * Only failure detection may cause an election here. SlowNodeTest covers the planned handover.
   */
  private static SimulatedCluster startClusterWithoutShedding(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    SimulationSettings drawn = SimulationSettings.drawSettings(scheduler, 3, 3, 1);
    NodeSettings node = drawn.node();
    return new SimulatedCluster(
        scheduler,
        new Trace(scheduler, null),
        new SimulationSettings(
            drawn.nodeCount(),
            drawn.nodesPerMachine(),
            drawn.replicationFactor(),
            drawn.shardCount(),
            drawn.networkDelayNanos(),
            drawn.diskLatencyNanos(),
            new NodeSettings(
                node.replica(),
                node.replication().withBalanceWindow(Duration.ofHours(1)),
                node.controller(),
                node.logSegmentBytes(),
                node.slowSyncNanos(),
                node.featureLevels())));
  }

  private static long sumTerms(SimulatedCluster cluster) {
    return cluster.getNode(1).getGroupStatuses().stream().mapToLong(GroupStatus::term).sum();
  }
}
