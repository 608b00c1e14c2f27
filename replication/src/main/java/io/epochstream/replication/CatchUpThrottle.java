package io.epochstream.replication;

import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/** Limits the rate at which a node reads snapshots and old log entries for its peers. */
final class CatchUpThrottle {
  private final EventLoop loop;
  private final double nanosPerByte;
  private long nextReadNanos;
  private long totalBytes;

  CatchUpThrottle(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    nanosPerByte = 1e9 / (double) bytesPerSecond;
    nextReadNanos = loop.nanoTime();
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Charges {@code byteCount}, and runs {@code task} once all earlier charges have elapsed. */
  void submit(long byteCount, Runnable task) {
    totalBytes += byteCount;
    long now = loop.nanoTime();
    long delayNanos = Math.max(0, nextReadNanos - now);
    nextReadNanos = now + delayNanos + (long) ((double) byteCount * nanosPerByte);
    loop.schedule(delayNanos, task);
  }

  /** Reads a batch of entries from {@code fromIndex} on disk, and delivers it within the rate. */
  void readEntries(ReplicaLog log, long fromIndex, Consumer<List<LogEntry>> callback) {
    log.readFromDisk(
        fromIndex,
        log.getLastIndex(),
        entries -> submit(EntryCache.sumSizeBytes(entries), () -> callback.accept(entries)));
  }
}
