package io.epochstream.server.salvage;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.backup.BackupEnvironment;
import io.epochstream.server.backup.BackupException;
import io.epochstream.server.backup.BackupStore;
import io.epochstream.server.backup.BaseId;
import io.epochstream.server.backup.LogChain;
import io.epochstream.server.backup.LogObject;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.EntryClock;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.SnapshotPageWriter;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.object.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the source of one rebuilt group from a backup into a temporary store: a base, and then its
 * log. The replica keeps the base's range through splits, because later entries never concern the
 * other half. A download is retried while the store fails. Owned by the shard loop.
 */
final class BackupReplay {
  private static final Logger LOG = LoggerFactory.getLogger(BackupReplay.class);
  private static final int MAX_CONCURRENT_DOWNLOADS = 4;
  private static final long MAX_SLICE_BYTES = 256 << 10;
  private static final long RETRY_NANOS = 1_000_000_000;
  private static final int RETRIES_PER_ERROR = 30;

  final Rebuild.Group group;
  private final SalvageEnvironment environment;
  private final BackupEnvironment backup;
  private final SalvageFiles files;
  private final EventLoop loop;
  private final ObjectStore objects;
  private final BaseId base;
  private final ShardRoute route;
  private final long untilMs;
  private final OperationScope scope;
  private final Consumer<RuntimeException> failureHandler;
  private final BlockingExecutor writeExecutor;
  private final BlockingExecutor readExecutor;
  private @Nullable ShardContext context;
  private Salvage.@Nullable Rows rows;
  private int failureCount;

  /** The objects to load. */
  private record Contents(BackupStore store, int pageObjectCount, List<LogObject> log) {}

  /**
   * {@code failureHandler} runs if an object is missing or damaged, or the temporary store fails.
   */
  BackupReplay(
      SalvageEnvironment environment,
      BackupEnvironment backup,
      SalvageFiles files,
      Rebuild.Group group,
      Consumer<RuntimeException> failureHandler) {
    this.environment = environment;
    this.backup = backup;
    this.files = files;
    this.group = group;
    this.failureHandler = failureHandler;
    loop = environment.context().loop();
    Rebuild.BackupLocation location = group.source().backup();
    objects = backup.storeOpener().apply(location.url());
    base = requireNonNull(BaseId.parsePath(location.basePath()));
    route = new ShardRoute(base.shardId(), base.startHash(), base.endHash(), List.of());
    untilMs = location.untilMs();
    scope = new OperationScope(failureHandler);
    writeExecutor = scope.wrapExecutor(environment.writeExecutor());
    readExecutor = scope.wrapExecutor(environment.readExecutor());
  }

  void start() {
    LOG.info("Restoring shard {} from {}", group.id(), group.source().backup().url());
    download(
        this::listContents,
        contents -> readExecutor.submit(files::createStore, store -> loadBase(contents, store)));
  }

  /** Returns null until the replay has finished. */
  Salvage.@Nullable Rows findRows() {
    return rows;
  }

  /** Stops, deletes the temporary store, and then runs {@code callback}. */
  void close(Runnable callback) {
    stop(
        () ->
            environment
                .readExecutor()
                .submit(
                    Executors.callable(files::deleteTemporaryFiles, true),
                    unused -> callback.run()));
  }

  /** Like {@link #close}, but keeps the temporary store. */
  void stop(Runnable callback) {
    if (context != null) {
      context.close();
    }
    scope.close(
        () ->
            environment
                .readExecutor()
                .submit(
                    () -> {
                      objects.close();
                      return true;
                    },
                    unused -> callback.run()));
  }

  private Contents listContents() {
    BackupStore store = BackupStore.openExisting(objects);
    return new Contents(
        store,
        store.readManifest(base).objectCount(),
        LogChain.listObjects(store, base, group.startHash(), group.source().last().index()));
  }

  private void loadBase(Contents contents, KeyValueStore store) {
    SnapshotPageWriter writer = new SnapshotPageWriter(store, ShardRow.createInitial(route, 0));
    new Downloads(
            contents.pageObjectCount(),
            objectIndex -> contents.store().readPages(base, objectIndex),
            (pages, next) ->
                Steps.forEach(
                    pages,
                    (page, nextPage) ->
                        writeExecutor.submit(
                            () -> writer.writePage(page), unused -> nextPage.run()),
                    next),
            () ->
                writeExecutor.submit(
                    () -> writer.finish(base.index()),
                    row -> new LogReplay(contents, store, row).start()))
        .processNext();
  }

  private <T> void download(Supplier<T> operation, Consumer<T> callback) {
    download(operation, callback, () -> !scope.isClosed());
  }

