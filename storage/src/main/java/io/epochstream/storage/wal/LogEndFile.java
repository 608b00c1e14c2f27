package io.epochstream.storage.wal;

import com.google.common.hash.Hashing;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import java.nio.ByteBuffer;

/**
 * Records a recent durable position outside the segments. Without it, a log that has lost its end
 * looks like one whose last write was interrupted. Owned by the loop.
 *
 * <p>The file is written after the log's fsync, and no commit waits for it. It is never synced, so
 * a power loss may leave it old or invalid. That weakens the check, but never fails an intact log.
 *
 * <pre>
 * ownerStamp:8 position:8 crc32c:4
 * </pre>
 */
final class LogEndFile {
  static final String FILE_NAME = "wal.end";

  private static final long WRITE_DELAY_NANOS = 50_000_000;
  private static final int CHECKED_BYTES = 2 * Long.BYTES;

  private final Disk disk;
  private final EventLoop loop;
  private final BlockingExecutor executor;
  private final long ownerStamp;
  private long position;
  private boolean writePending;

  /** Creates the file if it is absent. Blocks. */
  LogEndFile(Disk disk, EventLoop loop, BlockingExecutor executor, long ownerStamp) {
    this.disk = disk;
    this.loop = loop;
    this.executor = executor;
    this.ownerStamp = ownerStamp;
    if (!disk.listFiles().contains(FILE_NAME)) {
      disk.createFile(FILE_NAME).close();
    }
  }

  /** Returns a position that the log of {@code owner} has reached, or 0 if none is known. */
  static long readPosition(Disk disk, StorageOwner owner) {
    byte[] contents = disk.readFile(FILE_NAME);
    if (contents == null || contents.length < CHECKED_BYTES) {
      return 0;
    }
    ByteBuffer input = ByteBuffer.wrap(contents);
    long stamp = input.getLong(0);
    long position = input.getLong(Long.BYTES);
    return owner.acceptsStamp(stamp) && input.equals(encodeContents(stamp, position))
        ? position
        : 0;
  }

  void setPosition(long durablePosition) {
    position = durablePosition;
    if (!writePending) {
      writePending = true;
      loop.schedule(WRITE_DELAY_NANOS, this::startWrite);
    }
  }

  /** Writes the latest position. Blocks. The executor must have stopped. */
  void close() {
    if (writePending) {
      writePosition(position);
    }
  }

  private void startWrite() {
    long startPosition = position;
    executor.submit(
        () -> writePosition(startPosition),
        writtenPosition -> {
          writePending = false;
          if (position > writtenPosition) {
            setPosition(position);
          }
        });
  }

  private long writePosition(long durablePosition) {
    try (DiskFile file = disk.openFile(FILE_NAME)) {
      file.write(0, encodeContents(ownerStamp, durablePosition));
    }
    return durablePosition;
  }

  private static ByteBuffer encodeContents(long stamp, long position) {
    ByteBuffer output =
        ByteBuffer.allocate(CHECKED_BYTES + Integer.BYTES).putLong(stamp).putLong(position);
    return output.putInt(Hashing.crc32c().hashBytes(output.slice(0, CHECKED_BYTES)).asInt()).flip();
  }
}
