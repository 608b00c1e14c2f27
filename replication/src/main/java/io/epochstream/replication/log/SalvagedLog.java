package io.epochstream.replication.log;

import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.ScannedGroup;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.SnapshotMarker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one group's entries, in order, from the intact parts of logs that may be damaged. The
 * result is a prefix of some leader's log. It changes no file, and all methods block.
 */
public final class SalvagedLog {
  private static final Comparator<ScannedGroup> BY_LAST_POSITION =
      Comparator.comparing(group -> new LogPosition(group.getLastTerm(), group.getLastIndex()));

  private final int groupId;

  /**
   * The most up-to-date first, because another may hold entries that the group has discarded. The
   * replaced logs are last.
   */
  private final List<ScannedLog> sources;

  /** By source: the term from which its entries belong to another history. */
  private final Map<ScannedGroup, Long> firstDiscardedTerms = new HashMap<>();

  private final Start start;
  private final SalvageLogs logs;

  /** By replaced log: the positions that may be read. */
  private final Map<ScannedLog, Predicate<LogPosition>> filters = new HashMap<>();

  private LogPosition last;

  /** The history through the first entry of the term of {@link #last}, or through the start. */
  private CommitHistory history;

  private Configuration committed;
  private Configuration latest;

  /**
   * Whether the term of {@link #last} has a committed entry at or below its index. Every later
   * leader then has at least that term at the index, so the leader of the next term has exactly
   * that term before its first entry.
   */
  private boolean isTermCommitted = true;

  /** A committed position of a group, with the configuration and the history there. */
  public static final class Start {
    /** The start of a founding shard, whose voters only a later entry can name. */
    public static final Start ORIGIN =
        new Start(LogPosition.ORIGIN, Configuration.NONE, CommitHistory.EMPTY);

    private final LogPosition position;
    private final Configuration configuration;
    private final CommitHistory history;

    public Start(LogPosition position, Configuration configuration, CommitHistory history) {
      this.history = history.extendTo(position);
      this.position = position;
      this.configuration = configuration;
    }

    public LogPosition getPosition() {
      return position;
    }
  }

  /**
   * Positions the reader after {@code start}.
   *
   * @param logs by precedence, which matters only if an undeclared restore has reused a term
   */
  public SalvagedLog(int groupId, Start start, SalvageLogs logs) {
    this.groupId = groupId;
    this.start = start;
    this.logs = logs;
    sources =
        logs.listAll().stream()
            .sorted(
                Comparator.<ScannedLog, Boolean>comparing(logs.replaced()::contains)
                    .thenComparing(log -> log.getGroup(groupId), BY_LAST_POSITION.reversed()))
            .toList();
    logs.replaced().forEach(log -> filters.put(log, logs.createFilter(groupId, log)));
    recordDiscardedTerms(logs.listAll().stream().map(log -> log.getGroup(groupId)).toList());
    last = start.position;
    history = start.history;
    committed = start.configuration;
    latest = start.configuration;
  }

  /**
   * Returns the latest position that the intact parts of {@code group} prove to be committed.
   *
   * <p>A marker and its commit index are committed. And a leader appends its second entry only once
   * its first has committed, and then has a bounded number of uncommitted proposals and one
   * membership entry.
   */
  public static LogPosition findProvenCommit(ScannedGroup group) {
    Map.Entry<Long, SnapshotMarker> marker = group.getMarkers().lastEntry();
    LogPosition proven =
        marker == null
            ? LogPosition.ORIGIN
            : new LogPosition(marker.getValue().term(), marker.getKey());
    long savedIndex =
        marker == null ? 0 : GroupMetadata.decode(marker.getValue().metadata()).commitIndex();
    if (savedIndex > proven.index() && group.hasTerm(savedIndex)) {
      proven = new LogPosition(group.estimateTerm(savedIndex), savedIndex);
    }
    int distance = ReplicaGroup.MAX_UNAPPLIED_PROPOSALS + 1;
    for (long index :
        group.getIndexes().tailSet(proven.index() + distance, false).descendingSet()) {
      long term = group.estimateTerm(index);
      if (group.estimateTerm(index - distance) == term) {
        return new LogPosition(term, index - distance);
      }
    }
    return proven;
  }

