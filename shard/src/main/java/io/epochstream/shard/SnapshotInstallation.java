package io.epochstream.shard;

import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.replication.group.ReplicatedStateMachine.PartialCopy;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.SnapshotPageWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a peer's snapshot into an incomplete shard. It does nothing once that state is replaced.
 */
final class SnapshotInstallation implements ReplicatedStateMachine.SnapshotInstaller {
  /** Bounds the part of a copy that a crash loses. */
  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ShardContext context;
  private final SnapshotPageWriter pages;
  private final int sourceId;
  private final StoreTaskQueue storeTasks;
  private final int generation;
  private final Consumer<@Nullable PartialCopy> onProgress;
  private final Consumer<ShardRow> onInstalled;
  private long flushDueNanos;
  private boolean flushing;
  private boolean failed;

  SnapshotInstallation(
      ShardContext context,
      ShardRow emptyRow,
      int sourceId,
      StoreTaskQueue storeTasks,
      Consumer<@Nullable PartialCopy> onProgress,
      Consumer<ShardRow> onInstalled) {
    this.context = context;
    this.pages = new SnapshotPageWriter(context.store, emptyRow);
    this.sourceId = sourceId;
    this.storeTasks = storeTasks;
    this.generation = storeTasks.getGeneration();
    this.onProgress = onProgress;
    this.onInstalled = onInstalled;
    flushDueNanos = context.loop.nanoTime() + FLUSH_INTERVAL_NANOS;
  }

  /** The one write thread bounds the rate of all copies, so another thread encodes the page. */
  @Override
  public void writePage(byte[] page, Runnable callback) {
    context.bulkReadExecutor.submit(
        () -> pages.prepareCopyPage(sourceId, page), write -> submitWrite(write, callback));
  }

  private void submitWrite(Callable<Optional<PartialCopy>> write, Runnable callback) {
    if (storeTasks.getGeneration() == generation) {
      storeTasks.submitWrite(
          write,
          progress -> {
            failed = progress.isEmpty();
            onProgress.accept(progress.filter(copy -> copy.position().length > 0).orElse(null));
            flushIfDue();
            callback.run();
          });
    }
  }

  private void flushIfDue() {
    if (!flushing && context.loop.nanoTime() - flushDueNanos >= 0) {
      flushing = true;
      context.bulkReadExecutor.submit(
          Executors.callable(context.store::flush, true),
          unused -> {
            flushing = false;
            flushDueNanos = context.loop.nanoTime() + FLUSH_INTERVAL_NANOS;
          });
    }
  }

  @Override
  public boolean hasFailed() {
    return failed;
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
