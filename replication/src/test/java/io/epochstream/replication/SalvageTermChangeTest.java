package io.epochstream.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.epochstream.replication.GroupSalvage.NodeLogs;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.SnapshotMarker;
import io.epochstream.storage.wal.WriteAheadLog;
import io.epochstream.testsupport.KnownIssues;
import io.epochstream.testsupport.ManualLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Salvages logs with a damaged block between two terms of a group. */
class SalvageTermChangeTest {
  private static final int GROUP_ID = 1;
  private static final int OTHER_GROUP_ID = 2;
  private static final StorageOwner OWNER = StorageOwner.of("cluster", 1);

  @Test
  void damagedPayloadsOfAnotherGroupInEveryLogLoseNoEntry() {
    LogBuilder log = new LogBuilder().appendEntry(1, 2, "");
    log.appendToOtherGroup(1, "first")
        .appendToOtherGroup(2, "second")
        .appendToOtherGroup(3, "third");
    log.appendEntry(2, 5, "").appendEntry(3, 5, "record");

    assertThat(
            findLastPosition(log.scanDamagedCopy("first", "second"), log.scanDamagedCopy("third")))
        .isEqualTo(new LogPosition(5, 3));
  }

  @Test
  void payloadWithAnotherChecksumDoesNotIdentifyADamagedRecord() {
    LogBuilder log =
        new LogBuilder().appendEntry(1, 2, "").appendToOtherGroup(1, "first").appendEntry(2, 5, "");
    LogBuilder peer = new LogBuilder().appendToOtherGroup(1, "other");

    assertThat(findLastPosition(log.scanDamagedCopy("first"), peer.scanDamagedCopy()))
        .isEqualTo(new LogPosition(2, 1));
  }

  @Test
  void firstEntryOfTheNextTermContinuesACommittedTermWithoutAPeer() {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 1, "old");
    log.appendToOtherGroup(1, "first").appendEntry(3, 2, "").appendEntry(4, 2, "new");

