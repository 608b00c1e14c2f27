package io.epochstream.replication.log;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.RestoredLog;
import io.epochstream.replication.log.GroupMetadata.State;
import io.epochstream.storage.wal.HardState;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.SnapshotMarker;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's view of the shared write-ahead log: entries, term, vote, commit index and membership,
 * with the newest entries cached on the heap.
 *
 * <p>The commit index starts at the snapshot marker, not at the state machine's applied index. An
 * entry may be applied before the local fsync, so after a crash the state can be ahead of the log.
 */
public final class ReplicaLog {
  public static final byte DATA_ENTRY = 0;
  public static final byte MEMBERSHIP_ENTRY = 1;

  /** The payload limit of one read, which a single larger entry may exceed. */
  public static final int MAX_READ_BYTES = 512 << 10;

  private final WriteAheadLog wal;
  private final int groupId;

  /** Configurations by the index at which they take effect, from the marker on. */
  private final TreeMap<Long, Configuration> configurations = new TreeMap<>();

  private final EntryCache cache = new EntryCache();
  private final Set<Arbiter> revokedArbiters = new HashSet<>();
  private State state;
  private long commitIndex;

  /** The commit index in the marker, at which the next start resumes. */
  private long savedCommitIndex;

  /** After a declared restore, an index that the source cluster has provably committed. */
  private long provenIndex;

  private LogPosition splitPosition;
  private int divergedNodeId;

  /** The term jumps through the marker. The entries show the later ones. */
  private CommitHistory termJumps;

  private boolean sealed;

  private long writePosition;

  /** The entries after this index await a {@code CommittedLog}'s reader. */
  private long readerIndex = Long.MAX_VALUE;

  /** The last released entry, whose term the write-ahead log forgets. It starts at the marker. */
  private LogPosition releasedPosition;

  public ReplicaLog(WriteAheadLog wal, int groupId) {
    this.wal = wal;
    this.groupId = groupId;
    SnapshotMarker marker = wal.getSnapshotMarker(groupId);
    GroupMetadata metadata = GroupMetadata.decode(marker.metadata());
    state = metadata.state();
    splitPosition = metadata.split();
    divergedNodeId = metadata.divergedNodeId();
    termJumps = metadata.termJumps();
    sealed = metadata.sealed();
    releasedPosition = new LogPosition(marker.term(), marker.index());
    commitIndex = Math.max(marker.index(), metadata.commitIndex());
    savedCommitIndex = commitIndex;
    configurations.put(marker.index(), metadata.configuration());
  }

  /** Reads the membership entries above {@code afterIndex} from disk. Required once, before use. */
  public void loadMemberships(long afterIndex, BooleanSupplier isCancelled, Runnable callback) {
    for (long index = afterIndex + 1; index <= getLastIndex(); index++) {
      if (wal.getKind(groupId, index) == MEMBERSHIP_ENTRY) {
        readFromDisk(
            index,
            index,
            entries -> {
              if (!isCancelled.getAsBoolean()) {
                recordMembership(entries.get(0));
                loadMemberships(entries.get(0).index(), isCancelled, callback);
              }
            });
        return;
      }
    }
    callback.run();
  }

  public int getGroupId() {
    return groupId;
  }

  public State getState() {
    return state;
  }

  public long getCurrentTerm() {
    return wal.getHardState(groupId).term();
  }

  public int getVotedFor() {
    return wal.getHardState(groupId).votedFor();
  }

  public void saveTerm(long term, int votedFor) {
    writePosition = wal.saveHardState(groupId, new HardState(term, votedFor));
  }

  public long getMarkerIndex() {
    return wal.getSnapshotMarker(groupId).index();
  }

  public long getLastIndex() {
    return wal.getLastIndex(groupId);
  }

  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  public LogPosition getPosition(long index) {
    return new LogPosition(getTerm(index), index);
  }

  public long getTerm(long index) {
    if (index == releasedPosition.index()) {
      return releasedPosition.term();
    }
    return index == 0 ? 0 : wal.getTerm(groupId, index);
  }

