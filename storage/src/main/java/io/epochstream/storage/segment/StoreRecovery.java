package io.epochstream.storage.segment;

import com.google.common.primitives.Longs;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.Table;
import io.epochstream.storage.UnreadableFileException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;

/** Checks that the index and the segment files of a store are complete and have one owner. */
final class StoreRecovery {
  private static final byte[] EMPTY_KEY = {};
  private static final byte[] EMPTY_VALUE = {};
  private static final byte[] END_KEY = {(byte) 0xFF};

  private StoreRecovery() {}

  /**
   * Returns the segments by id, once they and the index have the current stamp of {@code owner}.
   */
  static NavigableMap<Integer, SegmentUsage> recoverSegments(
      KeyValueStore index, Disk disk, StorageOwner owner) {
    Set<String> fileNames = Set.copyOf(SegmentFiles.listFileNames(disk));
    checkIndex(index, owner, !fileNames.isEmpty());
    List<SegmentUsage> outdatedSegments = new ArrayList<>();
    for (SegmentUsage segment : SegmentUsage.readAll(index).values()) {
      if (!fileNames.contains(SegmentFiles.getFileName(segment.segmentId()))) {
        throw createException(segment, "is missing");
      }
      long stamp = readStamp(disk, segment);
      if (!owner.acceptsStamp(stamp)) {
        throw createException(segment, "is damaged, or belongs to another store");
      }
      if (stamp != owner.stamp()) {
        outdatedSegments.add(segment);
      }
    }
    List<Mutation> indexChanges = new ArrayList<>();
    if (mayLackFormerOwners(index)) {
      recordFormerOwners(SegmentUsage.readAll(index).values(), disk, indexChanges);
    }
    outdatedSegments.forEach(
        segment -> indexChanges.add(appendStamp(disk, segment, owner.stamp()).toMutation()));
    byte[] storedStamp = IndexSpace.OWNER.get(index, EMPTY_KEY);
    if (storedStamp == null) {
      if (!SegmentUsage.readAll(index).isEmpty()) {
        indexChanges.add(
            IndexSpace.FORMER_OWNERS.createPut(
                Longs.toByteArray(StorageOwner.NO_STAMP), EMPTY_VALUE));
      }
      indexChanges.add(IndexSpace.FORMER_OWNERS.createPut(EMPTY_KEY, EMPTY_VALUE));
    } else if (Longs.fromByteArray(storedStamp) != owner.stamp()) {
      indexChanges.add(IndexSpace.FORMER_OWNERS.createPut(storedStamp, EMPTY_VALUE));
    }
    indexChanges.add(IndexSpace.OWNER.createPut(EMPTY_KEY, Longs.toByteArray(owner.stamp())));
    index.write(indexChanges);
    // The store deletes what the index does not refer to, so the index must not go back afterwards.
    index.flush();
    return SegmentUsage.readAll(index);
  }

  static boolean mayBeFormerOwner(KeyValueStore index, long stamp) {
    return mayLackFormerOwners(index) || isFormerOwner(index, stamp);
  }

  static boolean isFormerOwner(KeyValueStore index, long stamp) {
    return IndexSpace.FORMER_OWNERS.get(index, Longs.toByteArray(stamp)) != null;
  }

  /** Release 0.2.0 replaced the owner's stamp without recording it. Release 0.1.0 had no stamps. */
  private static boolean mayLackFormerOwners(KeyValueStore index) {
    return IndexSpace.OWNER.get(index, EMPTY_KEY) != null
        && IndexSpace.FORMER_OWNERS.get(index, EMPTY_KEY) == null;
  }

  /**
   * Records the stamps in {@code segments}, and marks the list as complete unless damage hides any.
   * Segments are written in order of id, so one is scanned only if its last write has another stamp
   * than that of its predecessor, or if it has an appended stamp. That may be from a repair by
   * release 0.2.0, whose padding can end with any value.
   */
  private static void recordFormerOwners(
      Collection<SegmentUsage> segments, Disk disk, List<Mutation> indexChanges) {
    Set<Long> stamps = new HashSet<>();
    boolean isComplete = true;
    Long previousWriteStamp = null;
    for (SegmentUsage segment : segments) {
      try (DiskFile file = disk.openFile(SegmentFiles.getFileName(segment.segmentId()))) {
        long endStamp = readStamp(disk, segment);
        List<Long> formerStamps = readFormerStamps(disk, file, segment);
        stamps.addAll(formerStamps);
        long writeStamp =
            formerStamps.isEmpty() ? endStamp : formerStamps.get(formerStamps.size() - 1);
        if (!formerStamps.isEmpty()
            || previousWriteStamp == null
            || previousWriteStamp != writeStamp) {
          isComplete &= scanStamps(file, segment, writeStamp, stamps);
        }
        // A repair repeats the owner's stamp, and has overwritten that of the last write.
        previousWriteStamp = formerStamps.contains(endStamp) ? null : writeStamp;
      } catch (UnreadableFileException e) {
        // The store can open without these stamps. A read of an affected row reports the damage.
        isComplete = false;
      }
    }
    for (long stamp : stamps) {
      indexChanges.add(IndexSpace.FORMER_OWNERS.createPut(Longs.toByteArray(stamp), EMPTY_VALUE));
    }
    if (isComplete) {
      indexChanges.add(IndexSpace.FORMER_OWNERS.createPut(EMPTY_KEY, EMPTY_VALUE));
    }
  }

