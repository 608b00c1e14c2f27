package io.epochstream.server.backup;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.state.ShardCounters;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the uploaders of one node share. Owned by the shard loop. */
final class UploadContext {
  private static final Logger LOG = LoggerFactory.getLogger(UploadContext.class);
  private static final long WARNING_INTERVAL_NANOS = 60_000_000_000L;
  private static final long MAX_COLLECTION_RETRY_NANOS = 60_000_000_000L;
  private static final int RETRIES_PER_INTERVAL = 8;

  private final ControlContext control;
  private final BackupEnvironment environment;
  private final BackupStore store;
  private final ShardCounters counters;
  private final UploadWindow window;
  private long nextWarningNanos;

  UploadContext(
      ControlContext control,
      BackupEnvironment environment,
      BackupStore store,
      ShardCounters counters) {
    this.counters = counters;
    this.control = control;
    this.environment = environment;
    this.store = store;
    window = new UploadWindow(loop(), settings().maxObjectBytes());
    nextWarningNanos = loop().nanoTime();
  }

  EventLoop loop() {
    return control.loop();
  }

  ClusterMap map() {
    return control.map();
  }

  BackupSettings settings() {
    return environment.settings();
  }

  Executor getShardExecutor() {
    return environment.shardExecutor();
  }

  BackupStore store() {
    return store;
  }

  /** Returns the delay after a failed request, which is also the interval of the node's timer. */
  long getRetryNanos() {
    return settings().uploadInterval().toNanos() / RETRIES_PER_INTERVAL;
  }

  /**
   * Returns when to repeat a failed pass of a collector, whose next one was due at {@code
   * dueNanos}. That is soon enough for a lasting failure to keep its alert firing.
   */
  long recordCollectionFailure(long dueNanos) {
    counters.addCount(ShardCounters.Counter.OBJECT_UPLOAD_FAILURES, 1);
    long nowNanos = loop().nanoTime();
    return nowNanos + Math.min(dueNanos - nowNanos, MAX_COLLECTION_RETRY_NANOS);
  }

  /** Returns the uncompressed size that ends an object, which is lower on a slow link. */
  long getMaxObjectBytes() {
    return window.getMaxObjectBytes();
  }

  /** Like {@link #submit}, for an {@code operation} that writes up to {@code sizeBytes}. */
  <T> void submitUpload(
      long sizeBytes, Supplier<T> operation, Consumer<T> callback, Runnable failureHandler) {
    window.queueUpload(
        sizeBytes,
        completion ->
            submit(
                operation,
                result -> {
                  completion.finishUpload(/* succeeded= */ true);
                  callback.accept(result);
                },
                () -> {
                  completion.finishUpload(/* succeeded= */ false);
                  failureHandler.run();
                }));
  }

  /** Like {@link BackupEnvironment#submit}, and logs one failure a minute. */
  <T> void submit(Supplier<T> operation, Consumer<T> callback, Runnable failureHandler) {
    environment.submit(
        operation,
        callback,
        failure -> {
          if (loop().nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = loop().nanoTime() + WARNING_INTERVAL_NANOS;
            LOG.warn("The backup to {} is delayed: {}", environment.url(), failure.getMessage());
          }
          failureHandler.run();
        });
  }
}
