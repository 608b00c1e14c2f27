package io.epochstream.storage.wal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: a header, then one block of records per fsync.
 *
 * <pre>
 * header: magic:4 version:4 basePosition:8 salt:8 crc32c:4
 * block:  salt:8 recordBytes:8 crc32c:4 record...
 * </pre>
 *
 * <p>A <em>position</em> is a byte offset in the concatenation of all segments ever written. The
 * random salt lets recovery search for block headers without mistaking user payload for one.
 */
final class Segment {
  static final int HEADER_BYTES = 28;
  static final int BLOCK_HEADER_BYTES = 20;
  private static final int MAGIC = 0x4553574c; // "ESWL"
  private static final int FORMAT_VERSION = 1;
  private static final int SEARCH_WINDOW_BYTES = 64 << 10;
  private static final Pattern FILE_NAME = Pattern.compile("0[0-9]{18}\\.wal");

  final long basePosition;
  private final long salt;

  /** Set by the write executor before any position in this segment is reported durable. */
  private volatile @Nullable DiskFile file;

  Segment(long basePosition, long salt) {
    this.basePosition = basePosition;
    this.salt = salt;
  }

  /** Returns the names of the segments on {@code disk}, oldest first. */
  static List<String> listFileNames(Disk disk) {
    return disk.listFiles().stream().filter(FILE_NAME.asMatchPredicate()).toList();
  }

  /** Returns the segment stored in {@code file}, or null if its header is damaged. */
  static @Nullable Segment readHeader(String fileName, DiskFile file) {
    ByteBuffer header = readChecksummed(file, 0, HEADER_BYTES, file.getSize());
    if (header == null || header.getInt() != MAGIC) {
      return null;
    }
    int version = header.getInt();
    // Not corruption: the node must not discard data that a newer release wrote.
    checkState(
        version == FORMAT_VERSION,
        "log segment %s has format version %s, but this release reads only version %s",
        fileName,
        version,
        FORMAT_VERSION);
    Segment segment = new Segment(header.getLong(), header.getLong());
    segment.file = file;
    return segment;
  }

  String getFileName() {
    return Strings.padStart(Long.toString(basePosition), 19, '0') + ".wal";
  }

  DiskFile getFile() {
    return requireNonNull(file);
  }

  /** Durably creates the file with its header, unless it exists. */
  void ensureCreated(Disk disk) {
    if (file == null) {
      DiskFile created = disk.createFile(getFileName());
      file = created;
      byte[] header = new byte[HEADER_BYTES];
      ByteBuffer.wrap(header)
          .putInt(MAGIC)
          .putInt(FORMAT_VERSION)
          .putLong(basePosition)
          .putLong(salt)
          .putInt(computeChecksum(header));
      created.write(0, ByteBuffer.wrap(header));
      created.sync();
      disk.syncDirectory();
    }
  }

  void closeFile() {
    DiskFile openFile = file;
    if (openFile != null) {
      openFile.close();
    }
  }

  byte[] encodeBlockHeader(long recordBytes) {
    byte[] header = new byte[BLOCK_HEADER_BYTES];
    ByteBuffer.wrap(header).putLong(salt).putLong(recordBytes).putInt(computeChecksum(header));
    return header;
  }

  /**
   * Returns the offset after the block at {@code offset}, or -1 if no valid block header is there.
   */
  long readBlockEnd(long offset, long fileSize) {
    ByteBuffer header = readChecksummed(getFile(), offset, BLOCK_HEADER_BYTES, fileSize);
    if (header == null || header.getLong() != salt) {
      return -1;
    }
    long recordBytes = header.getLong();
    return recordBytes > 0 ? offset + BLOCK_HEADER_BYTES + recordBytes : -1;
  }

  /** Returns whether a valid block header starts anywhere above {@code offset}. */
  boolean hasBlockAfter(long offset, long fileSize) {
    for (long start = offset + 1;
        start + BLOCK_HEADER_BYTES <= fileSize;
        start += SEARCH_WINDOW_BYTES) {
      ByteBuffer window =
          ByteBuffer.allocate((int) Math.min(SEARCH_WINDOW_BYTES + Long.BYTES, fileSize - start));
      getFile().read(start, window);
      for (int i = 0; i + Long.BYTES <= window.capacity(); i++) {
        if (window.getLong(i) == salt && readBlockEnd(start + i, fileSize) >= 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static @Nullable ByteBuffer readChecksummed(
      DiskFile file, long offset, int length, long fileSize) {
    if (offset + length > fileSize) {
      return null;
    }
    byte[] header = new byte[length];
    ByteBuffer buffer = ByteBuffer.wrap(header);
    file.read(offset, buffer);
    return buffer.getInt(length - Integer.BYTES) == computeChecksum(header) ? buffer.flip() : null;
  }

  /** Returns the checksum of all but the last four bytes of {@code header}. */
  private static int computeChecksum(byte[] header) {
    CRC32C checksum = new CRC32C();
    checksum.update(header, 0, header.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
