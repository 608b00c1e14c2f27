package io.epochstream.shard;

import io.epochstream.runtime.BlockingExecutor;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A view of an executor whose pending callbacks are dropped when their owner closes it. */
final class ScopedExecutor implements BlockingExecutor {
  private final BlockingExecutor delegate;
  private boolean closed;

  ScopedExecutor(BlockingExecutor delegate) {
    this.delegate = delegate;
  }

  @Override
  public <T> void submit(Callable<T> operation, Consumer<T> callback) {
    if (closed) {
      return;
    }
    delegate.submit(
        operation,
        result -> {
          if (!closed) {
            callback.accept(result);
          }
        });
  }

  void close() {
    closed = true;
  }
}
