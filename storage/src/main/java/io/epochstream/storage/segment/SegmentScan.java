package io.epochstream.storage.segment;

import io.epochstream.storage.BulkScan;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Mutation;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of some key ranges in the order of the segment files. In key order, each row would
 * be a separate disk request. See journal/replica-copy.md.
 *
 * <p>A pass over the index first finds the <em>extents</em> that hold those rows. Rows only ever
 * move to the end of the last segment, so the rows before a position can only become fewer.
 */
final class SegmentScan implements BulkScan {
  /** An extent has the blocks that start within one aligned range of this size. */
  private static final int EXTENT_BYTES = 1 << 20;

  private static final int INDEX_ROWS_PER_STEP = 1 << 18;
  private static final int POSITION_BYTES = Long.BYTES + Integer.BYTES;

  private final KeyValueReader index;
  private final SegmentFiles files;
  private final BiFunction<byte[], RowLocation, byte[]> rowReader;
  private final Runnable indexFlusher;
  private final List<KeyBounds> ranges;
  private final ArrayDeque<KeyBounds> unindexedRanges;
  private final TreeMap<Long, Extent> extents = new TreeMap<>();
  private final boolean resumed;

  /** The segment id and offset of the last visited block, or -1. */
  private long lastBlock = -1;

  /** The stored checksum of that block, which tells this store from one with another history. */
  private int lastChecksum;

  /** The blocks of the first extent, once they are read, and the deleted rows among them. */
  private SegmentFiles.@Nullable Span span;

  private Set<RowLocation> deletedRows = Set.of();

  /** The unread rows of the first extent, if it has a damaged block. */
  private @Nullable ArrayDeque<Map.Entry<byte[], RowLocation>> singleRows;

  private boolean flushed;
  private int stepRowCount;
  private long stepBytes;
  private long coveredBytes;

  /** The blocks with the scanned rows of one extent. */
  private static final class Extent {
    final int segmentId;
    int startOffset = Integer.MAX_VALUE;
    int endOffset;

    /** The sum of the hashes of its unread rows, by the index. It shows a misdirected write. */
    long rowHashSum;

    Extent(int segmentId) {
      this.segmentId = segmentId;
    }
  }

  /** The caller keeps the files of {@code index}, a snapshot, pinned. */
  SegmentScan(
      KeyValueReader index,
      SegmentFiles files,
      BiFunction<byte[], RowLocation, byte[]> rowReader,
      Runnable indexFlusher,
      List<KeyBounds> ranges,
      byte[] position) {
    this.index = index;
    this.files = files;
    this.rowReader = rowReader;
    this.indexFlusher = indexFlusher;
    this.ranges = ranges;
    unindexedRanges = new ArrayDeque<>(ranges);
    ByteBuffer input = ByteBuffer.wrap(position);
    resumed =
        position.length == POSITION_BYTES && hasBlock(input.getLong(0), input.getInt(Long.BYTES));
    if (resumed) {
      lastBlock = input.getLong();
      lastChecksum = input.getInt();
    }
  }

  private boolean hasBlock(long block, int checksum) {
    SegmentUsage segment = SegmentUsage.readAll(index).get((int) (block >>> Integer.SIZE));
    int offset = (int) block;
    return segment != null
        && offset >= 0
        && offset <= segment.fileBytes() - BlockCodec.HEADER_BYTES
        && files.hasChecksum(segment.segmentId(), offset, checksum);
  }

  @Override
  public boolean isResumed() {
    return resumed;
  }

  @Override
  public long getCoveredBytes() {
    return coveredBytes;
  }

  @Override
  public byte[] getPosition() {
    if (lastBlock < 0) {
      return new byte[0];
    }
    if (!flushed && (resumed || !extents.isEmpty())) {
      // A crash would otherwise let other rows take the offsets before the position.
      flushed = true;
      indexFlusher.run();
    }
    return flushed
        ? ByteBuffer.allocate(POSITION_BYTES).putLong(lastBlock).putInt(lastChecksum).array()
        : new byte[0];
  }

  @Override
  public boolean runStep(int maxBytes, Visitor visitor) {
    stepRowCount = 0;
    stepBytes = 0;
    while (!unindexedRanges.isEmpty() && isStepOpen(maxBytes)) {
      scanIndex(unindexedRanges.remove(), maxBytes, visitor);
    }
    try {
      while (unindexedRanges.isEmpty() && !extents.isEmpty() && isStepOpen(maxBytes)) {
        readExtent(extents.firstEntry().getValue(), maxBytes, visitor);
      }
    } catch (DamagedBlockException e) {
      if (stepRowCount == 0) {
        throw e;
      }
    }
    return !unindexedRanges.isEmpty() || !extents.isEmpty();
  }

  private boolean isStepOpen(int maxBytes) {
    return stepBytes < maxBytes && stepRowCount < INDEX_ROWS_PER_STEP;
  }

