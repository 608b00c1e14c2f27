package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.server.backup.BackupStore;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.LoopbackPorts;
import io.epochstream.server.node.NodeServer;
import io.epochstream.server.node.RuntimeDecorator;
import io.epochstream.server.node.ServerOptions;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What every {@link ObjectStore} does, and the backup and restore of real nodes on it. */
abstract class ObjectStoreContract {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir Path directory;

  /** Returns the URL of a store that no other test uses with this {@code name}. */
  abstract String getUrl(String name);

  private ObjectStore openStore(String name) {
    return ObjectStoreUrl.parse(getUrl(name)).openStore();
  }

  @Test
  void readsReplacesAndDeletesObjects() {
    byte[] large = new byte[9 << 20];
    new Random(1).nextBytes(large);
    try (ObjectStore store = openStore("objects")) {
      assertThat(store.getObject("a/b")).isNull();
      store.putObject("a/b", new byte[0]);
      assertThat(store.getObject("a/b")).isEmpty();
      store.putObject("a/b", large);
      assertThat(Arrays.equals(store.getObject("a/b"), large)).isTrue();
      store.deleteObjects(List.of("a/b", "a/absent"));
      store.deleteObjects(List.of());
      assertThat(store.getObject("a/b")).isNull();
    }
  }

  @Test
  void readsRangesUpToTheEnd() {
    try (ObjectStore store = openStore("ranges")) {
      store.putObject("a", new byte[] {0, 1, 2, 3});

      assertThat(store.getObjectRange("a", 1, 2)).containsExactly(1, 2);
      assertThat(store.getObjectRange("a", 3, 2)).containsExactly(3);
      assertThat(store.getObjectRange("a", 5, 2)).isEmpty();
      assertThat(store.getObjectRange("b", 0, 2)).isNull();
    }
  }

  @Test
  void listsMoreKeysThanOnePageInOrderAndOnlyItsOwn() {
    List<String> keys = IntStream.range(0, 1010).mapToObj(i -> "log/1/" + i).sorted().toList();
    try (ObjectStore store = openStore("listing");
        ObjectStore neighbor = openStore("listing2")) {
      assertThat(store.listKeys("log/", "")).isEmpty();
      keys.forEach(key -> store.putObject(key, new byte[1]));
      store.putObject("log/10/0", new byte[1]);
      neighbor.putObject("log/1/other", new byte[1]);

      assertThat(store.listKeys("log/1/", "")).isEqualTo(keys);
      assertThat(store.listKeys("log/1/", keys.get(4))).isEqualTo(keys.subList(5, keys.size()));
      assertThat(store.listNextKeys("log/", "log/1/998.~")).startsWith("log/1/999");
      assertThat(store.listNextKeys("log/", "log/1/999")).containsExactly("log/10/0");
      store.deleteObjects(keys);
      assertThat(store.listKeys("log/", "")).containsExactly("log/10/0");
    }
  }

  @Test
  void onlyTheFirstConditionalWriteTakesEffect() {
    try (ObjectStore store = openStore("conditional")) {
      store.putObjectIfAbsent("owner", new byte[] {1});
      store.putObjectIfAbsent("owner", new byte[] {2});
      assertThat(store.getObject("owner")).containsExactly(1);
    }
  }

