package io.epochstream.server.shard;

import io.epochstream.runtime.BlockingExecutor;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Uses at most a fixed number of another executor's threads. Its callers bound what they submit.
 */
final class LimitedExecutor implements BlockingExecutor {
  private final BlockingExecutor delegate;
  private final ArrayDeque<Runnable> submissions = new ArrayDeque<>();
  private int freeThreadCount;

  LimitedExecutor(BlockingExecutor delegate, int threadCount) {
    this.delegate = delegate;
    freeThreadCount = threadCount;
  }

  @Override
  public <T> void submit(Callable<T> operation, Consumer<T> callback) {
    submissions.add(
        () ->
            delegate.submit(
                operation,
                result -> {
                  freeThreadCount++;
                  submitNext();
                  callback.accept(result);
                }));
    submitNext();
  }

  private void submitNext() {
    if (freeThreadCount > 0 && !submissions.isEmpty()) {
      freeThreadCount--;
      submissions.remove().run();
    }
  }
}