  /** Returns the lowest index whose term is known and whose successors are all retained. */
  public long getBaseIndex() {
    long firstIndex = wal.getFirstIndex(groupId);
    return firstIndex == 1 ? 0 : Math.min(firstIndex, releasedPosition.index());
  }

  public boolean contains(LogPosition position) {
    return position.index() >= getBaseIndex()
        && position.index() <= getLastIndex()
        && getTerm(position.index()) == position.term();
  }

  /**
   * Returns the last position that another log containing {@code bound} could share with this one,
   * at or below {@code bound}, or null if that lies below the base index.
   */
  public @Nullable LogPosition findPossibleMatch(LogPosition bound) {
    long low = getBaseIndex();
    long high = Math.min(bound.index(), getLastIndex());
    if (high < low || getTerm(low) > bound.term()) {
      return null;
    }
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (getTerm(middle) <= bound.term()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return getPosition(low);
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public void advanceCommitIndex(long index) {
    checkState(
        index <= getLastIndex(), "commit index %s is beyond the log of group %s", index, groupId);
    commitIndex = Math.max(commitIndex, index);
  }

  public long getProvenIndex() {
    return provenIndex;
  }

  public void advanceProvenIndex(long index) {
    provenIndex = Math.max(provenIndex, index);
  }

  /**
   * Returns what this log, and a state at {@code appliedIndex}, prove about commits. The rules are
   * those of {@link SalvagedLog#findProvenCommit}.
   */
  public RestoredLog describeRestoredLog(long appliedIndex) {
    long index = getLastIndex();
    while (index > commitIndex && getTerm(index - 1) != getTerm(index)) {
      index--;
    }
    long lowestIndex = Math.max(commitIndex, index - ReplicaGroup.MAX_UNAPPLIED_PROPOSALS - 1);
    while (index > lowestIndex && getTerm(index - 1) == getTerm(index)) {
      index--;
    }
    LogPosition last = getLastPosition();
    return new RestoredLog(
        last.term() == getCurrentTerm() ? last : LogPosition.ORIGIN, Math.max(index, appliedIndex));
  }

  /** Returns the membership in effect, which is the latest in the log, committed or not. */
  public Membership getMembership() {
    return getConfiguration().membership();
  }

  public Configuration getConfiguration() {
    return configurations.lastEntry().getValue();
  }

  public Configuration getCommittedConfiguration() {
    return getConfigurationAt(commitIndex);
  }

  public long getConfigurationIndex() {
    return configurations.lastKey();
  }

  /** Returns the configuration at {@code index}, which is at least the marker index. */
  public Configuration getConfigurationAt(long index) {
    return requireNonNull(configurations.floorEntry(index)).getValue();
  }

  /**
   * Returns the quorum in effect. A leader appends a configuration only after the previous one has
   * committed, so only the last can be uncommitted, however old the local commit index is.
   */
  public Quorum getQuorum() {
    Map.Entry<Long, Configuration> latest = configurations.lastEntry();
    Configuration committed = getConfigurationAt(Math.max(commitIndex, latest.getKey() - 1));
    Quorum quorum = new Quorum(committed, latest.getValue());
    return revokedArbiters.isEmpty()
        ? quorum
        : quorum.filterSuspensions(arbiter -> !revokedArbiters.contains(arbiter));
  }

  /** Makes {@link #getQuorum} count the voters whose suspensions name {@code arbiter}. */
  public void recordRevocation(Arbiter arbiter) {
    revokedArbiters.retainAll(
        configurations.values().stream().map(Configuration::arbiter).toList());
    revokedArbiters.add(arbiter);
  }

  public void append(LogEntry entry) {
    writePosition = wal.appendEntry(groupId, entry);
    cache.add(entry);
    if (entry.kind() == MEMBERSHIP_ENTRY) {
      recordMembership(entry);
    }
  }

  /**
   * Stores consecutive entries whose predecessor this log contains, replacing a conflicting suffix.
   *
   * @return false, with nothing stored, if that would replace a committed or applied entry
   */
  public boolean merge(List<LogEntry> entries, long appliedIndex) {
    for (LogEntry entry : entries) {
      if (entry.index() <= getLastIndex()) {
        if (entry.index() < getBaseIndex() || getTerm(entry.index()) == entry.term()) {
          continue;
        }
        if (entry.index() <= Math.max(commitIndex, appliedIndex)) {
          return false;
        }
        truncateSuffix(entry.index());
      }
      append(entry);
    }
    return true;
  }

  private void truncateSuffix(long fromIndex) {
    writePosition = wal.truncateSuffix(groupId, fromIndex);
    configurations.tailMap(fromIndex).clear();
    cache.clear();
  }

  public long getReaderIndex() {
    return readerIndex;
  }

  public void setReaderIndex(long index) {
    readerIndex = index;
  }

  public EntryCache getCache() {
    return cache;
  }

  /**
   * Returns the size of the entries in {@code [fromIndex, toIndex]}, or {@code maxBytes} if that is
   * lower.
   */
  long sumEntryBytes(long fromIndex, long toIndex, long maxBytes) {
    long totalBytes = 0;
    for (long index = fromIndex; index <= toIndex && totalBytes < maxBytes; index++) {
      totalBytes += wal.getPayloadBytes(groupId, index) + EntryCache.ENTRY_OVERHEAD_BYTES;
    }
    return Math.min(totalBytes, maxBytes);
  }

  /**
   * Returns a lower bound on the size of the retained entries in {@code [fromIndex, toIndex]}. The
   * sum takes linear time, so it stops at 1 unless {@code receiverDiskFull}.
   */
  public long measureBacklog(long fromIndex, long toIndex, boolean receiverDiskFull) {
    return sumEntryBytes(
        Math.max(fromIndex, wal.getFirstIndex(groupId)),
        toIndex,
        receiverDiskFull ? CatchUpQuota.MAX_BACKLOG_BYTES : 1);
  }

  /** Reads a non-empty prefix of {@code [fromIndex, toIndex]}, as the log is now. */
  public void readFromDisk(long fromIndex, long toIndex, Consumer<List<LogEntry>> callback) {
    wal.readEntries(groupId, fromIndex, toIndex, MAX_READ_BYTES, callback);
  }

  /** Runs {@code callback}, never inline, once all earlier writes of this group are durable. */
  public void whenDurable(Runnable callback) {
    wal.whenDurable(writePosition, callback);
  }

  public LogPosition getSplitPosition() {
    return splitPosition;
  }

  /** Sets the position of the latest committed split, which the next marker stores. */
  public void setSplitPosition(LogPosition position) {
    splitPosition = position;
  }

  /** Moves the marker to the committed {@code index}, and keeps all entries. */
  public void saveMarker(long index, State newState) {
    Configuration configuration = getConfigurationAt(index);
    termJumps = termJumps.append(listTermJumps(index)).truncate(index);
    state = newState;
    writePosition =
        wal.saveSnapshotMarker(groupId, createMarker(getPosition(index), configuration));
    configurations.headMap(index).clear();
    configurations.put(index, configuration);
    advanceCommitIndex(index);
  }

  /** Stores the commit index without a checkpoint, by rewriting the marker. */
  public void saveCommitIndex() {
    saveMarker(getMarkerIndex(), state);
  }

  public int getDivergedNodeId() {
    return divergedNodeId;
  }

  /** Stores {@link GroupMetadata#divergedNodeId}, which {@link #reset} clears. */
  public void saveDivergedNodeId(int nodeId) {
    divergedNodeId = nodeId;
    saveCommitIndex();
  }

  /** Returns the committed term jumps, the marker and the last commit. */
  public CommitHistory getCommitHistory() {
    return termJumps
        .append(List.of(getPosition(getMarkerIndex())))
        .append(listTermJumps(commitIndex))
        .append(List.of(getPosition(commitIndex)));
  }

  /**
   * Commits the last term jump that a second entry of its term follows, because a leader appends
   * that one only after its first has committed. The stored commit index may be older.
   */
  public void commitProvenTermJump() {
    List<LogPosition> jumps = listTermJumps(getLastIndex());
    for (int i = 1; i < jumps.size(); i += 2) {
      LogPosition first = jumps.get(i);
      if (contains(new LogPosition(first.term(), first.index() + 1))) {
        advanceCommitIndex(first.index());
      }
    }
  }

  /** Returns both sides of each term jump between the marker and {@code lastIndex}. */
  private List<LogPosition> listTermJumps(long lastIndex) {
    return listTermStartIndexes(lastIndex).stream()
        .filter(index -> getTerm(index) - getTerm(index - 1) >= CommitHistory.MIN_TERM_JUMP)
        .flatMap(index -> Stream.of(getPosition(index - 1), getPosition(index)))
        .toList();
  }

  /** Returns the indexes above the marker, through {@code lastIndex}, at which the term changes. */
  private NavigableSet<Long> listTermStartIndexes(long lastIndex) {
    long markerIndex = getMarkerIndex();
    TreeSet<Long> indexes = new TreeSet<>();
    long termEndIndex = lastIndex;
    while (termEndIndex > markerIndex && getTerm(termEndIndex) > getTerm(markerIndex)) {
      LogPosition bound = new LogPosition(getTerm(termEndIndex) - 1, termEndIndex);
      termEndIndex = requireNonNull(findPossibleMatch(bound)).index();
      indexes.add(termEndIndex + 1);
    }
    return indexes;
  }

  public boolean isSealed() {
    return sealed;
  }

  /** Stores {@link GroupMetadata#sealed}, which nothing clears. */
  public void seal() {
    sealed = true;
    saveCommitIndex();
  }

  public CommittedVoters getCommittedVoters() {
    Configuration committed = getCommittedConfiguration();
    return new CommittedVoters(committed.membership().voters(), committed.generation());
  }

  public long getSavedCommitIndex() {
    return savedCommitIndex;
  }

  /** Drops the entries through {@code index}, which must not exceed the marker. */
  public void releasePrefix(long index) {
    releasedPosition = getPosition(index);
    wal.releasePrefix(groupId, index);
  }

  /** Drops all entries, and continues after the committed {@code position}. Keeps term and vote. */
  public void reset(LogPosition position, Configuration configuration, State newState) {
    reset(position, configuration, CommitHistory.EMPTY, newState);
  }

  /** Like the other overload, and keeps the part of {@code history} through {@code position}. */
  public void reset(
      LogPosition position, Configuration configuration, CommitHistory history, State newState) {
    termJumps = history.truncate(position.index());
    state = newState;
    divergedNodeId = 0;
    commitIndex = position.index();
    releasedPosition = position;
    writePosition = wal.resetGroup(groupId, createMarker(position, configuration));
    configurations.clear();
    configurations.put(position.index(), configuration);
    cache.clear();
  }

  /** Returns the {@link AppliedHistory} from the marker through the committed {@code lastIndex}. */
  List<SnapshotMarker> listHistory(long lastIndex) {
    NavigableSet<Long> indexes = listTermStartIndexes(lastIndex);
    indexes.addAll(configurations.headMap(lastIndex, true).keySet());
    CommitHistory history = getCommitHistory();
    return indexes.stream()
        .map(
            index ->
                new SnapshotMarker(
                    index,
                    getTerm(index),
                    new GroupMetadata(
                            State.COMPLETE,
                            getConfigurationAt(index),
                            index,
                            splitPosition,
                            0,
                            history.truncate(index),
                            false)
                        .encode()))
        .toList();
  }

  private SnapshotMarker createMarker(LogPosition position, Configuration configuration) {
    savedCommitIndex = commitIndex;
    return new SnapshotMarker(
        position.index(),
        position.term(),
        new GroupMetadata(
                state, configuration, commitIndex, splitPosition, divergedNodeId, termJumps, sealed)
            .encode());
  }

  private void recordMembership(LogEntry entry) {
    configurations.put(entry.index(), MembershipEntry.decode(entry.payload()));
  }
}
