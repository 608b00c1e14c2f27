package io.epochstream.shard.schedule;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Spreads work on many streams over loop tasks, so that it does not delay requests. */
public final class SlicedIteration {
  private static final int DEFAULT_ITEMS_PER_TASK = 32;

  private final Executor executor;
  private final int itemsPerTask;
  private boolean closed;

  public SlicedIteration(Executor executor) {
    this(executor, DEFAULT_ITEMS_PER_TASK);
  }

  public SlicedIteration(Executor executor, int itemsPerTask) {
    this.executor = executor;
    this.itemsPerTask = itemsPerTask;
  }

  /**
   * Runs {@code action} on one slice of {@code items} per task, starting now, then {@code
   * continuation}.
   */
  public <T> void forEachSlice(List<T> items, Consumer<List<T>> action, Runnable continuation) {
    if (closed) {
      return;
    }
    int endIndex = Math.min(items.size(), itemsPerTask);
    action.accept(items.subList(0, endIndex));
    if (endIndex == items.size()) {
      continuation.run();
    } else {
      executor.execute(
          () -> forEachSlice(items.subList(endIndex, items.size()), action, continuation));
    }
  }

  /** Drops the remaining slices and continuations. */
  public void close() {
    closed = true;
  }
}
