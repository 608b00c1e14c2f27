package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.copyDirectories;
import static io.epochstream.server.node.DirectoryFixtures.flipBit;
import static io.epochstream.server.node.DirectoryFixtures.formatRecord;
import static io.epochstream.server.node.DirectoryFixtures.hashSegments;
import static io.epochstream.server.node.DirectoryFixtures.listExpectedRecords;
import static io.epochstream.server.node.DirectoryFixtures.listNodeDirectories;
import static io.epochstream.server.node.DirectoryFixtures.readStreams;
import static io.epochstream.server.node.DirectoryFixtures.replacePath;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static io.epochstream.server.node.DirectoryFixtures.truncateFile;
import static io.epochstream.server.node.DirectoryFixtures.writeCluster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.HashCode;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.server.backup.BackupException;
import io.epochstream.server.backup.RestorePlanner;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import io.epochstream.testsupport.KnownIssues;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts real nodes on copies of data directories that have damaged or foreign files. */
@Timeout(120)
class DamagedDirectoryTest {
  private static final String LOG_FILE = "0000000000000000000.wal";
  private static final String RECORD_FILE = "store/0000000000.chunks";

  @TempDir static Path originals;
  private static List<Path> ownNodes;
  private static List<Path> foreignNodes;
  private static List<Path> singleNode;

  @TempDir Path directory;

  @BeforeAll
  static void writeClusters() throws IOException {
    ownNodes = writeCluster(originals.resolve("own"), 3, "own");
    foreignNodes = writeCluster(originals.resolve("foreign"), 3, "bad");
    singleNode = writeCluster(originals.resolve("single"), 1, "own");
  }

