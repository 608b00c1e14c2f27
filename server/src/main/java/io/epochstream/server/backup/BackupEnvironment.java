package io.epochstream.server.backup;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.tier.BlockFetcher;
import io.epochstream.shard.tier.UnreadableBlockException;
import io.epochstream.storage.object.ObjectStore;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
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
 * @param shardExecutor lets an operation on {@code executor} handle several shards concurrently
 * @param offloadAfter the node's {@code --offload-after-ms}, or null if it offloads nothing
 * @param previousUrls the node's {@code --previous-object-store}
 */
public record BackupEnvironment(
    @Nullable String url,
    Function<String, ObjectStore> storeOpener,
    BlockingExecutor executor,
    Executor shardExecutor,
    BackupSettings settings,
    @Nullable Duration offloadAfter,
    List<String> previousUrls) {
  /**
   * Serves the concurrent log uploads, two bases, a head, the collectors, a restore and the tier.
   */
  public static final int THREAD_COUNT =
      19 + ShardContext.MAX_PACKED_OBJECTS + BlockFetcher.MAX_RUNNING_FETCHES;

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
          } catch (UncheckedIOException | BackupException | UnreadableBlockException e) {
            return () -> failureHandler.accept(e);
          }
        },
        Runnable::run);
  }
}
