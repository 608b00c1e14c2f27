package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one {@link BlockCopy} at a time. It creates its files and its buffer on first use. */
final class BlockCopyWriter {
  /** Writing a larger block twice takes longer than a second fsync. */
  private static final int MAX_COPY_BYTES = 512 << 10;

  private final Disk disk;
  private final byte[] zeros;
  private final List<DiskFile> files = new ArrayList<>();
  private @Nullable ByteBuffer buffer;
  private int fileIndex;

  BlockCopyWriter(Disk disk) {
    this.disk = disk;
    zeros = new byte[disk.getBlockBytes()];
  }

  /** The first block of a segment is excluded, because recovery finds no segment to repair. */
  static boolean canCopy(Block block) {
    return !block.isFirstInSegment() && getCopyBytes(block) <= MAX_COPY_BYTES;
  }

  /** Blocks until the copy is durable. */
  void writeCopy(Block block) {
    if (files.isEmpty()) {
      // The end file covers all earlier blocks, so the copies of an earlier start are obsolete.
      BlockCopy.FILE_NAMES.forEach(name -> files.add(disk.createDirectFile(name)));
      disk.syncDirectory();
    }
    int writeBytes = (int) Disk.alignUp(getCopyBytes(block), disk.getBlockBytes());
    if (buffer == null || buffer.capacity() < writeBytes) {
      buffer = disk.allocateWriteBuffer(2 * Integer.highestOneBit(writeBytes));
    }
    BlockCopy.encode(block, buffer.clear());
    // The rest of the buffer has earlier blocks, whose records may have been erased.
    buffer.put(zeros, 0, writeBytes - buffer.position());
    DiskFile file = files.get(fileIndex);
    fileIndex = 1 - fileIndex;
    file.write(0, buffer.position(0).limit(writeBytes));
    file.sync();
  }

  /** The end file must cover all copies, and none may be in progress. Blocks. */
  void deleteFiles() {
    close();
    files.clear();
    BlockCopy.FILE_NAMES.forEach(disk::deleteFileIfExists);
  }

  /** The executor must have stopped. */
  void close() {
    files.forEach(DiskFile::close);
  }

  private static long getCopyBytes(Block block) {
    return BlockCopy.HEADER_BYTES + block.getNextRecordPosition() - block.startPosition;
  }
}
