package io.epochstream.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Transfers between ordinary buffers and a channel that bypasses the page cache. Such a channel
 * needs aligned memory, offsets and lengths, so the bytes pass through one buffer per thread.
 */
final class DirectIo {
  /** A multiple of the sector size of all common disks. */
  static final int BLOCK_BYTES = 4096;

  /** Bounds one request, and so the time for which it can delay another thread's fsync. */
  private static final int MAX_TRANSFER_BYTES = 512 << 10;

  private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER =
      ThreadLocal.withInitial(() -> allocateAligned(MAX_TRANSFER_BYTES));

  private DirectIo() {}

  static ByteBuffer allocateAligned(int sizeBytes) {
    return ByteBuffer.allocateDirect(sizeBytes + BLOCK_BYTES)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, sizeBytes);
  }

  /** Like {@link FileChannel#read(ByteBuffer, long)}, for any offset and length. */
  static int readBytes(FileChannel channel, ByteBuffer target, long offset) throws IOException {
    int skippedBytes = (int) (offset % BLOCK_BYTES);
    int endIndex = (int) Math.min(MAX_TRANSFER_BYTES, (long) skippedBytes + target.remaining());
    ByteBuffer buffer =
        ALIGNED_BUFFER.get().clear().limit((int) Disk.alignUp(endIndex, BLOCK_BYTES));
    int length = Math.min(endIndex, channel.read(buffer, offset - skippedBytes)) - skippedBytes;
    if (length <= 0) {
      return -1;
    }
    target.put(buffer.slice(skippedBytes, length));
    return length;
  }

  /** Like {@link FileChannel#write(ByteBuffer, long)}, for an aligned offset and length. */
  static void writeBytes(FileChannel channel, ByteBuffer source, long offset) throws IOException {
    ByteBuffer part = source.slice().limit(Math.min(MAX_TRANSFER_BYTES, source.remaining()));
    boolean isAligned = part.isDirect() && part.alignmentOffset(0, BLOCK_BYTES) == 0;
    int length =
        channel.write(isAligned ? part : ALIGNED_BUFFER.get().clear().put(part).flip(), offset);
    source.position(source.position() + length);
  }
}
