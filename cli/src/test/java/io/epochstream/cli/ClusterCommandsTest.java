package io.epochstream.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.controller.ClusterStatus;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.LoopbackNodes;
import io.epochstream.server.node.NodeServer;
import io.epochstream.server.node.RuntimeDecorator;
import io.epochstream.server.node.ServerOptions;
import io.epochstream.testsupport.BootWitnessFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Forms and changes a cluster on real sockets and files, as an operator does. */
final class ClusterCommandsTest {
  private final List<NodeInfo> nodes = LoopbackNodes.createNodes(4, 4, 0);
  private final Map<Integer, CompletableFuture<NodeServer>> servers = new TreeMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopNodes() {
    servers.values().forEach(server -> server.thenAccept(NodeServer::close));
    assertThat(failures).isEmpty();
  }

  @Test
  @Timeout(300)
  void clusterFormsGrowsShrinksAndRecovers(@TempDir Path directory) throws IOException {
    runCommand(0, "init", "--data-dir=" + directory.resolve("0"));
    IntStream.range(0, 3).forEach(index -> startNode(directory, index));
    servers.values().forEach(CompletableFuture::join);
    await().atMost(Duration.ofMinutes(1)).until(() -> fetchStatus().controller() != null);
    assertThat(runCommand(1, "init", "--data-dir=" + directory.resolve("0")))
        .contains("is not empty");
    assertThat(runCommand(1, "drain", getUrlOption(), "2"))
        .contains("2 machines remain for 3 replicas");

    startNode(directory, 3);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            this::fetchStatus,
            status -> status.nodes().size() == 4 && status.settled() && status.shards().size() > 8);
    // Two per node, and one from the next round of the planner, which evens out the leader load.
    assertThat(fetchStatus().shards()).hasSize(9);
    assertThat(fetchStatus().nodes()).allMatch(node -> node.leaderCount() > 0);

    assertThat(runCommand(1, "remove", getUrlOption(), "2", "3"))
        .contains("2 machines remain for 3 replicas")
        .doesNotContain("REMOVING");
    assertThat(runCommand(0, "drain", "--cancel", getUrlOption(), "2", "3"))
        .contains("Node 2 is ACTIVE", "Node 3 is ACTIVE");
    assertThat(runCommand(0, "drain", getUrlOption(), "4")).contains("replicas remain", "Complete");
    assertThat(runCommand(0, "status", getUrlOption())).containsPattern("DRAINING +up +0 +0 +0");
    stopNode(3);
    runCommand(0, "remove", getUrlOption(), "4");
    assertThat(fetchStatus().nodes()).hasSize(3);

    stopNode(1);
    stopNode(0);
    await().atMost(Duration.ofMinutes(1)).until(startNode(directory, 0).join()::isReady);

    // After a reboot, the second node cannot return without the third.
    stopNode(2);
    BootWitnessFiles.deleteWitnesses(directory);
    NodeServer restarted = startNode(directory, 1).join();
    String restartedUrlOption = "--url=http://" + nodes.get(1).address();
    String lostOption =
        "--lost-nodes="
            + fetchStatus().nodes().stream()
                .filter(node -> node.address().equals(nodes.get(2).address().toString()))
                .findFirst()
                .orElseThrow()
                .id();
    assertThat(runCommand(1, "rebuild", restartedUrlOption))
        .contains("do not answer", "--lost-nodes");
    assertThat(runCommand(1, "rebuild", restartedUrlOption, "--lost-nodes=9"))
        .contains("no node 9");
    assertThat(runCommand(0, "rebuild", restartedUrlOption, lostOption))
        .contains("Controller: rebuilt", "Nothing is lost", "Nothing was changed");
    assertThat(restarted.isReady()).isFalse();
    assertThat(runCommand(0, "status", restartedUrlOption, "--json")).contains("\"mapStale\":true");
    URI statusUri = URI.create("http://" + nodes.get(1).address() + "/v1/cluster");
    try (InputStream body = statusUri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      assertThat(OutputOptions.MAPPER.readTree(body).path("mapStale").asBoolean()).isTrue();
    }
    assertThat(runCommand(0, "rebuild", restartedUrlOption, lostOption, "--accept-data-loss"))
        .contains("Complete");
    await().atMost(Duration.ofMinutes(1)).until(restarted::isReady);
  }

  @Test
  @Timeout(120)
  void shardsWithoutTheFounderAreCreated(@TempDir Path directory) throws IOException {
    runCommand(0, "init", "--data-dir=" + directory.resolve("0"), "--nodes=4");
    startNode(directory, 0);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(runCommand(1, "status", getUrlOption()))
                    .contains("the new cluster has 1 of 4 nodes"));
    startNode(directory, 1);
    for (NodeInfo node : nodes.subList(0, 2)) {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> fetchStatusCode(node, "/healthz") == 200);
      assertThat(fetchStatusCode(node, "/readyz")).isEqualTo(503);
    }
    IntStream.range(2, 4).forEach(index -> startNode(directory, index));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> servers.values().stream().allMatch(server -> server.join().isReady()));
  }

  private CompletableFuture<NodeServer> startNode(Path directory, int index) {
    ServerOptions options =
        ServerOptions.parse(
            List.of(
                "--data-dir=" + directory.resolve(Integer.toString(index)),
                "--port=" + nodes.get(index).address().getPort(),
                "--machine=" + nodes.get(index).machine(),
                "--join=" + nodes.get(0).address()));
    CompletableFuture<NodeServer> server =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return NodeServer.start(options, RuntimeDecorator.NONE, failures::add);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            task -> new Thread(task).start());
    servers.put(index, server);
    return server;
  }

  private static int fetchStatusCode(NodeInfo node, String path) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create("http://" + node.address() + path).toURL().openConnection(Proxy.NO_PROXY);
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  private void stopNode(int index) {
    requireNonNull(servers.remove(index)).join().close();
  }

  private String getUrlOption() {
    return "--url=http://" + nodes.get(0).address();
  }

  private ClusterStatus fetchStatus() throws IOException {
    return OutputOptions.MAPPER.readValue(
        runCommand(0, "status", getUrlOption(), "--json"), ClusterStatus.class);
  }

  private static String runCommand(int expectedExitCode, String... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        CommandLines.createCommandLine(new ClusterCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments);
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
