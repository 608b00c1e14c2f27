package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.copyDirectories;
import static io.epochstream.server.node.DirectoryFixtures.flipBit;
import static io.epochstream.server.node.DirectoryFixtures.formatRecord;
import static io.epochstream.server.node.DirectoryFixtures.listExpectedRecords;
import static io.epochstream.server.node.DirectoryFixtures.readStreams;
import static io.epochstream.server.node.DirectoryFixtures.replacePath;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static io.epochstream.server.node.DirectoryFixtures.writeCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.wal.WriteAheadLog;
import io.epochstream.testsupport.KnownIssues;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Salvages and forces real nodes after splits, earlier recoveries and earlier salvages. */
@Timeout(180)
class SalvageTest {
  private static final String RECORD_FILE = "store/0000000000.chunks";
  private static final List<String> EXPECTED_RECORDS = listExpectedRecords("own");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir static Path originals;
  private static List<Path> threeNodes;
  private static List<Path> singleNode;

  @TempDir Path directory;

  @BeforeAll
  static void writeClusters() throws IOException {
    threeNodes = writeCluster(originals.resolve("three"), 3, "own");
    singleNode = writeCluster(originals.resolve("single"), 1, "own");
  }

  @Test
  void currentFilesWinOverAnEarlierQuarantineEntry() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path node = nodes.get(0);
    Path earlier = copyDirectories(nodes, directory.resolve("earlier")).get(0);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      createLateStream(cluster.getUrls().get(0));
    }
    replacePath(earlier, node.resolve("quarantine/damaged-0001"));

    salvageNode(node, /* keepsDamagedShards= */ false);

    try (EmbeddedCluster cluster = startNodes(nodes)) {
      assertLateStreamIsServed(cluster.getUrls().get(0));
    }
  }

  @Test
  void emptyEntryOfASecondDamageHidesNoEarlierEntry() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Quarantine quarantine = new Quarantine(nodes.get(0));
    quarantine.addEntry(Quarantine.Kind.DAMAGED, "first damage");
    quarantine.addEntry(Quarantine.Kind.DAMAGED, "second damage");

    assertThat(salvageNode(nodes.get(0), /* keepsDamagedShards= */ false))
        .anyMatch(line -> line.startsWith("Shard 1 is intact"));

    assertThat(quarantine.listEntries(Quarantine.Kind.DAMAGED)).isEmpty();
    assertAllRecordsAreServed(nodes);
  }

  @Test
  void interruptedInstallationIsCompleted() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path node = nodes.get(0);
    salvageNode(node, /* keepsDamagedShards= */ false);
    Path output = Files.createDirectories(node.resolve("salvage.installing/store"));
    Files.move(node.resolve(RECORD_FILE), output.resolve("0000000000.chunks"));

    new DataDirectory(node).close();

    assertThat(node.resolve(RECORD_FILE)).exists();
    assertAllRecordsAreServed(nodes);
  }

  @Test
  void secondSalvageRestoresAShardThatTheFirstLeftOut() throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    for (Path node : nodes) {
      flipBit(node.resolve(RECORD_FILE), formatRecord("own", 7));
      deleteLog(node);
      salvageNode(node, /* keepsDamagedShards= */ false);

      assertThat(salvageNode(node, /* keepsDamagedShards= */ true))
          .anyMatch(line -> line.startsWith("Stream \"s7\""));
    }

    try (EmbeddedCluster cluster = startNodes(nodes)) {
      assertOnlyTheLostStreamFails(cluster.getUrls().get(0));
    }
  }

  @Test
  void lostRecordIsRefusedAndCopiedWithoutStoppingANode() throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    for (Path node : nodes.subList(0, 2)) {
      flipBit(node.resolve(RECORD_FILE), formatRecord("own", 7));
      salvageNode(node, /* keepsDamagedShards= */ true);
    }
    eraseNode(nodes.get(2));

    try (EmbeddedCluster cluster = startNodes(nodes)) {
      cluster.stopNode(0);
      cluster.stopNode(1);
      cluster.startNode(0);
      cluster.startNode(1);
      cluster.waitUntilReady();
      URI url = cluster.getUrls().get(2);
      assertOnlyTheLostStreamFails(url);
      assertThat(sendRequest(url, "DELETE", "/v1/stream/s7", "").statusCode()).isEqualTo(204);
    }
    assertThat(nodes.get(2).resolve("quarantine")).doesNotExist();
  }

  @Test
  void storesWithoutLogsWinOverALaggingReplica() throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      URI url = cluster.getUrls().get(0);
      cluster.stopNode(2);
      createLateStream(url);
      cluster.stopNode(0);
      cluster.stopNode(1);
      for (Path node : nodes.subList(0, 2)) {
        deleteLog(node);
        salvageNode(node, /* keepsDamagedShards= */ false);
      }
      startAllNodes(cluster);

      waitUntilReady(url);
      assertLateStreamIsServed(url);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shardsThatHaveSplitAreReplayedFromCompleteLogs(int nodeCount) throws IOException {
    List<Path> nodes = copyCluster(nodeCount == 1 ? singleNode : threeNodes);
    try (EmbeddedCluster cluster = startNodes(nodes, "--shards-per-node=6")) {
      URI url = cluster.getUrls().get(0);
      waitForShards(url, 6 * nodeCount);
      createLateStream(url);
      for (int i = 0; i < nodeCount; i++) {
        cluster.stopNode(i);
        MoreFiles.deleteRecursively(nodes.get(i).resolve("store"));
        salvageNode(nodes.get(i), /* keepsDamagedShards= */ false);
      }
      startAllNodes(cluster);

      waitUntilReady(url);
      assertLateStreamIsServed(url);
    }
  }

  /** The backups have the first node suspended, because it stopped before the others. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void nodeWithASplitThatAForcedRecoveryLostStopsUntilItIsRestored(int staleIndex)
      throws IOException {
    int restoredIndex = 2 - staleIndex;
    List<Path> nodes = copyCluster(threeNodes);
    List<Path> backups = copyDirectories(nodes, directory.resolve("backup"));
    try (EmbeddedCluster cluster = startNodes(nodes, "--shards-per-node=4")) {
      URI url = cluster.getUrls().get(1);
      waitForShards(url, 12);
      for (int i = 0; i < 8 * DirectoryFixtures.STREAM_COUNT; i++) {
        sendRequest(url, "POST", "/v1/stream/s" + i % DirectoryFixtures.STREAM_COUNT, "lost");
      }
      IntStream.range(0, 3).forEach(cluster::stopNode);
      for (int i : IntStream.of(1, restoredIndex).sorted().toArray()) {
        replacePath(backups.get(i), nodes.get(i));
        cluster.startNode(i);
      }
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(forceRecovery(url).path("replicas")).isNotEmpty());
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                forceRecovery(url);
                forceRecovery(cluster.getUrls().get(restoredIndex));
                return isReady(url) && isReady(cluster.getUrls().get(restoredIndex));
              });
      createLateStream(url);

      cluster.startNode(staleIndex);

      await()
          .atMost(TIMEOUT)
          .until(() -> Files.exists(nodes.get(staleIndex).resolve(StoppedHistoryFile.FILE_NAME)));
      assertThat(isReady(cluster.getUrls().get(staleIndex))).isFalse();
      assertThat(
              sendRequest(
                      cluster.getUrls().get(staleIndex),
                      "POST",
                      "/v1/cluster/recover?acceptDataLoss=true",
                      "")
                  .body())
          .contains("runs another history");
      assertLateStreamIsServed(url);
      cluster.stopNode(staleIndex);
      replacePath(backups.get(staleIndex), nodes.get(staleIndex));
      cluster.startNode(staleIndex);
      waitUntilReady(cluster.getUrls().get(staleIndex));
      waitForShards(url, 12);
      cluster.waitUntilReady();
      cluster.getUrls().forEach(SalvageTest::assertLateStreamIsServed);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedReplicaWithoutASourceStaysListed(boolean isErased) throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      URI url = cluster.getUrls().get(0);
      for (int i = 0; i < 3; i++) {
        cluster.stopNode(i);
        if (isErased) {
          eraseNode(nodes.get(i));
        } else {
          new Quarantine(nodes.get(i)).addEntry(Quarantine.Kind.DAMAGED, "damage");
        }
      }
      startAllNodes(cluster);

      await()
          .atMost(TIMEOUT)
          .during(Duration.ofSeconds(3))
          .untilAsserted(
              () ->
                  assertThat(forceRecovery(url).path("replicas"))
                      .hasSize(7)
                      .allMatch(replica -> replica.path("lacksSource").asBoolean()));
    }
  }

  /** A backup of a release before 0.3.0 lacks the file of the {@link CopyDetector}. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unrecoveredNodeFetchesTheForcedMap(boolean isEarlierRelease) throws Exception {
    List<Path> nodes = copyCluster(threeNodes);
    List<Path> backups = copyDirectories(nodes, directory.resolve("backup"));
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      for (int i = 0; i < 3; i++) {
        cluster.stopNode(i);
        replacePath(backups.get(i), nodes.get(i));
      }
      if (isEarlierRelease) {
        Files.delete(nodes.get(2).resolve(CopyDetector.FILE_NAME));
      } else {
        cluster.startNode(2);
        cluster.stopNode(2);
      }
      cluster.startNode(0);
      cluster.startNode(1);
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                forceRecovery(cluster.getUrls().get(0));
                forceRecovery(cluster.getUrls().get(1));
                return readHistoryChecksum(nodes.get(0)) != 0;
              });

      long historyChecksum = startIsolatedNode(cluster, 2, nodes.get(2));

      KnownIssues.expectFailure(
          "A restored node that starts late can join a lost history",
          () -> assertThat(historyChecksum).isNotZero());
    }
  }

  /** Returns the stored history checksum from before the node has any relay link. */
  private static long startIsolatedNode(EmbeddedCluster cluster, int index, Path node)
      throws IOException {
    CompletableFuture<Long> historyChecksum = new CompletableFuture<>();
    cluster.startNode(
        index,
        new RuntimeDecorator() {
          @Override
          public NodeEnvironment decorateEnvironment(NodeEnvironment environment) {
            return new NodeEnvironment(
                environment.loop(),
                (address, service, handler) ->
                    environment
                        .network()
                        .connect(cluster.getAddresses().get(index), service, handler),
                environment.disk(),
                environment.store(),
                environment.logExecutor(),
                environment.storeWriteExecutor(),
                environment.storeFlushExecutor(),
                environment.readExecutor(),
                environment.bulkReadExecutor());
          }

          @Override
          public Network decorateGatewayNetwork(EventLoop loop, Network network) {
            historyChecksum.complete(readHistoryChecksum(node));
            return network;
          }
        });
    return historyChecksum.join();
  }

  private static long readHistoryChecksum(Path node) {
    return ClusterMapFile.readMap(new FileDisk(node)).getHistoryChecksum();
  }

  private static JsonNode forceRecovery(URI url) throws IOException {
    return new ObjectMapper()
        .readTree(sendRequest(url, "POST", "/v1/cluster/recover?acceptDataLoss=true", "").body());
  }

  private static void waitForShards(URI url, int shardCount) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        new ObjectMapper()
                            .readTree(sendRequest(url, "GET", "/v1/cluster", "").body())
                            .path("shards"))
                    .hasSizeGreaterThanOrEqualTo(shardCount)
                    .allMatch(shard -> shard.path("health").asText().equals("AVAILABLE")));
  }

  private static boolean isReady(URI url) {
    return sendRequest(url, "GET", "/readyz", "").statusCode() == 200;
  }

  private static void waitUntilReady(URI url) {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(isReady(url)).isTrue());
  }

  private static void createLateStream(URI url) {
    DirectoryFixtures.createStream(url, "/v1/stream/late", "acknowledged");
  }

  private static void assertLateStreamIsServed(URI url) {
    assertThat(sendRequest(url, "GET", "/v1/stream/late", "").body()).isEqualTo("acknowledged");
    assertThat(readStreams(url)).isEqualTo(EXPECTED_RECORDS);
  }

  private static void assertOnlyTheLostStreamFails(URI url) {
    List<String> expected = new ArrayList<>(EXPECTED_RECORDS);
    expected.set(7, "409");
    assertThat(readStreams(url)).isEqualTo(expected);
    assertThat(sendRequest(url, "GET", "/v1/stream/s7", "").body())
        .contains("has lost the record at offset 0");
  }

  private static void assertAllRecordsAreServed(List<Path> nodes) throws IOException {
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      assertThat(readStreams(cluster.getUrls().get(0))).isEqualTo(EXPECTED_RECORDS);
    }
  }

  private static void deleteLog(Path node) {
    FileDisk disk = new FileDisk(node);
    WriteAheadLog.listFileNames(disk).forEach(disk::deleteFile);
  }

  private static void eraseNode(Path node) throws IOException {
    deleteLog(node);
    MoreFiles.deleteRecursively(node.resolve("store"));
  }

  private static List<String> salvageNode(Path node, boolean keepsDamagedShards)
      throws IOException {
    List<String> report = new ArrayList<>();
    DirectorySalvage.salvageDirectory(
        new DirectorySalvage.Request(
            node, List.of(), keepsDamagedShards, /* installsResult= */ true),
        report::add);
    return report;
  }

  private List<Path> copyCluster(List<Path> nodes) throws IOException {
    List<Path> copies = copyDirectories(nodes, directory.resolve("cluster"));
    ReleasedData.relocateToFreePorts(copies);
    return copies;
  }

  private static void startAllNodes(EmbeddedCluster cluster) throws IOException {
    for (int i = 0; i < cluster.getUrls().size(); i++) {
      cluster.startNode(i);
    }
  }

  private static EmbeddedCluster startNodes(List<Path> nodes, String... options)
      throws IOException {
    return EmbeddedCluster.startNodes(nodes, ObjectArrays.concat("--io-threads=1", options));
  }
}
