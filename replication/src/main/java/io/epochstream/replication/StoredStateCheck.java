package io.epochstream.replication;

import io.epochstream.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Compares a node's log with its store, before any group starts. */
public final class StoredStateCheck {
  private StoredStateCheck() {}

  /**
   * Returns the groups whose stored state is older than their log's snapshot marker, and whose only
   * voter is {@code nodeId}, so that no peer can send a snapshot.
   *
   * @param appliedIndexes the applied index of each group in the store
   */
  public static List<Integer> listUnrecoverableGroupIds(
      WriteAheadLog wal, int nodeId, Map<Integer, Long> appliedIndexes) {
    List<ReplicaLog> logs =
        wal.getGroupIds().stream()
            .map(groupId -> new ReplicaLog(wal, groupId))
            .filter(log -> log.getState() == GroupMetadata.State.COMPLETE)
            .toList();
    return logs.stream()
        .filter(log -> appliedIndexes.getOrDefault(log.getGroupId(), 0L) < log.getMarkerIndex())
        .filter(log -> log.getMembership().voters().equals(List.of(nodeId)))
        .filter(log -> !hasMembershipEntry(wal, log))
        .filter(
            log ->
                appliedIndexes.containsKey(log.getGroupId())
                    || logs.stream().noneMatch(parent -> mayReplaySplit(parent, log)))
        .map(ReplicaLog::getGroupId)
        .toList();
  }

  /** An entry above the marker may have added a voter. */
  private static boolean hasMembershipEntry(WriteAheadLog wal, ReplicaLog log) {
    return LongStream.rangeClosed(log.getMarkerIndex() + 1, log.getLastIndex())
        .anyMatch(index -> wal.getKind(log.getGroupId(), index) == ReplicaLog.MEMBERSHIP_ENTRY);
  }

  /** A child's log is durable before its state, which the parent's replay creates again. */
  private static boolean mayReplaySplit(ReplicaLog parent, ReplicaLog child) {
    return parent.getMarkerIndex() < child.getMarkerIndex()
        && child.getMarkerIndex() <= parent.getLastIndex();
  }
}
