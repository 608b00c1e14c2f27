package io.epochstream.storage.wal;

import static java.util.Objects.requireNonNull;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.UnreadableFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the heap state of a log from its segments, holding one block in memory at a time.
 *
 * <p>A block is written only after the previous one is durable, so a crash can damage only the last
 * block of the last segment. That block is taken from its {@link BlockCopy}. Without an intact copy
 * it is a <em>torn tail</em>, which was never reported durable, and is removed. Damage with any
 * later write behind it is corruption, and so is a log that ends before the position in its {@link
 * LogEndFile}. No file of a corrupt log is changed.
 *
 * <p>Each segment starts with the state of every group. So damage in an earlier segment is harmless
 * if the store has all entries that the later ones lack, and the log then starts after it.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  /** A larger last segment gets no more blocks, so that replay reads it through the page cache. */
  private static final long MAX_RESUMED_BYTES = 1 << 20;

  final TreeMap<Long, Segment> segments = new TreeMap<>();
  final TreeMap<Integer, GroupIndex> groups = new TreeMap<>();
  long endPosition;
  private final Disk disk;
  private final StorageOwner owner;
  private final List<DiskFile> openFiles = new ArrayList<>();

  /** The offset of the last intact block in its segment. */
  private long lastBlockOffset;

  /** The segments through the last damaged one, oldest first. */
  private List<String> skippedFileNames = List.of();

  /** The finding in the last of {@link #skippedFileNames}. */
  private @Nullable RuntimeException skippedDamage;

  private LogRecovery(Disk disk, StorageOwner owner) {
    this.disk = disk;
    this.owner = owner;
  }

  static LogRecovery recoverLog(
      Disk disk,
      StorageOwner owner,
      Map<Integer, Long> requiredIndexes,
      StoredStates storedStates) {
    LogRecovery recovery = new LogRecovery(disk, owner);
    try {
      recovery.replaySegments(Segment.listFileNames(disk));
      recovery.verifySkippedEntries(storedStates);
      long expectedEndPosition = LogEndFile.readPosition(disk, owner);
      if (LogEndFile.isLost(expectedEndPosition, recovery.segments.values())) {
        throw new CorruptLogException(
            LogEndFile.FILE_NAME + " is missing or damaged, so the log may have lost its end");
      }
      recovery.verifyEndPosition(expectedEndPosition);
      if (!recovery.segments.isEmpty()) {
        recovery.replayCopy(BlockCopy.readAll(disk));
      }
      recovery.groups.forEach(LogRecovery::verifyGroup);
      requiredIndexes.forEach(recovery::verifyLastIndex);
      if (!recovery.segments.isEmpty()) {
        recovery.prepareForWriting();
      }
      recovery.deleteSkippedSegments();
      disk.syncDirectory();
      return recovery;
    } catch (RuntimeException e) {
      recovery.closeFiles();
      throw e instanceof UnreadableFileException
          ? new CorruptLogException("the log is unreadable: " + e.getMessage(), e)
          : e;
    }
  }

  private void closeFiles() {
    openFiles.forEach(DiskFile::close);
    segments.values().forEach(Segment::closeFiles);
  }

  private void replaySegments(List<String> fileNames) {
    for (int index = 0; index < fileNames.size() - 1; index++) {
      try {
        replaySegment(fileNames.get(index));
        verifySuccessor(fileNames.get(index + 1));
      } catch (CorruptLogException | UnreadableFileException e) {
        closeFiles();
        openFiles.clear();
        segments.clear();
        groups.clear();
        skippedFileNames = fileNames.subList(0, index + 1);
        skippedDamage = e;
      }
    }
    if (!fileNames.isEmpty()) {
      replaySegment(fileNames.get(fileNames.size() - 1));
    }
  }

  private void verifySuccessor(String fileName) {
    long basePosition = Segment.parseBasePosition(fileName);
    if (basePosition != endPosition) {
      throw createException(
          fileName,
          "it starts at position %d, but the preceding segments end at %d"
              .formatted(basePosition, endPosition));
    }
  }

  private void verifySkippedEntries(StoredStates storedStates) {
    RuntimeException damage = skippedDamage;
    if (damage != null
        && !groups.entrySet().stream()
            .allMatch(
                entry ->
                    entry.getValue().getFirstIndex() <= entry.getValue().marker.index() + 1
                        && storedStates.hasState(entry.getKey(), entry.getValue().marker))) {
      throw damage;
    }
  }

  /** A crash leaves the later of them, which still end in the damage. */
  private void deleteSkippedSegments() {
    if (skippedDamage != null) {
      LOG.warn(
          "Deleting the first {} segments of the log, whose entries the store has: {}",
          skippedFileNames.size(),
          skippedDamage.getMessage());
      for (String fileName : skippedFileNames) {
        disk.deleteFile(fileName);
        disk.syncDirectory();
      }
    }
  }

  private void replaySegment(String fileName) {
    DiskFile file = disk.openFile(fileName);
    openFiles.add(file);
    long fileSize = file.getSize();
    Segment segment = Segment.readHeader(fileName, file);
    if (segment == null) {
      throw createException(fileName, "its header is damaged");
    }
    owner.checkStamp("log segment " + fileName, segment.getOwnerStamp());
    segments.put(segment.basePosition, segment);

    long offset = Segment.HEADER_BYTES;
    for (long end = replayBlock(segment, offset, fileSize);
        end > 0;
        end = replayBlock(segment, offset, fileSize)) {
      lastBlockOffset = offset;
      offset = end;
    }
    // A recycled file continues after its last block. If a damaged block ends a segment early, the
    // next segment's position reveals it.
    endPosition = segment.basePosition + offset;
  }

  private void verifyEndPosition(long durablePosition) {
    if (endPosition < durablePosition) {
      throw new CorruptLogException(
          "the log is truncated or damaged at position "
              + endPosition
              + ", but was durable up to "
              + durablePosition);
    }
  }

  /** Continues the log with the copy of its next block, if {@code copies} has that. */
  private void replayCopy(List<BlockCopy> copies) {
    Segment segment = segments.lastEntry().getValue();
    List<BlockCopy> ownCopies = copies.stream().filter(copy -> copy.belongsTo(segment)).toList();
    ownCopies.forEach(copy -> verifyEndPosition(copy.position));
    long offset = endPosition - segment.basePosition;
    for (BlockCopy copy : ownCopies) {
      if (copy.position == endPosition
          && segment.findBlockAfter(offset, segment.getFileSize()) < 0) {
        LOG.info("Taking the block at position {} of the log from its copy", endPosition);
        segment.replaceBlock(copy);
        lastBlockOffset = offset;
        endPosition = segment.basePosition + replayBlock(segment, offset, segment.getFileSize());
        return;
      }
    }
  }

  /** Removes a torn tail, and gives all segments the owner's current stamp. */
  private void prepareForWriting() {
    Segment segment = segments.lastEntry().getValue();
    String fileName = segment.getFileName();
    DiskFile file = openFiles.get(openFiles.size() - 1);
    long fileSize = file.getSize();
    long offset = endPosition - segment.basePosition;
    if (offset == Segment.HEADER_BYTES || segment.findBlockAfter(offset, fileSize) >= 0) {
      throw createException(fileName, "the block at offset " + offset + " is damaged");
    }
    if (segment.readBlockHeader(offset, fileSize) != null) {
      LOG.info("Removing a torn tail at offset {} of log segment {}", offset, fileName);
    }
    file.truncate(offset);
    // The last block may come from its copy, or be readable but not durable. After a failed sync,
    // its
    // pages are not even dirty.
    file.write(
        lastBlockOffset,
        segment.readBytes(lastBlockOffset, Math.toIntExact(offset - lastBlockOffset)));
    file.sync();
    segments.values().forEach(stored -> stored.saveOwnerStamp(owner.stamp()));
    if (segment.requiresEndFile()
        && offset <= MAX_RESUMED_BYTES
        && offset % disk.getBlockBytes() == 0) {
      segment.resumeWriting(disk);
    }
  }

  /** Applies all records of a block and returns its end offset, or none and -1 if it is damaged. */
  private long replayBlock(Segment segment, long blockOffset, long fileSize) {
    Segment.StoredBlock block = segment.readBlock(blockOffset, fileSize);
    if (block == null) {
      return -1;
    }
    long position = segment.basePosition + blockOffset + Segment.BLOCK_HEADER_BYTES;
    for (LogRecord record : block.records()) {
      GroupIndex.applyToGroups(groups, record, position);
      position += record.getEncodedBytes();
      if ((record.type() == LogRecord.Type.ENTRY || record.type() == LogRecord.Type.LOG_END)
          && requireNonNull(groups.get(record.groupId())).getLastIndex() != record.index()) {
        throw createException(
            segment.getFileName(),
            "index " + record.index() + " of group " + record.groupId() + " is out of sequence");
      }
    }
    return block.endOffset();
  }

  private void verifyLastIndex(int groupId, long requiredIndex) {
    long lastIndex = groups.getOrDefault(groupId, new GroupIndex()).getLastIndex();
    if (lastIndex < requiredIndex) {
      throw new CorruptLogException(
          "the log of group %d ends at index %d, but the store has applied index %d"
              .formatted(groupId, lastIndex, requiredIndex));
    }
  }

  private static void verifyGroup(int groupId, GroupIndex group) {
    if (group.getFirstIndex() > group.marker.index() + 1) {
      throw new CorruptLogException(
          "a log segment is missing: group "
              + groupId
              + " has a snapshot at index "
              + group.marker.index()
              + ", but its entries start at "
              + group.getFirstIndex());
    }
  }

  private static CorruptLogException createException(String fileName, String reason) {
    return new CorruptLogException("log segment " + fileName + " is corrupt: " + reason);
  }
}
