package io.epochstream.shard;

import io.epochstream.replication.ReplicatedStateMachine;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.SnapshotPageWriter;
import java.util.function.Consumer;

/** Writes a snapshot into an emptied shard. It does nothing once that state is replaced. */
final class SnapshotInstallation implements ReplicatedStateMachine.SnapshotInstaller {
  private final SnapshotPageWriter pages;
  private final StoreTaskQueue storeTasks;
  private final int generation;
  private final Consumer<ShardRow> onInstalled;

  SnapshotInstallation(
      SnapshotPageWriter pages, StoreTaskQueue storeTasks, Consumer<ShardRow> onInstalled) {
    this.pages = pages;
    this.storeTasks = storeTasks;
    this.generation = storeTasks.getGeneration();
    this.onInstalled = onInstalled;
  }

  @Override
  public void writePage(byte[] page, Runnable callback) {
    if (storeTasks.getGeneration() == generation) {
      storeTasks.submitWrite(() -> pages.writePage(page), rowCount -> callback.run());
    }
  }

  @Override
  public void finish(long index, Runnable callback) {
    if (storeTasks.getGeneration() == generation) {
      storeTasks.submitWrite(
          () -> pages.finish(index),
          installedRow -> {
            onInstalled.accept(installedRow);
            callback.run();
          });
    }
  }
}
