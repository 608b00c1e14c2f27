package io.epochstream.replication.log;

import com.google.common.collect.Range;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotInstaller;
import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotReader;
import io.epochstream.replication.log.GroupMetadata.State;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.wal.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/** Feeds committed entries to a state machine, and tracks whether its state is complete. */
public final class StateMachineDriver {
  public static final byte[] EMPTY_PAYLOAD = {};
  private static final long MAX_BACKLOG_BYTES = 8L << 20;
  private static final long BACKLOG_RETRY_NANOS = 1_000_000;
  private static final long MAX_APPLY_DELAY_NANOS = 250_000_000;

  /** A new leader serves only after its backlog, and applies this much in tens of milliseconds. */
  private static final long MAX_CURRENT_BACKLOG_BYTES = 512 << 10;

  private final EventLoop loop;
  private final ReplicaLog log;
  private final ReplicatedStateMachine stateMachine;
  private final Runnable progressListener;
  private final Consumer<Mutation> historyWriter;
  private long appliedIndex;

  /** The last term in the {@link AppliedHistory}, or 0 if none was written since {@link #start}. */
  private long historyTerm;

  private boolean hasState;
  private boolean reading;
  private boolean retryScheduled;

  /** The commit index at the previous {@link #applyCommitted}. */
  private long previousCommitIndex;

  /** The latest time at which only newly committed entries were unapplied. */
  private long lastCurrentNanos;

  /** Rises when the state is discarded, which invalidates reads and checkpoints in progress. */
  private long generation;

  public StateMachineDriver(
      EventLoop loop,
      ReplicaLog log,
      ReplicatedStateMachine stateMachine,
      Consumer<Mutation> historyWriter,
      Runnable progressListener) {
    this.historyWriter = historyWriter;
    this.loop = loop;
    this.log = log;
    this.stateMachine = stateMachine;
    this.progressListener = progressListener;
    lastCurrentNanos = loop.nanoTime();
  }

  public void start() {
    historyTerm = 0;
    appliedIndex = stateMachine.getAppliedIndex();
    hasState = log.getState() == State.COMPLETE && appliedIndex >= getMinStateIndex();
  }

  /** Returns the lowest applied index from which this replica can continue. */
  public long getMinStateIndex() {
    return Math.max(log.getMarkerIndex(), stateMachine.getMinStateIndex());
  }

  /** Returns the index of the split that set the state machine's range, or 0. */
  public long getRangeIndex() {
    return stateMachine.getMinStateIndex();
  }

  public Range<Long> getHashRange() {
    return stateMachine.getHashRange();
  }

  /** Returns whether a committed entry, which may be a split, has yet to be applied. */
  public boolean isReplaying() {
    return hasState && appliedIndex < log.getCommitIndex();
  }

  /**
   * Starts to apply the committed entry at {@code split} if the log holds it, and returns whether
   * that is unfinished. A later snapshot lacks the child's data, and this replica may have its only
   * other copy.
   */
  public boolean applyLoggedSplit(LogPosition split) {
    if (!hasState || getRangeIndex() >= split.index() || !log.contains(split)) {
      return false;
    }
    log.advanceCommitIndex(split.index());
    applyCommitted();
    return true;
  }

