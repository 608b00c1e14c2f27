package io.epochstream.replication.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.group.Membership;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.ReleasedLogWriter;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.SnapshotMarker;
import io.epochstream.storage.wal.WriteAheadLog;
import io.epochstream.testsupport.ManualLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Salvages logs with a damaged block between two terms of a group. */
class SalvagedLogTest {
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

  @ParameterizedTest
  @EnumSource
  void entryThatTheNextLeaderReplacedInAGapIsNotContinued(Format format) {
    LogBuilder log = new LogBuilder(format).appendEntry(1, 1, "").appendEntry(2, 1, "uncommitted");
    log.replaceEntry(2, 2, "", "adjacent").appendEntry(3, 2, "record");
    LogBuilder peer = new LogBuilder().appendToOtherGroup(1, "adjacent");

    assertThat(findLastPosition(log.scanDamagedCopy("adjacent"), peer.scanDamagedCopy()))
        .isEqualTo(new LogPosition(1, 2));
  }

  @ParameterizedTest
  @EnumSource
  void entryThatAnIntermediateLeaderReplacedInAGapIsNotContinued(Format format) {
    LogBuilder log = new LogBuilder(format).appendEntry(1, 1, "").appendEntry(2, 1, "uncommitted");
    log.replaceEntry(2, 2, "", "adjacent").appendEntry(3, 3, "");

    assertThat(findLastPosition(log.scanDamagedCopy("adjacent"))).isEqualTo(new LogPosition(1, 2));
  }

  @ParameterizedTest
  @EnumSource
  void uncommittedTermThatAnOlderEntryReplacedInAGapIsNotContinued(Format format) {
    LogBuilder log = new LogBuilder(format).appendEntry(1, 1, "").appendEntry(2, 2, "");
    log.replaceEntry(2, 1, "record", "adjacent").appendEntry(3, 3, "");

    assertThat(findLastPosition(log.scanDamagedCopy("adjacent"))).isEqualTo(new LogPosition(2, 2));
  }

  /** Only the entry of term 3 proves that the gap hides no entry of term 2 at index 2. */
  @Test
  void skippedTermIsContinuedAfterAnUnidentifiedGap() {
    LogBuilder log = new LogBuilder(Format.CURRENT).appendEntry(1, 1, "").appendEntry(2, 1, "old");
    log.appendToOtherGroup(1, "first").appendEntry(3, 3, "").appendEntry(4, 3, "new");

    LogPosition last = findLastPosition(log.scanDamagedCopy("first"), log.scanDamagedCopy("first"));

    assertThat(last).isEqualTo(new LogPosition(3, 4));
  }

  /** A salvage of the other nodes lost term 2, and the group continued from a log of term 1. */
  @Test
  void storedStateIsNotContinuedByAnotherHistory() throws Exception {
    LogBuilder log = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 2, "");
    ScannedLog local = log.appendEntry(3, 2, "acknowledged").scanDamagedCopy();
    LogBuilder peer = new LogBuilder().appendEntry(1, 1, "").appendEntry(2, 1, "uncommitted");
    peer.appendEntry(3, 1, "uncommitted").appendEntry(4, 3, "").appendEntry(5, 3, "new");
    SalvagedLog.Start start =
        SalvagedLog.findStoredStart(GROUP_ID, new MemoryKeyValueStore(), 3, List.of(local));
    LogPosition last = readToEnd(start, local, peer.scanDamagedCopy());

