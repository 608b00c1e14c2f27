package io.epochstream.replication.replica;

import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotReader;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.storage.wal.LogEntry;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The committed entries and the state of one local replica, for a reader outside its group, such as
 * a backup. All calls and callbacks are on the shard loop.
 */
public final class CommittedLog {
  private final Replica replica;
  private final ReplicaLog log;
  private final Map<Integer, Replica> replicas;

  public CommittedLog(Replica replica, Map<Integer, Replica> replicas) {
    this.replica = replica;
    this.replicas = replicas;
    log = replica.getLog();
  }

  /** Returns false unless the replica runs, has a state, and shares its group's history. */
  public boolean isUsable() {
    return replica.equals(replicas.get(log.getGroupId()))
        && replica.getDriver().hasState()
        && !log.isSealed()
        && log.getDivergedNodeId() == 0;
  }

  public long getCommitIndex() {
    return log.getCommitIndex();
  }

  /** See {@link ReplicaGroup#isCurrentFollower}. */
  public boolean isCurrentFollower() {
    return replica.isCurrentFollower();
  }

  /** Returns the lowest index whose successors are all retained. */
  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  /** Returns whether the log has committed another entry at the index of {@code position}. */
  public boolean contradicts(LogPosition position) {
    return isUsable()
        && position.index() >= log.getBaseIndex()
        && position.index() <= log.getCommitIndex()
        && !log.contains(position);
  }

  /** Returns the history through the committed {@code index}. */
  public CommitHistory getHistory(long index) {
    CommitHistory history = log.getCommitHistory().truncate(index);
    return index < log.getBaseIndex() ? history : history.extendTo(log.getPosition(index));
  }

  /** See {@link ReplicaGroup#getMajorityWallClockMs}. */
  public long getMajorityWallClockMs() {
    return replica.getMajorityWallClockMs();
  }

  /**
   * Passes a non-empty prefix of {@code [fromIndex, toIndex]} to {@code callback}, possibly inline.
   *
   * @return false, without a callback, unless that range is committed, retained and not empty
   */
  public boolean readEntries(long fromIndex, long toIndex, Consumer<List<LogEntry>> callback) {
    if (!isUsable()
        || fromIndex <= log.getBaseIndex()
        || fromIndex > toIndex
        || toIndex > log.getCommitIndex()) {
      return false;
    }
    List<LogEntry> cached = log.getCache().getBatch(fromIndex, ReplicaLog.MAX_READ_BYTES);
    if (cached.isEmpty()) {
      log.readFromDisk(fromIndex, toIndex, callback);
    } else {
      callback.accept(cached.subList(0, (int) Math.min(cached.size(), toIndex - fromIndex + 1)));
    }
    return true;
  }

  /**
   * Keeps the entries after {@code index} until the next call, within the limit of {@link
   * Checkpointer}. If {@code cachesEntries}, they also stay on the heap, within the cache's limit.
   */
  public void retainEntries(long index, boolean cachesEntries) {
    log.setReaderIndex(index);
    log.getCache().setReaderIndex(cachesEntries ? index : Long.MAX_VALUE);
  }

  /** Pins the applied state. The callback is dropped if the state is discarded first. */
  public void openSnapshot(Consumer<SnapshotReader> callback) {
    replica.getDriver().openSnapshot(callback);
  }
}
