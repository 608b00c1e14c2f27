package io.epochstream.storage;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enables a table's compactions only while the largest possible one fits on the disk. A compaction
 * deletes its inputs after it has written its output, and a failed write stops the node. RocksDB
 * does not stall writes to a table whose compactions are disabled.
 */
final class CompactionLimiter {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionLimiter.class);

  /** The free space that compactions leave for concurrent writes. */
  private static final long RESERVED_BYTES = 16L << 20;

  private final RocksDB database;
  private final Map<Table, ColumnFamilyHandle> families;
  private final LongSupplier freeBytes;
  private final Map<Table, Boolean> enabledByTable = new EnumMap<>(Table.class);

  CompactionLimiter(
      RocksDB database, Map<Table, ColumnFamilyHandle> families, LongSupplier freeBytes) {
    this.database = database;
    this.families = families;
    this.freeBytes = freeBytes;
  }

  /** A flush writes {@code unflushedBytes}, and a compaction may then copy them. Blocks. */
  synchronized void updateOptions(long unflushedBytes) throws RocksDBException {
    long availableBytes = freeBytes.getAsLong() - RESERVED_BYTES - 2 * unflushedBytes;
    for (Map.Entry<Table, ColumnFamilyHandle> family : families.entrySet()) {
      Table table = family.getKey();
      ColumnFamilyMetaData metadata = database.getColumnFamilyMetaData(family.getValue());
      // A universal compaction can merge all files.
      long requiredBytes =
          table == Table.CHUNKS ? metadata.size() : estimateLeveledBytes(metadata.levels());
      boolean isEnabled = requiredBytes <= availableBytes;
      availableBytes -= isEnabled ? requiredBytes : 0;
      Boolean wasEnabled = enabledByTable.put(table, isEnabled);
      if (wasEnabled == null || wasEnabled != isEnabled) {
        setEnabled(family.getValue(), isEnabled);
        if (!isEnabled) {
          LOG.warn(
              "Compactions of the index table {} may copy {} bytes, and are suspended until the disk has more free space",
              table,
              requiredBytes);
        }
      }
    }
  }

  private void setEnabled(ColumnFamilyHandle family, boolean isEnabled) throws RocksDBException {
    try {
      database.setOptions(
          family,
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(!isEnabled).build());
    } catch (RocksDBException e) {
      // RocksDB applies the option before it writes its OPTIONS file, which the store never reads.
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.IOError) {
        throw e;
      }
      LOG.warn("Cannot write the OPTIONS file of the index: {}", e.getMessage());
    }
  }

  /**
   * Returns the largest input of a leveled compaction: all of level 0 or one file of another level,
   * with the overlapping files of the next non-empty level.
   */
  private static long estimateLeveledBytes(List<LevelMetaData> levels) {
    long maxBytes = 0;
    List<SstFileMetaData> nextFiles = List.of();
    for (int level = levels.size() - 1; level > 0; level--) {
      List<SstFileMetaData> files = levels.get(level).files();
      for (SstFileMetaData file : files) {
        maxBytes = Math.max(maxBytes, file.size() + sumOverlappingBytes(file, nextFiles));
      }
      nextFiles = files.isEmpty() ? nextFiles : files;
    }
    return Math.max(
        maxBytes, levels.get(0).size() + nextFiles.stream().mapToLong(SstFileMetaData::size).sum());
  }

  private static long sumOverlappingBytes(SstFileMetaData file, List<SstFileMetaData> others) {
    return others.stream()
        .filter(
            other ->
                Arrays.compareUnsigned(other.smallestKey(), file.largestKey()) <= 0
                    && Arrays.compareUnsigned(file.smallestKey(), other.largestKey()) <= 0)
        .mapToLong(SstFileMetaData::size)
        .sum();
  }
}
