package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails the leader of a cluster whose nodes have slowed their timers. It needs a machine with idle
 * CPUs.
 */
@Tag("latency")
@EnabledIfSystemProperty(named = "audit.large", matches = "true")
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class IdleFailoverTest {
  private static final String STREAM = "idle";

  /** A node is idle after 30 s without a write. The rest lets leadership return first. */
  private static final Duration IDLE_TIME = Duration.ofSeconds(40);

  private static final Duration VISIBILITY_LIMIT = Duration.ofMillis(500);

  /** About 0.5 s to detect the isolation, and at most 4 s more to end the tails. */
  private static final Duration TAIL_FAILURE_LIMIT = Duration.ofSeconds(5);

  private final List<String> committedRecords = new ArrayList<>();

  @Test
  void firstCommitAfterAnIdlePeriodSurvivesTheLeaderInTime(@TempDir Path directory)
      throws Exception {
    try (AuditCluster cluster = new AuditCluster(directory, 3)) {
      NodeProcess leader = cluster.findPreferredLeader(STREAM);
      HttpApi leaderApi = new HttpApi(List.of(leader.getUrl()));
      HttpApi followerApi =
          new HttpApi(
              cluster.getUrls().stream().filter(url -> !url.equals(leader.getUrl())).toList());
      // Loads the classes of a failover.
      Fault warmUp = cluster.pauseNodes(List.of(leader));
      prepareAttempt(followerApi).commit().requireSuccess();
      followerApi.readRecords(STREAM);
      warmUp.close();

      List<Callable<Fault>> faults =
          List.of(
              () -> cluster.pauseNodes(List.of(leader)),
              () -> cluster.isolateNodes(List.of(leader)),
              () ->
                  cluster
                      .getInjector()
                      .partitionMachines(
                          List.of(leader.getInfo().machine()), /* dropsInbound= */ false));
      for (Callable<Fault> starter : faults) {
        AttemptClient attempt = prepareAttempt(followerApi);
        Thread.sleep(IDLE_TIME.toMillis());
        assertThat(cluster.findLeader(STREAM)).isEqualTo(leader);
        Fault fault = starter.call();
        Stopwatch stopwatch = Stopwatch.createStarted();
        attempt.commit().requireSuccess();
        assertThat(followerApi.readRecords(STREAM)).isEqualTo(committedRecords);
        System.out.println("Visible after " + stopwatch.stop());
        assertThat(stopwatch.elapsed()).isLessThan(VISIBILITY_LIMIT);
        // The deposed leader gets this read before it can learn of its successor.
        var read = CompletableFuture.supplyAsync(() -> leaderApi.readRecords(STREAM));
        Thread.sleep(200);
        fault.close();
        assertThat(read.get()).isEqualTo(committedRecords);
      }

      try (EventReader reader = EventReader.start(leaderApi, STREAM, "committed")) {
        Thread.sleep(IDLE_TIME.toMillis());
        assertThat(reader.getEvents()).noneMatch(event -> event.type().equals("failure"));
        Fault isolation = cluster.isolateNodes(List.of(leader));
        Stopwatch stopwatch = Stopwatch.createStarted();
        reader.awaitEvent("failure");
        System.out.println("Tail ended after " + stopwatch.stop());
        assertThat(stopwatch.elapsed()).isLessThan(TAIL_FAILURE_LIMIT);
        isolation.close();
      }
    }
  }

  private AttemptClient prepareAttempt(HttpApi api) {
    int task = committedRecords.size() + 1;
    committedRecords.add("task " + task);
    return new AttemptClient(
            api, new Transcript(), new Attempt(STREAM, "workflow", 0, task, 1, "writer"))
        .prepareRecords("task " + task);
  }
}
