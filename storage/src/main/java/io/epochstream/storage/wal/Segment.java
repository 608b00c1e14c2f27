package io.epochstream.storage.wal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: a header, then one block of records per fsync.
 *
 * <pre>
 * header: magic:4 version:4 ownerStamp:8 salt:8 crc32c:4
 * block:  salt:8 recordBytes:4 paddingBytes:4 crc32c:4 record... zero...
 * </pre>
 *
 * <p>A <em>position</em> is a byte offset in the concatenation of all segments ever written. A file
 * is named after the position of its first byte. The random salt lets recovery search for block
 * headers without mistaking user payload, or the earlier contents of a recycled file, for one. A
 * file gets its name once its first block is durable.
 */
final class Segment {
  static final int HEADER_BYTES = 28;
  static final int BLOCK_HEADER_BYTES = 20;
  private static final int MAGIC = 0x4553574c; // "ESWL"
  private static final int FORMAT_VERSION = 5;

  /** Has the same contents, but its log may lack a {@link LogEndFile}. */
  private static final int VERSION_WITH_OPTIONAL_END_FILE = 4;

  /** Has the same header, and predates {@link LogRecord.Type#ENTRY_COPY}. */
  private static final int VERSION_WITHOUT_COPIES = 3;

  /** Has the base position in place of the owner's stamp. */
  private static final int UNSTAMPED_FORMAT_VERSION = 2;

  private static final int POSITION_DIGITS = 19;
  private static final int SEARCH_WINDOW_BYTES = 64 << 10;
  private static final String NEW_FILE_NAME = "wal.tmp";
  private static final Pattern FILE_NAME = Pattern.compile("0[0-9]{18}\\.wal");

  final long basePosition;
  final long salt;
  private long ownerStamp;
  private int formatVersion = FORMAT_VERSION;

  /** The name of the recycled file that this segment overwrites, or null for a new file. */
  private final @Nullable String spareFileName;

  /** Set by the write executor before any position that it writes is reported durable. */
  private volatile @Nullable DiskFile directFile;

  /** Serves reads through the page cache. Null while the segment can receive more blocks. */
  private volatile @Nullable DiskFile cachedFile;

  /** A valid block header. */
  record BlockHeader(int recordBytes, int paddingBytes) {}

  /** A block whose checksums are all valid. */
  record StoredBlock(List<LogRecord> records, long endOffset) {}

