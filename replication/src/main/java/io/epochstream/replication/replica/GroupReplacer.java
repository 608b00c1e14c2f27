package io.epochstream.replication.replica;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.log.GroupMetadata;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.SalvagedLog;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.storage.wal.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Replication's part in a rebuild: it seals a group, reads the sealed log, and creates the log of
 * the successor. All calls and callbacks are on the shard loop.
 */
public final class GroupReplacer {
  private final NodeContext node;
  private final Map<Integer, Replica> replicas;

  public GroupReplacer(NodeContext node, Map<Integer, Replica> replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  /** Seals the local replica of {@code groupId}, if any. It seals each peer that reaches it. */
  public void sealGroup(int groupId) {
    Replica replica = replicas.get(groupId);
    if (replica != null) {
      replica.seal();
    } else if (node.wal().getGroupIds().contains(groupId)) {
      ReplicaLog log = new ReplicaLog(node.wal(), groupId);
      if (!log.isSealed()) {
        log.seal();
      }
    }
  }

  /** Runs {@code callback} once all earlier seals, entries and new logs are durable. */
  public void whenDurable(Runnable callback) {
    node.wal().whenDurable(node.wal().getAppendedPosition(), callback);
  }

  public LogSummary summarizeLog(int groupId) {
    ReplicaLog log = getReplica(groupId).getLog();
    return LogSummary.create(
        log.getLastPosition(),
        log.getQuorum(),
        getReplica(groupId).getArbiterMonitor()::isConfirmed);
  }

  /** Returns the index of the latest checkpoint, below which the log may be truncated. */
  public long getMarkerIndex(int groupId) {
    return getReplica(groupId).getLog().getMarkerIndex();
  }

  /** Returns false while the replica is still reading its memberships. */
  public boolean isStarted(int groupId) {
    return getReplica(groupId).isStarted();
  }

  /** Returns false if only a snapshot can make the replica's state usable. */
  public boolean hasState(int groupId) {
    return getReplica(groupId).getDriver().hasState();
  }

  /** Returns whether the write-ahead log has {@code groupId}, started or not. */
  public boolean hasLog(int groupId) {
    return node.wal().getGroupIds().contains(groupId)
        && new ReplicaLog(node.wal(), groupId).getState() != GroupMetadata.State.DELETED;
  }

  /** Returns whether the replica has stopped because it and its group have different histories. */
  public boolean hasDiverged(int groupId) {
    return getReplica(groupId).getLog().getDivergedNodeId() != 0;
  }

  /** Returns the last commit of the replica, from which a {@link SalvagedLog} can continue. */
  public SalvagedLog.Start getSalvageStart(int groupId) {
    ReplicaLog log = getReplica(groupId).getLog();
    return new SalvagedLog.Start(
        log.getPosition(log.getCommitIndex()),
        log.getCommittedConfiguration(),
        log.getCommitHistory());
  }

  /**
   * Stores the next entries of a {@link SalvagedLog} that began at {@link #getSalvageStart}, and
   * applies them through {@code commitIndex}.
   *
   * @return false, with nothing stored, if the replica is gone or has applied other entries
   */
  public boolean extendSealedLog(int groupId, List<LogEntry> entries, long commitIndex) {
    Replica replica = replicas.get(groupId);
    if (replica == null
        || !replica.getLog().isSealed()
        || !replica.getLog().merge(entries, replica.getDriver().getAppliedIndex())) {
      return false;
    }
    replica.getLog().advanceCommitIndex(commitIndex);
    replica.getDriver().applyCommitted();
    return true;
  }

  /** Makes no further call to the state machine of the sealed {@code groupId}. */
  public void detachStateMachine(int groupId) {
    checkState(getReplica(groupId).getLog().isSealed(), "shard %s is not sealed", groupId);
    getReplica(groupId).getDriver().invalidateState();
  }

  /**
   * Reads what the state machine would get for some entries from {@code fromIndex} on, committed or
   * not. {@code fromIndex} must be in the log.
   */
  public void readPayloads(int groupId, long fromIndex, Consumer<List<byte[]>> callback) {
    ReplicaLog log = getReplica(groupId).getLog();
    log.readFromDisk(
        fromIndex,
        log.getLastIndex(),
        entries ->
            callback.accept(entries.stream().map(SalvagedLog::getStateMachinePayload).toList()));
  }

  /**
   * Creates the log of a rebuilt group, unless the node has one or may have lost one.
   *
   * @param stateIndex the applied index of the group's first state, or empty if this replica copies
   *     that state from a peer
   */
  public void createLog(
      int groupId,
      List<Integer> voters,
      List<Integer> suspendedIds,
      long generation,
      OptionalLong stateIndex) {
    if (node.wal().getGroupIds().contains(groupId) || hasLostLog(groupId)) {
      return;
    }
    long index = stateIndex.orElse(0);
    ReplicaLog log = new ReplicaLog(node.wal(), groupId);
    log.reset(
        index == 0 ? LogPosition.ORIGIN : new LogPosition(1, index),
        new Configuration(new Membership(voters, List.of()), suspendedIds)
            .withGeneration(generation),
        stateIndex.isPresent() ? GroupMetadata.State.COMPLETE : GroupMetadata.State.INSTALLING);
    log.saveTerm(1, node.nodeId());
  }

  private boolean hasLostLog(int groupId) {
    LogLoss.Cause cause = node.lostLog().getLoss(groupId).cause();
    return cause == LogLoss.Cause.ERASED || cause == LogLoss.Cause.DAMAGED;
  }

  private Replica getReplica(int groupId) {
    Replica replica = replicas.get(groupId);
    checkArgument(replica != null, "shard %s is not started", groupId);
    return replica;
  }
}
