package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.shard.state.ShardCounters.Counter;
import io.epochstream.storage.Table;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Decodes every file and object of an otherwise idle cluster, and searches it for removed records.
 */
class ErasureTest {
  private static final Duration DEADLINE = Duration.ofMinutes(2);
  private static final Duration RETENTION = Duration.ofSeconds(40);
  private static final BackupSettings SETTINGS =
      new BackupSettings(
          BackupSettings.DEFAULTS.uploadInterval(), 1 << 20, 64 << 20, RETENTION, DEADLINE);
  private static final String ZSTD_MAGIC = "(\u00b5/\u00fd";

  private TieringFixture fixture;
  private SimulatedCluster cluster;
  private final List<String> removedRecords = new ArrayList<>();

  enum Mode {
    DISKS_ONLY,
    BACKUP,
    TIERING
  }

  static Stream<Arguments> listCases() {
    // The removals fall at different times between two passes.
    return Arrays.stream(Mode.values())
        .flatMap(mode -> Stream.of(0, 31, 47, 70).map(seconds -> Arguments.of(mode, seconds)));
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void removedRecordsLeaveEveryFileAndObject(Mode mode, int idleSeconds) {
    fixture =
        new TieringFixture(SETTINGS, mode == Mode.TIERING ? TieringFixture.OFFLOAD_AFTER : null);
    cluster = fixture.cluster;
    if (mode == Mode.DISKS_ONLY) {
      cluster.objectStores.disableBackup(SETTINGS);
    }
    writeStreams();
    cluster.runFor(Duration.ofSeconds(10 + idleSeconds));
    removeRecords();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(removedRecords).hasSize(627).isSubsetOf(findRecords(decodeAll(), removedRecords));

    cluster.runFor(DEADLINE.minusSeconds(3));
    assertThat(findRecords(decodeNodes(), removedRecords)).isEmpty();
    cluster.runFor(RETENTION);

    assertThat(findRecords(decodeAll(), removedRecords)).isEmpty();
    fixture.restartNodes();
    IntStream.range(0, 20).forEach(index -> fixture.assertRecords("kept" + index, 0));
    fixture.assertRecords("small", 7);
    fixture.assertRecords("large", 600);
    fixture.assertRecords("rollback", 0);
  }

  /** Sweeps are 3.75 s apart, so no term has three of those that pause. */
  @Test
  void archivedRecordsLeaveTheStoreThroughShortTerms() {
    Duration offloadAfter = Duration.ofSeconds(16);
    fixture = new TieringFixture(SETTINGS, offloadAfter);
    cluster = fixture.cluster;
    writeStreams();
    cluster.runFor(offloadAfter.multipliedBy(2));
    assertThat(fixture.sumCounter(Counter.ARCHIVED_NAMES)).isEqualTo(22);
    fixture.restartNodes();
    fixture.sendRequest(new Command.Delete("deleted", 0), Response.Done.class);

    long endMs = cluster.getWallClockMs() + DEADLINE.plus(RETENTION).toMillis();
    while (cluster.getWallClockMs() < endMs) {
      cluster.nodes.stream()
          .filter(node -> node.findStatus(1).orElseThrow().role() == GroupStatus.Role.LEADER)
          .toList()
          .forEach(leader -> ClusterFixture.setIsolated(cluster, leader, true));
      cluster.runFor(Duration.ofSeconds(2));
      cluster.nodes.forEach(node -> ClusterFixture.setIsolated(cluster, node, false));
      cluster.runFor(Duration.ofSeconds(3));
    }

    assertThat(findRecords(decodeAll(), fixture.getWrittenRecords("deleted"))).isEmpty();
    IntStream.range(0, 20).forEach(index -> fixture.assertRecords("kept" + index, 0));
  }

  @Test
  void failingCollectorIsCountedEveryMinute() {
    fixture = new TieringFixture(BackupSettings.DEFAULTS, null);
    cluster = fixture.cluster;
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(fixture.sumCounter(Counter.OBJECT_UPLOAD_FAILURES)).isZero();

    cluster.objectStores.setConditions(1, 1_000_000);
    cluster.runFor(Duration.ofMinutes(15));

    assertThat(fixture.sumCounter(Counter.OBJECT_UPLOAD_FAILURES)).isBetween(5L, 30L);
  }

  static List<PlantedBug> listBugs() {
    return List.of(
        omitCall("shard.state.ShardContext", "eraseTrimmedRecords", "forEach"),
        omitCall("shard.store.ReclaimPass", "reclaimGarbage", "tryEraseRollbacks"),
        omitCall("storage.segment.SegmentedStore", "eraseDeletedRows", "markSegmentsForErasure"),
        omitCall("replication.ReplicationService", "expireLog", "expireLog"),
        omitCall("storage.wal.WriteAheadLog", "createBlock", "discardFilesBefore"));
  }

  private static PlantedBug omitCall(String className, String methodName, String calledName) {
    return new PlantedBug(
        methodName + " omits " + calledName,
        className,
        methodName,
        PlantedBug.removeCalls(calledName));
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void searchFindsTheRecordsThatAnOmittedStepLeaves(PlantedBug bug) throws Exception {
    bug.runPlanted(
        () ->
            assertThatThrownBy(() -> removedRecordsLeaveEveryFileAndObject(Mode.DISKS_ONLY, 0))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("Expecting empty"));
  }

  /** Most of each segment and object stays, so that no ordinary compaction removes the rest. */
  private void writeStreams() {
    for (int index = 0; index < 20; index++) {
      fixture.createStream("kept" + index, 30, /* close= */ true);
      if (index == 10) {
        fixture.createStream("deleted", 5, /* close= */ true);
        fixture.createStream("small", 5, /* close= */ false);
        fixture.appendRecords("small", 5);
      }
    }
    fixture.createStream("large", 1500, /* close= */ true);
  }

  private void removeRecords() {
    fixture.sendRequest(new Command.Delete("deleted", 0), Response.Done.class);
    removedRecords.addAll(fixture.getWrittenRecords("deleted"));
    for (var trim : List.of(new Command.Trim("small", 0, 7), new Command.Trim("large", 0, 600))) {
      fixture.sendRequest(trim, Response.Described.class);
      removedRecords.addAll(
          fixture.getWrittenRecords(trim.stream()).subList(0, (int) trim.offset()));
    }
    AttemptId aborted = openAttempt("aborted");
    appendRecords(aborted, 0, "withdrawn");
    cluster.runFor(Duration.ofSeconds(1));
    fixture.sendRequest(new Command.Abort(aborted, 0), Response.Done.class);

    // One withdrawn range is in a chunk, and the other in the commit's row.
    AttemptId id = openAttempt("rollback");
    appendRecords(id, 0, "rollback");
    appendRecords(id, 5, "withdrawn");
    cluster.runFor(Duration.ofSeconds(1));
    appendRecords(id, 10, "rollback");
    appendRecords(id, 15, "withdrawn");
    fixture.sendRequest(
        new Command.Rollback(
            id, 20, SequenceRanges.of(5, 10).computeUnion(SequenceRanges.of(15, 20))),
        Response.Appended.class);
    fixture.sendRequest(new Command.Prepare(id, 21, false), Response.Done.class);
    fixture.sendRequest(new Command.Commit(id), Response.Committed.class);
    removedRecords.addAll(fixture.getWrittenRecords("withdrawn"));
  }

  private AttemptId openAttempt(String stream) {
    AttemptId id = new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, 1), "writer");
    fixture.sendRequest(
        new Command.Open(
            id, cluster.getWallClockMs(), List.of(), 0, TieringFixture.CONTENT_TYPE, ""),
        Response.Opened.class);
    return id;
  }

