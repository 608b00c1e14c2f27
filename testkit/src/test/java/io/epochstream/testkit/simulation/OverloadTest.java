package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.GroupStatus;
import io.epochstream.storage.MemoryDisk;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whole nodes that are short of disk space or CPU time. */
class OverloadTest {
  private final SimulatedCluster cluster = ClusterFixture.startCluster(1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void fullDiskOfAFollowerRefusesRecordsButNotOutcomesAndDeletes() {
    ScriptedClient client = new ScriptedClient(cluster);
    AttemptId attempt = client.prepareRecord(1);
    int followerId =
        requireNonNull(cluster.placement.map.findShard(1)).membership().voters().get(2);
    MemoryDisk disk = cluster.getNode(followerId).getStorage().disk();
    disk.setFreeBytes(0);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(client.sendRequest(new Command.Append(attempt, 0, RecordBatch.ofStrings("{}"))))
        .isEqualTo(
            new Response.Refused(
                ErrorCode.STORAGE_FULL, "the disk of a follower of the shard is nearly full"));
    assertThat(client.sendRequest(new Command.Commit(attempt)))
        .isEqualTo(new Response.Committed(0, 1));
    assertThat(client.sendRequest(new Command.Delete(ScriptedClient.STREAM, 0)))
        .isInstanceOf(Response.Done.class);

    disk.setFreeBytes(MemoryDisk.DEFAULT_FREE_BYTES);
    cluster.runFor(Duration.ofSeconds(3));
    client.commitRecord(1);
  }

  @Test
  void starvedLeadersStayLeaders() {
    assertThat(countElectionsUnderStarvation()).isZero();
  }

  @Test
  void starvedLeadersAreReplacedWithoutTheWatchdog() throws Exception {
    new PlantedBug(
            "no watchdog",
            "replication.PeerTransport",
            "updateWatchdogPeers",
            PlantedBug.removeCalls("setPeerAddresses"))
        .runPlanted(() -> assertThat(countElectionsUnderStarvation()).isPositive());
  }

  /** Without the watchdog, a seed has no election if short delays lengthen the timeout first. */
  private static long countElectionsUnderStarvation() {
    long electionCount = 0;
    for (long seed = 1; seed <= 6; seed++) {
      try (SimulatedCluster cluster = ClusterFixture.startCluster(seed)) {
        electionCount += countElectionsUnderStarvation(cluster);
      }
    }
    return electionCount;
  }

  private static long countElectionsUnderStarvation(SimulatedCluster cluster) {
    // Only failure detection may cause an election here. SlowNodeTest covers the planned handover.
    cluster.nodes.forEach(node -> node.getProcess().hideBusyTime());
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

  private static long sumTerms(SimulatedCluster cluster) {
    return cluster.getNode(1).getGroupStatuses().stream().mapToLong(GroupStatus::term).sum();
  }
}
