package io.epochstream.replication;

import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.LogEntry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/** Limits the rate at which a node reads snapshots and old log entries for its peers. */
final class CatchUpThrottle {
  /** Leaves enough of the default rate to overtake the writes of a saturated leader. */
  private static final double MAX_SLOWDOWN_FACTOR = 3;

  private final EventLoop loop;
  private final double nanosPerByte;
  private DoubleSupplier deferralShare = () -> 0;
  private long nextReadNanos;
  private long totalBytes;

  CatchUpThrottle(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    nanosPerByte = 1e9 / (double) bytesPerSecond;
    nextReadNanos = loop.nanoTime();
  }

  void setDeferralShareSource(DoubleSupplier source) {
    deferralShare = source;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Charges {@code byteCount}, and runs {@code task} once all earlier charges have elapsed. */
  void submit(long byteCount, Runnable task) {
    totalBytes += byteCount;
    long now = loop.nanoTime();
    long delayNanos = Math.max(0, nextReadNanos - now);
    double slowdownFactor = 1 + (MAX_SLOWDOWN_FACTOR - 1) * deferralShare.getAsDouble();
    nextReadNanos = now + delayNanos + (long) ((double) byteCount * nanosPerByte * slowdownFactor);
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
