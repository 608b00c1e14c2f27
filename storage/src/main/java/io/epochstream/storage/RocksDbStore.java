package io.epochstream.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A {@link KeyValueStore} in RocksDB, with one column family per table. RocksDB's own WAL is off,
 * because the Raft log already holds every unflushed write. Damage leaves a {@link
 * CorruptionMarker}.
 */
public final class RocksDbStore implements KeyValueStore {
  private static final byte[] UNUSED_KEY = {};

  /** Skipping this many deleted rows costs about as much as a new iterator. */
  private static final int MAX_SKIPPED_ROWS = 64;

  private final Path directory;
  private final RocksDbOptions options;
  private final @Nullable CompactionLimit compactionLimit;
  private final RocksDB database;
  private final Map<Table, ColumnFamilyHandle> families = new EnumMap<>(Table.class);
  private final WriteOptions writeOptions;
  private final ReadOptions latestReadOptions;
  private final Set<PinnedSnapshot> snapshots = ConcurrentHashMap.newKeySet();

  /** Shared by operations and exclusive for close: using a closed native handle crashes the JVM. */
  private final ReentrantReadWriteLock closeLock = new ReentrantReadWriteLock();

  private boolean closed;

  /**
   * The tunable properties of a store.
   *
   * @param memoryBytes the budget for memtables and the block cache together
   * @param maxOpenFileCount how many descriptors the store may hold
   */
  public record Settings(long memoryBytes, int maxOpenFileCount) {
    public static final long MIN_MEMORY_BYTES = 1 << 20;
    public static final Settings DEFAULT = new Settings(160 << 20);

    public Settings(long memoryBytes) {
      this(memoryBytes, /* maxOpenFileCount= */ 256);
    }

    public Settings {
      checkArgument(
          memoryBytes >= MIN_MEMORY_BYTES, "memoryBytes must be at least 1 MiB: %s", memoryBytes);
    }
  }

  private RocksDbStore(Path directory, RocksDbOptions options, @Nullable LongSupplier freeBytes)
      throws RocksDBException {
    this.directory = directory;
    this.options = options;
    compactionLimit = freeBytes == null ? null : new CompactionLimit(options, directory, freeBytes);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    database =
        RocksDB.open(options.database, directory.toString(), options.columnFamilies, handles);
    families.put(Table.STATE, handles.get(0));
    families.put(Table.CHUNKS, handles.get(1));
    writeOptions = options.addNativeObject(new WriteOptions()).setDisableWAL(true);
    latestReadOptions = options.addNativeObject(new ReadOptions());
  }

  /**
   * Opens or creates the store in {@code directory}, which must hold nothing else.
   *
   * @throws CorruptStorageException if the store is damaged
   */
  public static RocksDbStore open(Path directory, Settings settings) {
    return open(directory, settings, null);
  }

  /** Unless {@code freeBytes} is null, the store has a {@link CompactionLimit} that follows it. */
  public static RocksDbStore open(
      Path directory, Settings settings, @Nullable LongSupplier freeBytes) {
    FileDisk disk = new FileDisk(directory);
    disk.syncParents();
    CorruptionMarker.checkAbsent(disk);
    ReadFailureMarker.checkMarkedFiles(disk);
    ManifestCheck.checkManifest(directory);
    NativeLibraries.loadLibraries(directory);
    RocksDbOptions options = new RocksDbOptions(settings);
    try {
      return new RocksDbStore(directory, options, freeBytes);
    } catch (RocksDBException e) {
      options.close();
      RuntimeException failure = translateException(directory, e);
      ReadFailureMarker.checkMarkedFiles(disk);
      throw failure;
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return getRow(latestReadOptions, table, key);
  }

  @Override
  public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    scanRows(latestReadOptions, table, fromKey, toKey, visitor);
  }

  /** Shares one iterator, whose creation and first seek cost more than a short range's rows. */
  @Override
  public void scanRanges(Table table, List<KeyBounds> ranges, RangeVisitor visitor) {
    if (ranges.isEmpty()) {
      return;
    }
    callDatabase(
        () -> {
          try (Slice upperBound = new Slice(ranges.get(ranges.size() - 1).toKey());
              ReadOptions readOptions =
                  new ReadOptions(latestReadOptions)
                      .setIterateUpperBound(upperBound)
                      .setMaxSkippableInternalKeys(MAX_SKIPPED_ROWS);
              RocksIterator iterator = database.newIterator(getFamily(table), readOptions)) {
            visitRanges(iterator, table, ranges, visitor);
            return true;
          }
        });
  }

  private void visitRanges(
      RocksIterator iterator, Table table, List<KeyBounds> ranges, RangeVisitor visitor)
      throws RocksDBException {
    byte[] key = null;
    for (int index = 0; index < ranges.size(); index++) {
      byte[] fromKey = ranges.get(index).fromKey();
      byte[] toKey = ranges.get(index).toKey();
      if (key == null || Arrays.compareUnsigned(key, fromKey) < 0) {
        iterator.seek(fromKey);
        key = iterator.isValid() ? iterator.key() : null;
      }
      while (key != null && Arrays.compareUnsigned(key, toKey) < 0) {
        visitor.visitRow(index, key, iterator.value());
        fromKey = KeyBounds.getSuccessor(key);
        iterator.next();
        key = iterator.isValid() ? iterator.key() : null;
      }
      if (key == null) {
        if (!hasSkippedTooManyRows(iterator)) {
          return;
        }
        // This scan ends with the range, however many deleted rows follow it.
        scan(table, fromKey, toKey, visitor.bindRange(index));
      }
    }
  }

