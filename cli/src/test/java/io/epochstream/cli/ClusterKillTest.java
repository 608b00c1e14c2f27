package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.cluster.ShardLeaders;
import io.epochstream.testkit.engine.EngineCounter;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.history.HistoryEvent;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testkit.scenario.ScenarioThread;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills node processes with SIGKILL while checked agents write and read. */
class ClusterKillTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int AGENT_COUNT = 30;
  private static final int CHECKPOINT_BYTES = 64 << 10;
  private static final int PROGRESS_RECORDS = 1000;

  /** At a mean of 230 bytes, more than twice the retained log of four checkpoint intervals. */
  private static final int LOG_TRUNCATING_RECORDS = 3000;

  @Test
  void keepsEveryPromiseThroughLeaderKillSnapshotCatchUpAndClusterRestart(@TempDir Path directory)
      throws Exception {
    LocalClusterSettings settings =
        LocalClusterSettings.of(directory)
            .withOptions(
                List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"),
                List.of("--outage-log-bytes=0", "--checkpoint-bytes=" + CHECKPOINT_BYTES));
    try (LocalCluster cluster = LocalCluster.start(settings);
        ScenarioThread thread = new ScenarioThread(cluster.getAddresses())) {
      History history = History.create(System::nanoTime);
      AgentScenario scenario =
          thread.awaitResult(
              TIMEOUT,
              result ->
                  result.accept(
                      AgentScenario.start(
                          thread.getLoop(), thread::createChannel, history, 1, AGENT_COUNT)));
      awaitProgress(thread, scenario, PROGRESS_RECORDS);

      NodeProcess leader =
          await()
              .atMost(TIMEOUT)
              .until(() -> ShardLeaders.findLeader(cluster, "agents/1/0"), Optional::isPresent)
              .orElseThrow();
      leader.kill();
      int logLength = Files.readString(leader.getLogFile()).length();
      awaitProgress(thread, scenario, LOG_TRUNCATING_RECORDS);

      leader.start();
      LocalCluster.waitUntilReady(leader);
      assertThat(Files.readString(leader.getLogFile()).substring(logLength))
          .contains("installs a snapshot");

      // From here on, every majority includes the replicas that were rebuilt from snapshots.
      cluster.getNodes().stream()
          .filter(node -> !node.equals(leader))
          .findFirst()
          .orElseThrow()
          .kill();
      awaitProgress(thread, scenario, PROGRESS_RECORDS);

      cluster.getNodes().forEach(node -> node.getProcess().destroyForcibly());
      cluster.getNodes().forEach(NodeProcess::kill);
      cluster.getNodes().forEach(NodeProcess::start);
      cluster.getNodes().forEach(LocalCluster::waitUntilReady);
      awaitProgress(thread, scenario, PROGRESS_RECORDS);

      ScenarioResult result =
          thread.awaitResult(
              TIMEOUT.multipliedBy(3), callback -> scenario.stop(TIMEOUT.toNanos(), callback));
      assertThat(result.isPassed()).as(result.toString()).isTrue();
      assertThat(EngineCounter.values())
          .as(result.toString())
          .filteredOn(counter -> counter != EngineCounter.UNSCHEDULED_RETRIES)
          .allMatch(counter -> result.counters().get(counter) > 0);
      assertThat(cluster.getNodes()).allMatch(NodeProcess::isAlive);
    }
  }

  @Test
  void revivesNoRolledBackRecordThroughALeaderKill(@TempDir Path directory) throws Exception {
    LocalClusterSettings settings =
        LocalClusterSettings.of(directory)
            .withOptions(List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"), List.of());
    try (LocalCluster cluster = LocalCluster.start(settings);
        ScenarioThread thread = new ScenarioThread(cluster.getAddresses())) {
      History history = History.create(System::nanoTime);
      AtomicInteger rollbackCount = new AtomicInteger();
      history.setListener(
          event -> rollbackCount.addAndGet(event instanceof HistoryEvent.RollbackSent ? 1 : 0));
      AgentScenario scenario =
          thread.awaitResult(
              TIMEOUT,
              result ->
                  result.accept(
                      AgentScenario.startWithRollbacks(
                          thread.getLoop(), thread::createChannel, history, 1, AGENT_COUNT)));
      awaitProgress(thread, scenario, PROGRESS_RECORDS);
      await()
          .atMost(TIMEOUT)
          .until(() -> ShardLeaders.findLeader(cluster, "agents/1/0"), Optional::isPresent)
          .orElseThrow()
          .kill();
      awaitProgress(thread, scenario, PROGRESS_RECORDS);

      ScenarioResult result =
          thread.awaitResult(
              TIMEOUT.multipliedBy(3), callback -> scenario.stop(TIMEOUT.toNanos(), callback));
      assertThat(result.isPassed()).as(result.toString()).isTrue();
      assertThat(rollbackCount).hasValueGreaterThan(100);
    }
  }

  private static void awaitProgress(ScenarioThread thread, AgentScenario scenario, int recordCount)
      throws Exception {
    Callable<Long> completedCount =
        () ->
            thread.awaitResult(
                TIMEOUT,
                result ->
                    result.accept(scenario.getCounters().get(EngineCounter.RECORDS_COMPLETED)));
    long expectedCount = completedCount.call() + recordCount;
    await().atMost(TIMEOUT).until(completedCount, count -> count >= expectedCount);
  }
}
