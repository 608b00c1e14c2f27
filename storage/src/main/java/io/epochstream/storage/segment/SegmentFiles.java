package io.epochstream.storage.segment;

import com.google.common.base.Strings;
import com.google.common.collect.TreeMultiset;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.FifoByteCache;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.ReadFailureMarker;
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
    long cacheKey = ((long) address.segmentId() << Integer.SIZE) | address.offset();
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
      throw ReadFailureMarker.recordFailure(disk, getFileName(address.segmentId()), e);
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
      throw reportDamage(location.block().segmentId(), location.block().offset());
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
    int endOffset = Math.min(startOffset + length, segment.fileBytes());
    int offset = startOffset;
    try (DiskFile file = disk.openDirectFile(getFileName(segment.segmentId()))) {
      ByteBuffer span =
          readBytes(
              file,
              startOffset,
              Math.min(endOffset + BlockCodec.HEADER_BYTES, segment.fileBytes()) - startOffset);
      long decodedBytes = 0;
      while (offset < endOffset && decodedBytes < maxDecodedBytes) {
        int spanIndex = offset - startOffset;
        int blockBytes = BlockCodec.getBlockBytes(span, spanIndex);
        if (blockBytes < BlockCodec.HEADER_BYTES || blockBytes > segment.fileBytes() - offset) {
          throw reportDamage(segment.segmentId(), offset);
        }
        ByteBuffer block =
            spanIndex + blockBytes <= span.limit()
                ? span.slice(spanIndex, blockBytes)
                : readBytes(file, offset, blockBytes);
        BlockAddress address = new BlockAddress(segment.segmentId(), offset, blockBytes);
        ByteBuffer rows = decodeBlock(block, address);
        decodedBytes += rows.limit();
        BlockCodec.forEachRow(rows, address, visitor);
        offset += blockBytes;
      }
    } catch (UnreadableFileException e) {
      throw ReadFailureMarker.recordFailure(disk, getFileName(segment.segmentId()), e);
    }
    return offset;
  }

  static ByteBuffer readBytes(DiskFile file, int offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.read(offset, bytes);
    return bytes.flip();
  }

  private ByteBuffer decodeBlock(ByteBuffer block, BlockAddress address) {
    ByteBuffer rows = codec.decodeBlock(block);
    if (rows == null) {
      throw reportDamage(address.segmentId(), address.offset());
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

  private CorruptStorageException reportDamage(int segmentId, int offset) {
    String message =
        "segment "
            + getFileName(segmentId)
            + " is corrupt: the block at offset "
            + offset
            + " fails its checksum or lacks an indexed row";
    return CorruptionMarker.recordCorruption(disk, new CorruptStorageException(message));
  }
}