    assertThat(last).isEqualTo(new LogPosition(2, 3));
  }

  @Test
  void storeSuppliesTheTermAndTheMembershipThatTheLogHasLost() {
    Configuration initial = new Configuration(new Membership(List.of(1, 2, 3), List.of()));
    MemoryKeyValueStore store = new MemoryKeyValueStore();
    ManualLoop loop = new ManualLoop();
    ReplicaLog log =
        new ReplicaLog(
            WriteAheadLog.open(
                new MemoryDisk(),
                OWNER,
                loop,
                loop.createExecutor(loop),
                loop.createExecutor(loop),
                1 << 20),
            GROUP_ID);
    log.reset(LogPosition.ORIGIN, initial, GroupMetadata.State.COMPLETE);
    Configuration changed =
        initial.createSuccessor(new Membership(List.of(1, 2, 3, 4), List.of()), List.of());
    log.append(LogBuilder.createEntry(1, 2, ""));
    log.append(LogBuilder.createEntry(2, 4, ""));
    log.append(new LogEntry(3, 4, ReplicaLog.MEMBERSHIP_ENTRY, MembershipEntry.encode(changed)));
    log.append(LogBuilder.createEntry(4, 4, ""));
    log.append(LogBuilder.createEntry(5, 7, ""));
    store.write(List.of(AppliedHistory.createMutation(GROUP_ID, log.listHistory(5))));

    List<ScannedLog> logs = List.of(new ScannedLog(new MemoryDisk(), OWNER));
    for (int index = 1; index <= 5; index++) {
      LogSummary start =
          new SalvagedLog(
                  GROUP_ID,
                  SalvagedLog.findStoredStart(GROUP_ID, store, index, logs),
                  new SalvageLogs(logs, List.of()))
              .summarize();
      assertThat(start.last()).isEqualTo(log.getPosition(index));
      assertThat(start.latest()).isEqualTo((index < 3 ? initial : changed).membership());
    }
  }

  @Test
  void gapIsFilledFromTheLogThatReplacedDiscardedEntries() {
    assertThat(findLastPosition(scanTerms(1), scanTerms(1, 1, 1, 1), scanTerms(1, 9, 9)))
        .isEqualTo(new LogPosition(9, 3));
  }

  /** A salvage that had lost the hard state continued in a lower term than the discarded one. */
  @Test
  void replacedLogOfAnotherHistoryContinuesNoCurrentLog() {
    SalvageLogs logs = new SalvageLogs(List.of(scanTerms(1, 2)), List.of(scanTerms(1, 5, 5, 5, 6)));

    assertThat(logs.createFilter(GROUP_ID, logs.replaced().get(0)))
        .accepts(new LogPosition(1, 1))
        .rejects(new LogPosition(5, 2), new LogPosition(5, 4), new LogPosition(6, 5));
  }

  /** An undeclared restore let the group reuse term 2. */
  @Test
  void logWithOtherEntriesOfTheSameTermContinuesNoPreferredLog() {
    ScannedLog other =
        new LogBuilder()
            .appendEntry(1, 1, "")
            .appendEntry(3, 2, "other")
            .appendEntry(4, 2, "")
            .scanDamagedCopy();

    assertThat(findLastPosition(scanTerms(1, 2, 2), other)).isEqualTo(new LogPosition(2, 3));
  }

  /** The local log has no intact entry of term 2, and the peer's log ends in that term. */
  @Test
  void logThatLostAWholeTermContinuesThePeersCopyOfThatTerm() {
    LogBuilder log = new LogBuilder(Format.CURRENT).appendEntry(1, 1, "");
    ScannedLog peer =
        log.replaceEntry(2, 2, "", "adjacent").appendEntry(3, 2, "old").scanDamagedCopy();
    log.appendEntry(4, 3, "").appendEntry(5, 3, "new");
    assertThat(findLastPosition(log.scanDamagedCopy("old"), peer)).isEqualTo(new LogPosition(3, 5));

    LogPosition last = findLastPosition(log.scanDamagedCopy("adjacent", "old"), peer);

    assertThat(last).isEqualTo(new LogPosition(3, 5));
  }

  private static LogPosition findLastPosition(ScannedLog... logs) {
    return readToEnd(SalvagedLog.Start.ORIGIN, logs);
  }

  private static LogPosition readToEnd(SalvagedLog.Start start, ScannedLog... logs) {
    SalvagedLog log = new SalvagedLog(GROUP_ID, start, new SalvageLogs(List.of(logs), List.of()));
    assertThat(log.readEntries()).hasSizeLessThan(100);
    assertThat(log.readEntries()).isEmpty();
    return log.summarize().last();
  }

  /** Returns a log with one entry per element of {@code terms}, from index 1 on. */
  private static ScannedLog scanTerms(long... terms) {
    LogBuilder log = new LogBuilder();
    IntStream.range(0, terms.length).forEach(i -> log.appendEntry(i + 1, terms[i], ""));
    return log.scanDamagedCopy();
  }

  /** Only the current format names the previous term of an entry. */
  private enum Format {
    RELEASED,
    CURRENT
  }

  /** Writes one block per call. */
  private static final class LogBuilder {
    private final MemoryDisk disk = new MemoryDisk();
    private final ManualLoop loop = new ManualLoop();
    private final @Nullable WriteAheadLog wal;
    private final ReleasedLogWriter releasedLog = new ReleasedLogWriter(disk, OWNER);

    LogBuilder() {
      this(Format.RELEASED);
    }

    LogBuilder(Format format) {
      wal =
          format == Format.RELEASED
              ? null
              : WriteAheadLog.open(
                  disk, OWNER, loop, loop.createExecutor(loop), loop.createExecutor(loop), 1 << 20);
    }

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
      releasedLog.saveSnapshotMarker(GROUP_ID, new SnapshotMarker(0, 0, metadata.encode()));
      releasedLog.endBlock();
      return this;
    }

    /** The block also has the other group's first entry, with {@code otherPayload}. */
    LogBuilder replaceEntry(long index, long term, String payload, String otherPayload) {
      if (wal == null) {
        releasedLog.truncateSuffix(GROUP_ID, index);
        releasedLog.appendEntry(GROUP_ID, createEntry(index, term, payload));
      } else {
        wal.truncateSuffix(GROUP_ID, index);
        wal.appendEntry(GROUP_ID, createEntry(index, term, payload));
      }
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
      if (wal == null) {
        releasedLog.appendEntry(groupId, entry);
        releasedLog.endBlock();
        return this;
      }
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
