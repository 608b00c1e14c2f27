package io.epochstream.shard;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.schedule.TaskGate;
import io.epochstream.shard.store.ShardDeletion;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Orders the writes that replace a shard's rows: splits, deletions and snapshot installations.
 * Owned by the shard loop.
 */
final class StoreTaskQueue {
  private final BlockingExecutor writeExecutor;
  private final TaskGate splitGate = new TaskGate();

  /** Closed while a deletion runs its steps. */
  private final TaskGate deletionGate = new TaskGate();

  private int generation;

  StoreTaskQueue(BlockingExecutor writeExecutor) {
    this.writeExecutor = writeExecutor;
  }

  int getGeneration() {
    return generation;
  }

  /** Drops the callbacks of all tasks submitted so far. The tasks themselves still run. */
  void startGeneration() {
    generation++;
  }

  /** Holds later tasks until {@link #onSplitSubmitted}. */
  void onSplitAnnounced() {
    splitGate.close();
  }

  /** Must follow the submission of the split's rows to the write executor. */
  void onSplitSubmitted() {
    splitGate.open();
  }

  boolean awaitsSplit() {
    return splitGate.isClosed();
  }

  <T> void submitWrite(Callable<T> operation, Consumer<T> callback) {
    Consumer<T> guardedCallback = guardCallback(callback);
    runTask(() -> writeExecutor.submit(operation, guardedCallback));
  }

  void submitDeletion(ShardDeletion deletion, Runnable callback) {
    Consumer<Boolean> guardedCallback = guardCallback(unused -> callback.run());
    runTask(() -> runDeletionStep(deletion, guardedCallback));
  }

  private <T> Consumer<T> guardCallback(Consumer<T> callback) {
    int submittedGeneration = generation;
    return result -> {
      if (generation == submittedGeneration) {
        callback.accept(result);
      }
    };
  }

  private void runDeletionStep(ShardDeletion deletion, Consumer<Boolean> callback) {
    deletionGate.close();
    writeExecutor.submit(
        deletion::runStep,
        hasMoreSteps -> {
          if (hasMoreSteps) {
            runDeletionStep(deletion, callback);
          } else {
            deletionGate.open();
            callback.accept(true);
          }
        });
  }

  private void runTask(Runnable task) {
    splitGate.runTask(() -> deletionGate.runTask(task));
  }
}
