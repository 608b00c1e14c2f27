package io.epochstream.storage.wal;

import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;

/**
 * Reads {@code replacement} in place of the bytes of {@code file} at {@code replacedOffset}. The
 * replacement may extend the file, which must reach that offset.
 */
final class RepairedFile implements DiskFile {
  private final DiskFile file;
  private final long replacedOffset;
  private final byte[] replacement;

  RepairedFile(DiskFile file, long replacedOffset, byte[] replacement) {
    this.file = file;
    this.replacedOffset = replacedOffset;
    this.replacement = replacement;
  }

  @Override
  public long getSize() {
    return Math.max(file.getSize(), replacedOffset + replacement.length);
  }

  @Override
  public void read(long offset, ByteBuffer target) {
    for (long position = offset; target.hasRemaining(); ) {
      long index = position - replacedOffset;
      int length = target.remaining();
      if (index >= 0 && index < replacement.length) {
        length = Math.min(length, replacement.length - (int) index);
        target.put(replacement, (int) index, length);
      } else {
        length = index < 0 ? (int) Math.min(length, -index) : length;
        file.read(position, target.slice(target.position(), length));
        target.position(target.position() + length);
      }
      position += length;
    }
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