  private static boolean hasSkippedTooManyRows(RocksIterator iterator) throws RocksDBException {
    try {
      iterator.status();
      return false;
    } catch (RocksDBException e) {
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
        throw e;
      }
      return true;
    }
  }

  private byte @Nullable [] getRow(ReadOptions readOptions, Table table, byte[] key) {
    return callDatabase(() -> Optional.ofNullable(database.get(getFamily(table), readOptions, key)))
        .orElse(null);
  }

  private void scanRows(
      ReadOptions baseOptions, Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    callDatabase(
        () -> {
          try (Slice upperBound = new Slice(toKey);
              ReadOptions readOptions =
                  new ReadOptions(baseOptions).setIterateUpperBound(upperBound);
              RocksIterator iterator = database.newIterator(getFamily(table), readOptions)) {
            iterator.seek(fromKey);
            while (iterator.isValid() && visitor.visitRow(iterator.key(), iterator.value())) {
              iterator.next();
            }
            iterator.status();
            return true;
          }
        });
  }

  @Override
  public void write(List<Mutation> mutations) {
    callDatabase(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Mutation mutation : mutations) {
              if (mutation.materialize() instanceof Mutation.Put put) {
                batch.put(getFamily(put.table()), put.key(), put.value());
              } else if (mutation instanceof Mutation.Delete delete) {
                batch.delete(getFamily(delete.table()), delete.key());
              } else if (mutation instanceof Mutation.DeleteRange range) {
                batch.deleteRange(getFamily(range.table()), range.fromKey(), range.toKey());
              }
            }
            database.write(writeOptions, batch);
            return true;
          }
        });
  }

  @Override
  public long estimateBytes(Table table, byte[] fromKey, byte[] toKey) {
    return callDatabase(
        () -> {
          try (Slice start = new Slice(fromKey);
              Slice limit = new Slice(toKey)) {
            long[] sizes =
                database.getApproximateSizes(
                    getFamily(table),
                    List.of(new Range(start, limit)),
                    SizeApproximationFlag.INCLUDE_FILES,
                    SizeApproximationFlag.INCLUDE_MEMTABLES);
            return sizes[0];
          }
        });
  }

  @Override
  public long getUnflushedBytes() {
    return Math.max(0, getMemtableBytes(Table.STATE) - options.memtableFilterBytes)
        + getMemtableBytes(Table.CHUNKS);
  }

  private long getMemtableBytes(Table table) {
    return callDatabase(
        () -> database.getLongProperty(getFamily(table), "rocksdb.cur-size-all-mem-tables"));
  }

  @Override
  public boolean reclaimSpace() {
    updateCompactionLimit();
    return false;
  }

  private void updateCompactionLimit() {
    if (compactionLimit != null) {
      callDatabase(
          () -> {
            compactionLimit.updateLimit();
            return true;
          });
    }
  }

  @Override
  public void flush() {
    updateCompactionLimit();
    // RocksDB 11.8 can wait for one family's memtable id in another family, and return early. With
    // every family in one atomic flush, waiting for any of them suffices. See
    // journal/library-assumptions.md.
    write(
        families.keySet().stream()
            .<Mutation>map(table -> new Mutation.Delete(table, UNUSED_KEY))
            .toList());
    callDatabase(
        () -> {
          try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
            database.flush(flushOptions, List.copyOf(families.values()));
          }
          synchronized (this) {
            ManifestCheck.saveManifestSize(
                directory, database.getLiveFiles(/* flushMemtable= */ false));
          }
          return true;
        });
  }

  @Override
  public Snapshot openSnapshot() {
    return callDatabase(
        () -> {
          PinnedSnapshot snapshot = new PinnedSnapshot();
          snapshots.add(snapshot);
          return snapshot;
        });
  }

  /** Waits for running operations, closes open snapshots and flushes. Later operations throw. */
  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        snapshots.forEach(PinnedSnapshot::close);
        database.close();
        options.close();
      }
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private ColumnFamilyHandle getFamily(Table table) {
    return requireNonNull(families.get(table));
  }

  private <T> T callDatabase(DatabaseOperation<T> operation) {
    closeLock.readLock().lock();
    try {
      checkState(!closed, "store %s is closed", directory);
      return operation.call();
    } catch (RocksDBException e) {
      throw translateException(directory, e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private static RuntimeException translateException(Path directory, RocksDBException cause) {
    Status status = cause.getStatus();
    if (status == null || status.getCode() != Status.Code.Corruption) {
      UncheckedIOException failure =
          new UncheckedIOException(
              "store " + directory + " failed: " + cause.getMessage(), new IOException(cause));
      return FullDisk.isCauseOf(failure)
          ? failure
          : ReadFailureMarker.recordFailure(
              new FileDisk(directory), ReadFailureMarker.INDEX_FILES, failure);
    }
    String message = "store " + directory + " is corrupt: " + cause.getMessage();
    return CorruptionMarker.recordCorruption(
        new FileDisk(directory), new CorruptStorageException(message, cause));
  }

  private interface DatabaseOperation<T> {
    T call() throws RocksDBException;
  }

  /** Reads may run concurrently, but the owner must not close the snapshot during one. */
  private final class PinnedSnapshot implements Snapshot {
    private final org.rocksdb.Snapshot snapshot = database.getSnapshot();
    private final ReadOptions readOptions = new ReadOptions().setSnapshot(snapshot);

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      return getRow(getReadOptions(), table, key);
    }

    @Override
    public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
      scanRows(getReadOptions(), table, fromKey, toKey, visitor);
    }

    private ReadOptions getReadOptions() {
      checkState(snapshots.contains(this), "snapshot of store %s is closed", directory);
      return readOptions;
    }

    @Override
    public void close() {
      closeLock.readLock().lock();
      try {
        if (snapshots.remove(this)) {
          readOptions.close();
          database.releaseSnapshot(snapshot);
        }
      } finally {
        closeLock.readLock().unlock();
      }
    }
  }
}
