package io.epochstream.server.backup;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.object.ObjectStore;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node uses to write its own backup, and to restore from any.
 *
 * @param url the node's {@code --object-store}, or null if it writes no backup
 * @param storeOpener returns a client for a URL, without blocking
 * @param executor runs the requests to object stores, on at least {@link #THREAD_COUNT} threads
 */
public record BackupEnvironment(
    @Nullable String url,
    Function<String, ObjectStore> storeOpener,
    BlockingExecutor executor,
    BackupSettings settings) {
  /** Serves the concurrent log uploads, two bases, the collector and a restore. */
  public static final int THREAD_COUNT = 16;

  /**
   * Runs {@code operation} on the executor. A failure of the store, or a damaged object, is passed
   * to {@code failureHandler} and does not stop the node.
   */
  public <T> void submit(
      Supplier<T> operation, Consumer<T> callback, Consumer<RuntimeException> failureHandler) {
    executor.<Runnable>submit(
        () -> {
          try {
            T result = operation.get();
            return () -> callback.accept(result);
          } catch (UncheckedIOException | BackupException e) {
            return () -> failureHandler.accept(e);
          }
        },
        Runnable::run);
  }
}
