package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.copyDirectories;
import static io.epochstream.server.node.DirectoryFixtures.flipBit;
import static io.epochstream.server.node.DirectoryFixtures.formatRecord;
import static io.epochstream.server.node.DirectoryFixtures.listExpectedRecords;
import static io.epochstream.server.node.DirectoryFixtures.readStreams;
import static io.epochstream.server.node.DirectoryFixtures.replacePath;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static io.epochstream.server.node.DirectoryFixtures.writeCluster;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.protocol.StreamHash;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.wal.WriteAheadLog;
import io.epochstream.testsupport.KnownIssues;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds real nodes from their damaged files, after splits and earlier damage. */
@Timeout(180)
class SalvageTest {
  private static final String RECORD_FILE = "store/0000000000.chunks";
  private static final List<String> EXPECTED_RECORDS = listExpectedRecords("own");
  private static final String RECOVERED_RELEASE = "0.3.0-recovered";
  private static final int RECOVERED_STREAM_COUNT = 12;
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
  void laterFilesWinOverAnEarlierQuarantineEntry() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path node = nodes.get(0);
    Path earlier = copyDirectories(nodes, directory.resolve("earlier")).get(0);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      createLateStream(cluster.getUrls().get(0));
    }
    replacePath(earlier, node.resolve("quarantine/damaged-0001"));

    RebuildFixture.markStoreCorrupt(node);
    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
      assertLateStreamIsServed(cluster.getUrl());
    }
  }

  @Test
  void emptyEntryOfASecondDamageHidesNoEarlierEntry() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Quarantine quarantine = new Quarantine(nodes.get(0));
    quarantine.addEntry(Quarantine.Kind.DAMAGED, "first damage");
    quarantine.addEntry(Quarantine.Kind.DAMAGED, "second damage");

    assertAllRecordsAreRebuilt(nodes);
  }

  @Test
  void installationThatAnEarlierReleaseBeganIsCompleted() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path node = nodes.get(0);
    Path output = Files.createDirectories(node.resolve("salvage.installing/store"));
    Files.move(node.resolve(RECORD_FILE), output.resolve("0000000000.chunks"));

    try (EmbeddedCluster cluster = startNodes(nodes)) {
      assertThat(readStreams(cluster.getUrls().get(0))).isEqualTo(EXPECTED_RECORDS);
    }
  }

  /** The shards have not continued since the other files, so the replaced ones extend them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatAnEarlierSalvageReplacedSupplyTheLaterRecords(boolean hasOtherFiles)
      throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path node = nodes.get(0);
    Path earlier = copyDirectories(nodes, directory.resolve("earlier")).get(0);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      createLateStream(cluster.getUrls().get(0));
    }
    new Quarantine(node).addEntry(Quarantine.Kind.SALVAGED, "replaced");
    if (hasOtherFiles) {
      replacePath(earlier, node.resolve("quarantine/damaged-0002"));
    }

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
      assertLateStreamIsServed(cluster.getUrl());
    }
  }

  /** The replaced files have a discarded history, whose log is longer. */
  @Test
  void replacedFilesYieldToTheHistoryThatContinued() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    // The first start replaces the stamps from before the relocation.
    startNodes(nodes).close();
    Path node = nodes.get(0);
    Path earlier = copyDirectories(nodes, directory.resolve("earlier")).get(0);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      for (int i = 0; i < 20; i++) {
        DirectoryFixtures.createStream(cluster.getUrls().get(0), "/v1/stream/discarded" + i, "x");
      }
    }
    new Quarantine(node).addEntry(Quarantine.Kind.SALVAGED, "replaced");
    DataDirectory.moveLogAndStore(earlier, node);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      createLateStream(cluster.getUrls().get(0));
    }
    RebuildFixture.markStoreCorrupt(node);

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
      assertLateStreamIsServed(cluster.getUrl());
      assertThat(listStreamEnds(cluster.getUrl())).noneMatch(line -> line.startsWith("discarded"));
    }
  }

  /** The only log has a gap before the state of the only store. */
  @Test
  void replacedStoreContinuesWithTheCurrentLog() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path node = nodes.get(0);
    Path earlier = copyDirectories(nodes, directory.resolve("earlier")).get(0);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      createLateStream(cluster.getUrls().get(0));
    }
    deleteLog(earlier);
    replacePath(earlier, node.resolve("quarantine/salvaged-0001"));
    flipBit(node.resolve("0000000000000000000.wal"), formatRecord("own", 7));
    MoreFiles.deleteRecursively(node.resolve("store"));

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
      assertLateStreamIsServed(cluster.getUrl());
    }
  }

  @Test
  void entryOfAnotherNodeIsNamedAndIgnored() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path foreign = nodes.get(0).resolve("quarantine/damaged-0001");
    replacePath(threeNodes.get(0), foreign);
    Files.delete(foreign.resolve(NodeIdentity.FILE_NAME));
    RebuildFixture.markStoreCorrupt(nodes.get(0));

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").notes())
          .anyMatch(note -> note.contains("damaged-0001 is ignored"));
      assertThat(readStreams(cluster.getUrl())).isEqualTo(EXPECTED_RECORDS);
    }
  }

  @Test
  void entryFromBeforeARelocationIsRead() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    new Quarantine(nodes.get(0)).addEntry(Quarantine.Kind.DAMAGED, "damage");
    ReleasedData.relocateToFreePorts(nodes);

    assertAllRecordsAreRebuilt(nodes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void quarantinedFilesOfEachReleaseAreSalvaged(String release) throws IOException {
    List<String> expected;
    try (EmbeddedCluster cluster =
        ReleasedData.startCluster(release, directory.resolve("intact"))) {
      expected = listStreamEnds(cluster.getUrls().get(0));
    }
    List<Path> nodes = ReleasedData.extractArchive(release, directory.resolve("damaged"));
    ReleasedData.relocateToFreePorts(nodes);
    for (Path node : nodes) {
      RebuildFixture.markStoreCorrupt(node);
    }

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges())
          .isNotEmpty()
          .allMatch(range -> range.source().kind() == Rebuild.SourceKind.SALVAGE);
      assertThat(listStreamEnds(cluster.getUrl())).isNotEmpty().containsAll(expected);
    }
  }

  @Test
  void directoriesAfterAForcedRecoveryAndASalvageAreServed() throws IOException {
    try (EmbeddedCluster cluster = ReleasedData.startCluster(RECOVERED_RELEASE, directory)) {
      assertRecoveredStreamsAreServed(cluster.getUrls().get(0));
    }
  }

  @Test
  void directoriesAfterAForcedRecoveryAndASalvageAreRebuilt() throws IOException {
    List<Path> nodes = ReleasedData.extractArchive(RECOVERED_RELEASE, directory);
    ReleasedData.relocateToFreePorts(nodes);
    for (Path node : nodes) {
      RebuildFixture.markStoreCorrupt(node);
    }

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
      assertRecoveredStreamsAreServed(cluster.getUrl());
    }
  }

  private static void assertRecoveredStreamsAreServed(URI url) {
    assertThat(readStreams(url).subList(0, RECOVERED_STREAM_COUNT))
        .containsOnly("[\"founded\",\"forced\",\"salvaged\"]");
  }

  private static List<String> listStreamEnds(URI url) throws IOException {
    return new ObjectMapper()
        .readTree(sendRequest(url, "GET", "/v1/streams?limit=1000", "").body())
        .path("streams")
        .valueStream()
        .map(
            stream ->
                stream.required("stream").asText() + " " + stream.required("nextOffset").asText())
        .toList();
  }

  /** The second damage is in one record, and the first rebuild's files are intact otherwise. */
  @Test
  void damagedRecordDoesNotReturnAShardToTheFilesOfAnEarlierRebuild() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    RebuildFixture.markStoreCorrupt(nodes.get(0));
    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
    }
    try (EmbeddedCluster cluster = startNodes(nodes, "--compression=false")) {
      createLateStreams(cluster.getUrls().get(0));
    }
    flipRecord(nodes.get(0), formatRecord("late", 7));
    RebuildFixture.markStoreCorrupt(nodes.get(0));

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges())
          .flatExtracting(RebuildReport.RangeReport::damagedStreams)
          .containsExactly("late7");

      assertLateStreamsAreServed(cluster.getUrl(), 7);
    }
  }

  /** Node 2 is lost, and node 3 has missed the late streams. */
  @Test
  void previewNamesTheDamagedStreamOfARunningReplica() throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    try (EmbeddedCluster cluster = startNodes(nodes, "--compression=false")) {
      cluster.stopNode(2);
      createLateStreams(cluster.getUrls().get(0));
    }
    flipRecord(nodes.get(0), formatRecord("late", 7));

    try (RebuildFixture cluster = new RebuildFixture(List.of(nodes.get(0), nodes.get(2)))) {
      assertThat(RebuildFixture.runRebuild(cluster.getUrl(), "lostNodes=2").ranges())
          .filteredOn(range -> !range.lossless())
          .flatExtracting(RebuildReport.RangeReport::damagedStreams)
          .containsExactly("late7");
    }
  }

  @Test
  void reportCountsTheDamagedStreamsThatItDoesNotName() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    writeManyDamagedStreams(nodes);
    deleteLog(nodes.get(0));

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertUnlistedStreamsAreCounted(cluster.rebuild(""));
    }
  }

  @Test
  void previewCountsTheDamagedStreamsOfARunningReplica() throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    writeManyDamagedStreams(nodes);

    try (RebuildFixture cluster = new RebuildFixture(nodes.subList(0, 1))) {
      assertUnlistedStreamsAreCounted(
          RebuildFixture.runRebuild(cluster.getUrl(), "lostNodes=2,3&withoutMajority=true"));
    }
  }

  private static void writeManyDamagedStreams(List<Path> nodes) throws IOException {
    List<String> names =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "many" + i)
            .filter(name -> StreamHash.hashName(name) < StreamHash.END / 16)
            .limit(NodeSurvey.MAX_LISTED_STREAMS + 3)
            .toList();
    try (EmbeddedCluster cluster = startNodes(nodes, "--compression=false")) {
      for (String name : names) {
        DirectoryFixtures.createStream(cluster.getUrls().get(0), "/v1/stream/" + name, "lost");
      }
      DirectoryFixtures.waitForFollowers(cluster);
    }
    for (Path file : MoreFiles.listFiles(nodes.get(0).resolve("store"))) {
      if (file.toString().endsWith(".chunks")) {
        Files.writeString(
            file, Files.readString(file, ISO_8859_1).replace("lost", "LOST"), ISO_8859_1);
      }
    }
  }

  private static void assertUnlistedStreamsAreCounted(RebuildReport report) {
    assertThat(report.ranges().get(0).damagedStreams()).hasSize(NodeSurvey.MAX_LISTED_STREAMS);
    assertThat(report.notes()).anyMatch(note -> note.contains("3 more streams of shard 1"));
  }

  /** Node 3 is lost. Each other record is damaged on one survivor, and s7 perhaps on both. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedSurvivorsRepairEachOther(boolean hasCommonDamage) throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    DirectoryFixtures.releaseLogs(nodes, "--io-threads=1");
    for (int index = 0; index < DirectoryFixtures.STREAM_COUNT; index++) {
      flipRecord(nodes.get(index % 2), formatRecord("own", index));
    }
    List<String> expected = new ArrayList<>(EXPECTED_RECORDS);
    if (hasCommonDamage) {
      flipRecord(nodes.get(0), formatRecord("own", 7));
      expected.set(7, "409");
    }
    List<Path> survivors = nodes.subList(0, 2);

    if (hasCommonDamage) {
      // Each survivor may stop once, and then quarantines its store.
      for (int start = 0; start < survivors.size(); start++) {
        try (RebuildFixture cluster = new RebuildFixture(survivors)) {
          var unused = cluster.tryRebuild("lostNodes=3");
        }
      }
    }
    try (RebuildFixture cluster = new RebuildFixture(survivors)) {
      assertThat(RebuildFixture.runRebuild(cluster.getUrl(), "lostNodes=3").ranges())
          .flatExtracting(RebuildReport.RangeReport::damagedStreams)
          .isSubsetOf(hasCommonDamage ? List.of("s7") : List.of());
      cluster.rebuild("lostNodes=3");
      assertThat(readStreams(cluster.getUrl())).isEqualTo(expected);
    }
  }

  @Test
  void damagedSurvivorsRepairEachOthersTrimmedStreams() throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    try (EmbeddedCluster cluster =
        EmbeddedCluster.startNodes(nodes, "--io-threads=1", "--compression=false")) {
      for (int index = 0; index < 2; index++) {
        DirectoryFixtures.createTrimmedStream(
            cluster.getUrls().get(0), "trimmed" + index, formatRecord("retained", index));
      }
      DirectoryFixtures.waitForFollowers(cluster);
    }
    DirectoryFixtures.releaseLogs(nodes, "--io-threads=1");
    for (int index = 0; index < 2; index++) {
      flipRecord(nodes.get(index), formatRecord("retained", index));
    }

    try (RebuildFixture cluster = new RebuildFixture(nodes.subList(0, 2))) {
      assertThat(cluster.rebuild("lostNodes=3").ranges())
          .flatExtracting(RebuildReport.RangeReport::damagedStreams)
          .isEmpty();
      for (int index = 0; index < 2; index++) {
        assertThat(sendRequest(cluster.getUrl(), "GET", "/v1/stream/trimmed" + index, "").body())
            .startsWith(formatRecord("retained", index));
      }
    }
  }

  /** The later store has the late stream, and has lost all records that the earlier one has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierStateReplacesOneWithMoreDamagedStreamsUnlessThatIsKept(boolean keepsDamagedShards)
      throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path node = nodes.get(0);
    Path earlier = copyDirectories(nodes, directory.resolve("earlier")).get(0);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      createLateStream(cluster.getUrls().get(0));
    }
    deleteLog(earlier);
    replacePath(earlier, node.resolve("quarantine/damaged-0001"));
    for (int index = 0; index < DirectoryFixtures.STREAM_COUNT; index++) {
      flipRecord(node, formatRecord("own", index));
    }
    deleteLog(node);

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      RebuildReport report = cluster.rebuild("keepDamagedShards=" + keepsDamagedShards);

      assertThat(report.notes().stream().anyMatch(note -> note.contains("--keep-damaged-shards")))
          .isEqualTo(!keepsDamagedShards);
      assertThat(sendRequest(cluster.getUrl(), "GET", "/v1/stream/late", "").statusCode())
          .isEqualTo(keepsDamagedShards ? 200 : 404);
      assertThat(readStreams(cluster.getUrl()))
          .isEqualTo(
              keepsDamagedShards
                  ? Collections.nCopies(DirectoryFixtures.STREAM_COUNT, "409")
                  : EXPECTED_RECORDS);
    }
  }

  @Test
  void mapFromBeforeARebuildIsCompletedFromItsCopy() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path mapFile = nodes.get(0).resolve(ClusterMapFile.FILE_NAME);
    startNodes(nodes).close();
    byte[] oldMap = Files.readAllBytes(mapFile);
    flipBit(nodes.get(0).resolve("0000000000000000000.wal"), formatRecord("own", 7));
    assertAllRecordsAreRebuilt(nodes);

    Files.write(mapFile, oldMap);

    assertAllRecordsAreRebuilt(nodes);
  }

  /** The rebuilt shards serve, but the map also lists the shards that they have replaced. */
  @Test
  void rebuildRemovesTheReplacedShardsOfAMapWithoutItsCopy() throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path mapFile = nodes.get(0).resolve(ClusterMapFile.FILE_NAME);
    startNodes(nodes).close();
    byte[] oldMap = Files.readAllBytes(mapFile);
    flipBit(nodes.get(0).resolve("0000000000000000000.wal"), formatRecord("own", 7));
    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges()).isNotEmpty();
      createLateStreams(cluster.getUrl());
    }
    Files.write(mapFile, oldMap);
    Files.delete(nodes.get(0).resolve("cluster.map.copy"));

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges()).isNotEmpty().allMatch(range -> range.lossless());

      assertThat(cluster.getFailures()).isEmpty();
      assertThat(readStreams(cluster.getUrl())).isEqualTo(EXPECTED_RECORDS);
      assertLateStreamsAreServed(cluster.getUrl(), -1);
    }
  }

  /** The log has lost an early entry, so only a stored state can recover the early streams. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void damagedTableFileOfTheIndexCostsNoStream(boolean isNewest) throws Exception {

    List<Path> nodes = writeCluster(directory, 1, "own");
    Path node = nodes.get(0);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      createLateStreams(cluster.getUrls().get(0));
    }
    flipBit(node.resolve("0000000000000000000.wal"), formatRecord("own", 7));
    List<Path> tables =
        MoreFiles.listFiles(node.resolve("store")).stream()
            .filter(file -> file.toString().endsWith(".sst"))
            .sorted()
            .toList();
    String events = Files.readString(node.resolve("store/LOG"));
    assumeThat(events.substring(events.lastIndexOf("flush_started")))
        .as("a compaction has merged the last flush")
        .doesNotContain("compaction_finished");
    Path table = tables.get(isNewest ? tables.size() - 1 : 0);
    flipBit(table, (int) Files.size(table) - 1);

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");

      List<String> streams = readStreams(cluster.getUrl());
      if (isNewest) {
        assertThat(streams).isEqualTo(EXPECTED_RECORDS);
        assertLateStreamsAreServed(cluster.getUrl(), -1);
      } else {
        KnownIssues.expectFailure(
            "A rebuild recovers no stream from a store whose index has a damaged old table file",
            "404",
            () -> assertThat(streams).isEqualTo(EXPECTED_RECORDS));
      }
    }
  }

  /** With {@code hasCopy} false, the directory is as release 0.4.0 leaves it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void mapFromBeforeARebuildStopsNoLaterRebuild(boolean hasCopy) throws IOException {
    List<Path> nodes = copyCluster(singleNode);
    Path node = nodes.get(0);
    startNodes(nodes).close();
    byte[] oldMap = Files.readAllBytes(node.resolve(ClusterMapFile.FILE_NAME));
    flipBit(node.resolve("0000000000000000000.wal"), formatRecord("own", 7));
    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges()).isNotEmpty();
      createLateStreams(cluster.getUrl());
    }
    MoreFiles.deleteRecursively(node.resolve("quarantine"));
    flipBit(node.resolve("0000000000000000000.wal"), formatRecord("late", 7));
    Files.write(node.resolve(ClusterMapFile.FILE_NAME), oldMap);
    if (!hasCopy) {
      Files.deleteIfExists(node.resolve("cluster.map.copy"));
    }

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      assertThat(cluster.rebuild("").ranges()).isNotEmpty();

      assertThat(cluster.getFailures()).isEmpty();
      assertThat(readStreams(cluster.getUrl())).isEqualTo(EXPECTED_RECORDS);
      assertLateStreamsAreServed(cluster.getUrl(), -1);
    }
  }

  private static void createLateStreams(URI url) {
    for (int i = 0; i < DirectoryFixtures.STREAM_COUNT; i++) {
      DirectoryFixtures.createStream(url, "/v1/stream/late" + i, formatRecord("late", i));
    }
  }

  private static void assertLateStreamsAreServed(URI url, int damagedIndex) {
    for (int i = 0; i < DirectoryFixtures.STREAM_COUNT; i++) {
      assertThat(sendRequest(url, "GET", "/v1/stream/late" + i, "").body())
          .contains(i == damagedIndex ? "has lost the record" : formatRecord("late", i));
    }
  }

  /** Flips a bit of {@code record} in the record file that has it. */
  private static void flipRecord(Path node, String record) throws IOException {
    for (Path file : MoreFiles.listFiles(node.resolve("store"))) {
      if (file.toString().endsWith(".chunks")
          && Files.readString(file, ISO_8859_1).contains(record)) {
        flipBit(file, record);
      }
    }
  }

  /**
   * Only the damaged stores have the second record of s7, and only the lagging replica the first.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterStateGetsItsLostRecordFromAnEarlierReplica(boolean keepsDamagedShards)
      throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      cluster.stopNode(2);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  sendRequest(cluster.getUrls().get(0), "POST", "/v1/stream/s7", "late")
                          .statusCode()
                      == 204);
    }
    for (Path node : nodes.subList(0, 2)) {
      flipBit(node.resolve(RECORD_FILE), formatRecord("own", 7));
      deleteLog(node);
    }

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("keepDamagedShards=" + keepsDamagedShards);
      assertThat(readStreams(cluster.getUrl()).get(7)).isEqualTo(formatRecord("own", 7) + "late");
    }
  }

  /** Node 3 has the early records in the parents of the shards that have lost them. */
  @Test
  void childGetsItsLostRecordsFromAReplicaFromBeforeItsSplit() throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    startNodes(nodes).close();
    Path earlier = copyDirectories(nodes, directory.resolve("earlier")).get(2);
    try (EmbeddedCluster cluster = startNodes(nodes, "--shards-per-node=6")) {
      waitForShards(cluster.getUrls().get(0), 18);
      createLateStreams(cluster.getUrls().get(0));
    }
    replacePath(earlier, nodes.get(2));
    for (Path node : nodes.subList(0, 2)) {
      for (int i = 0; i < DirectoryFixtures.STREAM_COUNT; i++) {
        flipBit(node.resolve(RECORD_FILE), formatRecord("own", i));
      }
      deleteLog(node);
    }

    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");

      assertThat(readStreams(cluster.getUrl())).isEqualTo(EXPECTED_RECORDS);
      assertLateStreamsAreServed(cluster.getUrl(), -1);
    }
  }

  @Test
  void lostRecordIsRefusedAndCopiedWithoutStoppingANode() throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    for (Path node : nodes.subList(0, 2)) {
      flipBit(node.resolve(RECORD_FILE), formatRecord("own", 7));
      deleteLog(node);
    }
    eraseNode(nodes.get(2));
    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
    }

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
      }
      startAllNodes(cluster);
      RebuildFixture.runRebuild(url, "acceptDataLoss=true");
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
      }
      startAllNodes(cluster);
      RebuildFixture.runRebuild(url, "acceptDataLoss=true");
      waitUntilReady(url);
      assertLateStreamIsServed(url);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWithoutASourceIsReportedAsEmpty(boolean isErased) throws IOException {
    List<Path> nodes = copyCluster(threeNodes);
    try (EmbeddedCluster cluster = startNodes(nodes)) {
      URI url = cluster.getUrls().get(0);
      for (int i = 0; i < 3; i++) {
        cluster.stopNode(i);
        eraseNode(nodes.get(i));
        if (!isErased) {
          new Quarantine(nodes.get(i)).addEntry(Quarantine.Kind.DAMAGED, "damage");
        }
      }
      startAllNodes(cluster);

      assertThat(RebuildFixture.runRebuild(url, "").ranges())
          .hasSize(6)
          .allMatch(range -> range.source().kind() == Rebuild.SourceKind.NONE && !range.lossless());
      assertThat(isReady(url)).isFalse();
    }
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

  private static void assertAllRecordsAreRebuilt(List<Path> nodes) throws IOException {
    try (RebuildFixture cluster = new RebuildFixture(nodes)) {
      cluster.rebuild("");
      assertThat(readStreams(cluster.getUrl())).isEqualTo(EXPECTED_RECORDS);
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
