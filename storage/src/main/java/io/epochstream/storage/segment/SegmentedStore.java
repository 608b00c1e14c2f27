package io.epochstream.storage.segment;

import io.epochstream.storage.BulkScan;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.ReadFailureMarker;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store that appends the rows of {@link Table#CHUNKS} to flat, compressed segment files. Another
 * store, the <em>index</em>, holds their locations and all other tables, so its compactions never
 * copy a record. See journal/chunk-storage.md.
 *
 * <p>A write first makes its rows durable in a segment, and then changes the index atomically.
 * After a crash the index therefore decides what exists, and bytes that it does not know are
 * removed.
 *
 * <p>Chunk rows are immutable. A key must be deleted before it is put again. The deletions of one
 * write precede its puts.
 */
public final class SegmentedStore implements KeyValueStore {
  private final KeyValueStore index;
  private final Disk disk;
  private final BlockCodec codec;
  private final SegmentFiles files;

  /** Its lock orders all changes of chunk rows. */
  private final SegmentWriter writer;

  private final SegmentCompactor compactor;
  private final SegmentScrubber scrubber;

  /** Guarded by {@link #writer}. */
  private boolean mayHaveUnindexedBytes = true;

  private SegmentedStore(
      KeyValueStore index, Disk disk, StorageOwner owner, SegmentSettings settings) {
    CorruptionMarker.checkAbsent(disk);
    ReadFailureMarker.checkMarkedFiles(disk);
    this.index = index;
    this.disk = disk;
    NavigableMap<Integer, SegmentUsage> segments =
        StoreRecovery.recoverSegments(index, disk, owner);
    codec = new BlockCodec(settings.compression());
    files = new SegmentFiles(disk, codec);
    writer = new SegmentWriter(disk, files, codec, settings, segments, owner.stamp());
    scrubber = new SegmentScrubber(index, files, writer);
    compactor = new SegmentCompactor(disk, index, files, writer, scrubber, settings);
  }

  /**
   * Opens the store, which takes ownership of {@code index}. Unrelated files are ignored.
   *
   * @throws CorruptStorageException if a segment is missing, is short, or was found damaged
   * @throws IllegalStateException if the index does not belong to {@code owner}
   */
  public static SegmentedStore open(
      KeyValueStore index, Disk disk, StorageOwner owner, SegmentSettings settings) {
    try {
      return new SegmentedStore(index, disk, owner, settings);
    } catch (RuntimeException e) {
      index.close();
      throw e;
    }
  }

  @Override
  public void write(List<Mutation> mutations) {
    writeAfter(indexChanges -> {}, mutations);
  }

  @Override
  public Consumer<Mutation> prepareWrite(List<Mutation.Put> rows) {
    List<Mutation> otherRows = new ArrayList<>();
    List<Mutation.LazyPut> chunkRows = new ArrayList<>();
    int chunkBytes = 0;
    for (Mutation.Put row : rows) {
      if (row.table() == Table.CHUNKS) {
        chunkRows.add(Mutation.LazyPut.of(row));
        chunkBytes += BlockCodec.getMaxStoredBytes(row);
      } else {
        otherRows.add(row);
      }
    }
    SegmentWriter.EncodedRows encoded = writer.encodeRows(chunkRows, chunkBytes);
    return last -> {
      otherRows.add(last);
      writeAfter(indexChanges -> writer.appendBlocks(encoded, indexChanges), otherRows);
    };
  }

  /** {@code appender} adds its index changes to its argument. */
  private void writeAfter(Consumer<List<Mutation>> appender, List<Mutation> mutations) {
    List<Mutation> indexChanges = new ArrayList<>(mutations.size() + 16);
    List<Mutation.LazyPut> rows = new ArrayList<>();
    List<Mutation.DeleteRange> deletions = new ArrayList<>();
    for (Mutation mutation : mutations) {
      if (mutation.table() != Table.CHUNKS) {
        indexChanges.add(mutation);
      } else if (mutation instanceof Mutation.Put put) {
        rows.add(Mutation.LazyPut.of(put));
      } else if (mutation instanceof Mutation.LazyPut put) {
        rows.add(put);
      } else if (mutation instanceof Mutation.Delete delete) {
        byte[] key = delete.key();
        deletions.add(
            new Mutation.DeleteRange(Table.CHUNKS, key, Arrays.copyOf(key, key.length + 1)));
      } else if (mutation instanceof Mutation.DeleteRange range) {
        deletions.add(range);
      }
    }
    writer.runChange(
        () -> {
          removeUnindexedBytes();
          RowDeletion.deleteRanges(index, deletions, indexChanges)
              .forEach(
                  (segmentId, bytes) -> writer.addDeletedBytes(segmentId, bytes, indexChanges));
          appender.accept(indexChanges);
          writer.appendRows(rows, indexChanges);
          index.write(indexChanges);
        });
  }

  /**
   * Runs before the first change instead of on opening, because the bytes are redundant only if the
   * node's log is intact.
   */
  private void removeUnindexedBytes() {
    synchronized (writer) {
      if (mayHaveUnindexedBytes) {
        files.removeUnindexedBytes(writer.getSegments());
        mayHaveUnindexedBytes = false;
      }
    }
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    if (table != Table.CHUNKS) {
      return index.get(table, key);
    }
    try (Snapshot view = new View(files.acquirePin(), index, () -> {})) {
      return view.get(table, key);
    }
  }

  @Override
  public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    try (Snapshot view = new View(files.acquirePin(), index, () -> {})) {
      view.scan(table, fromKey, toKey, visitor);
    }
  }

  @Override
  public Snapshot openSnapshot() {
    long pin = files.acquirePin();
    Snapshot snapshot = index.openSnapshot();
    return new View(pin, snapshot, snapshot::close);
  }

  @Override
  public long estimateBytes(Table table, byte[] fromKey, byte[] toKey) {
    if (table != Table.CHUNKS) {
      return index.estimateBytes(table, fromKey, toKey);
    }
    double fileBytes = 0;
    double rowBytes = 1;
    for (SegmentUsage segment : writer.getSegments()) {
      fileBytes += segment.fileBytes();
      rowBytes += (double) segment.rowBytes();
    }
    return SizeSample.estimateBytes(index, fromKey, toKey, fileBytes / rowBytes);
  }

  @Override
  public byte @Nullable [] findKey(Table table, byte[] fromKey, byte[] toKey, int skippedCount) {
    return table == Table.CHUNKS
        ? IndexSpace.LOCATIONS.findKey(index, fromKey, toKey, skippedCount)
        : index.findKey(table, fromKey, toKey, skippedCount);
  }

  @Override
  public void scanSizes(KeyBounds bounds, Predicate<BulkScan.RowSize> visitor) {
    scanSizes(index, bounds, visitor);
  }

  private static void scanSizes(
      KeyValueReader indexView, KeyBounds bounds, Predicate<BulkScan.RowSize> visitor) {
    IndexSpace.LOCATIONS.scan(
        indexView,
        bounds.fromKey(),
        bounds.toKey(),
        (key, location) ->
            visitor.test(
                new BulkScan.RowSize(
                    key, BlockCodec.getValueBytes(key, RowLocation.decode(location)))));
  }

  @Override
  public boolean reclaimSpace() {
    removeUnindexedBytes();
    boolean indexHasWork = index.reclaimSpace();
    synchronized (compactor) {
      return compactor.runStep() || indexHasWork;
    }
  }

  @Override
  public Scrubber enableRepair() {
    files.damage.enableRepair();
    return scrubber;
  }

  /** A view may still locate a row in a damaged block after its repair. */
  private byte[] readValue(byte[] key, RowLocation location, boolean isCopy) {
    try {
      return files.readValue(key, location);
    } catch (DamagedBlockException e) {
      RowLocation current = RowLocation.find(index, key);
      if (location.equals(current)) {
        files.damage.addRow(key, location, /* blocksCopy= */ isCopy);
      } else if (current != null) {
        return readValue(key, current, isCopy);
      }
      throw files.damage.isRowLost(key) ? e.toLost() : e;
    }
  }

  @Override
  public void eraseDeletedRows() {
    compactor.markSegmentsForErasure();
  }

  @Override
  public boolean isErasing() {
    return compactor.hasMarkedSegments();
  }

  @Override
  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public long getUnflushedBytes() {
    return index.getUnflushedBytes();
  }

  @Override
  public void flush() {
    index.flush();
  }

  @Override
  public void close() {
    // Closing a file can fail, and the index must still release its lock for the next start.
    try (index) {
      synchronized (writer) {
        try (codec;
            files) {
          writer.close();
        }
      }
    }
  }

  /** Reads through a view of the index, and holds a pin that is at least as old as that view. */
  private final class View implements Snapshot {
    private final long pin;
    private final KeyValueReader indexView;
    private final Runnable closeAction;
    private boolean closed;

    View(long pin, KeyValueReader indexView, Runnable closeAction) {
      this.pin = pin;
      this.indexView = indexView;
      this.closeAction = closeAction;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      if (table != Table.CHUNKS) {
        return indexView.get(table, key);
      }
      RowLocation location = RowLocation.find(indexView, key);
      return location == null ? null : readValue(key, location, /* isCopy= */ false);
    }

    @Override
    public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
      if (table != Table.CHUNKS) {
        indexView.scan(table, fromKey, toKey, visitor);
        return;
      }
      IndexSpace.LOCATIONS.scan(
          indexView,
          fromKey,
          toKey,
          (key, location) ->
              visitor.visitRow(
                  key, readValue(key, RowLocation.decode(location), /* isCopy= */ false)));
    }

    @Override
    public void scanSizes(KeyBounds bounds, Predicate<BulkScan.RowSize> visitor) {
      SegmentedStore.scanSizes(indexView, bounds, visitor);
    }

    @Override
    public BulkScan openBulkScan(List<KeyBounds> ranges, byte[] position) {
      return new SegmentScan(
          indexView,
          files,
          (key, location) -> readValue(key, location, /* isCopy= */ true),
          index::flush,
          ranges,
          position);
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        closeAction.run();
        files.releasePin(pin);
      }
    }
  }
}
