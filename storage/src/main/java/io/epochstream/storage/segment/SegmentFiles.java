package io.epochstream.storage.segment;

import com.google.common.base.Strings;
import com.google.common.collect.TreeMultiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.FifoByteCache;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.UnreadableFileException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Reads segment files, and keeps each one for as long as a reader may need it. Thread-safe. */
final class SegmentFiles implements AutoCloseable {
  private static final String SUFFIX = ".chunks";
  private static final long CACHE_BYTES = 8 << 20;
  private static final int CACHE_SLAB_BYTES = 512 << 10;

  final SegmentDamage damage;
  private final Disk disk;
  private final BlockCodec codec;
  private final FileHandlePool handles;

  /** By segment id and offset. Guarded by itself. */
  private final FifoByteCache decodedBlocks = new FifoByteCache(CACHE_SLAB_BYTES, CACHE_BYTES);

  /** The segments that the index no longer refers to, by the count of earlier retirements. */
  private final TreeMap<Long, Integer> retiredSegmentIds = new TreeMap<>();

  /** The value of {@link #retirementCount} at the start of each running read. */
  private final TreeMultiset<Long> pins = TreeMultiset.create();

  private long retirementCount;

  /** A file that is being written must not be read through the page cache. */
  private volatile int activeSegmentId;

  SegmentFiles(Disk disk, BlockCodec codec) {
    this.codec = codec;
    this.disk = disk;
    damage = new SegmentDamage(disk);
    handles = new FileHandlePool(disk);
  }

  static String getFileName(int segmentId) {
    return Strings.padStart(Integer.toString(segmentId), 10, '0') + SUFFIX;
  }

  /** Removes the files, and the ends of files, that are not part of {@code segments}. */
  void removeUnindexedBytes(Collection<SegmentUsage> segments) {
    Set<String> unusedNames = new LinkedHashSet<>(listFileNames(disk));
    for (SegmentUsage segment : segments) {
      String name = getFileName(segment.segmentId());
      unusedNames.remove(name);
      try (DiskFile file = disk.openFile(name)) {
        file.truncate(segment.fileBytes());
      }
    }
    unusedNames.forEach(disk::deleteFile);
  }

  static List<String> listFileNames(Disk disk) {
    return disk.listFiles().stream().filter(name -> name.endsWith(SUFFIX)).toList();
  }

  void setActiveSegmentId(int segmentId) {
    activeSegmentId = segmentId;
  }

  /** The caller must hold a pin that it took before it read {@code location} from the index. */
  byte[] readValue(byte[] key, RowLocation location) {
    BlockAddress address = location.block();
    long cacheKey = address.getOrdinal();
    synchronized (decodedBlocks) {
      ByteBuffer cachedRows = decodedBlocks.findValue(cacheKey);
      if (cachedRows != null) {
        return readRow(cachedRows, key, location);
      }
    }

    boolean direct = address.segmentId() == activeSegmentId;
    ByteBuffer rows;
    try {
      rows = decodeBlock(handles.readBlock(address, direct), address);
    } catch (UnreadableFileException e) {
      throw damage.reportUnreadableBlock(address.segmentId(), e);
    }
    byte[] value = readRow(rows, key, location);
    synchronized (decodedBlocks) {
      decodedBlocks.putValue(cacheKey, rows);
    }
    return value;
  }

  /** The row is absent after a misdirected write, or if a repair has made the block padding. */
  private byte[] readRow(ByteBuffer rows, byte[] key, RowLocation location) {
    if (!BlockCodec.hasRow(rows, location, key)) {
      throw damage.reportCorruptBlock(location.block().segmentId(), location.block().offset());
    }
    return BlockCodec.readValue(rows, location);
  }

  /**
   * Visits the rows of the blocks that start within {@code length} bytes from {@code startOffset},
   * and returns the offset of the next block. Stops early after the block with which the decoded
   * rows reach {@code maxDecodedBytes}.
   */
  int readRows(
      SegmentUsage segment,
      int startOffset,
      int length,
      long maxDecodedBytes,
      BiConsumer<RowLocation, Mutation.Put> visitor) {
    Span span = openSpan(segment, startOffset, length);
    long[] decodedBytes = {0};
    while (span.hasNextBlock() && decodedBytes[0] < maxDecodedBytes) {
      span.readBlock(
          (location, row) -> {
            decodedBytes[0] += location.sizeBytes();
            visitor.accept(location, row);
          });
    }
    return span.getOffset();
  }

  /** Reads the blocks that start within {@code length} bytes from {@code startOffset}. */
  Span openSpan(SegmentUsage segment, int startOffset, int length) {
    int endOffset = Math.min(startOffset + length, segment.fileBytes());
    return new Span(segment.segmentId(), startOffset, endOffset, segment.fileBytes());
  }

  /** Reads the blocks that fill {@code [startOffset, endOffset)}. */
  Span readSpan(int segmentId, int startOffset, int endOffset) {
    return new Span(segmentId, startOffset, endOffset, endOffset);
  }

