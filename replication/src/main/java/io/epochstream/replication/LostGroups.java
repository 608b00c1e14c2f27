package io.epochstream.replication;

import io.epochstream.storage.wal.WriteAheadLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The groups whose entries this node may have lost with its log. Owned by the shard loop. */
final class LostGroups {
  private final Set<Integer> recoveredGroupIds = new HashSet<>();
  private List<Integer> expectedGroupIds = List.of();
  private LogLoss loss = LogLoss.NONE;

  /** Records that {@code wal} has replaced a lost log, in this boot or an earlier one. */
  void recordLoss(LogLoss loss, List<Integer> expectedGroupIds, WriteAheadLog wal) {
    this.loss = loss;
    this.expectedGroupIds = List.copyOf(expectedGroupIds);
    wal.getGroupIds().stream()
        .filter(groupId -> !new ReplicaLog(wal, groupId).getMembership().equals(Membership.NONE))
        .forEach(this::recordRecovery);
  }

  void recordRecovery(int groupId) {
    recoveredGroupIds.add(groupId);
  }

  /**
   * A group that was not expected may be the child of a split just before the loss. Once all
   * expected groups have recovered, it is taken to be a later one.
   */
  LogLoss getLoss(int groupId) {
    return recoveredGroupIds.contains(groupId) || recoveredGroupIds.containsAll(expectedGroupIds)
        ? LogLoss.NONE
        : loss;
  }
}