  /**
   * Adds the stamps other than {@code lastStamp} to {@code stamps}. They can follow {@code
   * lastStamp}, because a repair pads with the owner's stamp. Returns false if a damaged block
   * header hides every occurrence of {@code lastStamp}.
   */
  private static boolean scanStamps(
      DiskFile file, SegmentUsage segment, long lastStamp, Set<Long> stamps) {
    boolean hasLastStamp = false;
    int offset = 0;
    while (segment.fileBytes() - offset >= BlockCodec.HEADER_BYTES) {
      ByteBuffer header = ByteBuffer.allocate(BlockCodec.HEADER_BYTES);
      file.read(offset, header);
      int blockBytes = BlockCodec.getBlockBytes(header, 0);
      if (blockBytes < BlockCodec.HEADER_BYTES || blockBytes > segment.fileBytes() - offset) {
        break;
      }
      offset += blockBytes;
      if (BlockCodec.isPadding(header)) {
        long stamp = readStampBefore(file, offset);
        if (stamp == lastStamp) {
          hasLastStamp = true;
        } else {
          stamps.add(stamp);
        }
      }
    }
    return hasLastStamp;
  }

  private static long readStampBefore(DiskFile file, int endOffset) {
    ByteBuffer stamp = ByteBuffer.allocate(Long.BYTES);
    file.read(endOffset - Long.BYTES, stamp);
    return BlockCodec.getStamp(stamp, Long.BYTES);
  }

  private static void checkIndex(KeyValueStore index, StorageOwner owner, boolean hasSegmentFiles) {
    byte[] stamp = IndexSpace.OWNER.get(index, EMPTY_KEY);
    if (stamp != null) {
      owner.checkStamp("store/", Longs.fromByteArray(stamp));
    } else if (index.findKey(Table.STATE, EMPTY_KEY, END_KEY, 0) != null) {
      owner.checkStamp("store/", StorageOwner.NO_STAMP);
    } else if (hasSegmentFiles && !owner.acceptsStamp(StorageOwner.NO_STAMP)) {
      throw new CorruptStorageException("the store has segment files, but its index is empty");
    }
  }

  private static long readStamp(Disk disk, SegmentUsage segment) {
    try (DiskFile file = disk.openFile(SegmentFiles.getFileName(segment.segmentId()))) {
      if (file.getSize() < segment.fileBytes()) {
        throw createException(
            segment, "has " + file.getSize() + " bytes, expected " + segment.fileBytes());
      }
      return readStampBefore(file, segment.fileBytes());
    } catch (UnreadableFileException e) {
      throw createException(segment, "is unreadable: " + e.getMessage());
    }
  }

  /** Returns the stamps before the blocks that {@link #appendStamp} put at the segment's end. */
  private static List<Long> readFormerStamps(Disk disk, DiskFile file, SegmentUsage segment) {
    List<Long> stamps = new ArrayList<>();
    int paddingBytes = createPadding(disk, StorageOwner.NO_STAMP).remaining();
    int readBytes = Long.BYTES + paddingBytes;
    for (int offset = segment.fileBytes() - readBytes; offset >= 0; offset -= paddingBytes) {
      ByteBuffer bytes = ByteBuffer.allocate(readBytes);
      file.read(offset, bytes);
      ByteBuffer expected = createPadding(disk, bytes.getLong(paddingBytes));
      if (!bytes.slice(Long.BYTES, paddingBytes).equals(expected)) {
        break;
      }
      stamps.add(BlockCodec.getStamp(bytes, Long.BYTES));
    }
    return stamps;
  }

  private static ByteBuffer createPadding(Disk disk, long stamp) {
    ByteBuf padding = Unpooled.buffer();
    BlockCodec.encodePadding(padding, disk.getBlockBytes(), stamp);
    return padding.nioBuffer();
  }

  static SegmentUsage appendStamp(Disk disk, SegmentUsage segment, long stamp) {
    ByteBuffer padding = createPadding(disk, stamp);
    int paddingBytes = padding.remaining();
    try (DiskFile file = disk.openFile(SegmentFiles.getFileName(segment.segmentId()))) {
      file.write(segment.fileBytes(), padding);
      file.sync();
    }
    return segment.addBytes(paddingBytes, 0, 0);
  }

  private static CorruptStorageException createException(SegmentUsage segment, String reason) {
    return new CorruptStorageException(
        "segment " + SegmentFiles.getFileName(segment.segmentId()) + " " + reason);
  }
}
