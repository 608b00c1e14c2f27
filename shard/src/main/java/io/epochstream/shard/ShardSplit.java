package io.epochstream.shard;

import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.ShardRow;
import java.util.concurrent.Executors;

/**
 * One split on one replica, whose state before the split entry is in the store.
 *
 * <p>A split copies no stream. It suspends both halves, has the child's log made durable, stores
 * both shard rows atomically, and then restarts both halves from the store.
 */
final class ShardSplit {
  /** A suspended replica, with the row from which {@code resume} restarts it. */
  record Half(ShardRow row, StoreTaskQueue storeTasks, Runnable resume) {}

  private final ShardContext context;
  private final Half parent;
  private final Half child;
  private final RangeListener listener;

  private ShardSplit(ShardContext context, Half parent, Half child, RangeListener listener) {
    this.context = context;
    this.parent = parent;
    this.child = child;
    this.listener = listener;
  }

  /** Both replicas must already have the ranges that result from the split. */
  static void start(
      ShardContext context, ShardReplica parent, ShardReplica child, RangeListener listener) {
    ShardSplit split =
        new ShardSplit(context, parent.suspendForSplit(), child.suspendForSplit(), listener);
    listener.onSplit(child.getRangeIndex(), child, split::writeRows);
  }

  private void writeRows() {
    context.writeExecutor.submit(
        Executors.callable(
            () -> ShardRow.writeSplit(context.store, parent.row(), child.row()), true),
        unused -> {
          child.resume().run();
          parent.resume().run();
          listener.onRangeChanged();
        });
    parent.storeTasks().onSplitSubmitted();
    child.storeTasks().onSplitSubmitted();
  }
}