  /**
   * Returns the start of a group whose log was created at {@code index}: 0 for a founding shard, or
   * the index of its split. Returns null unless one of {@code logs} has that marker.
   */
  public static @Nullable Start findFirstStart(int groupId, long index, List<ScannedLog> logs) {
    for (ScannedLog log : logs) {
      SnapshotMarker marker = log.getGroup(groupId).getMarkers().get(index);
      GroupMetadata metadata = marker == null ? null : GroupMetadata.decode(marker.metadata());
      if (marker != null && metadata != null && metadata.state() == GroupMetadata.State.COMPLETE) {
        return new Start(
            new LogPosition(marker.term(), index), metadata.configuration(), metadata.termJumps());
      }
    }
    return null;
  }

  /**
   * Returns the position of the state at {@code appliedIndex} in {@code store}.
   *
   * @param logs starts with the log that was written beside {@code store}
   */
  public static Start findStoredStart(
      int groupId, KeyValueReader store, long appliedIndex, List<ScannedLog> logs) {
    SnapshotMarker history = AppliedHistory.readMarker(store, groupId, appliedIndex);
    if (history != null) {
      GroupMetadata stored = GroupMetadata.decode(history.metadata());
      return new Start(
          new LogPosition(history.term(), appliedIndex),
          stored.configuration(),
          stored.termJumps());
    }
    return findLoggedStart(groupId, appliedIndex, logs);
  }

  /**
   * Returns the start at the last entry of a backup, or null unless a current log has that entry
   * and continues the backup's {@code history}.
   *
   * @param last has the term 0 if the backup does not name it
   */
  public static @Nullable Start findBackupStart(
      int groupId, LogPosition last, CommitHistory history, SalvageLogs logs) {
    long term =
        history.findLastPosition().index() == last.index()
            ? history.findLastPosition().term()
            : last.term();

    for (ScannedLog log : logs.current()) {
      ScannedGroup group = log.getGroup(groupId);
      if (group.hasTerm(last.index()) && (term == 0 || group.estimateTerm(last.index()) == term)) {
        Start start = findLoggedStart(groupId, last.index(), List.of(log));
        if (!start.history.contradicts(history)) {
          return start;
        }
      }
    }
    return null;
  }

  /** A gap in the first of {@code logs} can hide a later term or configuration. */
  private static Start findLoggedStart(int groupId, long appliedIndex, List<ScannedLog> logs) {
    ScannedGroup local = logs.get(0).getGroup(groupId);
    Map.Entry<Long, SnapshotMarker> marker = local.getMarkers().floorEntry(appliedIndex);
    LogEntry change =
        local.readLastEntry(
            ReplicaLog.MEMBERSHIP_ENTRY, marker == null ? 0 : marker.getKey(), appliedIndex);
    long term =
        logs.stream()
            .map(log -> log.getGroup(groupId))
            .filter(source -> source.hasTerm(appliedIndex))
            .findFirst()
            .orElse(local)
            .estimateTerm(appliedIndex);
    GroupMetadata metadata =
        GroupMetadata.decode(marker == null ? new byte[0] : marker.getValue().metadata());
    CommitHistory knownHistory = metadata.termJumps();
    for (long index :
        local.getIndexes().subSet(marker == null ? 0 : marker.getKey(), appliedIndex)) {
      knownHistory = knownHistory.extendTo(new LogPosition(local.estimateTerm(index), index));
    }
    return new Start(
        new LogPosition(Math.max(1, term), appliedIndex),
        change == null ? metadata.configuration() : MembershipEntry.decode(change.payload()),
        knownHistory);
  }

  /** Returns what a state machine gets for {@code entry}. */
  public static byte[] getStateMachinePayload(LogEntry entry) {
    return entry.kind() == ReplicaLog.DATA_ENTRY
        ? entry.payload()
        : StateMachineDriver.EMPTY_PAYLOAD;
  }

  /** Returns the next entries, or none if no log provably has a successor. */
  public List<LogEntry> readEntries() {
    List<LogEntry> entries = new ArrayList<>();
    long sizeBytes = 0;
    while (sizeBytes < ReplicaLog.MAX_READ_BYTES) {
      LogEntry entry = readSuccessor();
      if (entry == null) {
        break;
      }
      entries.add(entry);
      sizeBytes += entry.payload().length + EntryCache.ENTRY_OVERHEAD_BYTES;
      // A leader appends its second entry only once its first has committed.
      isTermCommitted = entry.term() == last.term();
      LogPosition position = new LogPosition(entry.term(), entry.index());
      if (!isTermCommitted) {
        history = history.extendTo(last).extendTo(position);
      }
      last = position;
      if (entry.kind() == ReplicaLog.MEMBERSHIP_ENTRY) {
        committed = latest;
        latest = MembershipEntry.decode(entry.payload());
      }
    }
    return entries;
  }

