package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.copyDirectories;
import static io.epochstream.server.node.DirectoryFixtures.replacePath;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static io.epochstream.server.node.DirectoryFixtures.writeCluster;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.replication.Membership;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.segment.SegmentSettings;
import io.epochstream.storage.segment.SegmentedStore;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Salvages a node whose quarantine holds replicas that the cluster has since abandoned. */
@Timeout(180)
class SalvageHistoryTest {
  @TempDir Path directory;
  private Path node;
  private Path earlier;

  @BeforeEach
  void writeNode() throws IOException {
    node = writeCluster(directory.resolve("cluster"), 1, "own").get(0);
    earlier = copyDirectories(List.of(node), directory.resolve("earlier")).get(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void storedStateWinsOverAnotherHistoryWithAHigherTerm(int abandonedCount) throws IOException {
    for (int i = 0; i < 3; i++) {
      appendRecords(earlier, "abandoned", i == 2 ? abandonedCount : 0);
    }
    appendRecords(node, "x", 20);
    replacePath(earlier, node.resolve("quarantine/salvaged-0001"));

    List<String> report = salvageNode();

    try (EmbeddedCluster cluster = startNode(node)) {
      assertThat(sendRequest(cluster.getUrls().get(0), "GET", "/v1/stream/s0", "").body())
          .isEqualTo("<own0>" + "x".repeat(20));
    }
    assertThat(report).anyMatch(line -> line.contains("has another history"));
  }

  @Test
  void secondSalvageOmitsTheEntriesThatTheFirstDiscarded() throws IOException {
    Path segment = Path.of("0".repeat(19) + ".wal");
    int restartOffset = (int) Files.size(node.resolve(segment));
    appendRecords(earlier, "discarded", 10);
    byte[] contents = Files.readAllBytes(earlier.resolve(segment));
    Arrays.fill(
        contents, restartOffset, Bytes.indexOf(contents, "discarded".getBytes(UTF_8)), (byte) 0);
    Files.write(node.resolve(segment), contents);
    salvageNode();
    appendRecords(node, "x", 2);

    salvageNode();

    try (EmbeddedCluster cluster = startNode(node)) {
      assertThat(sendRequest(cluster.getUrls().get(0), "GET", "/v1/stream/s0", "").body())
          .isEqualTo("<own0>xx");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedLogWithADamagedHeaderFillsAGapInTheSalvageOutput(boolean isQuarantinedBeforeUpgrade)
      throws IOException {
    replacePath(directory.resolve("cluster/crashed/node-1"), node);
    Path segment = node.resolve("0".repeat(19) + ".wal");
    DirectoryFixtures.flipBit(segment, 26);
    if (isQuarantinedBeforeUpgrade) {
      downgradeIdentityFile(node);
      new Quarantine(node).addEntry(Quarantine.Kind.DAMAGED, "damage");
    }
    salvageNode();
    DirectoryFixtures.flipBit(segment, "<own0>");

    salvageNode();

    assertFirstRecordIsServed();
  }

  /** The last block before a restart lies between two terms of each shard. */
  @Test
  void secondSalvageRetainsTheTermChangeThatTheFirstContinued() throws IOException {
    Path segment = node.resolve("0".repeat(19) + ".wal");
    int restartOffset = (int) Files.size(segment);
    appendRecords(earlier, "<new>", 3);
    Files.write(segment, Files.readAllBytes(earlier.resolve(segment.getFileName())));
    DirectoryFixtures.flipBit(segment, restartOffset - 1);
    assertThat(salvageNode()).contains("Damaged or missing ranges in the log: 1");
    DirectoryFixtures.flipBit(segment, "<new>");

    salvageNode();

    try (EmbeddedCluster cluster = startNode(node)) {
      assertThat(sendRequest(cluster.getUrls().get(0), "GET", "/v1/stream/s0", "").body())
          .isEqualTo("<own0>" + "<new>".repeat(3));
    }
  }

  /** Release 0.2.0 discarded each segment with a damaged header, and kept no copy of its output. */
  @Test
  void segmentThatAnEarlierReleaseDiscardedFillsNoGap() throws IOException {
    replacePath(directory.resolve("cluster/crashed/node-1"), node);
    Path segment = node.resolve("0".repeat(19) + ".wal");
    DirectoryFixtures.flipBit(segment, 26);
    salvageNode();
    downgradeIdentityFile(node.resolve("quarantine/salvaged-0001"));
    MoreFiles.deleteRecursively(node.resolve("quarantine/salvaged-0001/output-log"));
    DirectoryFixtures.flipBit(segment, "<own0>");

    assertThat(salvageNode()).anyMatch(line -> line.contains("may have continued without"));
  }

  /** Sets the format version that release 0.2.0 wrote. */
  private static void downgradeIdentityFile(Path path) throws IOException {
    Path file = path.resolve(NodeIdentity.FILE_NAME);
    Files.writeString(
        file,
        Files.readString(file).replaceFirst("\"formatVersion\" : \\d+", "\"formatVersion\" : 3"));
  }

  /** Only the damaged store has the term of the discarded records. */
  @Test
  void secondSalvageOmitsTheStoredStateThatTheFirstDiscarded() throws IOException {
    List<Path> nodes = writeCluster(directory.resolve("replicated"), 3, "own");
    List<Path> copies = copyDirectories(nodes, directory.resolve("copies"));
    appendRecords(copies, "discarded", 30);
    for (int i = 0; i < nodes.size(); i++) {
      Path store = nodes.get(i).resolve("store");
      replacePath(copies.get(i).resolve("store"), store);
      for (Path file : MoreFiles.listFiles(store)) {
        if (file.toString().endsWith(".chunks")) {
          Files.delete(file);
        }
      }
      salvageNode(nodes.get(i), /* keepsDamagedShards= */ false);
    }
    appendRecords(nodes, "x", 2);

    for (Path path : nodes) {
      salvageNode(path, /* keepsDamagedShards= */ true);
    }

    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(nodes, "--io-threads=1")) {
      assertThat(sendRequest(cluster.getUrls().get(0), "GET", "/v1/stream/s0", "").body())
          .isEqualTo("<own0>xx");
    }
  }

  /** The current log has a later term after a gap, and the current store has no state. */
  @Test
  void secondSalvageOmitsADiscardedStateDespiteAGap() throws IOException {
    List<Path> nodes = writeCluster(directory.resolve("replicated"), 3, "own");
    List<Path> copies = copyDirectories(nodes, directory.resolve("copies"));
    appendRecords(copies, "discarded", 30);
    for (int i = 0; i < nodes.size(); i++) {
      Path store = nodes.get(i).resolve("store");
      replacePath(copies.get(i).resolve("store"), store);
      for (Path file : MoreFiles.listFiles(store)) {
        if (file.toString().endsWith(".chunks")) {
          Files.delete(file);
        }
      }
      salvageNode(nodes.get(i), /* keepsDamagedShards= */ false);
    }
    Path target = nodes.get(0);
    Path salvaged = copyDirectories(List.of(target), directory.resolve("salvaged")).get(0);
    Path segment = target.resolve("0".repeat(19) + ".wal");
    int restartOffset = (int) Files.size(segment);
    appendRecords(nodes, "continued", 5);
    replacePath(salvaged.resolve("store"), target.resolve("store"));
    byte[] contents = Files.readAllBytes(segment);
    Arrays.fill(
        contents, restartOffset, Bytes.indexOf(contents, "continued".getBytes(UTF_8)), (byte) 0);
    Files.write(segment, contents);

    List<String> report = salvageNode(target, /* keepsDamagedShards= */ true);

    assertThat(report).noneMatch(line -> line.startsWith("Stream \"s0\" has lost records"));
  }

  @Test
  void salvageBetweenTwoRelocationsLeavesAcceptedStamps() throws IOException {
    relocateNode(1);
    salvageNode();
    relocateNode(LoopbackPorts.reserveFreePort());

    assertFirstRecordIsServed();
    assertThat(salvageNode()).anyMatch(line -> line.startsWith("Shard 1 is intact"));
  }

  /** A salvage by release 0.2.0 left {@code previousStamp} unchanged. */
  @Test
  void restoreAcceptsAStalePreviousStamp() throws IOException {
    relocateNode(1);
    FileDisk disk = new FileDisk(node);
    NodeIdentity identity = requireNonNull(NodeIdentity.readFrom(disk));
    salvageNode();
    identity.writeTo(disk);

    ReleasedData.restoreAtFreePorts(List.of(node), RestorePlan.Kind.MOVE).close();

    assertFirstRecordIsServed();
  }

  @Test
  void secondRelocationKeepsThePreviousStampOfUnchangedFiles() throws IOException {
    relocateNode(1);
    relocateNode(LoopbackPorts.reserveFreePort());

    assertFirstRecordIsServed();
  }

  /** A start replaces the store's stamp before it finds the damage in the log. */
  @Test
  void quarantineEntryWithTwoStampsIsReadAfterARelocation() throws IOException {
    relocateNode(1);
    try (DataDirectory data = new DataDirectory(node)) {
      Path store = node.resolve("store");
      SegmentedStore.open(
              RocksDbStore.open(store, RocksDbStore.Settings.DEFAULT),
              new FileDisk(store),
              data.readIdentity().toStorageOwner(),
              SegmentSettings.DEFAULT)
          .close();
      data.getQuarantine().addEntry(Quarantine.Kind.DAMAGED, "damage");
    }
    relocateNode(LoopbackPorts.reserveFreePort());

    salvageNode();

    assertFirstRecordIsServed();
  }

  @Test
  void reportNamesTheLostEntriesOfANewerLog() throws IOException {
    salvageNode();
    Path segment = node.resolve("0".repeat(19) + ".wal");
    appendRecords(node, "continued", 5);
    byte[] contents = Files.readAllBytes(segment);
    Arrays.fill(contents, 28, Bytes.indexOf(contents, "continued".getBytes(UTF_8)), (byte) 0);
    // Removes the markers of the graceful stop, which follow the last record.
    int lastRecordOffset = new String(contents, ISO_8859_1).lastIndexOf("continued");
    Files.write(segment, Arrays.copyOf(contents, lastRecordOffset));
    MoreFiles.deleteRecursively(node.resolve("store"));

    assertThat(salvageNode()).anyMatch(line -> line.contains("; the entries through"));
  }

  private void assertFirstRecordIsServed() throws IOException {
    try (EmbeddedCluster cluster = startNode(node)) {
      assertThat(sendRequest(cluster.getUrls().get(0), "GET", "/v1/stream/s0", "").body())
          .isEqualTo("<own0>");
    }
  }

  private void relocateNode(int port) throws IOException {
    HostAndPort address =
        requireNonNull(NodeIdentity.readFrom(new FileDisk(node))).node().address();
    ReleasedRelocation.relocateDirectory(
        node, Map.of(address, HostAndPort.fromParts("127.0.0.1", port)));
  }

  @Test
  void shardThatHasMovedIsLeftOut() throws IOException {
    replacePath(earlier, node.resolve("quarantine/salvaged-0001"));
    FileDisk disk = new FileDisk(node);
    WriteAheadLog.listFileNames(disk).forEach(disk::deleteFile);
    MoreFiles.deleteRecursively(node.resolve("store"));
    ClusterMap map = ClusterMapFile.readMap(disk);
    ShardDescriptor shard = requireNonNull(map.findShard(1));
    List<MetadataRecord> records = new ArrayList<>(map.listRecords());
    records.set(
        records.indexOf(shard),
        new ShardDescriptor(
            shard.version().createSuccessor(100),
            shard.id(),
            shard.startHash(),
            shard.endHash(),
            shard.rangeIndex(),
            new Membership(List.of(2), List.of())));
    NodeIdentity identity = requireNonNull(NodeIdentity.readFrom(disk));
    identity.initializeDisk(disk, records);

    List<String> report = salvageNode();

    try (ScannedLog log = DirectorySalvage.scanLog(identity, node)) {
      assertThat(log.getGroupIds()).contains(0, 2).doesNotContain(1);
    }
    assertThat(report).anyMatch(line -> line.startsWith("Shard 1 has moved"));
  }

  private static void appendRecords(Path path, String text, int recordCount) throws IOException {
    appendRecords(List.of(path), text, recordCount);
  }

  private static void appendRecords(List<Path> paths, String text, int recordCount)
      throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.startNodes(paths, "--io-threads=1")) {
      for (int i = 0; i < recordCount; i++) {
        assertThat(
                sendRequest(cluster.getUrls().get(0), "POST", "/v1/stream/s0", text).statusCode())
            .isEqualTo(204);
      }
    }
  }

  private static EmbeddedCluster startNode(Path path) throws IOException {
    return EmbeddedCluster.startNodes(List.of(path), "--io-threads=1");
  }

  private List<String> salvageNode() throws IOException {
    return salvageNode(node, /* keepsDamagedShards= */ false);
  }

  private static List<String> salvageNode(Path path, boolean keepsDamagedShards)
      throws IOException {
    List<String> report = new ArrayList<>();
    DirectorySalvage.salvageDirectory(
        new DirectorySalvage.Request(
            path, List.of(), keepsDamagedShards, /* installsResult= */ true),
        report::add);
    return report;
  }
}
