package io.epochstream.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.rocksdb.Env;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Makes RocksDB postpone each compaction whose input is larger than the free space. RocksDB retries
 * it every second. The input can far exceed the output, so a node uses this limit only after a
 * write has failed. See journal/full-disk.md.
 */
final class CompactionLimit {
  /** The free space that compactions leave for flushes and the log. */
  private static final long MARGIN_BYTES = 16L << 20;

  /** The manager's limit also fails flushes. Both it and the compactions' buffer include this. */
  private static final long FLUSH_ALLOWANCE_BYTES = 1L << 60;

  private final SstFileManager manager;
  private final LongSupplier freeBytes;

  /** Must precede the opening of the database in {@code directory}. */
  CompactionLimit(RocksDbOptions options, Path directory, LongSupplier freeBytes)
      throws RocksDBException {
    this.freeBytes = freeBytes;
    manager = options.addNativeObject(new SstFileManager(Env.getDefault()));
    manager.setCompactionBufferSize(FLUSH_ALLOWANCE_BYTES + MARGIN_BYTES);
    options.database.setSstFileManager(manager);
    // Postponed compactions must not stall the writes, which include those of deletes.
    options.columnFamilies.forEach(
        family ->
            family
                .getOptions()
                .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
                .setLevel0StopWritesTrigger(Integer.MAX_VALUE));
    File[] tables = directory.toFile().listFiles((parent, name) -> name.endsWith(".sst"));
    setLimit(tables == null ? 0 : Arrays.stream(tables).mapToLong(File::length).sum());
  }

  /** Follows the free space. Blocks. */
  void updateLimit() {
    setLimit(manager.getTotalSize());
  }

  private void setLimit(long tableBytes) {
    manager.setMaxAllowedSpaceUsage(FLUSH_ALLOWANCE_BYTES + tableBytes + freeBytes.getAsLong());
  }
}
