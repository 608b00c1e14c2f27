package io.epochstream.replication.log;

import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.wal.LogEntry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Limits the rate at which a node reads snapshots and old log entries for its peers. */
public final class CatchUpThrottle {
  /** Leaves enough of the default rate to overtake the writes of a saturated leader. */
  private static final double MAX_SLOWDOWN_FACTOR = 3;

  /** A longer sync of the log shows that the disk has no capacity to spare. */
  private static final long MAX_IDLE_SYNC_NANOS = 10_000_000;

  private static final long SLOW_SYNC_BACKOFF_NANOS = 1_000_000_000;

  private final EventLoop loop;
  private final double nanosPerByte;
  private final double idleNanosPerByte;
  private final LongSupplier syncDelayNanos;
  private DoubleSupplier loadShare = () -> 1;
  private long backoffEndNanos;
  private DoubleSupplier deferralShare = () -> 0;
  private long nextReadNanos;
  private long totalBytes;

  /** {@code syncDelayNanos} returns how long the log's current sync has been running. */
  public CatchUpThrottle(
      EventLoop loop, long bytesPerSecond, long idleBytesPerSecond, LongSupplier syncDelayNanos) {
    this.syncDelayNanos = syncDelayNanos;
    idleNanosPerByte = 1e9 / (double) idleBytesPerSecond;
    backoffEndNanos = loop.nanoTime();
    this.loop = loop;
    nanosPerByte = 1e9 / (double) bytesPerSecond;
    nextReadNanos = loop.nanoTime();
  }

  public void setDeferralShareSource(DoubleSupplier source) {
    deferralShare = source;
  }

  public void setLoadShareSource(DoubleSupplier source) {
    loadShare = source;
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  /** Charges {@code byteCount}, and runs {@code task} once all earlier charges have elapsed. */
  void submit(long byteCount, Runnable task) {
    charge(byteCount, nanosPerByte, task);
  }

  /** Like {@link #submit}, but a snapshot also takes the capacity that commits leave idle. */
  public void submitPage(long byteCount, Runnable task) {
    if (syncDelayNanos.getAsLong() > MAX_IDLE_SYNC_NANOS) {
      backoffEndNanos = loop.nanoTime() + SLOW_SYNC_BACKOFF_NANOS;
    }
    double busyShare = loop.nanoTime() - backoffEndNanos < 0 ? 1 : loadShare.getAsDouble();
    charge(byteCount, Math.max(idleNanosPerByte, busyShare * nanosPerByte), task);
  }

  private void charge(long byteCount, double chargedNanosPerByte, Runnable task) {
    totalBytes += byteCount;
    long now = loop.nanoTime();
    long delayNanos = Math.max(0, nextReadNanos - now);
    double slowdownFactor = 1 + (MAX_SLOWDOWN_FACTOR - 1) * deferralShare.getAsDouble();
    nextReadNanos =
        now + delayNanos + (long) ((double) byteCount * chargedNanosPerByte * slowdownFactor);
    loop.schedule(delayNanos, task);
  }

  /** Reads a batch of entries from {@code fromIndex} on disk, and delivers it within the rate. */
  public void readEntries(ReplicaLog log, long fromIndex, Consumer<List<LogEntry>> callback) {
    log.readFromDisk(
        fromIndex,
        log.getLastIndex(),
        entries -> submit(EntryCache.sumSizeBytes(entries), () -> callback.accept(entries)));
  }
}
