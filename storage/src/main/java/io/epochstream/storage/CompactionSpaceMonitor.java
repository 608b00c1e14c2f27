package io.epochstream.storage;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts RocksDB's compactions before they fill the disk, because a failed write stops the node. An
 * abort deletes the partial output, and the compactions are retried with exponential backoff.
 *
 * <p>The size of an input does not predict that of the output, so every compaction may start, and a
 * thread polls the free space.
 */
final class CompactionSpaceMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionSpaceMonitor.class);

  /**
   * Compactions leave this many bytes, or half of the free space at their start if that is less.
   */
  private static final long RESERVED_BYTES = 16L << 20;

  /** An upper bound of the rate at which the disk fills. It determines the polling interval. */
  private static final long MAX_WRITTEN_BYTES_PER_MS = 8L << 20;

  private static final long MAX_POLL_INTERVAL_MS = 1000;
  private static final long MIN_BACKOFF_MS = 500;
  private static final long MAX_BACKOFF_MS = 30_000;

  // RocksDB's defaults for the file counts in level 0 that delay and stop writes.
  private static final int SLOWDOWN_FILE_COUNT = 20;
  private static final int STOP_FILE_COUNT = 36;
  private static final int UNREACHABLE_FILE_COUNT = 1 << 20;

  private final RocksDB database;
  private final List<ColumnFamilyHandle> families;
  private final LongSupplier freeSpaceSource;
  private final CountDownLatch closeSignal = new CountDownLatch(1);
  private final Thread thread;

  /**
   * Starts the thread, then enables compactions. {@code database} must stay open until {@link
   * #close} has returned.
   */
  CompactionSpaceMonitor(
      RocksDB database, List<ColumnFamilyHandle> families, LongSupplier freeSpaceSource) {
    this.database = database;
    this.families = families;
    this.freeSpaceSource = freeSpaceSource;
    thread = new Thread(this::runMonitor, "index-space-monitor");
    thread.setDaemon(true);
    thread.start();
    setFamilyOptions(MutableColumnFamilyOptions.builder().setDisableAutoCompactions(false).build());
  }

  private void runMonitor() {
    try {
      pollUntilClosed();
    } catch (RocksDBException e) {
      LOG.error("Cannot read the state of index compactions, which may now fill the disk", e);
    }
  }

  private void pollUntilClosed() throws RocksDBException {
    long freeBytes = freeSpaceSource.getAsLong();
    long startFreeBytes = freeBytes;
    long backoffMs = 0;
    while (!awaitClose(
        Longs.constrainToRange(freeBytes / MAX_WRITTEN_BYTES_PER_MS, 1, MAX_POLL_INTERVAL_MS))) {
      freeBytes = freeSpaceSource.getAsLong();
      startFreeBytes = Math.max(startFreeBytes, freeBytes);
      if (database.getLongProperty("rocksdb.num-running-compactions") == 0) {
        startFreeBytes = freeBytes;
        if (backoffMs > 0
            && database.getAggregatedLongProperty("rocksdb.compaction-pending") == 0) {
          backoffMs = 0;
          setWriteStallTriggers(SLOWDOWN_FILE_COUNT, STOP_FILE_COUNT);
        }
      } else if (freeBytes < Math.min(RESERVED_BYTES, startFreeBytes / 2)) {
        database.abortAllCompactions();
        if (backoffMs == 0) {
          LOG.warn(
              "A compaction of the index was aborted with {} bytes of free disk space, and is retried until it fits",
              freeBytes);
        }
        // Deletes free space only after a flush, which a write stall would block. Each abort needs
        // this call: RocksDB 11.8 requeues an aborted compaction on setOptions, but not on resume.
        setWriteStallTriggers(UNREACHABLE_FILE_COUNT, UNREACHABLE_FILE_COUNT);
        backoffMs = Longs.constrainToRange(2 * backoffMs, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
        if (awaitClose(backoffMs)) {
          return;
        }
        startFreeBytes = freeSpaceSource.getAsLong();
        database.resumeAllCompactions();
      }
    }
  }

  private boolean awaitClose(long timeoutMs) {
    return Uninterruptibles.awaitUninterruptibly(closeSignal, Duration.ofMillis(timeoutMs));
  }

  private void setWriteStallTriggers(int slowdownFileCount, int stopFileCount) {
    setFamilyOptions(
        MutableColumnFamilyOptions.builder()
            .setLevel0SlowdownWritesTrigger(slowdownFileCount)
            .setLevel0StopWritesTrigger(stopFileCount)
            .build());
  }

  private void setFamilyOptions(MutableColumnFamilyOptions options) {
    for (ColumnFamilyHandle family : families) {
      try {
        database.setOptions(family, options);
      } catch (RocksDBException e) {
        // RocksDB applies the options before it writes its OPTIONS file, which the store never
        // reads.
        LOG.warn("Cannot write the OPTIONS file of the index: {}", e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    closeSignal.countDown();
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
