package io.epochstream.server.salvage;

import io.epochstream.protocol.MalformedDataException;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.CorruptStorageException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Tracks the blocking operations of one salvage. A failure ends the salvage instead of the node,
 * and its files are closed only after the last operation. Owned by the shard loop.
 */
final class OperationScope {
  private final Consumer<RuntimeException> failureHandler;
  private int pendingCount;
  private boolean closed;
  private Runnable idleTask = () -> {};

  OperationScope(Consumer<RuntimeException> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Returns an executor that drops its operations and callbacks once this scope is closed. */
  BlockingExecutor wrapExecutor(BlockingExecutor executor) {
    return new BlockingExecutor() {
      @Override
      public <T> void submit(Callable<T> operation, Consumer<T> callback) {
        if (!closed) {
          pendingCount++;
          executor.submit(
              () -> runOperation(operation, callback), OperationScope.this::finishOperation);
        }
      }
    };
  }

  boolean isClosed() {
    return closed;
  }

  /** Runs {@code task} once no operation is in progress. */
  void close(Runnable task) {
    closed = true;
    idleTask = task;
    if (pendingCount == 0) {
      task.run();
    }
  }

  private <T> Runnable runOperation(Callable<T> operation, Consumer<T> callback) throws Exception {
    try {
      T result = operation.call();
      return () -> callback.accept(result);
    } catch (UncheckedIOException
        | IllegalStateException
        | CorruptStorageException
        | MalformedDataException e) {
      return () -> failureHandler.accept(e);
    }
  }

  private void finishOperation(Runnable continuation) {
    pendingCount--;
    if (!closed) {
      continuation.run();
    } else if (pendingCount == 0) {
      idleTask.run();
    }
  }
}