    assertThat(findLastPosition(log.scanDamagedCopy("first"))).isEqualTo(new LogPosition(2, 4));
  }

  @Test
  void savedCommitIndexContinuesAnEntryAcrossASkippedTerm() {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").saveCommitIndex(1);
    log.appendToOtherGroup(1, "first").appendEntry(2, 3, "").appendEntry(3, 3, "new");

    assertThat(findLastPosition(log.scanDamagedCopy("first"))).isEqualTo(new LogPosition(3, 3));
  }

  @Test
  void commitIndexAfterAGapDoesNotConfirmAReplacedEntry() {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 1, "uncommitted");
    log.saveCommitIndex(1).replaceEntry(2, 2, "", "adjacent");
    log.saveCommitIndex(2).appendEntry(3, 3, "");

    assertThat(findLastPosition(log.scanDamagedCopy("adjacent"))).isEqualTo(new LogPosition(1, 2));
  }

  @Test
  void entryThatTheNextLeaderReplacedInAGapIsNotContinued() {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 1, "uncommitted");
    log.replaceEntry(2, 2, "", "adjacent").appendEntry(3, 2, "record");
    LogBuilder peer = new LogBuilder().appendToOtherGroup(1, "adjacent");

    assertThat(findLastPosition(log.scanDamagedCopy("adjacent"), peer.scanDamagedCopy()))
        .isEqualTo(new LogPosition(1, 2));
  }

  @Test
  void entryThatAnIntermediateLeaderReplacedInAGapIsNotContinued() {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 1, "uncommitted");
    log.replaceEntry(2, 2, "", "adjacent").appendEntry(3, 3, "");

    assertThat(findLastPosition(log.scanDamagedCopy("adjacent"))).isEqualTo(new LogPosition(1, 2));
  }

  @Test
  void uncommittedTermThatAnOlderEntryReplacedInAGapIsNotContinued() {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 2, "");
    log.replaceEntry(2, 1, "record", "adjacent").appendEntry(3, 3, "");

    assertThat(findLastPosition(log.scanDamagedCopy("adjacent"))).isEqualTo(new LogPosition(2, 2));
  }

  /** No checksum proves that the gap hides no entry of term 2 at index 2. */
  @Test
  void skippedTermIsContinuedAfterAnUnidentifiedGap() throws Exception {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 1, "old");
    log.appendToOtherGroup(1, "first").appendEntry(3, 3, "").appendEntry(4, 3, "new");

    LogPosition last = findLastPosition(log.scanDamagedCopy("first"), log.scanDamagedCopy("first"));

    KnownIssues.expectFailure(
        "A salvage can omit intact entries after a leader change",
        () -> assertThat(last).isEqualTo(new LogPosition(3, 4)));
  }

  /** A salvage of the other nodes lost term 2, and the group continued from a log of term 1. */
  @Test
  void storedStateIsNotContinuedByAnotherHistory() throws Exception {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 2, "");
    ScannedLog local = log.appendEntry(3, 2, "acknowledged").scanDamagedCopy();
    LogBuilder peer = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 1, "uncommitted");
    peer.appendEntry(3, 1, "uncommitted").appendEntry(4, 3, "").appendEntry(5, 3, "new");
    GroupSalvage salvage =
        new GroupSalvage(
            GROUP_ID,
            createNodeLogs(local),
            Map.of(local, new GroupSalvage.StoredState(3, /* isAlwaysRetained= */ true)),
            List.of(createNodeLogs(peer.scanDamagedCopy())),
            new Membership(List.of(1, 2, 3), List.of()),
            0);

    LogPosition last = salvage.createPlan(local, new MemoryKeyValueStore(), 3).last();

    assertThat(last).isEqualTo(new LogPosition(2, 3));
  }

  /** The local log has no intact entry of term 2, and the peer's log ends in that term. */
  @Test
  void logThatLostAWholeTermContinuesThePeersCopyOfThatTerm() throws Exception {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "");
    ScannedLog peer =
        log.replaceEntry(2, 2, "", "adjacent").appendEntry(3, 2, "old").scanDamagedCopy();
    log.appendEntry(4, 3, "").appendEntry(5, 3, "new");
    assertThat(findLastPosition(log.scanDamagedCopy("old"), peer)).isEqualTo(new LogPosition(3, 5));

    LogPosition last = findLastPosition(log.scanDamagedCopy("adjacent", "old"), peer);

    KnownIssues.expectFailure(
        "A salvage can omit intact entries after a leader change",
        () -> assertThat(last).isEqualTo(new LogPosition(3, 5)));
  }

  private static LogPosition findLastPosition(ScannedLog local, ScannedLog... peers) {
    return new GroupSalvage(
            GROUP_ID,
            createNodeLogs(local),
            Map.of(),
            Stream.of(peers).map(SalvageTermChangeTest::createNodeLogs).toList(),
            new Membership(List.of(1, 2, 3), List.of()),
            0)
        .createPlan(local, new MemoryKeyValueStore(), 0)
        .last();
  }

  private static NodeLogs createNodeLogs(ScannedLog log) {
    return new NodeLogs(List.of(log), List.of(), Set.of());
  }

  /** Writes one block per call. */
  private static final class LogBuilder {
    private final MemoryDisk disk = new MemoryDisk();
    private final ManualLoop loop = new ManualLoop();
    private final WriteAheadLog wal =
        WriteAheadLog.open(
            disk, OWNER, loop, loop.createExecutor(loop), loop.createExecutor(loop), 1 << 20);

    LogBuilder appendEntry(long index, long term, String payload) {
      return writeBlock(GROUP_ID, createEntry(index, term, payload));
    }

    LogBuilder appendToOtherGroup(long index, String payload) {
      return writeBlock(OTHER_GROUP_ID, createEntry(index, 1, payload));
    }

    LogBuilder saveCommitIndex(long commitIndex) {
      GroupMetadata metadata =
          new GroupMetadata(
              GroupMetadata.State.COMPLETE,
              new Configuration(new Membership(List.of(1, 2, 3), List.of())),
              commitIndex,
              LogPosition.ORIGIN);
      wal.saveSnapshotMarker(GROUP_ID, new SnapshotMarker(0, 0, metadata.encode()));
      loop.runAllTimers();
      return this;
    }

    /** The block also has the other group's first entry, with {@code otherPayload}. */
    LogBuilder replaceEntry(long index, long term, String payload, String otherPayload) {
      wal.truncateSuffix(GROUP_ID, index);
      wal.appendEntry(GROUP_ID, createEntry(index, term, payload));
      return appendToOtherGroup(1, otherPayload);
    }

    /** Scans a copy of the log in which the first byte of each of {@code payloads} is zero. */
    ScannedLog scanDamagedCopy(String... payloads) {
      MemoryDisk copy = disk.copy();
      try (DiskFile file = copy.openFile("0000000000000000000.wal")) {
        ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
        file.read(0, contents);
        for (String payload : payloads) {
          file.write(
              Bytes.indexOf(contents.array(), payload.getBytes(UTF_8)), ByteBuffer.allocate(1));
        }
      }
      ScannedLog log = new ScannedLog(copy, OWNER);
      assertThat(log.getGapCount()).isEqualTo(Math.min(1, payloads.length));
      return log;
    }

    private LogBuilder writeBlock(int groupId, LogEntry entry) {
      long position = wal.appendEntry(groupId, entry);
      loop.runAllTimers();
      assertThat(wal.getDurablePosition()).isGreaterThanOrEqualTo(position);
      return this;
    }

    private static LogEntry createEntry(long index, long term, String payload) {
      return new LogEntry(index, term, ReplicaLog.DATA_ENTRY, payload.getBytes(UTF_8));
    }
  }
}
