package io.epochstream.server.shard;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.server.shard.store.ShardDeletion;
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

  StoreTaskQueue(BlockingExecutor writeExecutor) {
    this.writeExecutor = writeExecutor;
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
    runTask(() -> writeExecutor.submit(operation, callback));
  }

  void submitDeletion(ShardDeletion deletion, Consumer<Boolean> callback) {
    runTask(() -> runDeletionStep(deletion, callback));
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