  /** Returns whether the block at {@code offset} is readable and states {@code checksum}. */
  boolean hasChecksum(int segmentId, int offset, int checksum) {
    try (DiskFile file = disk.openDirectFile(getFileName(segmentId))) {
      return readBytes(file, offset, Integer.BYTES).getInt() == checksum;
    } catch (UnreadableFileException e) {
      return false;
    }
  }

  private ByteBuffer readDirectly(int segmentId, int offset, int length) {
    try (DiskFile file = disk.openDirectFile(getFileName(segmentId))) {
      return readBytes(file, offset, length);
    } catch (UnreadableFileException e) {
      throw damage.reportUnreadableBlock(segmentId, e);
    }
  }

  /** Consecutive blocks, from one read that bypasses the page cache. The caller holds a pin. */
  final class Span {
    private final int segmentId;
    private final int startOffset;
    private final int endOffset;
    private final int limitOffset;
    private final ByteBuffer bytes;
    private int offset;

    /** The last block starts before {@code endOffset}, and ends by {@code limitOffset}. */
    private Span(int segmentId, int startOffset, int endOffset, int limitOffset) {
      this.segmentId = segmentId;
      this.startOffset = startOffset;
      this.endOffset = endOffset;
      this.limitOffset = limitOffset;
      offset = startOffset;
      bytes =
          readDirectly(
              segmentId,
              startOffset,
              Math.min(endOffset + BlockCodec.HEADER_BYTES, limitOffset) - startOffset);
    }

    boolean hasNextBlock() {
      return offset < endOffset;
    }

    /** Returns the offset of the next block. */
    int getOffset() {
      return offset;
    }

    /** Returns the checksum that the next block states. */
    int getNextChecksum() {
      checkHeader();
      return bytes.getInt(offset - startOffset);
    }

    /** Visits the rows of the next block, and returns its address. */
    @CanIgnoreReturnValue
    BlockAddress readBlock(BiConsumer<RowLocation, Mutation.Put> visitor) {
      ByteBuffer block = sliceNextBlock();
      BlockAddress address = new BlockAddress(segmentId, offset, block.limit());
      BlockCodec.forEachRow(decodeBlock(block, address), address, visitor);
      offset += address.sizeBytes();
      return address;
    }

    /** Checks the remaining blocks without decoding them, and returns their end. */
    int verifyBlocks() {
      while (hasNextBlock()) {
        ByteBuffer block = sliceNextBlock();
        if (!BlockCodec.isIntact(block)) {
          throw damage.reportCorruptBlock(segmentId, offset);
        }
        offset += block.limit();
      }
      return offset;
    }

    private ByteBuffer sliceNextBlock() {
      checkHeader();
      int index = offset - startOffset;
      int blockBytes = BlockCodec.getBlockBytes(bytes, index);
      if (blockBytes < BlockCodec.HEADER_BYTES || blockBytes > limitOffset - offset) {
        throw damage.reportCorruptBlock(segmentId, offset);
      }
      return index + blockBytes <= bytes.limit()
          ? bytes.slice(index, blockBytes)
          : readDirectly(segmentId, offset, blockBytes);
    }

    private void checkHeader() {
      if (limitOffset - offset < BlockCodec.HEADER_BYTES) {
        throw damage.reportCorruptBlock(segmentId, offset);
      }
    }
  }

  static ByteBuffer readBytes(DiskFile file, int offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.read(offset, bytes);
    return bytes.flip();
  }

  private ByteBuffer decodeBlock(ByteBuffer block, BlockAddress address) {
    ByteBuffer rows = codec.decodeBlock(block);
    if (rows == null) {
      throw damage.reportCorruptBlock(address.segmentId(), address.offset());
    }
    return rows;
  }

  /** Keeps all files that the index refers to now, until {@link #releasePin}. */
  synchronized long acquirePin() {
    pins.add(retirementCount);
    return retirementCount;
  }

  synchronized void releasePin(long pin) {
    pins.remove(pin);
  }

  /** Must follow the index write that removes the last reference to the segment. */
  synchronized void retireSegment(int segmentId) {
    retiredSegmentIds.put(retirementCount++, segmentId);
  }

  synchronized boolean hasRetiredSegments() {
    return !retiredSegmentIds.isEmpty();
  }

  /**
   * Removes and returns the retired segments that no reader needs, if there are {@code minCount}.
   */
  synchronized List<Integer> pollUnpinnedSegments(int minCount) {
    Map<Long, Integer> unpinned =
        retiredSegmentIds.headMap(pins.isEmpty() ? retirementCount : pins.elementSet().first());
    if (unpinned.size() < minCount) {
      return List.of();
    }
    List<Integer> segmentIds = List.copyOf(unpinned.values());
    unpinned.clear();
    return segmentIds;
  }

  void deleteSegments(List<Integer> segmentIds) {
    handles.closeIdleHandles();
    segmentIds.forEach(segmentId -> disk.deleteFile(getFileName(segmentId)));
  }

  @Override
  public void close() {
    handles.close();
  }
}
