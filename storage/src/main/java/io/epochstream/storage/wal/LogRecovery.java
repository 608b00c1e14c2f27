package io.epochstream.storage.wal;

import static java.util.Objects.requireNonNull;

import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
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
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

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
      throw e;
    }
  }

  private void replaySegment(String fileName, boolean isLast) {
    DiskFile file = disk.openFile(fileName);
    openFiles.add(file);
    long fileSize = file.getSize();
    Segment segment = Segment.readHeader(fileName, file);
    if (segment == null) {
      if (!isLast || fileSize > Segment.HEADER_BYTES) {
        throw createException(fileName, "its header is damaged");
      }
      file.close();
      disk.deleteFile(fileName);
      return;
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
    while (offset < fileSize) {
      long blockEnd = segment.readBlockEnd(offset, fileSize);
      if (blockEnd < 0 || blockEnd > fileSize || !replayBlock(segment, offset, blockEnd)) {
        if (!isLast
            || (blockEnd < 0 ? segment.hasBlockAfter(offset, fileSize) : blockEnd < fileSize)) {
          throw createException(fileName, "the block at offset " + offset + " is damaged");
        }
        LOGGER.info(
            "Removing a torn tail of {} bytes from log segment {}", fileSize - offset, fileName);
        file.truncate(offset);
        break;
      }
      offset = blockEnd;
    }
    if (isLast) {
      // After a process crash, the last block may be readable but only in the page cache.
      file.sync();
    }
    endPosition = segment.basePosition + offset;
  }

  /** Applies all records of a block, or none and returns false if one is damaged. */
  private boolean replayBlock(Segment segment, long blockOffset, long blockEnd) {
    List<LogRecord> records = new ArrayList<>();
    long offset = blockOffset + Segment.BLOCK_HEADER_BYTES;
    long position = segment.basePosition + offset;
    while (offset < blockEnd) {
      LogRecord record = LogRecord.readRecord(segment.getFile(), offset, blockEnd);
      if (record == null) {
        return false;
      }
      records.add(record);
      offset += record.getEncodedBytes();
    }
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
    return true;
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