  /** Returns false if only a snapshot can make the state usable. */
  public boolean hasState() {
    return hasState;
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the size of the logged entries that have yet to change the state. */
  public long sumUnappliedBytes() {
    return hasState
        ? log.sumEntryBytes(appliedIndex + 1, log.getLastIndex(), Long.MAX_VALUE)
            + stateMachine.getApplyBacklogBytes()
        : 0;
  }

  /** Returns the last applied index that the log also knows to be committed. */
  public long getCheckpointableIndex() {
    return Math.min(appliedIndex, log.getCommitIndex());
  }

  /** Returns whether entries are applied soon after they commit, unlike during a long replay. */
  public boolean isKeepingUp() {
    return stateMachine.getApplyBacklogBytes() <= MAX_CURRENT_BACKLOG_BYTES
        && (appliedIndex >= previousCommitIndex
            || loop.nanoTime() - lastCurrentNanos < MAX_APPLY_DELAY_NANOS);
  }

  public void applyCommitted() {
    if (appliedIndex >= previousCommitIndex) {
      lastCurrentNanos = loop.nanoTime();
    }
    previousCommitIndex = log.getCommitIndex();
    if (hasState && historyTerm == 0 && appliedIndex > 0 && appliedIndex <= previousCommitIndex) {
      writeHistory(appliedIndex);
    }
    while (hasState && !reading && !retryScheduled && appliedIndex < log.getCommitIndex()) {
      LogEntry entry = log.getCache().get(appliedIndex + 1);
      if (stateMachine.getApplyBacklogBytes() > MAX_BACKLOG_BYTES) {
        scheduleRetry();
      } else if (entry == null) {
        replayFromDisk();
      } else {
        applyEntry(entry);
      }
    }

    progressListener.run();
  }

  /**
   * Writes the state to the store, then passes {@code callback} the action that moves the log's
   * marker. The caller runs that action after it has flushed the store.
   */
  public void writeCheckpoint(Consumer<Runnable> callback) {
    long startGeneration = generation;
    stateMachine.writeCheckpoint(
        writtenIndex -> callback.accept(createMarkerUpdate(writtenIndex, startGeneration)));
  }

  /** See {@link ReplicatedStateMachine#getRecentlyWrittenIndex}. */
  public boolean hasRecentWrite() {
    return stateMachine.getRecentlyWrittenIndex() > 0;
  }

  /** Returns whether there is a recent write that includes the entry at {@code index}. */
  public boolean hasWrittenThrough(long index) {
    return hasRecentWrite() && stateMachine.getRecentlyWrittenIndex() >= index;
  }

  /** Returns the action that {@link #writeCheckpoint} would have passed for the recent write. */
  public Runnable reuseRecentWrite() {
    return createMarkerUpdate(stateMachine.getRecentlyWrittenIndex(), generation);
  }

  private Runnable createMarkerUpdate(long writtenIndex, long startGeneration) {
    return () -> {
      long index = Math.min(writtenIndex, log.getCommitIndex());
      if (generation == startGeneration && index > log.getMarkerIndex()) {
        log.saveMarker(index, State.COMPLETE);
      }
    };
  }

  /** Pins the state. The callback is dropped if the state is discarded first. */
  public void openSnapshot(Consumer<SnapshotReader> callback) {
    stateMachine.openSnapshot(closeIfDiscarded(callback));
  }

  /** Like {@link #openSnapshot}, for {@link ReplicatedStateMachine#openCopy}. */
  public void openCopy(byte[] position, Consumer<SnapshotReader> callback) {
    stateMachine.openCopy(position, closeIfDiscarded(callback));
  }

  private Consumer<SnapshotReader> closeIfDiscarded(Consumer<SnapshotReader> callback) {
    long startGeneration = generation;
    return reader -> {
      if (generation == startGeneration) {
        callback.accept(reader);
      } else {
        reader.close();
      }
    };
  }

  /** Returns the position from which a copy from {@code sourceId} resumes, or an empty array. */
  public byte[] getCopyPosition(int sourceId) {
    ReplicatedStateMachine.PartialCopy copy = stateMachine.getPartialCopy();
    return copy != null && copy.sourceId() == sourceId ? copy.position() : new byte[0];
  }

  /** Stops applying entries until the next {@link #start}. */
  public void invalidateState() {
    generation++;
    hasState = false;
    reading = false;
    appliedIndex = 0;
  }

  public SnapshotInstaller installSnapshot(int sourceId, boolean resumes) {
    historyWriter.accept(AppliedHistory.createMutation(log.getGroupId(), List.of()));
    return stateMachine.installSnapshot(sourceId, resumes);
  }

  private void writeHistory(long index) {
    historyTerm = log.getTerm(index);
    historyWriter.accept(AppliedHistory.createMutation(log.getGroupId(), log.listHistory(index)));
  }

  private void scheduleRetry() {
    retryScheduled = true;
    loop.schedule(
        BACKLOG_RETRY_NANOS,
        () -> {
          retryScheduled = false;
          applyCommitted();
        });
  }

  private void replayFromDisk() {
    long startGeneration = generation;
    reading = true;
    log.readFromDisk(
        appliedIndex + 1,
        log.getCommitIndex(),
        entries -> {
          for (LogEntry entry : entries) {
            if (generation != startGeneration) {
              return;
            }
            applyEntry(entry);
          }
          reading = false;
          applyCommitted();
        });
  }

  private void applyEntry(LogEntry entry) {
    if (entry.term() != historyTerm || entry.kind() == ReplicaLog.MEMBERSHIP_ENTRY) {
      writeHistory(entry.index());
    }
    appliedIndex = entry.index();
    stateMachine.apply(
        entry.index(), entry.kind() == ReplicaLog.DATA_ENTRY ? entry.payload() : EMPTY_PAYLOAD);
  }
}
