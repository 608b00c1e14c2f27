package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.listNodeDirectories;
import static io.epochstream.server.node.DirectoryFixtures.replacePath;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.fakes.MemoryDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node whose files were restored from a backup counts as having lost state. */
class CopiedDirectoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String STREAM_PATH = "/v1/stream/stream";

  @TempDir Path directory;

  enum RestoreKind {
    NEW_FILES,
    /** Those releases have no {@link CopyDetector}. */
    EARLIER_RELEASE,
    /** Overwrites the existing files with a backup of the same boot, and preserves its times. */
    IN_PLACE
  }

  @ParameterizedTest
  @EnumSource
  void emptyAndRestoredNodesBesideALaggingOneWaitForAnOperator(RestoreKind kind)
      throws IOException {
    List<Path> nodes = listNodeDirectories(directory, 3);
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, "--io-threads=1")) {
      URI url = cluster.getUrls().get(0);
      DirectoryFixtures.createStream(url, STREAM_PATH, "first");
      cluster.stopNode(1);
      replacePath(nodes.get(1), directory.resolve("backup"));
      cluster.startNode(1);
      cluster.waitUntilReady();
      Path marker = nodes.get(1).resolve(CopyDetector.FILE_NAME);
      byte[] markerContents = Files.readAllBytes(marker);
      FileTime markerTime = Files.getLastModifiedTime(marker);
      cluster.stopNode(2);
      assertThat(sendRequest(url, "POST", STREAM_PATH, " second").statusCode()).isEqualTo(204);
      cluster.stopNode(0);
      cluster.stopNode(1);
      eraseReplicas(nodes.get(0));
      Path existingMarker = Files.move(marker, directory.resolve("marker"));
      replacePath(directory.resolve("backup"), nodes.get(1));
      if (kind == RestoreKind.EARLIER_RELEASE) {
        Files.delete(marker);
      } else if (kind == RestoreKind.IN_PLACE) {
        Files.move(existingMarker, marker, StandardCopyOption.REPLACE_EXISTING);
        Files.setLastModifiedTime(Files.write(marker, markerContents), markerTime);
      }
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

      assertThat(RebuildFixture.runRebuild(url, "acceptDataLoss=true").ranges())
          .isNotEmpty()
          .noneMatch(RebuildReport.RangeReport::lossless);
      cluster.waitUntilReady();
      assertThat(sendRequest(url, "GET", STREAM_PATH, "").body()).isEqualTo("first");
    }
  }

  @Test
  void restoreWithOneMissingArchiveNeedsNoRebuild() throws IOException {
    List<Path> backups =
        DirectoryFixtures.copyDirectories(
            DirectoryFixtures.writeCluster(directory, 3, "own").subList(0, 2),
            directory.resolve("backup"));
    Map<HostAndPort, HostAndPort> addresses = ReleasedData.reserveNewAddresses(backups.get(0));
    NodeInfo missing = ClusterMapFile.readMap(new FileDisk(backups.get(0))).findNode(3).info();
    for (Path backup : backups) {
      RestoreRequest.markDirectory(
          backup, RestorePlan.Kind.BACKUP, ReleasedData.toChanges(addresses), List.of(3));
    }
    HostAndPort seed =
        addresses.get(
            NodeIdentity.readFrom(new FileDisk(directory.resolve("node-1"))).node().address());
    ServerOptions options =
        ServerOptions.parse(
            List.of(
                "--data-dir=" + directory.resolve("empty"),
                "--port=" + addresses.get(missing.address()).getPort(),
                "--machine=" + missing.machine(),
                "--join=" + seed));
    CompletableFuture<NodeServer> emptyNode =
        CompletableFuture.supplyAsync(
            () ->
                Assertions.assertDoesNotThrow(
                    () -> NodeServer.start(options, RuntimeDecorator.NONE, failure -> {})));

    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(backups, "--io-threads=1");
        NodeServer server = emptyNode.join()) {
      await().atMost(TIMEOUT).until(server::isReady);
      assertThat(DirectoryFixtures.readStreams(cluster.getUrls().get(0)))
          .isEqualTo(DirectoryFixtures.listExpectedRecords("own"));
      await()
          .atMost(TIMEOUT)
          .until(() -> backups.stream().noneMatch(node -> Files.exists(node.resolve("wal.lost"))));
    }
  }

  @Test
  void renameAndNewPermissionsAreNoCopyButPreservedAttributesAre() throws IOException {
    Path original = Files.createDirectory(directory.resolve("original"));
    assertThat(isCopy(original)).isFalse();
    CopyDetector.markOriginal(original);
    Path renamed = Files.move(original, directory.resolve("renamed"));
    Path file = renamed.resolve(CopyDetector.FILE_NAME);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    assertThat(isCopy(renamed)).isFalse();

    Files.copy(file, directory.resolve(CopyDetector.FILE_NAME), StandardCopyOption.COPY_ATTRIBUTES);
    assertThat(isCopy(directory)).isTrue();
  }

  @Test
  void upgradeWithoutASuspendedVoterNeedsNoOperator() throws IOException {
    List<Path> nodes = listNodeDirectories(directory, 3);
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(directory, 3, "--io-threads=1", "--max-feature-level=1")) {
      List<URI> urls = cluster.getUrls().subList(0, 2);
      DirectoryFixtures.createStream(urls.get(0), STREAM_PATH, "first");
      cluster.stopNode(2);
      await()
          .atMost(TIMEOUT)
          .until(() -> urls.stream().allMatch(CopiedDirectoryTest::hasSuspensionInEachGroup));
      assertThat(sendRequest(urls.get(0), "POST", STREAM_PATH, "!").statusCode()).isEqualTo(204);
      for (int index = 0; index < 2; index++) {
        cluster.stopNode(index);
        Files.delete(nodes.get(index).resolve(CopyDetector.FILE_NAME));
      }
      cluster.startNode(0);
      cluster.startNode(1);

      await()
          .atMost(TIMEOUT)
          .until(() -> sendRequest(urls.get(0), "GET", "/readyz", "").statusCode() == 200);
      assertThat(sendRequest(urls.get(0), "GET", STREAM_PATH, "").body()).isEqualTo("first!");
    }
  }

  private static boolean hasSuspensionInEachGroup(URI url) {
    return !describeNode(url).contains("\"suspendedNodeIds\":[]");
  }

  /** A file system may reuse an inode number, but the new file then has another birth time. */
  @Test
  void newFileWithItsRecordedInodeNumberIsACopy() throws IOException {
    CopyDetector.markOriginal(directory);
    Path marker = directory.resolve(CopyDetector.FILE_NAME);
    FileTime modificationTime = Files.getLastModifiedTime(marker);
    Object birthTime = Files.getAttribute(marker, "creationTime");
    assumeFalse(birthTime.equals(modificationTime), "the platform reports no birth time");
    String description = Files.readString(marker);
    Path copy = directory.resolve("copy");
    await()
        .until(
            () -> {
              Files.deleteIfExists(copy);
              return !Files.getAttribute(Files.createFile(copy), "creationTime").equals(birthTime);
            });
    Files.writeString(
        copy, description.replaceFirst("\\d+", Files.getAttribute(copy, "unix:ino").toString()));
    Files.setLastModifiedTime(copy, modificationTime);
    Files.move(copy, marker, StandardCopyOption.REPLACE_EXISTING);

    assertThat(isCopy(directory)).isTrue();
  }

  @Test
  void unreadableMarkerIsACopy() throws IOException {
    CopyDetector.markOriginal(directory);
    MemoryDisk disk = new MemoryDisk();
    disk.replaceFile(
        CopyDetector.FILE_NAME, Files.readAllBytes(directory.resolve(CopyDetector.FILE_NAME)));
    disk.setUnreadableOffset(CopyDetector.FILE_NAME, 0);

    assertThat(CopyDetector.detectCopy(directory, disk)).isEqualTo(LogLoss.Cause.COPIED);
  }

  private static boolean isCopy(Path path) throws IOException {
    return CopyDetector.detectCopy(path, new FileDisk(path)) != LogLoss.Cause.NONE;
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
