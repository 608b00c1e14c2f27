package io.epochstream.storage.wal;

import com.google.common.hash.Hashing;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import java.nio.ByteBuffer;
import java.util.Collection;

/**
 * Records the durable position outside the segments. Without it, a log that has lost its end looks
 * like one whose last write was interrupted. Thread-safe.
 *
 * <p>The file is written and synced after the log's fsync, so it never fails an intact log. It
 * covers every acknowledged block that has no {@link BlockCopy}. It is within one sector, so a
 * power loss cannot tear it, and it is durable before the first segment exists. So a missing or
 * invalid file beside a segment that {@link Segment#requiresEndFile} is corruption.
 *
 * <pre>
 * ownerStamp:8 position:8 crc32c:4
 * </pre>
 */
final class LogEndFile {
  static final String FILE_NAME = "wal.end";

  private static final int CHECKED_BYTES = 2 * Long.BYTES;

  private final DiskFile file;
  private final long ownerStamp;
  private long position;

  /** Creates the file if it is absent, and records {@code durablePosition}. Blocks. */
  LogEndFile(Disk disk, long ownerStamp, long durablePosition) {
    this.ownerStamp = ownerStamp;
    file =
        disk.listFiles().contains(FILE_NAME)
            ? disk.openFile(FILE_NAME)
            : disk.createFile(FILE_NAME);
    writePosition(durablePosition);
    disk.syncDirectory();
  }

  /** Returns a position that the log of {@code owner} has reached, or -1 if none is known. */
  static long readPosition(Disk disk, StorageOwner owner) {
    byte[] contents = disk.readFile(FILE_NAME);
    if (contents == null || contents.length < CHECKED_BYTES) {
      return -1;
    }
    ByteBuffer input = ByteBuffer.wrap(contents);
    long stamp = input.getLong(0);
    long position = input.getLong(Long.BYTES);
    return owner.acceptsStamp(stamp) && input.equals(encodeContents(stamp, position))
        ? position
        : -1;
  }

  /**
   * Returns whether the log of {@code segments} may have lost its end unnoticed, given the result
   * of {@link #readPosition}.
   */
  static boolean isLost(long position, Collection<Segment> segments) {
    return position < 0 && segments.stream().anyMatch(Segment::requiresEndFile);
  }

  /** Records {@code durablePosition}, unless another thread has passed a higher one. Blocks. */
  synchronized void writePosition(long durablePosition) {
    position = Math.max(position, durablePosition);
    file.write(0, encodeContents(ownerStamp, position));
    file.sync();
  }

  /** The executor must have stopped. */
  void close() {
    file.close();
  }

  private static ByteBuffer encodeContents(long stamp, long position) {
    ByteBuffer output =
        ByteBuffer.allocate(CHECKED_BYTES + Integer.BYTES).putLong(stamp).putLong(position);
    return output.putInt(Hashing.crc32c().hashBytes(output.slice(0, CHECKED_BYTES)).asInt()).flip();
  }
}