  Segment(long basePosition, long salt, long ownerStamp, @Nullable String spareFileName) {
    this.ownerStamp = ownerStamp;
    this.basePosition = basePosition;
    this.salt = salt;
    this.spareFileName = spareFileName;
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
        version >= UNSTAMPED_FORMAT_VERSION && version <= FORMAT_VERSION,
        "log segment %s has format version %s, but this release reads only up to version %s",
        fileName,
        version,
        FORMAT_VERSION);
    long storedStamp = header.getLong();
    Segment segment =
        new Segment(
            parseBasePosition(fileName),
            header.getLong(),
            version == UNSTAMPED_FORMAT_VERSION ? StorageOwner.NO_STAMP : storedStamp,
            null);
    segment.formatVersion = Math.max(version, VERSION_WITH_OPTIONAL_END_FILE);
    segment.cachedFile = file;
    return segment;
  }

  /**
   * Returns the segment in {@code file}, whose header is damaged, with the salt of its first block.
   * Returns null if that block is damaged too, or if neither the header's stamp nor its checksum
   * shows that {@code owner} wrote it. A later block may be from an earlier use of the file.
   */
  static @Nullable Segment recoverHeader(String fileName, DiskFile file, StorageOwner owner) {
    ByteBuffer block = readChecksummed(file, HEADER_BYTES, BLOCK_HEADER_BYTES, file.getSize());
    if (block == null) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(0, header);
    long basePosition = parseBasePosition(fileName);
    long storedStamp =
        header.getInt(Integer.BYTES) == UNSTAMPED_FORMAT_VERSION
                && header.getLong(Long.BYTES) == basePosition
            ? StorageOwner.NO_STAMP
            : header.getLong(Long.BYTES);
    for (long stamp : new long[] {owner.stamp(), owner.previousStamp()}) {
      Segment segment = new Segment(basePosition, block.getLong(0), stamp, null);
      int checksum = header.getInt(HEADER_BYTES - Integer.BYTES);
      if (storedStamp == stamp
          || computeChecksum(segment.encodeHeader()) == checksum
          || computeChecksum(segment.encodeHeader(VERSION_WITH_OPTIONAL_END_FILE)) == checksum
          || computeChecksum(segment.encodeHeader(VERSION_WITHOUT_COPIES)) == checksum) {
        segment.cachedFile = file;
        return segment;
      }
    }
    return null;
  }

  /**
   * Returns the segment in {@code file}, which has lost both its header and that of its first
   * block, with the salt of an intact block that ends at {@code endPosition}, or else null. The log
   * has written up to that position, so the block is not from an earlier use of the file.
   */
  static @Nullable Segment recoverFromEnd(
      String fileName, DiskFile file, StorageOwner owner, long endPosition) {
    long basePosition = parseBasePosition(fileName);
    long endOffset = endPosition - basePosition;
    if (endOffset > file.getSize()
        || readChecksummed(file, HEADER_BYTES, BLOCK_HEADER_BYTES, endOffset) != null) {
      return null;
    }
    // Searches forward, so that a block's header precedes any imitation in its payload.
    for (long start = 0; start < endOffset; start += SEARCH_WINDOW_BYTES) {
      ByteBuffer window =
          ByteBuffer.allocate(
              (int) Math.min(SEARCH_WINDOW_BYTES + BLOCK_HEADER_BYTES, endOffset - start));
      file.read(start, window);
      for (int i = 0; i + BLOCK_HEADER_BYTES <= window.capacity(); i += Disk.MIN_BLOCK_BYTES) {
        int recordBytes = window.getInt(i + Long.BYTES);
        int paddingBytes = window.getInt(i + Long.BYTES + Integer.BYTES);
        if (recordBytes >= 0
            && paddingBytes >= 0
            && start + i + BLOCK_HEADER_BYTES + recordBytes + paddingBytes == endOffset) {
          Segment segment = new Segment(basePosition, window.getLong(i), owner.stamp(), null);
          segment.cachedFile = file;
          if (segment.readBlock(start + i, endOffset) != null) {
            return segment;
          }
        }
      }
    }
    return null;
  }

  static long parseBasePosition(String fileName) {
    return Long.parseLong(fileName.substring(0, POSITION_DIGITS));
  }

  boolean requiresEndFile() {
    return formatVersion > VERSION_WITH_OPTIONAL_END_FILE;
  }

  long getOwnerStamp() {
    return ownerStamp;
  }

  /** Durably replaces the stamp. The header is within one sector, so a crash cannot tear it. */
  void saveOwnerStamp(long stamp) {
    if (ownerStamp != stamp) {
      ownerStamp = stamp;
      DiskFile file = requireNonNull(cachedFile);
      file.write(0, ByteBuffer.wrap(encodeHeader()));
      file.sync();
    }
  }

  String getFileName() {
    return Strings.padStart(Long.toString(basePosition), POSITION_DIGITS, '0') + ".wal";
  }

  ByteBuffer readBytes(long offset, int length) {
    DiskFile file = cachedFile;
    ByteBuffer bytes = ByteBuffer.allocate(length);
    (file != null ? file : requireNonNull(directFile)).read(offset, bytes);
    return bytes.flip();
  }

  /** Makes later reads return the block of {@code copy}. Only for recovery; writes nothing. */
  void replaceBlock(BlockCopy copy) {
    cachedFile =
        new RepairedFile(requireNonNull(cachedFile), copy.position - basePosition, copy.blockBytes);
  }

  /** Only for recovery. */
  long getFileSize() {
    return requireNonNull(cachedFile).getSize();
  }

  boolean isWritable() {
    return cachedFile == null;
  }

  /** Lets a recovered segment receive more blocks. Must precede all concurrent reads. */
  void resumeWriting(Disk disk) {
    closeFiles();
    cachedFile = null;
    directFile = disk.openDirectFile(getFileName());
  }

  DiskFile openForWriting(Disk disk) {
    DiskFile file = directFile;
    if (file == null) {
      file =
          spareFileName == null
              ? disk.createDirectFile(NEW_FILE_NAME)
              : disk.openDirectFile(spareFileName);
      directFile = file;
    }
    return file;
  }

  /** Durably makes the file a part of the log. */
  void publishFile(Disk disk) {
    disk.renameFile(spareFileName == null ? NEW_FILE_NAME : spareFileName, getFileName());
    disk.syncDirectory();
  }

  /** The direct file stays open, because a read may be using it. */
  void finishWriting(Disk disk) {
    cachedFile = disk.openFile(getFileName());
  }

  void closeFiles() {
    Stream.of(directFile, cachedFile).filter(Objects::nonNull).forEach(DiskFile::close);
  }

  byte[] encodeHeader() {
    return encodeHeader(formatVersion);
  }

  private byte[] encodeHeader(int version) {
    byte[] header = new byte[HEADER_BYTES];
    ByteBuffer.wrap(header)
        .putInt(MAGIC)
        .putInt(version)
        .putLong(ownerStamp)
        .putLong(salt)
        .putInt(computeChecksum(header));
    return header;
  }

  byte[] encodeBlockHeader(long recordBytes, int paddingBytes) {
    byte[] header = new byte[BLOCK_HEADER_BYTES];
    ByteBuffer.wrap(header)
        .putLong(salt)
        .putInt(Math.toIntExact(recordBytes))
        .putInt(paddingBytes)
        .putInt(computeChecksum(header));
    return header;
  }

  /** Returns null if no valid block header is at {@code offset}. Only for recovery. */
  @Nullable BlockHeader readBlockHeader(long offset, long fileSize) {
    ByteBuffer header =
        readChecksummed(requireNonNull(cachedFile), offset, BLOCK_HEADER_BYTES, fileSize);
    return header == null || header.getLong() != salt
        ? null
        : new BlockHeader(header.getInt(), header.getInt());
  }

  /** Returns the block at {@code offset}, or null if it is damaged or absent. Only for recovery. */
  @Nullable StoredBlock readBlock(long offset, long fileSize) {
    BlockHeader header = readBlockHeader(offset, fileSize);
    long bodyOffset = offset + BLOCK_HEADER_BYTES;
    if (header == null || bodyOffset + header.recordBytes() + header.paddingBytes() > fileSize) {
      return null;
    }
    ByteBuffer body = readBytes(bodyOffset, header.recordBytes() + header.paddingBytes());
    List<LogRecord> records = new ArrayList<>();
    while (body.position() < header.recordBytes()) {
      LogRecord record = LogRecord.readRecord(body, salt);
      if (record == null) {
        return null;
      }
      records.add(record);
    }
    return body.equals(ByteBuffer.allocate(header.paddingBytes()))
        ? new StoredBlock(records, bodyOffset + body.limit())
        : null;
  }

  /**
   * Returns all records of the damaged blocks in {@code [startOffset, endOffset)}, or null if a
   * header is damaged or {@code copies} lacks a damaged payload.
   */
  @Nullable List<LogRecord> reconstructRecords(
      long startOffset, long endOffset, LogRecord.PayloadSource copies) {
    List<LogRecord> records = new ArrayList<>();
    for (long offset = startOffset; offset != endOffset; ) {
      BlockHeader header = readBlockHeader(offset, endOffset);
      long bodyOffset = offset + BLOCK_HEADER_BYTES;
      if (header == null || bodyOffset + header.recordBytes() + header.paddingBytes() > endOffset) {
        return null;
      }
      for (ByteBuffer body = readBytes(bodyOffset, header.recordBytes()); body.hasRemaining(); ) {
        LogRecord record = LogRecord.reconstructRecord(body, salt, copies);
        if (record == null) {
          return null;
        }
        records.add(record);
      }
      offset = bodyOffset + header.recordBytes() + header.paddingBytes();
    }
    return records;
  }

  /** Returns the offset of the first valid block header above {@code offset}, or -1. */
  long findBlockAfter(long offset, long fileSize) {
    for (long start = Disk.alignUp(offset + 1, Disk.MIN_BLOCK_BYTES);
        start + BLOCK_HEADER_BYTES <= fileSize;
        start += SEARCH_WINDOW_BYTES) {
      ByteBuffer window = readBytes(start, (int) Math.min(SEARCH_WINDOW_BYTES, fileSize - start));
      for (int i = 0; i + Long.BYTES <= window.capacity(); i += Disk.MIN_BLOCK_BYTES) {
        if (window.getLong(i) == salt && readBlockHeader(start + i, fileSize) != null) {
          return start + i;
        }
      }
    }
    return -1;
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