  private void scanIndex(KeyBounds range, int maxBytes, Visitor visitor) {
    List<RowSize> passedRows = new ArrayList<>();
    int rangeCount = unindexedRanges.size();
    IndexSpace.LOCATIONS.scan(
        index,
        range.fromKey(),
        range.toKey(),
        (key, value) -> {
          RowLocation location = RowLocation.decode(value);
          stepRowCount++;
          if (location.block().getOrdinal() > lastBlock) {
            addToExtent(key, location);
          } else {
            passedRows.add(new RowSize(key, BlockCodec.getValueBytes(key, location)));
            stepBytes += key.length + Integer.BYTES;
            addCoveredRow(location);
          }
          if (!isStepOpen(maxBytes)) {
            unindexedRanges.addFirst(new KeyBounds(KeyBounds.getSuccessor(key), range.toKey()));
          }
          return isStepOpen(maxBytes);
        });
    if (resumed) {
      byte[] toKey =
          unindexedRanges.size() > rangeCount ? unindexedRanges.element().fromKey() : range.toKey();
      visitor.visitPassedRows(new PassedRows(new KeyBounds(range.fromKey(), toKey), passedRows));
    }
  }

  private void addToExtent(byte[] key, RowLocation location) {
    BlockAddress block = location.block();
    Extent extent =
        extents.computeIfAbsent(
            block.getOrdinal() / EXTENT_BYTES, unused -> new Extent(block.segmentId()));
    extent.startOffset = Math.min(extent.startOffset, block.offset());
    extent.endOffset = Math.max(extent.endOffset, block.offset() + block.sizeBytes());
    extent.rowHashSum += hashRow(key, location);
  }

  private void readExtent(Extent extent, int maxBytes, Visitor visitor) {
    if (singleRows == null) {
      try {
        if (readBlocks(extent, maxBytes, visitor)) {
          return;
        }
      } catch (DamagedBlockException e) {
        singleRows = listUnreadRows(extent);
      }
    }
    while (singleRows != null && !singleRows.isEmpty()) {
      if (stepBytes >= maxBytes) {
        return;
      }
      byte[] key = singleRows.element().getKey();
      RowLocation location = singleRows.element().getValue();
      visitRow(extent, location, key, rowReader.apply(key, location), visitor);
      singleRows.remove();
      stepRowCount++;
    }
    if (extent.rowHashSum != 0) {
      throw files.damage.reportCorruptBlock(extent.segmentId, extent.startOffset);
    }
    extents.pollFirstEntry();
    span = null;
    singleRows = null;
  }

  /** The blocks after a damaged header can only be found through the index. */
  private ArrayDeque<Map.Entry<byte[], RowLocation>> listUnreadRows(Extent extent) {
    ArrayDeque<Map.Entry<byte[], RowLocation>> rows = new ArrayDeque<>();
    for (KeyBounds range : ranges) {
      IndexSpace.LOCATIONS.scan(
          index,
          range.fromKey(),
          range.toKey(),
          (key, value) -> {
            RowLocation location = RowLocation.decode(value);
            long block = location.block().getOrdinal();
            if (block > lastBlock && extent.equals(extents.get(block / EXTENT_BYTES))) {
              rows.add(Map.entry(key, location));
            }
            return true;
          });
    }
    return rows;
  }

  /** Returns whether blocks of {@code extent} remain. */
  private boolean readBlocks(Extent extent, int maxBytes, Visitor visitor) {
    if (span == null) {
      span = files.readSpan(extent.segmentId, extent.startOffset, extent.endOffset);
      deletedRows =
          RowDeletion.listDeletedRows(
              index, extent.segmentId, extent.startOffset, extent.endOffset);
    }
    SegmentFiles.Span blocks = span;
    while (blocks.hasNextBlock() && stepBytes < maxBytes) {
      int checksum = blocks.getNextChecksum();
      lastBlock =
          blocks
              .readBlock((location, row) -> visitIfLive(extent, location, row, visitor))
              .getOrdinal();
      lastChecksum = checksum;
      stepRowCount++;
    }
    return blocks.hasNextBlock();
  }

  private void visitIfLive(Extent extent, RowLocation location, Mutation.Put row, Visitor visitor) {
    if (!deletedRows.contains(location) && isInRanges(row.key())) {
      visitRow(extent, location, row.key(), row.value(), visitor);
    }
  }

  private void visitRow(
      Extent extent, RowLocation location, byte[] key, byte[] value, Visitor visitor) {
    extent.rowHashSum -= hashRow(key, location);
    stepBytes += location.sizeBytes();
    addCoveredRow(location);
    visitor.visitRow(key, value);
  }

  /** A block counts with its first row. */
  private void addCoveredRow(RowLocation location) {
    coveredBytes += location.offset() == 0 ? location.block().sizeBytes() : 0;
  }

  private boolean isInRanges(byte[] key) {
    return ranges.stream().anyMatch(range -> range.containsKey(key));
  }

  private static long hashRow(byte[] key, RowLocation location) {
    long offsets = (long) location.block().offset() << Integer.SIZE | location.offset();
    return HashCommon.murmurHash3(
        HashCommon.murmurHash3(offsets + 1) + 31L * Arrays.hashCode(key) + location.sizeBytes());
  }
}
