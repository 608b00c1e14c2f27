package io.epochstream.storage;

import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Reads may run concurrently with one writer. */
public interface DiskFile extends AutoCloseable {
  long getSize();

  /** Fills {@code target} from {@code offset}. Fails if the file ends first. */
  void read(long offset, ByteBuffer target);

  /** Writes all remaining bytes of {@code source} at {@code offset}. */
  void write(long offset, ByteBuffer source);

  void truncate(long size);

  /** Makes the contents and the size durable. */
  void sync();

  @Override
  void close();
}