  /** Returns the last index of the whole log that is provably committed. It moves no position. */
  public long findProvenIndex() {
    List<LogPosition> commits =
        logs.current().stream().map(log -> findProvenCommit(log.getGroup(groupId))).toList();
    SalvagedLog reader = new SalvagedLog(groupId, start, logs);
    long provenIndex = start.position.index();
    long term = start.position.term();
    long firstIndexOfTerm = provenIndex;
    for (var entries = reader.readEntries(); !entries.isEmpty(); entries = reader.readEntries()) {
      for (LogEntry entry : entries) {
        if (entry.term() != term) {
          term = entry.term();
          firstIndexOfTerm = entry.index();
        } else if (logs.isCurrentPosition(groupId, new LogPosition(term, entry.index()))) {
          // A leader appends its second entry only once its first has committed.
          provenIndex = Math.max(provenIndex, firstIndexOfTerm);
        }
        if (commits.stream()
            .anyMatch(commit -> commit.term() == entry.term() && commit.index() >= entry.index())) {
          provenIndex = entry.index();
        }
      }
    }
    return provenIndex;
  }

  /** Describes the entries that have been read. */
  public LogSummary summarize() {
    return LogSummary.create(last, new Quorum(committed, latest));
  }

  /** Returns the history through the entries that have been read. */
  public CommitHistory getHistory() {
    return history.extendTo(last);
  }

  /** If two of {@code groups} have different entries of one term, the earlier element wins. */
  private void recordDiscardedTerms(List<ScannedGroup> groups) {
    for (int i = 0; i < groups.size(); i++) {
      ScannedGroup group = groups.get(i);
      for (ScannedGroup preferred : groups.subList(0, i)) {
        OptionalLong term = group.findConflictingTerm(preferred);
        if (term.isPresent() && !isDiscarded(preferred, term.getAsLong())) {
          firstDiscardedTerms.merge(group, term.getAsLong(), Math::min);
        }
      }
    }
  }

  private boolean isDiscarded(ScannedGroup source, long term) {
    return term >= firstDiscardedTerms.getOrDefault(source, Long.MAX_VALUE);
  }

  private @Nullable LogEntry readSuccessor() {
    for (ScannedLog log : sources) {
      ScannedGroup source = log.getGroup(groupId);
      LogEntry entry = log.readSuccessor(groupId, last.index(), last.term(), sources);
      // A source whose own earlier term differs may continue a history that lost that entry.
      if (entry == null && source.estimateTerm(last.index()) == last.term()) {
        long nextTerm = source.estimateTerm(last.index() + 1);
        if ((isTermCommitted && nextTerm == last.term() + 1)
            || (nextTerm > last.term() && hasSavedCommit(source, last.index()))) {
          entry = readFirstEntryOfTerm(source, last.index() + 1, nextTerm);
        }
      }
      if (entry != null
          && !isDiscarded(source, entry.term())
          && filters
              .getOrDefault(log, position -> true)
              .test(new LogPosition(entry.term(), entry.index()))) {
        return entry;
      }
    }
    return null;
  }

  /**
   * Returns whether {@code source} recorded that its entry at {@code index} is committed, after
   * which a replica never truncates it. A marker beyond a gap may refer to a replacement.
   */
  private static boolean hasSavedCommit(ScannedGroup source, long index) {
    SnapshotMarker marker = source.findContiguousMarker(index);
    return marker != null && GroupMetadata.decode(marker.metadata()).commitIndex() >= index;
  }

  /** Returns null unless {@code index} has the empty entry that starts {@code term}. */
  private static @Nullable LogEntry readFirstEntryOfTerm(
      ScannedGroup source, long index, long term) {
    LogEntry entry = source.readEntry(index);
    return entry != null
            && entry.term() == term
            && entry.kind() == ReplicaLog.DATA_ENTRY
            && entry.payload().length == 0
        ? entry
        : null;
  }
}
