package io.epochstream.replication;

import com.google.common.collect.Comparators;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.wal.HardState;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.OfflineLogWriter;
import io.epochstream.storage.wal.ScannedGroup;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.SnapshotMarker;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one group's log from the intact parts of damaged ones. The new log starts at the stored
 * state and is a prefix of some leader's log, so {@link Recovery} can treat it as an old disk's.
 */
public final class GroupSalvage {
  private static final Comparator<ScannedGroup> BY_LAST_POSITION =
      Comparator.comparing(group -> new LogPosition(group.getLastTerm(), group.getLastIndex()));

  private final int groupId;
  private final List<ScannedGroup> localGroups;

  /** The most up-to-date first, because another may hold entries that the group has discarded. */
  private final List<ScannedLog> sources;

  private final SupersededLogs supersededLogs;

  /** By source: the term from which its entries belong to a discarded history. */
  private final Map<ScannedGroup, Long> firstDiscardedTerms = new HashMap<>();

  private final Configuration knownConfiguration;

  /**
   * The range of a log that can be rebuilt.
   *
   * @param start has the applied index that the replica needs, from its store or from a peer
   */
  public record Plan(SnapshotMarker start, LogPosition last) {
    /** Returns false if the replica is deleted, or has begun to install a snapshot. */
    public boolean acceptsState() {
      return GroupMetadata.decode(start.metadata()).state() == GroupMetadata.State.COMPLETE;
    }

    public boolean isDeleted() {
      return GroupMetadata.decode(start.metadata()).state() == GroupMetadata.State.DELETED;
    }
  }

  /**
   * The logs of one node, each list newest first.
   *
   * @param currentLogs those since the node's last salvage
   * @param replacedLogs those that a salvage has replaced, which may hold a discarded history
   * @param partiallyReadLogs those of {@code replacedLogs} in which that salvage may have skipped a
   *     segment that is now readable
   */
  public record NodeLogs(
      List<ScannedLog> currentLogs,
      List<ScannedLog> replacedLogs,
      Set<ScannedLog> partiallyReadLogs) {
    List<ScannedLog> listLogs() {
      return Stream.concat(currentLogs.stream(), replacedLogs.stream()).toList();
    }

    private List<ScannedGroup> listGroups(int groupId) {
      return listLogs().stream().map(log -> log.getGroup(groupId)).toList();
    }
  }

  /**
   * The group's state in the store beside a log.
   *
   * @param appliedIndex 0 if the store has no state
   * @param isAlwaysRetained whether a salvage keeps the state regardless of its options
   */
  public record StoredState(long appliedIndex, boolean isAlwaysRetained) {}

