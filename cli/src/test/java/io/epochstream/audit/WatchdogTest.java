package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Blocks only the shard loop of a node process. It needs a machine with idle CPUs. */
@Tag("latency")
@EnabledIfSystemProperty(named = "audit.large", matches = "true")
class WatchdogTest {
  private static final String STREAM = "watchdog";
  private static final String ELECTION_MESSAGE = "leads in term";

  /** Above the longest failure timeout, and below the watchdog's limit of one second. */
  private static final long SHORT_STALL_MS = 700;

  @Test
  void keepsALeaderThroughShortStallsAndReplacesABlockedOne(@TempDir Path directory)
      throws Exception {
    try (AuditCluster cluster = new AuditCluster(directory, 3)) {
      NodeProcess leader = cluster.findPreferredLeader(STREAM);
      await()
          .during(Duration.ofSeconds(4))
          .atMost(HttpApi.TIMEOUT)
          .until(() -> cluster.findLeader(STREAM).equals(leader));
      List<String> machines = List.of(leader.getInfo().machine());
      long electionCount = cluster.countLogLines(ELECTION_MESSAGE);

      for (int round = 0; round < 5; round++) {
        Fault stall = cluster.getInjector().blockShardLoops(machines);
        Thread.sleep(SHORT_STALL_MS);
        stall.close();
        Thread.sleep(SHORT_STALL_MS);
      }
      assertThat(cluster.countLogLines(ELECTION_MESSAGE)).isEqualTo(electionCount);

      Fault block = cluster.getInjector().blockShardLoops(machines);
      await()
          .pollInterval(Duration.ofMillis(10))
          .between(Duration.ofMillis(SHORT_STALL_MS), Duration.ofMillis(1500))
          .until(() -> cluster.countLogLines(ELECTION_MESSAGE) > electionCount);
      block.close();
    }
  }
}
