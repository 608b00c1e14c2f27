package io.epochstream.server.shard;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Spreads work on many streams over loop tasks, so that it does not delay requests. */
final class SlicedIteration {
  private static final int ITEMS_PER_TASK = 32;

  private final Executor executor;
  private boolean closed;

  SlicedIteration(Executor executor) {
    this.executor = executor;
  }

  /**
   * Runs {@code action} on one slice of {@code items} per task, starting now, then {@code
   * continuation}.
   */
  <T> void forEachSlice(List<T> items, Consumer<List<T>> action, Runnable continuation) {
    if (closed) {
      return;
    }
    int endIndex = Math.min(items.size(), ITEMS_PER_TASK);
    action.accept(items.subList(0, endIndex));
    if (endIndex == items.size()) {
      continuation.run();
    } else {
      executor.execute(
          () -> forEachSlice(items.subList(endIndex, items.size()), action, continuation));
    }
  }

  /** Drops the remaining slices and continuations. */
  void close() {
    closed = true;
  }
}