  /**
   * Prepares to rebuild {@code groupId} from this node's {@code localLogs}. Blocks.
   *
   * @param localStates the states beside {@code localLogs}
   * @param peerLogs fill the gaps
   * @param knownMembership used if the log has lost the membership, as is {@code knownGeneration}
   */
  public GroupSalvage(
      int groupId,
      NodeLogs localLogs,
      Map<ScannedLog, StoredState> localStates,
      List<NodeLogs> peerLogs,
      Membership knownMembership,
      long knownGeneration) {
    this.groupId = groupId;
    localGroups = localLogs.listGroups(groupId);
    List<NodeLogs> nodes = Stream.concat(Stream.of(localLogs), peerLogs.stream()).toList();
    sources =
        nodes.stream()
            .flatMap(node -> node.listLogs().stream())
            .sorted(Comparator.comparing(log -> log.getGroup(groupId), BY_LAST_POSITION.reversed()))
            .toList();
    supersededLogs = new SupersededLogs(groupId, nodes, localStates);
    recordDiscardedTerms(rankGroups(nodes));
    knownConfiguration = new Configuration(knownMembership).withGeneration(knownGeneration);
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
   * Plans the log that continues the state in {@code store}, beside which {@code log} was written.
   * Blocks.
   *
   * @param appliedIndex the index of that state, or 0 to start at the first marker of {@code log}
   */
  public Plan createPlan(ScannedLog log, KeyValueReader store, long appliedIndex) {
    ScannedGroup local = log.getGroup(groupId);
    NavigableMap<Long, SnapshotMarker> markers = local.getMarkers();
    SnapshotMarker start =
        appliedIndex > 0
            ? createMarker(
                local, appliedIndex, AppliedHistory.readMarker(store, groupId, appliedIndex))
            : createMarker(local, markers.isEmpty() ? 0 : markers.firstKey(), null);
    return new Plan(start, readEntries(start, entry -> {}));
  }

  /**
   * Returns whether {@code plan}, which was created from {@code log}, may start in a history that
   * an earlier salvage discarded and without which the group has continued.
   */
  public boolean mayStartInDiscardedHistory(Plan plan, ScannedLog log) {
    SnapshotMarker start = plan.start();
    return !supersededLogs.acceptsStart(log, new LogPosition(start.term(), start.index()));
  }

  /** Returns whether a log continues {@code plan} with an entry that may be discarded. Blocks. */
  public boolean hasOmittedSuccessor(Plan plan) {
    LogPosition last = plan.last();
    return sources.stream()
        .anyMatch(log -> log.getGroup(groupId).readSuccessor(last.index(), last.term()) != null);
  }

  /** Visits the entries of {@code plan} that its state machine proposed. Blocks. */
  public void forEachDataEntry(Plan plan, Consumer<LogEntry> visitor) {
    readEntries(
        plan.start(),
        entry -> {
          if (entry.kind() == ReplicaLog.DATA_ENTRY) {
            visitor.accept(entry);
          }
        });
  }

  /**
   * Writes the log to {@code output}, and its {@link AppliedHistory} to {@code store}. Blocks.
   *
   * @param localStores the stores beside this node's logs, including those whose state is left out
   */
  public void writeGroup(
      Plan plan, OfflineLogWriter output, KeyValueStore store, List<KeyValueReader> localStores) {
    output.startGroup(groupId, plan.start());
    readEntries(plan.start(), entry -> output.appendEntry(groupId, entry));
    HardState hardState =
        localGroups.stream()
            .map(ScannedGroup::getHardState)
            .reduce(HardState.INITIAL, (best, next) -> next.term() > best.term() ? next : best);
    // Omitted entries and states stay in quarantine, so no new leader may reuse their term.
    long term =
        localGroups.stream()
            .mapToLong(ScannedGroup::getHighestTerm)
            .reduce(plan.last().term(), Math::max);
    for (KeyValueReader localStore : localStores) {
      SnapshotMarker marker = AppliedHistory.readMarker(localStore, groupId, Long.MAX_VALUE);
      if (marker != null) {
        term = Math.max(term, marker.term());
      }
    }
    output.saveHardState(
        groupId, hardState.term() == term ? hardState : new HardState(term, HardState.NO_VOTE));
    store.write(
        List.of(
            AppliedHistory.createMutation(
                groupId, plan.acceptsState() ? List.of(plan.start()) : List.of())));
  }

  /** Returns the position of the last entry. */
  private LogPosition readEntries(SnapshotMarker start, Consumer<LogEntry> visitor) {
    LogPosition last = new LogPosition(start.term(), start.index());
    boolean isTermCommitted = true;
    for (LogEntry entry = readSuccessor(last, isTermCommitted);
        entry != null;
        entry = readSuccessor(last, isTermCommitted)) {
      visitor.accept(entry);
      // A leader appends its second entry only once its first has committed.
      isTermCommitted = entry.term() == last.term();
      last = new LogPosition(entry.term(), entry.index());
    }
    return last;
  }

  /** {@code history} is exact. Without it, a gap in {@code local} can hide a later term. */
  private SnapshotMarker createMarker(
      ScannedGroup local, long index, @Nullable SnapshotMarker history) {
    Map.Entry<Long, SnapshotMarker> previous = local.getMarkers().floorEntry(index);
    GroupMetadata metadata =
        previous != null
            ? GroupMetadata.decode(previous.getValue().metadata())
            : new GroupMetadata(
                GroupMetadata.State.COMPLETE, knownConfiguration, 0, LogPosition.ORIGIN);
    if (history != null) {
      GroupMetadata stored = GroupMetadata.decode(history.metadata());
      boolean isDeleted =
          previous != null
              && previous.getKey() == index
              && metadata.state() == GroupMetadata.State.DELETED;
      return new SnapshotMarker(
          index,
          history.term(),
          new GroupMetadata(
                  isDeleted ? GroupMetadata.State.DELETED : GroupMetadata.State.COMPLETE,
                  stored.configuration(),
                  index,
                  Comparators.max(stored.split(), metadata.split()))
              .encode());
    }
    LogEntry change =
        local.readLastEntry(
            ReplicaLog.MEMBERSHIP_ENTRY, previous == null ? 0 : previous.getKey(), index);
    long term =
        Stream.concat(Stream.of(local), sources.stream().map(log -> log.getGroup(groupId)))
            .filter(source -> source.hasTerm(index))
            .findFirst()
            .orElse(local)
            .estimateTerm(index);
    return new SnapshotMarker(
        index,
        index == 0 ? 0 : Math.max(1, term),
        new GroupMetadata(
                metadata.state(),
                change == null
                    ? metadata.configuration()
                    : MembershipEntry.decode(change.payload()),
                index,
                metadata.split())
            .encode());
  }

  /**
   * Orders the logs of {@code nodes}, of which the first is this node, by precedence in a conflict:
   * this node's current logs, each log that contradicts an older one of its node and so has the
   * later history, the peers' current logs, and the replaced logs. Superseded logs come last.
   */
  private List<ScannedGroup> rankGroups(List<NodeLogs> nodes) {
    Set<ScannedLog> rankedLogs = new LinkedHashSet<>(nodes.get(0).currentLogs());
    for (NodeLogs node : nodes) {
      List<ScannedGroup> groups = node.listGroups(groupId);
      for (int i = 0; i < groups.size(); i++) {
        ScannedGroup group = groups.get(i);
        if (groups.stream()
            .skip(i + 1L)
            .anyMatch(older -> group.findConflictingTerm(older).isPresent())) {
          rankedLogs.add(node.listLogs().get(i));
        }
      }
    }
    nodes.forEach(node -> rankedLogs.addAll(node.currentLogs()));
    nodes.forEach(node -> rankedLogs.addAll(node.replacedLogs()));
    return rankedLogs.stream()
        .sorted(Comparator.comparing(supersededLogs::isSuperseded))
        .map(log -> log.getGroup(groupId))
        .toList();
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

  /**
   * Reads the entry that provably follows {@code position}, or returns null.
   *
   * @param isTermCommitted whether the term of {@code position} has a committed entry at or below
   *     its index. Every later leader then has at least that term at the index, so the leader of
   *     the next term has exactly that term before its first entry
   */
  private @Nullable LogEntry readSuccessor(LogPosition position, boolean isTermCommitted) {
    for (ScannedLog log : sources) {
      ScannedGroup source = log.getGroup(groupId);
      LogEntry entry = log.readSuccessor(groupId, position.index(), position.term(), sources);
      // A source whose own earlier term differs may continue a history that lost that entry.
      if (entry == null && source.estimateTerm(position.index()) == position.term()) {
        long nextTerm = source.estimateTerm(position.index() + 1);
        if ((isTermCommitted && nextTerm == position.term() + 1)
            || (nextTerm > position.term() && hasSavedCommit(source, position.index()))) {
          entry = readFirstEntryOfTerm(source, position.index() + 1, nextTerm);
        }
      }
      if (entry != null
          && entry.index() <= supersededLogs.getLastUsableIndex(log)
          && !isDiscarded(source, entry.term())) {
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
