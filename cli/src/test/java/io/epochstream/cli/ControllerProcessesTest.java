package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.ClusterStatus.ShardStatus;
import io.epochstream.protocol.StreamHash;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.engine.EngineCounter;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testkit.scenario.ScenarioThread;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs, splits and a lost controller, with one process per node. */
@EnabledIfSystemProperty(named = "epochstream.largeTests", matches = "true")
final class ControllerProcessesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  @Test
  void deadMachineIsReplacedInItsShardsAndInTheController(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = startCluster(directory, 5, "--repair-delay-seconds=2")) {
      NodeProcess survivor = cluster.getNodes().get(4);
      runUnderCheckedLoad(
          cluster,
          () -> {
            // The second loss would end the controller's majority without the first repair.
            for (int i = 0; i < 2; i++) {
              int lostId =
                  Collections.min(
                      awaitStatus(survivor, ClusterStatus::settled).controllerNodeIds());
              cluster.getNodes().get(lostId - 1).kill();
              awaitStatus(
                  survivor,
                  status ->
                      status.settled()
                          && status.controller() != null
                          && status.nodes().get(lostId - 1).replicaCount() == 0);
            }
          });
      assertThat(awaitStatus(survivor, ClusterStatus::settled).shards())
          .allMatch(shard -> shard.voters().size() == 3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--split-bytes=1000", "--split-operations-per-second=10"})
  void largeOrHotShardSplitsByItself(String option, @TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        startCluster(
            directory,
            4,
            "--shards-per-node=0",
            "--outage-log-bytes=0",
            "--checkpoint-bytes=65536",
            option)) {
      runUnderCheckedLoad(
          cluster,
          () -> awaitStatus(cluster.getNodes().get(0), status -> status.shards().size() >= 3));
    }
  }

  @Test
  void streamsAreCreatedWrittenReadAndFailOverWithoutTheController(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = startCluster(directory, 7)) {
      ClusterStatus initial = awaitStatus(cluster.getNodes().get(0), ClusterStatus::settled);
      List<Integer> lostIds = initial.controllerNodeIds().subList(0, 2);
      ShardStatus shard =
          initial.shards().stream()
              .filter(candidate -> Collections.disjoint(candidate.voters(), lostIds))
              .findFirst()
              .orElseThrow();
      NodeProcess gateway = cluster.getNodes().get(shard.voters().get(2) - 1);
      URI stream = gateway.getUrl().resolve("/v1/stream/" + findStreamName(shard));

      lostIds.forEach(nodeId -> cluster.getNodes().get(nodeId - 1).kill());
      assertThat(sendRequest("PUT", stream, "created,").statusCode()).isEqualTo(201);
      assertThat(sendRequest("POST", stream, "appended,").statusCode()).isEqualTo(204);
      cluster.getNodes().get(shard.voters().get(0) - 1).kill();

      assertThat(sendRequest("GET", stream, "").body()).isEqualTo("created,appended,");
      assertThat(sendRequest("POST", stream, "failed over").statusCode()).isEqualTo(204);
      assertThat(sendRequest("GET", stream, "").body()).isEqualTo("created,appended,failed over");
      assertThat(fetchStatus(gateway).controller()).isNull();
    }
  }

  private static LocalCluster startCluster(Path directory, int nodeCount, String... serverOptions)
      throws IOException {
    return LocalCluster.start(
        LocalClusterSettings.of(directory)
            .withTopology(nodeCount, nodeCount, 3)
            .withOptions(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"), List.of(serverOptions)));
  }

  private static void runUnderCheckedLoad(LocalCluster cluster, Runnable action)
      throws InterruptedException {
    try (ScenarioThread thread = new ScenarioThread(cluster.getAddresses())) {
      History history = History.create(System::nanoTime);
      AgentScenario scenario =
          thread.awaitResult(
              TIMEOUT,
              callback ->
                  callback.accept(
                      AgentScenario.start(
                          thread.getLoop(), thread::createChannel, history, 1, 30)));
      action.run();
      ScenarioResult result =
          thread.awaitResult(
              TIMEOUT.multipliedBy(3), callback -> scenario.stop(TIMEOUT.toNanos(), callback));
      assertThat(result.isPassed()).as(result.toString()).isTrue();
      assertThat(result.counters().get(EngineCounter.RECORDS_COMPLETED)).isPositive();
    }
  }

  private static String findStreamName(ShardStatus shard) {
    return IntStream.range(0, Integer.MAX_VALUE)
        .mapToObj(index -> "stream-" + index)
        .filter(
            name ->
                StreamHash.hashName(name) >= shard.startHash()
                    && StreamHash.hashName(name) < shard.endHash())
        .findFirst()
        .orElseThrow();
  }

  private ClusterStatus awaitStatus(NodeProcess node, Predicate<ClusterStatus> condition) {
    return await().atMost(TIMEOUT).until(() -> fetchStatus(node), condition);
  }

  private ClusterStatus fetchStatus(NodeProcess node) throws IOException, InterruptedException {
    return OutputOptions.MAPPER.readValue(
        sendRequest("GET", node.getUrl().resolve("/v1/cluster"), "").body(), ClusterStatus.class);
  }

  private HttpResponse<String> sendRequest(String method, URI uri, String body)
      throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(uri)
            .timeout(TIMEOUT)
            .header("Content-Type", "text/plain")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
