package io.epochstream.storage.wal;

import static java.util.Objects.requireNonNull;

import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the heap state of a log from its segments, holding one block in memory at a time.
 *
 * <p>A block is written only after the previous one is durable, so a crash can damage only the last
 * block of the last segment. That <em>torn tail</em> was never reported durable, and is removed.
 * Damage with any later write behind it is corruption. Corruption of the very last block looks like
 * a torn tail; it leaves an old log, against which replica recovery guards on every start.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  /** A larger last segment gets no more blocks, so that replay reads it through the page cache. */
  private static final long MAX_RESUMED_BYTES = 1 << 20;

  final TreeMap<Long, Segment> segments = new TreeMap<>();
  final TreeMap<Integer, GroupIndex> groups = new TreeMap<>();
  long endPosition;
  private final Disk disk;
  private final List<DiskFile> openFiles = new ArrayList<>();

  private LogRecovery(Disk disk) {
    this.disk = disk;
  }

  static LogRecovery recoverLog(Disk disk) {
    LogRecovery recovery = new LogRecovery(disk);
    try {
      List<String> fileNames = Segment.listFileNames(disk);
      for (int i = 0; i < fileNames.size(); i++) {
        recovery.replaySegment(fileNames.get(i), i == fileNames.size() - 1);
      }
      recovery.groups.forEach(LogRecovery::verifyGroup);
      disk.syncDirectory();
      return recovery;
    } catch (RuntimeException e) {
      recovery.openFiles.forEach(DiskFile::close);
      recovery.segments.values().forEach(Segment::closeFiles);
      throw e;
    }
  }

  private void replaySegment(String fileName, boolean isLast) {
    DiskFile file = disk.openFile(fileName);
    openFiles.add(file);
    long fileSize = file.getSize();
    Segment segment = Segment.readHeader(fileName, file);
    if (segment == null) {
      throw createException(fileName, "its header is damaged");
    }
    if (!segment.getFileName().equals(fileName)
        || (!segments.isEmpty() && segment.basePosition != endPosition)) {
      throw createException(
          fileName,
          "it starts at position "
              + segment.basePosition
              + ", but the preceding segments end at "
              + endPosition);
    }
    segments.put(segment.basePosition, segment);

    long offset = Segment.HEADER_BYTES;
    for (long end = replayBlock(segment, offset, fileSize);
        end > 0;
        end = replayBlock(segment, offset, fileSize)) {
      offset = end;
    }
    // A recycled file continues after its last block. If a damaged block ends a segment early, the
    // next segment's position reveals it.
    endPosition = segment.basePosition + offset;
    if (!isLast) {
      return;
    }
    if (offset == Segment.HEADER_BYTES || segment.hasBlockAfter(offset, fileSize)) {
      throw createException(fileName, "the block at offset " + offset + " is damaged");
    }
    if (segment.readBlockHeader(offset, fileSize) != null) {
      LOG.info("Removing a torn tail at offset {} of log segment {}", offset, fileName);
    }
    file.truncate(offset);
    // After a process crash, the last block may be readable but not yet durable.
    file.sync();
    if (offset <= MAX_RESUMED_BYTES && offset % disk.getBlockBytes() == 0) {
      segment.resumeWriting(disk);
    }
  }

  /** Applies all records of a block and returns its end offset, or none and -1 if it is damaged. */
  private long replayBlock(Segment segment, long blockOffset, long fileSize) {
    Segment.BlockHeader header = segment.readBlockHeader(blockOffset, fileSize);
    long offset = blockOffset + Segment.BLOCK_HEADER_BYTES;
    if (header == null || offset + header.recordBytes() + header.paddingBytes() > fileSize) {
      return -1;
    }
    ByteBuffer body = segment.readBytes(offset, header.recordBytes() + header.paddingBytes());
    List<LogRecord> records = new ArrayList<>();
    while (body.position() < header.recordBytes()) {
      LogRecord record = LogRecord.readRecord(body, segment.salt);
      if (record == null) {
        return -1;
      }
      records.add(record);
    }
    if (!body.equals(ByteBuffer.allocate(header.paddingBytes()))) {
      return -1;
    }
    long position = segment.basePosition + offset;
    for (LogRecord record : records) {
      GroupIndex.applyToGroups(groups, record, position);
      position += record.getEncodedBytes();
      if ((record.type() == LogRecord.Type.ENTRY || record.type() == LogRecord.Type.LOG_END)
          && requireNonNull(groups.get(record.groupId())).getLastIndex() != record.index()) {
        throw createException(
            segment.getFileName(),
            "index " + record.index() + " of group " + record.groupId() + " is out of sequence");
      }
    }
    return offset + body.limit();
  }

  private static void verifyGroup(int groupId, GroupIndex group) {
    if (group.getFirstIndex() > group.marker.index() + 1) {
      throw new CorruptStorageException(
          "a log segment is missing: group "
              + groupId
              + " has a snapshot at index "
              + group.marker.index()
              + ", but its entries start at "
              + group.getFirstIndex());
    }
  }

  private static CorruptStorageException createException(String fileName, String reason) {
    return new CorruptStorageException("log segment " + fileName + " is corrupt: " + reason);
  }
}
