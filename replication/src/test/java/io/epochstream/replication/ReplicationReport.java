package io.epochstream.replication;

import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;

import com.google.common.math.Quantiles;
import io.epochstream.replication.group.ReplicationSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Prints protocol latencies in simulated time, which count round trips, fsyncs and timeouts but no
 * CPU. It is not part of the test suite; run it with {@code -Dtest=ReplicationReport}.
 */
class ReplicationReport {
  @Test
  void printCommitLatency() {
    measureCommits("0.2 ms round trip, 0.5 ms fsync", cluster -> {});
    measureCommits(
        "2 ms round trip, 0.5 ms fsync", cluster -> cluster.network.latencyNanos = MILLISECOND);
    measureCommits(
        "20 ms round trip, 0.5 ms fsync",
        cluster -> cluster.network.latencyNanos = 10 * MILLISECOND);
    measureCommits(
        "0.2 ms round trip, 20 ms fsync on the leader",
        cluster -> cluster.getNode(1).syncNanos = 20 * MILLISECOND);
  }

  @Test
  void printFailoverTime() {
    measureFailover("process killed", cluster -> cluster.getNode(1).crash());
    measureFailover("node silent", cluster -> cluster.isolateNode(1));
    measureFailover(
        "node silent, with watchdogs",
        cluster -> {
          cluster.startWatchdogs();
          cluster.isolateNode(1);
        });
    measureFailover("node silent after stalls of all loops", ReplicationReport::isolateBusyLeader);
    measureFailover("graceful shutdown", cluster -> cluster.getNode(1).service.shutdown(() -> {}));
    measureFailover(
        "process killed, one follower 1 s behind",
        cluster -> {
          cluster.isolateNode(3);
          cluster.network.closeConnections(3);
          cluster.runMillis(1000);
          cluster.getNode(1).crash();
          cluster.network.heal();
        });
  }

  /** Covers three replicas, their logs and the simulation itself, without system calls. */
  @Test
  void printProcessorTime() {
    TestCluster cluster = createCluster(1);
    cluster.settings = ReplicationSettings.DEFAULTS.withLogLimits(4 << 20, 8 << 20, 4 << 20);
    cluster.entryBytes = 1024;
    cluster.start().runMillis(100_000);
    int startCount = cluster.getChecker(0).getCommitCount();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    cluster.runMillis(100_000);
    long usedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        "| CPU per 1 KiB entry | %d ns |%n",
        usedNanos / (cluster.getChecker(0).getCommitCount() - startCount));
  }

  private static void isolateBusyLeader(TestCluster cluster) {
    cluster.startWatchdogs();
    for (int round = 0; round < 10; round++) {
      cluster.nodes.forEach(
          node -> node.loop.pause(cluster.scheduler.getRandom().nextInt(80) * MILLISECOND));
      cluster.runMillis(100);
    }
    cluster.isolateNode(1);
  }

  private static void measureCommits(String scenario, Consumer<TestCluster> setup) {
    TestCluster cluster = createCluster(1);
    setup.accept(cluster);
    cluster.start().runMillis(1000);
    List<Long> latencies = cluster.getChecker(0).commitLatenciesNanos;
    latencies.clear();
    cluster.network.resetFrameCount();
    cluster.runMillis(10_000);
    System.out.printf(
        Locale.ROOT,
        "| %s | %s | %.1f frames per entry |%n",
        scenario,
        formatPercentiles(latencies),
        (double) cluster.network.getFrameCount() / latencies.size());
  }

  private static void measureFailover(String scenario, Consumer<TestCluster> fault) {
    List<Long> durations = new ArrayList<>();
    for (int seed = 0; seed < 200; seed++) {
      TestCluster cluster = createCluster(seed);
      cluster.network.latencyNanos = MILLISECOND / 2;
      cluster.start().runMillis(500 + seed);
      fault.accept(cluster);
      durations.add(
          MILLISECOND
              * cluster.waitUntil(
                  "a successor", () -> cluster.isLeading(2, 0) || cluster.isLeading(3, 0)));
    }
    System.out.printf("| %s | %s |%n", scenario, formatPercentiles(durations));
  }

  private static TestCluster createCluster(long seed) {
    TestCluster cluster = new TestCluster(seed, 3, 1);
    cluster.settings = ReplicationSettings.DEFAULTS;
    cluster.proposalIntervalNanos = MILLISECOND;
    return cluster;
  }

  private static String formatPercentiles(List<Long> nanos) {
    Map<Integer, Double> percentiles = Quantiles.percentiles().indexes(50, 99).compute(nanos);
    return String.format(
        Locale.ROOT,
        "p50 %.1f ms | p99 %.1f ms",
        percentiles.get(50) / 1e6,
        percentiles.get(99) / 1e6);
  }
}