  private <T> void download(Supplier<T> operation, Consumer<T> callback, BooleanSupplier isNeeded) {
    if (!isNeeded.getAsBoolean()) {
      return;
    }
    backup.submit(
        operation,
        result -> {
          if (isNeeded.getAsBoolean()) {
            callback.accept(result);
          }
        },
        failure -> {
          if (failure instanceof BackupException && isNeeded.getAsBoolean()) {
            failureHandler.accept(failure);
            return;
          }
          if (isNeeded.getAsBoolean() && failureCount++ % RETRIES_PER_ERROR == 0) {
            LOG.error(
                "The restore of shard {} waits, because {}", group.id(), failure.getMessage());
          }
          loop.schedule(RETRY_NANOS, () -> download(operation, callback, isNeeded));
        });
  }

  /** Passes the contents of consecutive objects to a consumer, and downloads the next meanwhile. */
  private final class Downloads {
    private final int objectCount;
    private final IntFunction<List<byte[]>> reader;
    private final BiConsumer<List<byte[]>, Runnable> consumer;
    private final Runnable callback;
    private final Map<Integer, List<byte[]>> downloaded = new HashMap<>();
    private int requestedCount;
    private int processedCount;
    private boolean processing;

    /** {@code consumer} runs its second argument to get the next object. */
    Downloads(
        int objectCount,
        IntFunction<List<byte[]>> reader,
        BiConsumer<List<byte[]>, Runnable> consumer,
        Runnable callback) {
      this.objectCount = objectCount;
      this.reader = reader;
      this.consumer = consumer;
      this.callback = callback;
    }

    void processNext() {
      while (requestedCount < Math.min(objectCount, processedCount + MAX_CONCURRENT_DOWNLOADS)) {
        int objectIndex = requestedCount++;
        download(
            () -> reader.apply(objectIndex),
            contents -> {
              downloaded.put(objectIndex, contents);
              processNext();
            },
            () -> !scope.isClosed() && rows == null);
      }
      if (processedCount == objectCount) {
        callback.run();
      } else if (!processing && downloaded.containsKey(processedCount)) {
        processing = true;
        consumer.accept(
            requireNonNull(downloaded.remove(processedCount)),
            () -> {
              processing = false;
              processedCount++;
              processNext();
            });
      }
    }
  }

  /** Applies the entries after the base, up to the source's last or to the requested time. */
  private final class LogReplay {
    private final Contents contents;
    private final KeyValueStore store;
    private final ShardReplica replica;
    private final EntryClock clock;
    private int objectIndex;

    LogReplay(Contents contents, KeyValueStore store, ShardRow row) {
      this.contents = contents;
      this.store = store;
      clock = new EntryClock(row.state());
      ShardContext created =
          new ShardContext(
              loop,
              store,
              writeExecutor,
              readExecutor,
              readExecutor,
              environment.replicaSettings(),
              () -> Long.MAX_VALUE);
      context = created;
      replica = ShardReplay.openReplica(loop, created, row);
    }

    void start() {
      new Downloads(
              contents.log().size(),
              index -> contents.store().readEntries(contents.log().get(index)),
              this::applyEntries,
              this::finishReplay)
          .processNext();
    }

    /** Applies one slice per loop task, because the node may be serving other shards. */
    private void applyEntries(List<byte[]> entries, Runnable next) {
      if (scope.isClosed()) {
        return;
      }
      LogObject object = contents.log().get(objectIndex);
      long lastIndex = Math.min(object.lastIndex(), group.source().last().index());
      for (long sliceBytes = 0;
          sliceBytes < MAX_SLICE_BYTES && replica.getAppliedIndex() < lastIndex; ) {
        long index = replica.getAppliedIndex() + 1;
        byte[] entry =
            index == object.lastIndex() && object.childId() != 0
                ? new byte[0]
                : entries.get(Math.toIntExact(index - object.firstIndex()));
        if (untilMs != Long.MAX_VALUE && clock.advanceToEntry(entry) > untilMs) {
          finishReplay();
          return;
        }
        replica.apply(index, entry);
        sliceBytes += entry.length;
      }
      boolean isApplied = replica.getAppliedIndex() >= lastIndex;
      objectIndex += isApplied ? 1 : 0;
      Runnable step = isApplied ? next : () -> applyEntries(entries, next);
      loop.executeAfterPoll(() -> Steps.awaitApplied(loop, replica, step));
    }

    private void finishReplay() {
      if (!scope.isClosed()) {
        replica.writeCheckpoint(
            unused -> {
              replica.close();
              rows = new Salvage.Rows(store, route);
            });
      }
    }
  }
}
