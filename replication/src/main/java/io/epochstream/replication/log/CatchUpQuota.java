package io.epochstream.replication.log;

import io.epochstream.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the entries and snapshot pages that a node with a full disk accepts from its peers,
 * because a failed write restarts the node. Owned by the shard loop.
 *
 * <p>The last {@link #CRITICAL_BYTES} go only to replicas whose whole backlog fits, and each of
 * those reserves its backlog. Otherwise the replicas would share that space, and none might finish.
 */
public final class CatchUpQuota {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpQuota.class);

  /** Above this, any backlog is accepted, because it may contain deletes and trims. */
  static final long CRITICAL_BYTES = 256L << 20;

  /** The margin of a snapshot, whose size is estimated from a sample. */
  private static final long SNAPSHOT_MARGIN_BYTES = 16L << 20;

  /**
   * The free space that entries leave: the disk usage of {@link #QUOTA_BYTES}, and 1 MiB for errors
   * of estimates.
   */
  private static final long MIN_AVAILABLE_BYTES = 3L << 20;

  /**
   * The bytes that such replicas accept below {@link #MIN_AVAILABLE_BYTES}, in batches of at most
   * {@link #MAX_QUOTA_BATCH_BYTES}, so that deletes can still commit.
   */
  private static final long QUOTA_BYTES = 1 << 20;

  private static final long MAX_QUOTA_BATCH_BYTES = 64 << 10;

  /** A sender need not measure a backlog beyond this size, which fits no full disk. */
  static final long MAX_BACKLOG_BYTES = 512L << 20;

  /** An entry is written to the log and to the store. */
  private static final int WRITE_AMPLIFICATION = 2;

  private static final long PAGE_BYTES = 1 << 20;
  private static final long RESERVATION_TIMEOUT_NANOS = 5_000_000_000L;
  private static final long WARNING_INTERVAL_NANOS = 60_000_000_000L;

  private record Reservation(long backlogBytes, long renewalNanos) {}

  private final EventLoop loop;
  private final Map<Integer, Reservation> reservationsByGroup = new HashMap<>();
  private BooleanSupplier fullDiskCheck = () -> false;
  private Consumer<LongConsumer> freeSpaceSource = callback -> {};
  private boolean measuring;
  private boolean hasMeasurement;

  /** The free space that remains once all accepted bytes are in the store. May be negative. */
  private long availableBytes;

  private long totalAcceptedBytes;
  private long usedQuotaBytes;
  private long nextWarningNanos;

  public CatchUpQuota(EventLoop loop) {
    this.loop = loop;
    nextWarningNanos = loop.nanoTime();
  }

  public void setFreeSpaceSource(BooleanSupplier isDiskFull, Consumer<LongConsumer> source) {
    fullDiskCheck = isDiskFull;
    freeSpaceSource = source;
  }

  public boolean isDiskFull() {
    return fullDiskCheck.getAsBoolean();
  }

  /**
   * Starts a measurement if the disk is full. Must be called periodically.
   *
   * @param pendingBytes the accepted bytes that are still to be written, and that the free space
   *     source does not subtract
   */
  public void measureSpace(LongSupplier pendingBytes) {
    reservationsByGroup
        .values()
        .removeIf(entry -> loop.nanoTime() - entry.renewalNanos() > RESERVATION_TIMEOUT_NANOS);
    if (!isDiskFull()) {
      hasMeasurement = false;
      availableBytes = 0;
      usedQuotaBytes = 0;
    } else if (!measuring) {
      measuring = true;
      long startPendingBytes = pendingBytes.getAsLong();
      long startAcceptedBytes = totalAcceptedBytes;
      freeSpaceSource.accept(
          freeBytes -> {
            measuring = false;
            hasMeasurement = true;
            availableBytes =
                freeBytes
                    - startPendingBytes
                    - WRITE_AMPLIFICATION * (totalAcceptedBytes - startAcceptedBytes);
            if (availableBytes >= MIN_AVAILABLE_BYTES) {
              usedQuotaBytes = 0;
            }
          });
    }
  }

  /**
   * Returns whether {@code groupId} may store a batch of {@code batchBytes}, after which it still
   * lacks {@code backlogBytes}. Reserves that backlog if it fits.
   */
  public boolean tryReserve(int groupId, long batchBytes, long backlogBytes) {
    return tryReserve(groupId, batchBytes, backlogBytes, MIN_AVAILABLE_BYTES);
  }

  private boolean tryReserve(int groupId, long batchBytes, long backlogBytes, long marginBytes) {
    if (batchBytes == 0 || !isDiskFull()) {
      return true;
    }
    // A refusal keeps the group's reservation until its timeout, because the next measurement may
    // show more space.
    long reservedBytes =
        reservationsByGroup.entrySet().stream()
            .filter(entry -> entry.getKey() != groupId)
            .mapToLong(entry -> entry.getValue().backlogBytes())
            .sum();
    if (backlogBytes == 0
        ? hasSpaceForBatch(batchBytes)
        : hasSpaceForBacklogs(reservedBytes + batchBytes + backlogBytes, marginBytes)) {
      reservationsByGroup.put(groupId, new Reservation(backlogBytes, loop.nanoTime()));
      return true;
    }
    if (availableBytes - WRITE_AMPLIFICATION * (reservedBytes + batchBytes) >= CRITICAL_BYTES) {
      return true;
    }
    if (hasMeasurement && loop.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = loop.nanoTime() + WARNING_INTERVAL_NANOS;
      LOG.warn(
          "Shard {} lacks at least {} bytes on this node, and catches up once the disk has more free space. Shards that need such a replica for a majority are unavailable",
          groupId,
          batchBytes + backlogBytes);
    }
    return false;
  }

  /**
   * Like {@link #tryReserve}, for a page of a snapshot that needs {@code remainingDiskBytes} more.
   */
  public boolean tryReservePage(int groupId, long remainingDiskBytes) {
    // Pages bypass the log. Even the last one counts as a backlog, because entries follow it.
    return tryReserve(
        groupId,
        PAGE_BYTES,
        Math.max(1, remainingDiskBytes / WRITE_AMPLIFICATION),
        SNAPSHOT_MARGIN_BYTES);
  }

  /**
   * Returns the size of the largest copy of log entries that fits. On a full disk, it leaves the
   * reservations, and a margin of {@link #MIN_AVAILABLE_BYTES} plus its own size.
   */
  public long getMaxCopyBytes() {
    if (!isDiskFull()) {
      return Long.MAX_VALUE;
    }
    return getBytesAboveMinimum()
        - reservationsByGroup.values().stream().mapToLong(Reservation::backlogBytes).sum();
  }

  /**
   * Returns the size that a log of {@code logBytes} may keep: on a full disk, half of its space.
   */
  public long getAffordableLogBytes(long logBytes) {
    return hasMeasurement ? Math.max(0, logBytes + availableBytes) / 2 : Long.MAX_VALUE;
  }

  public void releaseReservation(int groupId) {
    reservationsByGroup.remove(groupId);
  }

  public void addBytes(long byteCount) {
    totalAcceptedBytes += byteCount;
    if (isDiskFull()) {
      usedQuotaBytes += Math.max(0, byteCount - getBytesAboveMinimum());
      availableBytes -= WRITE_AMPLIFICATION * byteCount;
    }
  }

  /** Like {@link #addBytes}, for a page of a snapshot, which is written only to the store. */
  public void addPageBytes(long byteCount) {
    addBytes(byteCount / WRITE_AMPLIFICATION);
  }

  private boolean hasSpaceForBatch(long batchBytes) {
    return batchBytes <= getBytesAboveMinimum()
        || batchBytes <= Math.min(MAX_QUOTA_BATCH_BYTES, QUOTA_BYTES - usedQuotaBytes);
  }

  private boolean hasSpaceForBacklogs(long totalBytes, long marginBytes) {

    return WRITE_AMPLIFICATION * totalBytes + marginBytes <= availableBytes;
  }

  private long getBytesAboveMinimum() {
    return Math.max(0, availableBytes - MIN_AVAILABLE_BYTES) / WRITE_AMPLIFICATION;
  }
}
