package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes, copies, damages and reads the data directories of real clusters. */
final class DirectoryFixtures {
  static final int STREAM_COUNT = 30;

  private static final Pattern FOLLOWER_LAG = Pattern.compile("\"followerLag\":\\{[^}]*:[1-9]");

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private DirectoryFixtures() {}

  /**
   * Runs a cluster that stores {@code text} in each stream. Returns the nodes' directories after a
   * graceful stop. Copies from before it, as a crash would leave them, are in {@code crashed/}.
   */
  static List<Path> writeCluster(Path directory, int nodeCount, String text) throws IOException {
    List<Path> nodeDirectories = listNodeDirectories(directory, nodeCount);
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(directory, nodeCount, "--io-threads=1", "--compression=false")) {
      for (int i = 0; i < STREAM_COUNT; i++) {
        createStream(cluster.getUrls().get(0), "/v1/stream/s" + i, formatRecord(text, i));
        // Gives each record its own block in every log, so that one flipped bit loses one record.
        waitForFollowers(cluster);
      }
      copyDirectories(nodeDirectories, directory.resolve("crashed"));
    }
    return nodeDirectories;
  }

  /**
   * Creates a new stream. Resends after 503, which follows an election or a pause of this JVM. Only
   * a resend may find that the stream exists.
   */
  static void createStream(URI url, String target, String body) {
    HttpResponse<String> response = sendRequest(url, "PUT", target, body);
    if (response.statusCode() != 503) {
      assertThat(response.statusCode()).as(response.body()).isEqualTo(201);
      return;
    }
    response = resendWhileUnavailable(url, "PUT", target, body);
    assertThat(response.statusCode()).as(response.body()).isIn(200, 201);
    assertThat(resendWhileUnavailable(url, "GET", target, "").body()).isEqualTo(body);
  }

  private static HttpResponse<String> resendWhileUnavailable(
      URI url, String method, String target, String body) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> sendRequest(url, method, target, body), response -> response.statusCode() != 503);
  }

  /**
   * Creates a stream with {@code record} after a trimmed record that has its own rows. A resend can
   * repeat {@code record}.
   */
  static void createTrimmedStream(URI url, String name, String record) {
    createStream(url, "/v1/stream/" + name, "x".repeat(900_000));
    assertThat(resendWhileUnavailable(url, "POST", "/v1/stream/" + name, record).statusCode())
        .isEqualTo(204);
    String trim = "{\"stream\":\"%s\",\"offset\":1}".formatted(name);
    HttpResponse<String> response = resendWhileUnavailable(url, "POST", "/v1/streams/trim", trim);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  static void waitForFollowers(EmbeddedCluster cluster) {
    await()
        .pollInterval(Duration.ofMillis(2))
        .atMost(Duration.ofMinutes(1))
        .until(() -> cluster.getUrls().stream().noneMatch(DirectoryFixtures::hasLaggingFollower));
  }

  private static boolean hasLaggingFollower(URI url) {
    return FOLLOWER_LAG.matcher(sendRequest(url, "GET", "/v1/node", "").body()).find();
  }

  static List<Path> listNodeDirectories(Path directory, int nodeCount) {
    return IntStream.rangeClosed(1, nodeCount)
        .mapToObj(id -> directory.resolve("node-" + id))
        .toList();
  }

  static String formatRecord(String text, int streamIndex) {
    return "<" + text + streamIndex + ">";
  }

  /** Returns each stream's records, or its status code if the read fails. */
  static List<String> readStreams(URI url) {
    return IntStream.range(0, STREAM_COUNT)
        .mapToObj(i -> sendRequest(url, "GET", "/v1/stream/s" + i, ""))
        .map(
            response ->
                response.statusCode() == 200
                    ? response.body()
                    : Integer.toString(response.statusCode()))
        .toList();
  }

  static List<String> listExpectedRecords(String text) {
    return IntStream.range(0, STREAM_COUNT).mapToObj(i -> formatRecord(text, i)).toList();
  }

  static HttpResponse<String> sendRequest(URI url, String method, String target, String body) {
    return HTTP.sendAsync(
            HttpRequest.newBuilder(url.resolve(target))
                .header("Content-Type", "text/plain")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  static List<Path> copyDirectories(List<Path> sources, Path parent) throws IOException {
    List<Path> copies = new ArrayList<>();
    for (Path source : sources) {
      copies.add(parent.resolve(source.getFileName()));
      replacePath(source, Iterables.getLast(copies));
    }
    return copies;
  }

  /** Copies in descending order, so a running node's {@code wal.end} precedes its segments. */
  static void replacePath(Path source, Path target) throws IOException {
    if (Files.exists(target)) {
      MoreFiles.deleteRecursively(target);
    }
    for (Path file : Lists.reverse(listFiles(source))) {
      Path copy = target.resolve(source.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  /** Returns the hashes of all log and record segments below {@code directory}. */
  static List<HashCode> hashSegments(Path directory) throws IOException {
    List<HashCode> hashes = new ArrayList<>();
    for (Path file : listFiles(directory)) {
      if (List.of("wal", "chunks").contains(MoreFiles.getFileExtension(file))) {
        hashes.add(MoreFiles.asByteSource(file).hash(Hashing.sha256()));
      }
    }
    return hashes;
  }

  /** Flips a bit in the first occurrence of {@code text}. */
  static void flipBit(Path file, String text) throws IOException {
    flipBit(file, Bytes.indexOf(Files.readAllBytes(file), text.getBytes(UTF_8)));
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    contents[offset] ^= 1;
    Files.write(file, contents);
  }

  /** Leaves the stores of the stopped {@code nodes} as the only copies of their records. */
  static void releaseLogs(List<Path> nodes, String... options) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, options)) {
      // The next start follows a segment of this size with a new one.
      for (int i = 0; i < 4; i++) {
        createStream(cluster.getUrls().get(0), "/v1/stream/large" + i, "x".repeat(512 << 10));
      }
      waitForFollowers(cluster);
    }
    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, options)) {
      waitForFollowers(cluster);
    }
    for (Path node : nodes) {
      Files.delete(node.resolve("0000000000000000000.wal"));
    }
  }

  /** Truncates {@code file} at the first occurrence of {@code text}. */
  static void truncateFile(Path file, String text) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(contents, Bytes.indexOf(contents, text.getBytes(UTF_8))));
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
