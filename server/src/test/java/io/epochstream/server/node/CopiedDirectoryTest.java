package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.listNodeDirectories;
import static io.epochstream.server.node.DirectoryFixtures.replacePath;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose files were restored from a backup counts as having lost state. */
class CopiedDirectoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String STREAM_PATH = "/v1/stream/stream";

  @TempDir Path directory;

  @Test
  void emptyAndRestoredNodesBesideALaggingOneWaitForAnOperator() throws IOException {
    List<Path> nodes = listNodeDirectories(directory, 3);
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, "--io-threads=1")) {
      URI url = cluster.getUrls().get(0);
      assertThat(sendRequest(url, "PUT", STREAM_PATH, "first").statusCode()).isEqualTo(201);
      cluster.stopNode(1);
      replacePath(nodes.get(1), directory.resolve("backup"));
      cluster.startNode(1);
      cluster.waitUntilReady();
      cluster.stopNode(2);
      assertThat(sendRequest(url, "POST", STREAM_PATH, " second").statusCode()).isEqualTo(204);
      cluster.stopNode(0);
      cluster.stopNode(1);
      eraseReplicas(nodes.get(0));
      replacePath(directory.resolve("backup"), nodes.get(1));
      for (int index : List.of(2, 1, 0)) {
        cluster.startNode(index);
      }

      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  sendRequest(url, "GET", "/readyz", "").statusCode() == 200
                      || !describeNode(url).contains("\"lostNodeIds\":[]"));
      assertThat(describeNode(url)).contains("RECOVERING").doesNotContain("\"lostNodeIds\":[]");

      for (URI nodeUrl : cluster.getUrls().subList(0, 2)) {
        sendRequest(nodeUrl, "POST", "/v1/cluster/recover?acceptDataLoss=true", "");
      }
      cluster.waitUntilReady();
      assertThat(sendRequest(url, "GET", STREAM_PATH, "").body()).isEqualTo("first");
    }
  }

  @Test
  void restoreWithOneMissingArchiveNeedsNoOperator() throws IOException {
    List<Path> nodes = listNodeDirectories(directory, 3);
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, "--io-threads=1")) {
      URI url = cluster.getUrls().get(0);
      assertThat(sendRequest(url, "PUT", STREAM_PATH, "first").statusCode()).isEqualTo(201);
      for (int index = 0; index < 3; index++) {
        cluster.stopNode(index);
        replacePath(nodes.get(index), directory.resolve("backup"));
        replacePath(directory.resolve("backup"), nodes.get(index));
      }
      eraseReplicas(nodes.get(2));
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index);
      }

      cluster.waitUntilReady();
      assertThat(sendRequest(url, "GET", STREAM_PATH, "").body()).isEqualTo("first");
      await()
          .atMost(TIMEOUT)
          .until(() -> nodes.stream().noneMatch(node -> Files.exists(node.resolve("wal.lost"))));
    }
  }

  @Test
  void renameAndNewPermissionsAreNoCopyButPreservedAttributesAre() throws IOException {
    Path original = Files.createDirectory(directory.resolve("original"));
    assertThat(CopyDetector.isCopy(original)).isFalse();
    CopyDetector.markOriginal(original);
    Path renamed = Files.move(original, directory.resolve("renamed"));
    Path file = renamed.resolve(CopyDetector.FILE_NAME);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    assertThat(CopyDetector.isCopy(renamed)).isFalse();

    Files.copy(file, directory.resolve(CopyDetector.FILE_NAME), StandardCopyOption.COPY_ATTRIBUTES);
    assertThat(CopyDetector.isCopy(directory)).isTrue();
  }

  /** Leaves what a node has once it has joined with an empty disk. */
  private static void eraseReplicas(Path node) throws IOException {
    for (Path file : MoreFiles.listFiles(node)) {
      if (!List.of("node.json", "cluster.map").contains(file.getFileName().toString())) {
        MoreFiles.deleteRecursively(file);
      }
    }
  }

  private static String describeNode(URI url) {
    return sendRequest(url, "GET", "/v1/node", "").body();
  }
}
