package io.epochstream.shard.schedule;

import io.epochstream.runtime.BlockingExecutor;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A view of an executor whose pending callbacks are dropped when their owner closes it. */
public final class ScopedExecutor implements BlockingExecutor {
  private final BlockingExecutor delegate;
  private boolean closed;

  public ScopedExecutor(BlockingExecutor delegate) {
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

  public void close() {
    closed = true;
  }
}
