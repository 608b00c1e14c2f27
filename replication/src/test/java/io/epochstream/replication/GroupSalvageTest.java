package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.GroupSalvage.NodeLogs;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import io.epochstream.storage.wal.HardState;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.OfflineLogWriter;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.SnapshotMarker;
import io.epochstream.storage.wal.WriteAheadLog;
import io.epochstream.testsupport.ManualLoop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupSalvageTest {
  private static final int GROUP_ID = 1;
  private static final StorageOwner OWNER = StorageOwner.of("cluster", 1);
  private static final Configuration INITIAL =
      new Configuration(new Membership(List.of(1, 2, 3), List.of()));

  private final MemoryKeyValueStore store = new MemoryKeyValueStore();

  @Test
  void storeSuppliesTheTermAndTheMembershipThatTheLogHasLost() {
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
    log.reset(LogPosition.ORIGIN, INITIAL, GroupMetadata.State.COMPLETE);
    Configuration changed =
        INITIAL.createSuccessor(new Membership(List.of(1, 2, 3, 4), List.of()), List.of(), 4);
    log.append(createEntry(1, 2));
    log.append(createEntry(2, 4));
    log.append(new LogEntry(3, 4, ReplicaLog.MEMBERSHIP_ENTRY, MembershipEntry.encode(changed)));
    log.append(createEntry(4, 4));
    log.append(createEntry(5, 7));
    store.write(List.of(AppliedHistory.createMutation(GROUP_ID, log.listHistory(5))));

    ScannedLog damaged = scanLog();
    for (int index = 1; index <= 5; index++) {
      SnapshotMarker start =
          createSalvage(damaged, List.of()).createPlan(damaged, store, index).start();
      assertThat(start.term()).isEqualTo(log.getTerm(index));
      assertThat(GroupMetadata.decode(start.metadata()).configuration())
          .isEqualTo(index < 3 ? INITIAL : changed);
    }
  }

  @Test
  void gapIsFilledFromTheLogThatReplacedDiscardedEntries() {
    ScannedLog local = scanLog(1);
    List<ScannedLog> peerLogs = List.of(scanLog(1, 1, 1, 1), scanLog(1, 9, 9));

    assertThat(createSalvage(local, peerLogs).createPlan(local, store, 1).last())
        .isEqualTo(new LogPosition(9, 3));
  }

  @Test
  void hardStateHasTheTermOfTheEntriesAfterAGap() {
    ScannedLog damaged = scanEntries(createEntry(1, 1), createEntry(3, 2));
    GroupSalvage salvage = createSalvage(damaged, List.of());
    MemoryDisk disk = new MemoryDisk();
    try (OfflineLogWriter output = new OfflineLogWriter(disk, OWNER)) {
      salvage.writeGroup(salvage.createPlan(damaged, store, 1), output, store, List.of(store));
    }

    assertThat(new ScannedLog(disk, OWNER).getGroup(GROUP_ID).getHardState().term()).isEqualTo(2);
  }

  /** A salvage by release 0.2.0 let the node reuse term 2. */
  @Test
  void logWithOtherEntriesOfTheSameTermContinuesNoNewerLog() {
    ScannedLog current = scanLog(1, 2, 2);
    ScannedLog discarded =
        scanEntries(
            createEntry(1, 1),
            new LogEntry(3, 2, ReplicaLog.DATA_ENTRY, new byte[] {1}),
            createEntry(4, 2));
    GroupSalvage salvage =
        new GroupSalvage(
            GROUP_ID,
            createNodeLogs(current, discarded),
            Map.of(),
            List.of(),
            INITIAL.membership(),
            0);

    assertThat(salvage.createPlan(discarded, store, 1).last()).isEqualTo(new LogPosition(2, 3));
    assertThat(createSalvage(current, List.of(discarded)).createPlan(current, store, 1).last())
        .isEqualTo(new LogPosition(2, 3));
    List<NodeLogs> peerLogs = List.of(createNodeLogs(scanLog(1, 2, 2, 2, 2)));
    assertThat(
            new GroupSalvage(
                    GROUP_ID,
                    createNodeLogs(current, discarded),
                    Map.of(),
                    peerLogs,
                    INITIAL.membership(),
                    0)
                .createPlan(current, store, 1)
                .last())
        .isEqualTo(new LogPosition(2, 5));
  }

  @Test
  void currentLogOfAPeerOverridesAReplacedLog() {
    NodeLogs damaged = createNodeLogs(scanLog(1), scanDiscardedLog());
    NodeLogs intact = createNodeLogs(scanLog(1, 2, 2, 3));

    assertThat(findLastPosition(damaged, intact)).isEqualTo(new LogPosition(3, 4));
    assertThat(findLastPosition(createNodeLogs(scanLog(1)), damaged, intact))
        .isEqualTo(new LogPosition(3, 4));
  }

  /** The peer was salvaged first, so both of its histories are in quarantine. */
  @Test
  void laterHistoryOfAPeerOverridesTheEarlierOneInOtherLogs() {
    NodeLogs peer = createNodeLogs(scanLog(1), scanLog(1, 2, 2, 3), scanDiscardedLog());

    assertThat(findLastPosition(createNodeLogs(scanLog(1), scanDiscardedLog()), peer))
        .isEqualTo(new LogPosition(3, 4));
    assertThat(
            findLastPosition(createNodeLogs(scanLog(1)), createNodeLogs(scanDiscardedLog()), peer))
        .isEqualTo(new LogPosition(3, 4));
  }

  @Test
  void discardedLogWithoutACommonEntryContinuesNoNewerLog() {
    LogPosition last = findLastPosition(createNodeLogs(scanLog(1, 2), scanDiscardedLog()));

    assertThat(last).isEqualTo(new LogPosition(2, 2));
  }

  /** The current log has lost index 2, the first entry of term 2. */
  @Test
  void replacedLogFillsNoGapBeforeALaterTerm() {
    ScannedLog current = scanEntries(createEntry(1, 1), createEntry(3, 2));
    LogPosition last = findLastPosition(createNodeLogs(current, scanLog(1, 1, 1, 1)));

    assertThat(last).isEqualTo(new LogPosition(1, 1));
  }

  /** Two salvages by release 0.2.0 let three histories use term 2. */
  @Test
  void currentLogOfAPeerOverridesTwoReplacedLogs() {
    LogEntry oldestEntry = new LogEntry(3, 2, ReplicaLog.DATA_ENTRY, new byte[] {2});
    LogPosition last =
        findLastPosition(
            createNodeLogs(scanLog(1), scanDiscardedLog(), scanEntries(oldestEntry)),
            createNodeLogs(scanLog(1, 2, 2, 3), scanDiscardedLog(), scanEntries(oldestEntry)));

    assertThat(last).isEqualTo(new LogPosition(3, 4));
  }

  @Test
  void replacedLogFillsAGapWithTheEntriesThatEverySalvageRetains() {
    ScannedLog replaced =
        scanEntries(createEntry(1, 1), createEntry(2, 1), createEntry(3, 1), createEntry(5, 1));
    NodeLogs peer = createNodeLogs(scanEntries(createEntry(6, 2)), scanEntries(createEntry(4, 1)));

    assertThat(findLastPosition(createNodeLogs(scanEntries(createEntry(6, 2)), replaced), peer))
        .isEqualTo(new LogPosition(1, 3));
  }

  /** The node copied indexes 2 to 4 from a peer after its first salvage, and then lost index 3. */
  @Test
  void replacedLogFillsAGapBelowACommonEntry() {
    ScannedLog replaced = scanEntries(createEntry(3, 1), createEntry(4, 1), createEntry(5, 1));
    ScannedLog current =
        scanEntries(createEntry(1, 1), createEntry(2, 1), createEntry(4, 1), createEntry(6, 2));

    assertThat(findLastPosition(createNodeLogs(current, replaced)))
        .isEqualTo(new LogPosition(1, 4));
  }

  /** The first salvage took index 2 from one peer, and the second takes index 3 from another. */
  @Test
  void repeatedSalvageUsesAllEntriesIfTheGroupHasNotContinued() {
    NodeLogs local =
        createNodeLogs(
            scanSalvageOutput(1, 1),
            new ScannedLog(new MemoryDisk(), OWNER),
            scanEntries(createEntry(4, 1)));

    assertThat(findLastPosition(local, createNodeLogs(scanEntries(createEntry(3, 1)))))
        .isEqualTo(new LogPosition(1, 4));
  }

  @Test
  void replacedLogOfAPeerThatStayedDownFillsNoGapBeforeALaterTerm() {
    NodeLogs local = createNodeLogs(scanEntries(createEntry(1, 1), createEntry(3, 2)), scanLog(1));
    NodeLogs peer = createNodeLogs(scanSalvageOutput(1), scanEntries(createEntry(2, 1)));

    assertThat(findLastPosition(local, peer)).isEqualTo(new LogPosition(1, 1));
  }

  @Test
  void conflictBeforeAnEqualEntryDiscardsTheTerm() {
    ScannedLog current =
        scanEntries(createEntry(1, 1), createEntry(2, 2), createEntry(4, 2), createEntry(5, 2));
    ScannedLog replaced =
        scanEntries(
            createEntry(3, 2),
            new LogEntry(4, 2, ReplicaLog.DATA_ENTRY, new byte[] {1}),
            createEntry(5, 2));

    assertThat(findLastPosition(createNodeLogs(current, replaced)))
        .isEqualTo(new LogPosition(2, 2));
  }

  /** The first salvage took index 2 from a peer. The segment with its reset was deleted since. */
  @Test
  void damagedStateStaysUsableIfOnlyOtherGroupsHaveContinued() {
    ScannedLog replaced = scanEntries(createEntry(1, 1), createEntry(4, 1));

    assertThat(acceptsDamagedState(scanLog(1, 1), replaced)).isTrue();
    assertThat(acceptsDamagedState(scanLog(1, 2), replaced)).isFalse();
  }

  /**
   * The first salvage took index 1 from a peer, and so retained index 2, which has a later term.
   */
  @Test
  void damagedStateStaysUsableIfTheSalvageOutputSpansTwoTerms() {
    ScannedLog replaced = scanEntriesAfterHardState(2, createEntry(2, 2), createEntry(4, 2));

    assertThat(acceptsDamagedState(scanLog(1, 2), replaced)).isTrue();
  }

  /**
   * The first salvage took index 2 from a peer. Only the copy of its output distinguishes that from
   * a leader that reused term 2.
   */
  @Test
  void damagedStateStaysUsableIfTheLastTermOfTheSalvageOutputStartsInAGap() {
    ScannedLog replaced = scanEntriesAfterHardState(2, createEntry(1, 1), createEntry(4, 2));

    assertThat(acceptsDamagedState(scanLog(1, 2), scanSalvageOutput(1, 2), replaced)).isTrue();
    assertThat(acceptsDamagedState(scanLog(1, 2), scanSalvageOutput(1), replaced)).isFalse();
    assertThat(acceptsDamagedState(scanLog(1, 2, 3), scanSalvageOutput(1, 2), replaced)).isFalse();
    assertThat(acceptsDamagedState(scanLog(1, 2), replaced)).isFalse();
  }

  private static ScannedLog scanEntriesAfterHardState(long term, LogEntry... entries) {
    MemoryDisk disk = new MemoryDisk();
    try (OfflineLogWriter writer = new OfflineLogWriter(disk, OWNER)) {
      writer.saveHardState(GROUP_ID, new HardState(term, HardState.NO_VOTE));
      for (LogEntry entry : entries) {
        writer.appendEntry(GROUP_ID, entry);
      }
    }
    return new ScannedLog(disk, OWNER);
  }

  /** Returns whether a plan may start at a damaged state at index 4 beside the oldest log. */
  private boolean acceptsDamagedState(ScannedLog current, ScannedLog... replacedLogs) {
    ScannedLog replaced = replacedLogs[replacedLogs.length - 1];
    GroupSalvage salvage =
        new GroupSalvage(
            GROUP_ID,
            createNodeLogs(current, replacedLogs),
            Map.of(replaced, new GroupSalvage.StoredState(4, /* isAlwaysRetained= */ false)),
            List.of(),
            INITIAL.membership(),
            0);
    return !salvage.mayStartInDiscardedHistory(salvage.createPlan(replaced, store, 4), replaced);
  }

  private static ScannedLog scanSalvageOutput(long... terms) {
    ScannedLog log = scanLog(terms);
    GroupSalvage salvage = createSalvage(log, List.of());
    MemoryKeyValueStore outputStore = new MemoryKeyValueStore();
    MemoryDisk disk = new MemoryDisk();
    try (OfflineLogWriter output = new OfflineLogWriter(disk, OWNER)) {
      salvage.writeGroup(salvage.createPlan(log, outputStore, 0), output, outputStore, List.of());
    }
    return new ScannedLog(disk, OWNER);
  }

  private LogPosition findLastPosition(NodeLogs local, NodeLogs... peers) {
    return new GroupSalvage(GROUP_ID, local, Map.of(), List.of(peers), INITIAL.membership(), 0)
        .createPlan(local.currentLogs().get(0), store, 1)
        .last();
  }

  /** Returns a log with a gap at index 2, whose entry 3 differs from that of {@link #scanLog}. */
  private static ScannedLog scanDiscardedLog() {
    return scanEntries(
        createEntry(1, 1), new LogEntry(3, 2, ReplicaLog.DATA_ENTRY, new byte[] {1}));
  }

  private static NodeLogs createNodeLogs(ScannedLog currentLog, ScannedLog... replacedLogs) {
    return new NodeLogs(List.of(currentLog), List.of(replacedLogs), Set.of());
  }

  private static GroupSalvage createSalvage(ScannedLog local, List<ScannedLog> peerLogs) {
    return new GroupSalvage(
        GROUP_ID,
        createNodeLogs(local),
        Map.of(),
        peerLogs.stream().map(GroupSalvageTest::createNodeLogs).toList(),
        INITIAL.membership(),
        0);
  }

  /** Returns a log with one entry per element of {@code terms}, from index 1 on. */
  private static ScannedLog scanLog(long... terms) {
    return scanEntries(
        IntStream.range(0, terms.length)
            .mapToObj(i -> createEntry(i + 1, terms[i]))
            .toArray(LogEntry[]::new));
  }

  private static ScannedLog scanEntries(LogEntry... entries) {
    MemoryDisk disk = new MemoryDisk();
    try (OfflineLogWriter writer = new OfflineLogWriter(disk, OWNER)) {
      for (LogEntry entry : entries) {
        writer.appendEntry(GROUP_ID, entry);
      }
    }
    return new ScannedLog(disk, OWNER);
  }

  private static LogEntry createEntry(long index, long term) {
    return new LogEntry(index, term, ReplicaLog.DATA_ENTRY, new byte[0]);
  }
}
