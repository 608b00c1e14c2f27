package io.epochstream.server.backup;

import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotReader;
import io.epochstream.shard.store.SnapshotReferences;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads one snapshot as a base. It continues if the replica stops leading, because the state is
 * committed. It releases the snapshot if the store accepts nothing for a minute. Owned by the shard
 * loop.
 */
final class BaseUploader {
  private static final Logger LOG = LoggerFactory.getLogger(BaseUploader.class);
  private static final long MAX_STALL_NANOS = 60_000_000_000L;

  /** Limits the reads to 32 MiB/s, which takes about a quarter of a core. */
  private static final long NANOS_PER_BYTE = 30;

  private final UploadContext context;
  private final BaseId base;
  private final @Nullable BaseId previous;
  private final CommitHistory history;
  private final List<String> previousUrls;
  private final SnapshotReferences references = new SnapshotReferences();
  private final SnapshotReader snapshot;
  private final Runnable callback;
  private int objectCount;
  private long storedBytes;
  private long objectStartNanos;
  private boolean closed;

  /** {@code callback} runs when the upload has succeeded or was abandoned. */
  BaseUploader(
      UploadContext context,
      BaseId base,
      @Nullable BaseId previous,
      CommitHistory history,
      List<String> previousUrls,
      SnapshotReader snapshot,
      Runnable callback) {
    this.context = context;
    this.base = base;
    this.previous = previous;
    this.history = history;
    this.previousUrls = previousUrls;
    this.snapshot = snapshot;
    this.callback = callback;
  }

  void uploadNextObject() {
    objectStartNanos = context.loop().nanoTime();
    readPages(new ArrayList<>(), 0);
  }

  /** Covers a request that fails repeatedly, and one that never returns. */
  void abandonIfStalled() {
    if (context.loop().nanoTime() - objectStartNanos > MAX_STALL_NANOS) {
      finishUpload();
    }
  }

  /** Releases the snapshot, and does not run the callback. */
  void close() {
    closed = true;
    snapshot.close();
  }

  private void readPages(List<byte[]> pages, long sizeBytes) {
    if (closed) {
      return;
    }
    snapshot.readPage(
        page -> {
          if (page.length > 0) {
            pages.add(page);
          }
          long totalBytes = sizeBytes + page.length;
          if (page.length == 0) {
            snapshot.close();
            writePages(pages, this::writeManifest);
          } else if (totalBytes < context.getMaxObjectBytes()) {
            readPages(pages, totalBytes);
          } else {
            long nextNanos = objectStartNanos + totalBytes * NANOS_PER_BYTE;
            writePages(
                pages,
                () ->
                    context
                        .loop()
                        .schedule(
                            Math.max(0, nextNanos - context.loop().nanoTime()),
                            this::uploadNextObject));
          }
        });
  }

  private void writePages(List<byte[]> pages, Runnable next) {
    if (pages.isEmpty()) {
      next.run();
      return;
    }
    int objectIndex = objectCount++;
    writeWithRetries(
        pages.stream().mapToLong(page -> page.length).sum(),
        () -> {
          pages.forEach(references::addPage);
          return context.store().writePages(base, objectIndex, pages);
        },
        sizeBytes -> {
          storedBytes += sizeBytes;
          next.run();
        });
  }

  private void writeManifest() {
    BaseManifest manifest =
        new BaseManifest(
            objectCount,
            storedBytes,
            previous,
            history,
            BaseReferences.of(references, previousUrls));
    writeWithRetries(
        /* sizeBytes= */ 0,
        () -> {
          context.store().writeManifest(base, manifest);
          return true;
        },
        unused -> {
          LOG.info(
              "The backup has a base of shard {} at index {}, with {} bytes",
              base.shardId(),
              base.index(),
              storedBytes);
          finishUpload();
        });
  }

  private <T> void writeWithRetries(long sizeBytes, Supplier<T> write, Consumer<T> next) {
    if (closed) {
      return;
    }
    context.submitUpload(
        sizeBytes,
        write,
        next,
        () ->
            context
                .loop()
                .schedule(context.getRetryNanos(), () -> writeWithRetries(sizeBytes, write, next)));
  }

  private void finishUpload() {
    if (!closed) {
      close();
      callback.run();
    }
  }
}
