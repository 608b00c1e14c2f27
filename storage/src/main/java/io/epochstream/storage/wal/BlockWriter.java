package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes, writes and syncs blocks through one fixed buffer. Owned by the write executor. */
final class BlockWriter {
  private static final int MAX_BUFFER_BYTES = 512 << 10;

  private final Disk disk;
  private final Runnable syncListener;
  private final ByteBuffer buffer;
  private final byte[] zeros;
  private long fileOffset;
  private @Nullable Segment lastSegment;

  /** Runs {@code syncListener} after each sync of a file or of the directory. */
  BlockWriter(Disk disk, long segmentBytes, Runnable syncListener) {
    this.disk = disk;
    this.syncListener = syncListener;
    zeros = new byte[disk.getBlockBytes()];
    buffer =
        disk.allocateWriteBuffer(
            (int) Disk.alignUp(Math.min(segmentBytes, MAX_BUFFER_BYTES), disk.getBlockBytes()));
  }

  /** Returns the block's end position once the block is durable. */
  long writeBlock(Block block) {
    Segment segment = block.segment;
    DiskFile file = segment.openForWriting(disk);
    fileOffset = block.startPosition - segment.basePosition;
    if (block.isFirstInSegment()) {
      fileOffset = 0;
      writeBytes(file, segment.encodeHeader());
    }
    block.encodeContents(bytes -> writeBytes(file, bytes));
    writeBytes(file, zeros, block.getPaddingBytes());
    flushBuffer(file);
    file.sync();
    syncListener.run();
    if (block.isFirstInSegment()) {
      segment.publishFile(disk);
      syncListener.run();
      if (lastSegment != null) {
        lastSegment.finishWriting(disk);
      }
    }
    lastSegment = segment;
    return block.getEndPosition();
  }

  private void writeBytes(DiskFile file, byte[] bytes) {
    writeBytes(file, bytes, bytes.length);
  }

  private void writeBytes(DiskFile file, byte[] bytes, int byteCount) {
    int offset = 0;
    while (offset < byteCount) {
      if (!buffer.hasRemaining()) {
        flushBuffer(file);
      }
      int length = Math.min(buffer.remaining(), byteCount - offset);
      buffer.put(bytes, offset, length);
      offset += length;
    }
  }

  private void flushBuffer(DiskFile file) {
    int length = buffer.position();
    file.write(fileOffset, buffer.flip());
    fileOffset += length;
    buffer.clear();
  }
}
