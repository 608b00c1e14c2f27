package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.copyDirectories;
import static io.epochstream.server.node.DirectoryFixtures.listExpectedRecords;
import static io.epochstream.server.node.DirectoryFixtures.readStreams;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.RestorePlan.Kind;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores the directories of real clusters. The simulation's tests cover faults and moves. */
@Timeout(180)
class ClusterRestoreTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> EXPECTED_RECORDS = listExpectedRecords("a");

  @TempDir Path directory;

  @Test
  void copyRunsBesideItsOriginalWhoseLaterTokensItRefuses() throws IOException {
    List<Path> originals = DirectoryFixtures.writeCluster(directory, 3, "a");
    List<Path> copies = copyDirectories(originals, directory.resolve("copy"));

    try (EmbeddedCluster original = EmbeddedCluster.startNodes(originals);
        EmbeddedCluster copy = ReleasedData.restoreAtFreePorts(copies, Kind.BACKUP)) {
      URI originalUrl = original.getUrls().get(0);
      URI copyUrl = copy.getUrls().get(0);
      String appendedToken = writeRecord(originalUrl, "POST", "s0");
      String createdToken = writeRecord(originalUrl, "PUT", "later");

      assertThat(readStreams(copyUrl)).isEqualTo(EXPECTED_RECORDS);
      assertThat(sendRequest(copyUrl, "POST", "/v1/stream/s0", "x").statusCode()).isEqualTo(409);
      assertThat(fetchReadStatus(copyUrl, "s0", appendedToken)).isEqualTo(410);
      assertThat(fetchReadStatus(copyUrl, "later", createdToken)).isEqualTo(410);
      assertThat(fetchReadStatus(copyUrl, "later", createdToken + "&live=sse")).isEqualTo(410);
      assertThat(writeRecord(copyUrl, "PUT", "later")).isNotEqualTo(createdToken);
      assertThat(fetchReadStatus(copyUrl, "later", createdToken)).isEqualTo(410);
    }
  }

  @Test
  void moveKeepsStreamsOpen() throws IOException {
    List<Path> nodes = DirectoryFixtures.writeCluster(directory, 1, "a");

    try (EmbeddedCluster moved = ReleasedData.restoreAtFreePorts(nodes, Kind.MOVE)) {
      assertThat(readStreams(moved.getUrls().get(0))).isEqualTo(EXPECTED_RECORDS);
      assertThat(writeRecord(moved.getUrls().get(0), "POST", "s0")).endsWith("02");
    }
  }

  @Test
  void restoreAfterAFailedFirstStartKeepsTheDirectoryUsable() throws IOException {
    List<Path> nodes = DirectoryFixtures.writeCluster(directory, 1, "a");
    Map<HostAndPort, HostAndPort> addresses = ReleasedData.reserveNewAddresses(nodes.get(0));
    RestoreRequest.markDirectory(
        nodes.get(0), Kind.MOVE, ReleasedData.toChanges(addresses), List.of());
    failFirstStart(nodes.get(0), List.copyOf(addresses.values()).get(0));

    try (EmbeddedCluster restored = ReleasedData.restoreAtFreePorts(nodes, Kind.MOVE)) {
      assertThat(readStreams(restored.getUrls().get(0))).isEqualTo(EXPECTED_RECORDS);
    }
  }

  @Test
  void restoreAfterAFailedStartThatFollowedAReleasedRelocationKeepsTheDirectoryUsable()
      throws IOException {
    List<Path> nodes = DirectoryFixtures.writeCluster(directory, 1, "a");
    ReleasedData.relocateToFreePorts(nodes);
    failFirstStart(nodes.get(0), readIdentity(nodes.get(0)).node().address());

    try (EmbeddedCluster restored = ReleasedData.restoreAtFreePorts(nodes, Kind.MOVE)) {
      assertThat(readStreams(restored.getUrls().get(0))).isEqualTo(EXPECTED_RECORDS);
    }
  }

  @Test
  void lostNodeIsNotAwaitedAndReturnsEmpty() throws Exception {
    List<Path> nodes = DirectoryFixtures.writeCluster(directory, 3, "a");
    List<NodeInfo> infos = nodes.stream().map(node -> readIdentity(node).node()).toList();
    // The founder's map is damaged, and only the other node knows of the loss.
    RestoreRequest.markDirectory(nodes.get(1), Kind.BACKUP, List.of(), List.of());
    Files.write(nodes.get(1).resolve(ClusterMapFile.FILE_NAME), new byte[10]);
    RestoreRequest.markDirectory(nodes.get(2), Kind.BACKUP, List.of(), List.of(1));
    String seeds = "--join=" + infos.get(1).address() + "," + infos.get(2).address();

    Future<NodeServer> secondStart = startNode(nodes.get(1), infos.get(1), seeds);
    try (NodeServer third = startNode(nodes.get(2), infos.get(2), seeds).get();
        NodeServer second = secondStart.get();
        NodeServer first = startNode(directory.resolve("empty"), infos.get(0), seeds).get()) {
      await().atMost(TIMEOUT).until(() -> first.isReady() && second.isReady() && third.isReady());
      assertThat(readStreams(toUrl(infos.get(0)))).isEqualTo(EXPECTED_RECORDS);
    }
  }

  @Test
  void progressNamesTheAwaitedNodes() throws Exception {
    List<Path> nodes = DirectoryFixtures.writeCluster(directory, 3, "a");
    List<NodeInfo> infos = nodes.stream().map(node -> readIdentity(node).node()).toList();
    List<Future<NodeServer>> starts = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      RestoreRequest.markDirectory(nodes.get(i), Kind.BACKUP, List.of(), List.of());
      starts.add(startNode(nodes.get(i), infos.get(i), "--io-threads=1"));
      if (i == 1) {
        String expected = "waiting for nodes [3 at " + infos.get(2).address() + "]";
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .until(
                () ->
                    sendRequest(toUrl(infos.get(0)), "GET", "/readyz", "")
                        .body()
                        .contains(expected));
      }
    }
    for (Future<NodeServer> start : starts) {
      start.get();
    }
    assertThat(nodes.stream().map(node -> readIdentity(node).clusterId()).distinct()).hasSize(1);
    for (Future<NodeServer> start : starts) {
      start.get().close();
    }
  }

  /** The write of the enlistment fails on the event loop, as it does on a full disk. */
  @Test
  void failedWriteEndsTheStartAndALaterOneCompletesTheRestore() throws Exception {
    Path node = DirectoryFixtures.writeCluster(directory, 1, "a").get(0);
    NodeInfo info = readIdentity(node).node();
    RestoreRequest.markDirectory(node, Kind.MOVE, List.of(), List.of());
    Path obstacle = Files.createDirectories(node.resolve("cluster.enlisted.tmp/entry"));

    assertThatThrownBy(() -> startNode(node, info, "--io-threads=1").get(1, TimeUnit.MINUTES))
        .hasCauseInstanceOf(UncheckedIOException.class);

    MoreFiles.deleteRecursively(obstacle.getParent());
    try (NodeServer server = startNode(node, info, "--io-threads=1").get()) {
      await().atMost(TIMEOUT).until(server::isReady);
      assertThat(readStreams(toUrl(info))).isEqualTo(EXPECTED_RECORDS);
    }
  }

  private static void failFirstStart(Path node, HostAndPort address) {
    ServerOptions options =
        ServerOptions.parse(List.of("--data-dir=" + node, "--port=" + address.getPort()));
    RuntimeDecorator failingDecorator =
        new RuntimeDecorator() {
          @Override
          public NodeEnvironment decorateEnvironment(NodeEnvironment environment) {
            throw new IllegalStateException(
                "injected failure between opening the store and the log");
          }
        };
    assertThatThrownBy(() -> NodeServer.start(options, failingDecorator, failure -> {}))
        .hasMessageContaining("injected failure");
    LoopbackPorts.releasePort(address.getPort());
  }

  /** Returns the offset token after the record. */
  private static String writeRecord(URI url, String method, String stream) {
    return sendRequest(url, method, "/v1/stream/" + stream, "x")
        .headers()
        .firstValue("Stream-Next-Offset")
        .orElseThrow();
  }

  private static int fetchReadStatus(URI url, String stream, String token) {
    return sendRequest(url, "GET", "/v1/stream/" + stream + "?offset=" + token, "").statusCode();
  }

  private static NodeIdentity readIdentity(Path node) {
    return requireNonNull(NodeIdentity.readFrom(new FileDisk(node)));
  }

  private static URI toUrl(NodeInfo node) {
    return URI.create("http://" + node.address());
  }

  private static Future<NodeServer> startNode(Path path, NodeInfo node, String option) {
    ServerOptions options =
        ServerOptions.parse(
            List.of(
                "--data-dir=" + path,
                "--port=" + node.address().getPort(),
                "--machine=" + node.machine(),
                option));
    FutureTask<NodeServer> task =
        new FutureTask<>(() -> NodeServer.start(options, RuntimeDecorator.NONE, failure -> {}));
    new Thread(task).start();
    return task;
  }
}