  @Test
  @Timeout(300)
  void killedClusterRestoresOnAnotherNumberOfNodes() throws Exception {
    String url = getUrl("cluster");
    List<String> jvmOptions = new ArrayList<>(List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"));
    S3Server.CLIENT_PROPERTIES.forEach((name, value) -> jvmOptions.add("-D" + name + "=" + value));
    LocalClusterSettings settings =
        LocalClusterSettings.of(directory.resolve("original"))
            .withOptions(jvmOptions, List.of("--object-store=" + url, "--offload-after-ms=1"));
    List<String> offsets = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      URI node = cluster.getUrls().get(0);
      for (int i = 0; i < 20; i++) {
        offsets.add(getOffset(sendRequest(node, "PUT", "/v1/stream/s" + i, "record " + i)));
      }
      try (ObjectStore store = openStore("cluster")) {
        String prefix = BackupStore.openExisting(store).getClusterId() + "/records/";
        await().atMost(Duration.ofMinutes(2)).until(() -> !store.listKeys(prefix, "").isEmpty());
      }
      long writtenNanos = System.nanoTime();
      for (URI member : cluster.getUrls()) {
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> {
                  double elapsedSeconds = (System.nanoTime() - writtenNanos) / 1e9;
                  // A new leader reports no lag for its predecessor's last interval.
                  return fetchLagSeconds(member) + 5 < elapsedSeconds;
                });
      }
      cluster.getNodes().forEach(NodeProcess::kill);
    }
    assertThat(runCommand(0, "backup", "verify", url)).contains("is complete");

    Path dataDirectory = directory.resolve("restored");
    runCommand(
        0,
        "cluster",
        "init",
        "--replication-factor=1",
        "--from=" + url,
        "--data-dir=" + dataDirectory);
    int port = LoopbackPorts.reserveFreePort();
    assertThatThrownBy(() -> startNode(dataDirectory, port, url).close())
        .hasMessageContaining("holds the backup of cluster");
    try (NodeServer restored = startNode(dataDirectory, port, getUrl("successor"))) {
      await().atMost(Duration.ofMinutes(2)).until(restored::isReady);
      for (int i = 0; i < offsets.size(); i++) {
        HttpResponse<String> response =
            sendRequest(URI.create("http://127.0.0.1:" + port), "GET", "/v1/stream/s" + i, "");
        assertThat(response.body()).isEqualTo("record " + i);
        assertThat(getOffset(response)).isEqualTo(offsets.get(i));
      }
    }

    try (ObjectStore store = openStore("cluster")) {
      String clusterId = BackupStore.openExisting(store).getClusterId();
      List<String> pageKeys = store.listKeys(clusterId + "/pages/1/", "");
      pageKeys.forEach(key -> store.putObject(key, new byte[20]));
      String directoryOption = "--data-dir=" + directory.resolve("altered");
      assertThat(runCommand(1, "cluster", "init", "--from=" + url, directoryOption))
          .contains("/pages/1/");
      runCommand(0, "cluster", "init", "--from=" + url, directoryOption, "--no-verify");
      store.deleteObjects(pageKeys);
    }
    assertThat(runCommand(1, "backup", "verify", url)).contains("/pages/1/", "is missing");
    assertThat(
            runCommand(
                1, "cluster", "init", "--from=" + url, "--data-dir=" + directory.resolve("new")))
        .contains("is missing");
  }

  private static NodeServer startNode(Path dataDirectory, int port, String url) throws IOException {
    return NodeServer.start(
        ServerOptions.parse(
            List.of("--data-dir=" + dataDirectory, "--port=" + port, "--object-store=" + url)),
        RuntimeDecorator.NONE,
        failure -> {});
  }

  private static double fetchLagSeconds(URI node) throws IOException, InterruptedException {
    return Double.parseDouble(
        sendRequest(node, "GET", "/metrics", "")
            .body()
            .replaceAll("(?s).*\nepochstream_backup_lag_seconds (\\S+).*", "$1"));
  }

  private static String getOffset(HttpResponse<String> response) {
    return response.headers().firstValue("Stream-Next-Offset").orElseThrow();
  }

  private static HttpResponse<String> sendRequest(URI node, String method, String path, String body)
      throws IOException, InterruptedException {
    return HTTP.send(
        HttpRequest.newBuilder(node.resolve(path))
            .header("Content-Type", "text/plain")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  @CanIgnoreReturnValue
  static String runCommand(int expectedExitCode, String... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        CommandLines.createCommandLine(new Main())
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(output, true))
            .execute(arguments);
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
