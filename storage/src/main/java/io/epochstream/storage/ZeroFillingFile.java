package io.epochstream.storage;

import java.nio.ByteBuffer;

/**
 * Reads the unreadable blocks of a file as zeros, so that its checksums confine the damage. Only
 * for readers that never take damage for an interrupted write.
 */
public record ZeroFillingFile(DiskFile file) implements DiskFile {
  @Override
  public void read(long offset, ByteBuffer target) {
    if (tryRead(offset, target)) {
      return;
    }
    for (long position = offset; target.hasRemaining(); ) {
      long blockEnd = Disk.alignUp(position + 1, DirectIo.BLOCK_BYTES);
      int length = (int) Math.min(blockEnd - position, target.remaining());
      if (tryRead(position, target.slice(target.position(), length))) {
        target.position(target.position() + length);
      } else {
        target.put(new byte[length]);
      }
      position += length;
    }
  }

  /** Advances {@code target} only if it returns true. */
  private boolean tryRead(long offset, ByteBuffer target) {
    try {
      file.read(offset, target.slice());
    } catch (UnreadableFileException e) {
      return false;
    }
    target.position(target.limit());
    return true;
  }

  @Override
  public long getSize() {
    return file.getSize();
  }

  @Override
  public void write(long offset, ByteBuffer source) {
    file.write(offset, source);
  }

  @Override
  public void truncate(long size) {
    file.truncate(size);
  }

  @Override
  public void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }
}
