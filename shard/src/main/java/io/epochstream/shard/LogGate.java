package io.epochstream.shard;

import io.epochstream.shard.schedule.TaskGate;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * Passes a replica's committed entries, checkpoints and leader starts on in order, and holds those
 * that follow an unfinished split. Owned by the shard loop.
 */
final class LogGate {
  private final TaskGate gate = new TaskGate();

  /** In call order. They outlive a discarded state. */
  private final ArrayDeque<LongConsumer> checkpointCallbacks = new ArrayDeque<>();

  private long lastIndex;
  private long heldEntryBytes;

  LogGate(long appliedIndex) {
    lastIndex = appliedIndex;
  }

  /** Returns the index of the latest entry, held or not. */
  long getLastIndex() {
    return lastIndex;
  }

  long getHeldEntryBytes() {
    return heldEntryBytes;
  }

  boolean isClosed() {
    return gate.isClosed();
  }

  void close() {
    gate.close();
  }

  void open() {
    gate.open();
  }

  void addTask(Runnable task) {
    gate.runTask(task);
  }

  void addEntry(long index, int sizeBytes, Runnable applyEntry) {
    lastIndex = index;
    heldEntryBytes += sizeBytes;
    gate.runTask(
        () -> {
          heldEntryBytes -= sizeBytes;
          applyEntry.run();
        });
  }

  /**
   * Passes the current last index to {@code callback} once it is in the store.
   *
   * @param writeBarrier runs a task once all applied entries are in the store
   */
  void addCheckpoint(Executor writeBarrier, LongConsumer callback) {
    long index = lastIndex;
    checkpointCallbacks.add(callback);
    gate.runTask(() -> writeBarrier.execute(() -> checkpointCallbacks.remove().accept(index)));
  }

  /** Drops everything that is held, and passes 0 to the unfinished checkpoints on {@code loop}. */
  void reset(long appliedIndex, Executor loop) {
    lastIndex = appliedIndex;
    gate.reset();
    heldEntryBytes = 0;
    for (LongConsumer callback : checkpointCallbacks) {
      loop.execute(() -> callback.accept(0));
    }
    checkpointCallbacks.clear();
  }
}
