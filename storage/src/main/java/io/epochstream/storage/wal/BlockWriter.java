package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;

/** Encodes, writes and syncs blocks through one fixed buffer. Owned by the write executor. */
final class BlockWriter {
  private static final int MAX_BUFFER_BYTES = 512 << 10;

  private final Disk disk;
  private final ByteBuffer buffer;
  private long fileOffset;

  BlockWriter(Disk disk, long segmentBytes) {
    this.disk = disk;
    // A direct buffer saves a copy in FileChannel, but is too costly for a log of tiny segments.
    this.buffer =
        segmentBytes < MAX_BUFFER_BYTES
            ? ByteBuffer.allocate((int) segmentBytes)
            : ByteBuffer.allocateDirect(MAX_BUFFER_BYTES);
  }

  /** Returns the block's end position once the block is durable. */
  long writeBlock(Block block) {
    Segment segment = block.segment;
    segment.ensureCreated(disk);
    DiskFile file = segment.getFile();
    fileOffset = block.startPosition - segment.basePosition;
    long recordBytes = block.getEndPosition() - block.startPosition - Segment.BLOCK_HEADER_BYTES;
    writeBytes(file, segment.encodeBlockHeader(recordBytes));
    for (LogRecord record : block.records) {
      writeBytes(file, record.encodeHeader());
      writeBytes(file, record.payload());
    }
    flushBuffer(file);
    file.sync();
    return block.getEndPosition();
  }

  private void writeBytes(DiskFile file, byte[] bytes) {
    int offset = 0;
    while (offset < bytes.length) {
      if (!buffer.hasRemaining()) {
        flushBuffer(file);
      }
      int length = Math.min(buffer.remaining(), bytes.length - offset);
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
