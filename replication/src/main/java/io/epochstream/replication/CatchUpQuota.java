package io.epochstream.replication;

import io.epochstream.runtime.EventLoop;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the entries and snapshot pages that a node accepts from its peers while its disk is about
 * to run out, because a failed write stops the node. Owned by the shard loop.
 */
final class CatchUpQuota {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpQuota.class);

  /** Lets a replica that has missed little commit the outcomes and deletes that free space. */
  static final long QUOTA_BYTES = 16L << 20;

  private static final long WARNING_INTERVAL_NANOS = 60_000_000_000L;

  private final EventLoop loop;
  private BooleanSupplier criticalDiskCheck = () -> false;

  /** The bytes accepted since the disk became critical. */
  private long usedBytes;

  private long nextWarningNanos;

  CatchUpQuota(EventLoop loop) {
    this.loop = loop;
    nextWarningNanos = loop.nanoTime();
  }

  void setCriticalDiskCheck(BooleanSupplier check) {
    criticalDiskCheck = check;
  }

  boolean isExceeded() {
    return usedBytes > QUOTA_BYTES && criticalDiskCheck.getAsBoolean();
  }

  /**
   * Returns whether a replica that needs no catch-up may store {@code byteCount} more bytes. Such
   * replicas share a second quota, so that another group's backlog does not block their deletes.
   */
  boolean hasReserveFor(long byteCount) {
    return byteCount == 0 || usedBytes + byteCount <= 2 * QUOTA_BYTES;
  }

  void addBytes(long byteCount) {
    usedBytes = criticalDiskCheck.getAsBoolean() ? usedBytes + byteCount : 0;
    if (usedBytes > QUOTA_BYTES && loop.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = loop.nanoTime() + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "The node stores no more backlog or snapshots until its disk has more free space. Shards that need a lagging replica on it for a majority are unavailable");
    }
  }
}