  @ParameterizedTest
  @ValueSource(strings = {"store", LOG_FILE, "cluster.map"})
  void partOfAnotherClusterOrNodeIsRefusedAndKept(String part) throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    Path node = nodes.get(0);
    startNode(node).close();
    startNode(nodes.get(1)).close();
    for (Path source : List.of(foreignNodes.get(0), nodes.get(1))) {
      replacePath(source.resolve(part), node.resolve(part));
      List<HashCode> expected = hashSegments(node);

      assertThatThrownBy(() -> startNode(node))
          .hasMessageContainingAll(part, "was not written by the cluster and node");
      assertThat(hashSegments(node)).isEqualTo(expected);
    }
  }

  @Test
  void releasedStoreIsRefusedOnceTheDirectoryIsStamped() throws IOException {
    Path node = copyCluster(ownNodes, "own").get(0);
    startNode(node).close();
    replacePath(
        ReleasedData.extractArchive("0.1.0", directory.resolve("released")).get(0).resolve("store"),
        node.resolve("store"));

    assertThatThrownBy(() -> startNode(node)).hasMessageContaining("store/ was not written");
  }

  @Test
  void foreignDirectoryWithoutItsIdentityIsRefused() throws IOException {
    Path foreign = copyCluster(foreignNodes, "foreign").get(0);
    int port = NodeIdentity.readFrom(new FileDisk(foreign)).node().address().getPort();
    Files.delete(foreign.resolve("node.json"));
    try (EmbeddedCluster cluster = startNodes(copyCluster(singleNode, "own"))) {
      ServerOptions options =
          ServerOptions.parse(
              List.of(
                  "--data-dir=" + foreign,
                  "--port=" + port,
                  "--join=" + cluster.getAddresses().get(0)));

      assertThatThrownBy(() -> NodeServer.start(options, RuntimeDecorator.NONE, failure -> {}))
          .hasMessageContaining("holds data of cluster");
      Files.delete(foreign.resolve("cluster.map"));
      assertThatThrownBy(() -> NodeServer.start(options, RuntimeDecorator.NONE, failure -> {}))
          .hasMessageContaining("store/ was not written");
    }
  }

  @Test
  void emptyMissingAndAlteredIdentityFilesAreRestored() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      IntStream.range(0, 3).forEach(cluster::stopNode);
      Files.write(nodes.get(0).resolve("node.json"), new byte[0]);
      Files.delete(nodes.get(1).resolve("node.json"));
      flipBit(nodes.get(2).resolve("node.json"), "machine-3");
      for (int i = 0; i < 3; i++) {
        cluster.startNode(i);
      }
      cluster.waitUntilReady();

      assertThat(readStreams(cluster.getUrls().get(0))).isEqualTo(listExpectedRecords("own"));
    }
  }

  @Test
  void damagedClusterMapIsFetchedAgain() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    HostAndPort seed = NodeIdentity.readFrom(new FileDisk(nodes.get(1))).node().address();
    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, "--join=" + seed)) {
      cluster.stopNode(0);
      flipBit(nodes.get(0).resolve("cluster.map"), 100);
      cluster.startNode(0);
      cluster.waitUntilReady();

      assertThat(readStreams(cluster.getUrls().get(0))).isEqualTo(listExpectedRecords("own"));
    }
  }

  @Test
  void foreignRecordFileIsReplacedFromPeersAndThenDeleted() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    replacePath(foreignNodes.get(0).resolve(RECORD_FILE), nodes.get(0).resolve(RECORD_FILE));

    try (EmbeddedCluster cluster = startNodes(nodes)) {
      assertThat(readStreams(cluster.getUrls().get(0))).isEqualTo(listExpectedRecords("own"));
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(nodes.get(0).resolve("quarantine")).isEmptyDirectory());
    }
  }

  @Test
  void damagedRecordsOfDifferentShardsOnTwoNodesStopNoShard() throws Exception {
    List<Path> nodes = copyCluster(ownNodes, "own");
    List<Integer> streamIndexes =
        IntStream.range(0, DirectoryFixtures.STREAM_COUNT)
            .boxed()
            .sorted(Comparator.comparingLong(index -> StreamHash.hashName("s" + index)))
            .toList();
    List<Integer> damagedIndexes =
        List.of(streamIndexes.get(0), streamIndexes.get(streamIndexes.size() - 1));
    for (int i = 0; i < 2; i++) {
      flipBit(nodes.get(i).resolve(RECORD_FILE), formatRecord("own", damagedIndexes.get(i)));
    }
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      for (URI url : cluster.getUrls().subList(0, 2)) {
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(
                () -> {
                  assertThat(readStreams(url)).isEqualTo(listExpectedRecords("own"));
                  assertThat(sendRequest(url, "GET", "/metrics", "").body())
                      .contains(
                          "epochstream_repaired_rows_total 1\n", "epochstream_damaged_rows 0\n");
                });
      }
      cluster.waitUntilReady();
    }
    assertThat(nodes).noneMatch(node -> Files.exists(node.resolve("quarantine")));
  }

  /** Replicas and compactions read on other threads, at which damage must already be repairable. */
  @Test
  void repairIsEnabledBeforeTheFirstBackgroundRead() throws IOException {
    Path node = copyCluster(singleNode, "own").get(0);
    Queue<String> calls = new ConcurrentLinkedQueue<>();
    RuntimeDecorator recorder =
        new RuntimeDecorator() {
          @Override
          public NodeEnvironment decorateEnvironment(NodeEnvironment real) {
            return new NodeEnvironment(
                real.loop(),
                real.network(),
                real.disk(),
                recordCalls(KeyValueStore.class, real.store(), calls),
                real.logExecutor(),
                real.logCopyExecutor(),
                recordCalls(BlockingExecutor.class, real.storeWriteExecutor(), calls),
                real.storeFlushExecutor(),
                recordCalls(BlockingExecutor.class, real.readExecutor(), calls),
                recordCalls(BlockingExecutor.class, real.bulkReadExecutor(), calls));
          }
        };
    int port = NodeIdentity.readFrom(new FileDisk(node)).node().address().getPort();

    NodeServer.start(
            ServerOptions.parse(List.of("--data-dir=" + node, "--port=" + port)),
            recorder,
            failure -> {})
        .close();

    assertThat(calls.stream().filter(Set.of("enableRepair", "submit")::contains))
        .startsWith("enableRepair", "submit");
  }

  private static <T> T recordCalls(Class<T> type, T delegate, Queue<String> methodNames) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          methodNames.add(method.getName());
          return method.invoke(delegate, arguments);
        });
  }

  /** Only the two logs have the late stream. */
  @Test
  void damagedIndexesOnTwoNodesStopNoShard() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      URI url = cluster.getUrls().get(0);
      cluster.stopNode(2);
      DirectoryFixtures.createStream(url, "/v1/stream/late", "acknowledged");
      for (int i = 0; i < 2; i++) {
        cluster.stopNode(i);
        flipBit(nodes.get(i).resolve("store/CURRENT"), 0);
      }
      for (int i = 0; i < 3; i++) {
        cluster.startNode(i);
      }

      cluster.waitUntilReady();
      assertThat(readStreams(url)).isEqualTo(listExpectedRecords("own"));
      assertThat(sendRequest(url, "GET", "/v1/stream/late", "").body()).isEqualTo("acknowledged");
      for (Path node : nodes.subList(0, 2)) {
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(() -> assertThat(node.resolve("quarantine")).isEmptyDirectory());
      }
    }
  }

  @Test
  void damageBeforeTheLastCheckpointOfEveryLogStopsNoShard() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      // The next start follows a segment of this size with a new one.
      for (int i = 0; i < 4; i++) {
        DirectoryFixtures.createStream(
            cluster.getUrls().get(0), "/v1/stream/large" + i, "x".repeat(512 << 10));
      }
      DirectoryFixtures.waitForFollowers(cluster);
    }
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      DirectoryFixtures.waitForFollowers(cluster);
    }
    for (Path node : nodes) {
      flipBit(node.resolve(LOG_FILE), formatRecord("own", 7));
    }

    assertAllRecordsAreServed(nodes);
    assertThat(nodes).noneMatch(node -> Files.exists(node.resolve("quarantine")));
    assertThat(nodes).noneMatch(node -> Files.exists(node.resolve(LOG_FILE)));
  }

  /** Each source has damage in every shard, in other streams than the other source. */
  @Test
  void emptyNodeCopiesFromTwoDamagedSources() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    for (int index = 0; index < DirectoryFixtures.STREAM_COUNT; index++) {
      flipBit(nodes.get(index % 2).resolve(RECORD_FILE), formatRecord("own", index));
    }
    MoreFiles.deleteRecursively(nodes.get(2).resolve(DataDirectory.STORE_NAME));

    try (EmbeddedCluster cluster = startNodes(nodes)) {
      assertThat(readStreams(cluster.getUrls().get(2))).isEqualTo(listExpectedRecords("own"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recordWithoutAnIntactCopyCostsOnlyItsStream(int nodeCount) throws IOException {
    List<Path> nodes = copyCluster(nodeCount == 1 ? singleNode : ownNodes, "own");
    DirectoryFixtures.releaseLogs(nodes, "--io-threads=1");
    for (Path node : nodes) {
      flipBit(node.resolve(RECORD_FILE), formatRecord("own", 7));
    }
    List<String> expected = new ArrayList<>(listExpectedRecords("own"));
    expected.set(7, "409");

    try (EmbeddedCluster cluster = startNodes(nodes)) {
      URI url = cluster.getUrls().get(0);
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> {
                assertThat(readStreams(url)).isEqualTo(expected);
                assertThat(sendRequest(url, "GET", "/v1/stream/s7", "").body())
                    .contains("has lost the record");
              });
      assertThat(sendRequest(url, "DELETE", "/v1/stream/s7", "").statusCode()).isEqualTo(204);
    }
    assertThat(nodes)
        .noneMatch(node -> Files.exists(node.resolve("store").resolve(CorruptionMarker.FILE_NAME)));
  }

  @Test
  void copyOfARecordWithoutAnIntactCopyStopsItsSourceForARebuild() throws Exception {
    List<Path> nodes = copyCluster(ownNodes, "own");
    DirectoryFixtures.releaseLogs(nodes, "--io-threads=1");
    for (Path node : nodes.subList(0, 2)) {
      flipBit(node.resolve(RECORD_FILE), formatRecord("own", 7));
    }
    MoreFiles.deleteRecursively(nodes.get(2).resolve(DataDirectory.STORE_NAME));

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> !cluster.getFailures().isEmpty());
      KnownIssues.expectFailure(
          "A copy of a shard with an irreparable record quarantines its source's whole store",
          "fails its checksum",
          () -> assertThat(cluster.getFailures()).isEmpty());
    }
  }

  /** The backup has the first damaged record in a base, and the second in its log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recordsThatNoReplicaHasAreRepairedFromTheBackup(int nodeCount) throws IOException {
    List<Path> nodes = copyCluster(nodeCount == 1 ? singleNode : ownNodes, "own");
    String[] options = {
      "--io-threads=1",
      "--compression=false",
      "--object-store=" + directory.resolve("objects").toUri()
    };
    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, options)) {
      waitForBackup(directory.resolve("objects"));
      DirectoryFixtures.createStream(cluster.getUrls().get(0), "/v1/stream/late", "acknowledged");
      DirectoryFixtures.waitForFollowers(cluster);
    }
    for (Path node : nodes) {
      flipBit(node.resolve(RECORD_FILE), formatRecord("own", 7));
      flipBit(node.resolve(RECORD_FILE), "acknowledged");
    }

    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, options)) {
      URI url = cluster.getUrls().get(0);
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> {
                assertThat(readStreams(url)).isEqualTo(listExpectedRecords("own"));
                assertThat(sendRequest(url, "GET", "/v1/stream/late", "").body())
                    .isEqualTo("acknowledged");
              });
    }
    assertThat(nodes)
        .noneMatch(node -> Files.exists(node.resolve("store").resolve(CorruptionMarker.FILE_NAME)));
  }

  private static void waitForBackup(Path objects) {
    String url = objects.toUri().toString();
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(BackupException.class)
        .until(
            () -> {
              try (ObjectStore store = ObjectStoreUrl.parse(url).openStore()) {
                return RestorePlanner.planRestore(
                    store,
                    url,
                    previousUrl -> ObjectStoreUrl.parse(previousUrl).openStore(),
                    Long.MAX_VALUE,
                    false,
                    Runnable::run);
              }
            },
            plan -> !plan.sources().isEmpty());
  }

  @Test
  void damagedMajorityKeepsItsFilesAfterARebuild() throws Exception {
    List<Path> nodes = copyCluster(ownNodes, "own");
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      for (int i = 0; i < 2; i++) {
        cluster.stopNode(i);
        flipBit(nodes.get(i).resolve(LOG_FILE), formatRecord("own", i));
      }
      List<HashCode> expected = hashSegments(nodes.get(0));
      cluster.startNode(0);
      cluster.startNode(1);
      URI url = cluster.getUrls().get(0);
      String status = waitForLostMajority(url);
      KnownIssues.expectFailure(
          "Damage to the end of the log on each of two nodes stops shards that have two intact copies",
          "not to contain pattern",
          () -> assertThat(status).doesNotContainPattern("\"lostNodeIds\":\\[\\d"));

      RebuildFixture.runRebuild(url, "acceptDataLoss=true");
      cluster.waitUntilReady();
      assertThat(readStreams(cluster.getUrls().get(0))).isEqualTo(listExpectedRecords("own"));
      await()
          .during(Duration.ofSeconds(3))
          .untilAsserted(
              () ->
                  assertThat(hashSegments(nodes.get(0).resolve("quarantine"))).isEqualTo(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesThatOnlyDamagedLogsHoldWaitForARebuild(boolean isSecondLogErased) throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      URI url = cluster.getUrls().get(0);
      cluster.stopNode(2);
      DirectoryFixtures.createStream(url, "/v1/stream/late", "acknowledged");
      for (int i = 0; i < 2; i++) {
        cluster.stopNode(i);
        flipBit(nodes.get(i).resolve(LOG_FILE), formatRecord("own", i));
      }
      if (isSecondLogErased) {
        DataDirectory.moveLogAndStore(
            nodes.get(1), Files.createDirectory(directory.resolve("erased")));
      }
      for (int i = 0; i < 3; i++) {
        cluster.startNode(i);
      }

      waitForLostMajority(url);
      assertThat(sendRequest(url, "GET", "/readyz", "").statusCode()).isEqualTo(503);

      RebuildFixture.runRebuild(url, "acceptDataLoss=true");
      cluster.waitUntilReady();
      assertThat(readStreams(url)).isEqualTo(listExpectedRecords("own"));
      assertThat(sendRequest(url, "GET", "/v1/stream/late", "").body()).isEqualTo("acknowledged");
    }
  }

  @Test
  void writesThatADamagedLogHoldsBesideAnOldDiskWaitForARebuild() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    Path backup = copyDirectories(nodes, directory.resolve("backup")).get(1);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      URI url = cluster.getUrls().get(0);
      cluster.stopNode(2);
      DirectoryFixtures.createStream(url, "/v1/stream/late", "acknowledged");
      cluster.stopNode(0);
      cluster.stopNode(1);
      flipBit(nodes.get(0).resolve(LOG_FILE), formatRecord("own", 0));
      replacePath(backup, nodes.get(1));
      // As after the restore of a volume, only the damaged log shows the loss.
      CopyDetector.markOriginal(nodes.get(1));
      for (int i = 0; i < 3; i++) {
        cluster.startNode(i);
      }

      waitForLostNodes(url, "\"lostNodeIds\":[1]");

      RebuildFixture.runRebuild(url, "acceptDataLoss=true");
      cluster.waitUntilReady();
      assertThat(sendRequest(url, "GET", "/v1/stream/late", "").body()).isEqualTo("acknowledged");
    }
  }

  @Test
  void relocatedBackupStaysSeparateFromItsRunningOriginal() throws IOException {
    List<Path> nodes = copyCluster(singleNode, "original");
    List<Path> backup = copyCluster(nodes, "backup");
    try (EmbeddedCluster original = startNodes(nodes);
        EmbeddedCluster restored =
            EmbeddedCluster.startNodes(backup, "--join=" + original.getAddresses().get(0))) {
      sendRequest(original.getUrls().get(0), "DELETE", "/v1/stream/s0", "");

      assertThat(readStreams(restored.getUrls().get(0))).isEqualTo(listExpectedRecords("own"));
      assertThat(sendRequest(original.getUrls().get(0), "GET", "/v1/cluster", "").body())
          .contains(original.getAddresses().get(0).toString())
          .doesNotContain(NodeIdentity.readFrom(new FileDisk(backup.get(0))).clusterId());
    }
  }

  @Test
  void interruptedQuarantineIsCompleted() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    Path entry =
        Files.createDirectories(nodes.get(0).resolve("quarantine/damaged-0001.incomplete"));
    Files.move(nodes.get(0).resolve("store"), entry.resolve("store"));

    new DataDirectory(nodes.get(0)).close();

    assertThat(hashSegments(entry.resolveSibling("damaged-0001")))
        .isEqualTo(hashSegments(ownNodes.get(0)));
    assertAllRecordsAreServed(nodes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "own/crashed"})
  void damageInEveryLogDeletesNothingAndIsSalvagedCompletely(String source) throws IOException {
    List<Path> nodes = copyCluster(listNodeDirectories(originals.resolve(source), 3), "own");
    for (int i = 0; i < nodes.size(); i++) {
      Path node = nodes.get(i);
      // Each log keeps no complete shard, and every record is intact in some log.
      for (int streamIndex = i; streamIndex < 24; streamIndex += 3) {
        flipBit(node.resolve(LOG_FILE), formatRecord("own", streamIndex));
      }
      byte[] expected = Files.readAllBytes(node.resolve(LOG_FILE));

      try (NodeServer server = startNode(node)) {
        assertThat(server.isReady()).isFalse();
      }
      assertThat(node.resolve("quarantine/damaged-0001/" + LOG_FILE)).hasBinaryContent(expected);
    }

    assertAllRecordsAreRebuilt(nodes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyCopyWithATruncatedLogWaitsAndIsSalvagedFromItsStore(boolean hasEndFile)
      throws IOException {
    List<Path> nodes = copyCluster(singleNode, "own");
    Path node = nodes.get(0);
    startNode(node).close();
    truncateFile(node.resolve(LOG_FILE), formatRecord("own", 10));
    if (!hasEndFile) {
      Files.delete(node.resolve("wal.end"));
    }
    List<HashCode> expected = hashSegments(node);

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(RebuildFixture.runRebuild(cluster.getUrl(), "").state())
          .isEqualTo(RebuildReport.State.PREVIEWED);
      assertThat(sendRequest(cluster.getUrl(), "GET", "/v1/node", "").body())
          .contains("RECOVERING")
          .doesNotContain("SEALED");
      cluster.rebuild("");
      assertThat(readStreams(cluster.getUrl())).isEqualTo(listExpectedRecords("own"));
      DirectoryFixtures.createStream(cluster.getUrl(), "/v1/stream/late", "new");
    }
    assertThat(hashSegments(node.resolve("quarantine"))).isEqualTo(expected);
    assertThat(node.resolve("salvage.tmp")).doesNotExist();
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      assertThat(readStreams(cluster.getUrls().get(0))).isEqualTo(listExpectedRecords("own"));
      assertThat(sendRequest(cluster.getUrls().get(0), "GET", "/v1/stream/late", "").body())
          .isEqualTo("new");
    }
  }

  @Test
  void onlyCopyWithoutItsStoreWaitsAndIsSalvagedFromItsLog() throws IOException {
    List<Path> nodes = copyCluster(singleNode, "own");
    Path node = nodes.get(0);
    MoreFiles.deleteRecursively(node.resolve("store"));

    // The second start finds the empty store that the first one has created.
    for (int i = 0; i < 2; i++) {
      try (NodeServer server = startNode(node)) {
        assertThat(server.isReady()).isFalse();
      }
    }
    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges())
          .isNotEmpty()
          .allMatch(RebuildReport.RangeReport::lossless);
      assertThat(readStreams(cluster.getUrl())).isEqualTo(listExpectedRecords("own"));
      assertThat(sendRequest(cluster.getUrl(), "POST", "/v1/stream/s0", "more").statusCode())
          .isEqualTo(204);
    }
  }

  @Test
  void deletedStoreIsCopiedFromPeers() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    MoreFiles.deleteRecursively(nodes.get(0).resolve("store"));

    assertAllRecordsAreServed(nodes);
  }

  @Test
  void salvageReportsTheEntriesThatNoCopyHolds() throws IOException {
    List<Path> nodes =
        copyCluster(listNodeDirectories(originals.resolve("single/crashed"), 1), "own");
    MoreFiles.deleteRecursively(nodes.get(0).resolve("store"));
    for (int streamIndex = 10; streamIndex < 28; streamIndex++) {
      flipBit(nodes.get(0).resolve(LOG_FILE), formatRecord("own", streamIndex));
    }

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges())
          .noneMatch(RebuildReport.RangeReport::lossless)
          .anyMatch(range -> range.lastSeenIndex() > range.source().last().index());
      List<String> streams = readStreams(cluster.getUrl());
      assertThat(streams.subList(0, 10)).isEqualTo(listExpectedRecords("own").subList(0, 10));
      assertThat(streams.subList(10, 30)).containsOnly("404");
    }
  }

  @Test
  void salvageOfATruncatedLogWarnsOfEntriesThatItCannotCount() throws IOException {
    List<Path> nodes = copyCluster(singleNode, "truncated");
    MoreFiles.deleteRecursively(nodes.get(0).resolve("store"));
    truncateFile(nodes.get(0).resolve(LOG_FILE), formatRecord("own", 10));

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      RebuildReport report = cluster.rebuild("");
      assertThat(report.notes())
          .anyMatch(note -> note.contains("may have held writes beyond the reported indexes"));
      assertThat(report.ranges()).isNotEmpty().noneMatch(RebuildReport.RangeReport::lossless);
    }
  }

  @Test
  void salvageNamesTheStreamOfADamagedRecordAndKeepsTheOthers() throws IOException {
    List<Path> nodes = copyCluster(singleNode, "own");
    flipBit(nodes.get(0).resolve(RECORD_FILE), formatRecord("own", 7));

    RebuildFixture.markStoreCorrupt(nodes.get(0));
    // The log would restore the record.
    Files.delete(nodes.get(0).resolve(LOG_FILE));

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges())
          .flatExtracting(RebuildReport.RangeReport::damagedStreams)
          .containsExactly("s7");
      sendRequest(cluster.getUrl(), "DELETE", "/v1/stream/s7", "");
      List<String> expected = new ArrayList<>(listExpectedRecords("own"));
      expected.set(7, "404");
      assertThat(readStreams(cluster.getUrl())).isEqualTo(expected);
    }
  }

  @Test
  void damagedStoresAreRebuiltFromTheLogs() throws IOException {
    List<Path> nodes = copyCluster(ownNodes, "own");
    flipBit(nodes.get(0).resolve(RECORD_FILE), formatRecord("own", 7));
    replacePath(foreignNodes.get(1).resolve(RECORD_FILE), nodes.get(1).resolve(RECORD_FILE));
    Files.delete(nodes.get(2).resolve("store/CURRENT"));

    RebuildFixture.markStoreCorrupt(nodes.get(0));
    assertAllRecordsAreRebuilt(nodes);
  }

  @CanIgnoreReturnValue
  private static String waitForLostMajority(URI url) {
    return waitForLostNodes(url, "\"lostNodeIds\":[1,2]", "\"lostNodeIds\":[2,1]");
  }

  /** Returns the node's status. */
  @CanIgnoreReturnValue
  private static String waitForLostNodes(URI url, String... expectedFields) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> sendRequest(url, "GET", "/v1/node", "").body(),
            status -> Stream.of(expectedFields).anyMatch(status::contains));
  }

  private static NodeServer startNode(Path node) throws IOException {
    int port = NodeIdentity.readFrom(new FileDisk(node)).node().address().getPort();
    return NodeServer.start(
        ServerOptions.parse(List.of("--data-dir=" + node, "--port=" + port, "--io-threads=1")),
        RuntimeDecorator.NONE,
        failure -> {});
  }

  /** Returns a copy on reserved ports. */
  private List<Path> copyCluster(List<Path> nodes, String name) throws IOException {
    List<Path> copies = copyDirectories(nodes, directory.resolve(name));
    ReleasedData.relocateToFreePorts(copies);
    return copies;
  }

  private static EmbeddedCluster startNodes(List<Path> nodes) throws IOException {
    return EmbeddedCluster.startNodes(nodes, "--io-threads=1");
  }

  private static void assertAllRecordsAreServed(List<Path> nodes) throws IOException {
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      assertThat(readStreams(cluster.getUrls().get(0))).isEqualTo(listExpectedRecords("own"));
    }
  }

  private static void assertAllRecordsAreRebuilt(List<Path> nodes) throws IOException {
    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
      assertThat(readStreams(cluster.getUrl())).isEqualTo(listExpectedRecords("own"));
    }
  }
}