  private void appendRecords(AttemptId id, long sequence, String expectedStream) {
    fixture.sendRequest(
        new Command.Append(id, sequence, fixture.drawRecords(expectedStream, 5)),
        Response.Appended.class);
  }

  /** Prefix packing omits at most the first half of a record. */
  private static List<String> findRecords(String contents, List<String> records) {
    return records.stream()
        .filter(record -> contents.contains(record.substring(record.length() - 20)))
        .toList();
  }

  private String decodeAll() {
    StringBuilder text = new StringBuilder(decodeNodes());
    fixture
        .getStore()
        .listAllKeys()
        .forEach(key -> decodeBytes(fixture.getStore().getObject(key), text));
    return text.toString();
  }

  private String decodeNodes() {
    StringBuilder text = new StringBuilder();
    for (SimulatedNode node : cluster.nodes) {
      NodeStorage storage = node.getStorage();
      storage.disk().listFiles().forEach(name -> decodeBytes(storage.disk().readFile(name), text));
      for (Table table : Table.values()) {
        storage
            .store()
            .scan(
                table,
                new byte[] {0},
                new byte[] {-1},
                (key, value) -> {
                  decodeBytes(value, text);
                  return true;
                });
      }
    }
    return text.toString();
  }

  /** Appends {@code bytes} and every Zstandard frame in them, whatever format surrounds it. */
  private static void decodeBytes(byte[] bytes, StringBuilder text) {
    String raw = new String(bytes, StandardCharsets.ISO_8859_1);
    text.append(raw);
    for (int index = raw.indexOf(ZSTD_MAGIC);
        index >= 0;
        index = raw.indexOf(ZSTD_MAGIC, index + 1)) {
      int frameBytes = (int) Zstd.findFrameCompressedSize(bytes, index);
      byte[] frame = Arrays.copyOfRange(bytes, index, index + frameBytes);
      try (InputStream input = new ZstdInputStream(new ByteArrayInputStream(frame))) {
        text.append(new String(input.readAllBytes(), StandardCharsets.ISO_8859_1));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
