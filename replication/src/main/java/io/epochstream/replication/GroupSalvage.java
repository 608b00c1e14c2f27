package io.epochstream.replication;

import io.epochstream.storage.wal.HardState;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.OfflineLogWriter;
import io.epochstream.storage.wal.ScannedGroup;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.SnapshotMarker;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one group's log from the intact parts of damaged ones. The new log starts at the stored
 * state and is a prefix of some leader's log, so {@link Recovery} can treat it as an old disk's.
 */
public final class GroupSalvage {
  private final int groupId;
  private final ScannedGroup local;
  private final List<ScannedGroup> sources;

  /**
   * The range of a rebuilt log.
   *
   * @param startIndex the applied index that the replica needs, from its store or from a peer
   * @param lastSeenIndex the highest index in the damaged local log
   */
  public record Result(long startIndex, long lastIndex, long lastSeenIndex) {}

  /** {@code logs} has this node's log first. Those of its peers fill the gaps. */
  public GroupSalvage(int groupId, List<ScannedLog> logs) {
    this.groupId = groupId;
    sources = logs.stream().map(log -> log.getGroup(groupId)).toList();
    local = sources.get(0);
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
   * Writes the group to {@code output}. Blocks.
   *
   * @param appliedIndex the index of the stored state, or 0
   * @param knownMembership used if the log has lost the membership, as is {@code knownGeneration}
   */
  public Result writeGroup(
      long appliedIndex,
      Membership knownMembership,
      long knownGeneration,
      OfflineLogWriter output) {
    NavigableMap<Long, SnapshotMarker> markers = local.getMarkers();
    SnapshotMarker start =
        createMarker(
            appliedIndex > 0 || markers.isEmpty() ? appliedIndex : markers.firstKey(),
            new Configuration(knownMembership).withGeneration(knownGeneration));
    output.startGroup(groupId, start);
    LogPosition last = new LogPosition(start.term(), start.index());
    for (LogEntry entry = readSuccessor(last); entry != null; entry = readSuccessor(last)) {
      output.appendEntry(groupId, entry);
      last = new LogPosition(entry.term(), entry.index());
    }
    HardState hardState = local.getHardState();
    output.saveHardState(
        groupId,
        hardState.term() >= last.term()
            ? hardState
            : new HardState(last.term(), HardState.NO_VOTE));
    return new Result(start.index(), last.index(), local.getLastIndex());
  }

  private SnapshotMarker createMarker(long index, Configuration known) {
    Map.Entry<Long, SnapshotMarker> previous = local.getMarkers().floorEntry(index);
    GroupMetadata metadata =
        previous != null
            ? GroupMetadata.decode(previous.getValue().metadata())
            : new GroupMetadata(GroupMetadata.State.COMPLETE, known, 0, LogPosition.ORIGIN);
    LogEntry change =
        local.readLastEntry(
            ReplicaLog.MEMBERSHIP_ENTRY, previous == null ? 0 : previous.getKey(), index);
    long term =
        sources.stream()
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

  private @Nullable LogEntry readSuccessor(LogPosition position) {
    return sources.stream()
        .map(source -> source.readSuccessor(position.index(), position.term()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
