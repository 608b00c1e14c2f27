package io.epochstream.storage.wal;

import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.ZeroFillingFile;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The intact blocks of a log that may be damaged anywhere. It changes no file. All methods block.
 */
public final class ScannedLog implements Closeable {
  private final List<DiskFile> files = new ArrayList<>();
  private final List<Segment> segments = new ArrayList<>();
  private final SortedMap<Integer, ScannedGroup> groups = new TreeMap<>();
  private final Map<Integer, DamagedRange> rangesByGapIndex = new HashMap<>();

  private long endPosition = -1;
  private long durablePosition;
  private int gapCount;
  private boolean hasDamagedHeader;

  /** A gap that lies within one segment. */
  private record DamagedRange(Segment segment, long startOffset, long endOffset) {}

  /** Throws {@link IllegalStateException} if a segment does not belong to {@code owner}. */
  public ScannedLog(Disk disk, StorageOwner owner) {
    try {
      List<String> names = Segment.listFileNames(disk);
      long recordedPosition = LogEndFile.readPosition(disk, owner);
      durablePosition = Math.max(0, recordedPosition);
      List<BlockCopy> copies = BlockCopy.readAll(disk);

      for (int i = 0; i < names.size(); i++) {
        scanSegment(
            names.get(i),
            new ZeroFillingFile(disk.openFile(names.get(i))),
            owner,
            copies,
            i + 1 < names.size() ? Segment.parseBasePosition(names.get(i + 1)) : durablePosition);
      }
      gapCount +=
          durablePosition > endPosition || LogEndFile.isLost(recordedPosition, segments) ? 1 : 0;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns the number of ranges that are known to be damaged or missing. */
  public int getGapCount() {
    return gapCount;
  }

  public boolean hasDamagedHeader() {
    return hasDamagedHeader;
  }

  /** Returns whether no gap can hide the end of the log of {@code groupId}. */
  public boolean hasIntactEnd(int groupId) {
    return groups.containsKey(groupId) && getGroup(groupId).getLastAppendGapCount() == gapCount;
  }

  public Set<Integer> getGroupIds() {
    return groups.keySet();
  }

  public ScannedGroup getGroup(int groupId) {
    return groups.getOrDefault(groupId, new ScannedGroup());
  }

  /**
   * Like {@link ScannedGroup#readSuccessor(long, long)}, but also continues across gaps whose
   * records can be reconstructed from {@code copies} and change no entry of {@code groupId}.
   */
  public @Nullable LogEntry readSuccessor(
      int groupId, long index, long term, List<ScannedLog> copies) {
    return getGroup(groupId)
        .readSuccessor(index, term, gapIndex -> mayHideChange(gapIndex, groupId, copies));
  }

  @Override
  public void close() {
    files.forEach(DiskFile::close);
  }

  private boolean mayHideChange(int gapIndex, int groupId, List<ScannedLog> copies) {
    DamagedRange range = rangesByGapIndex.get(gapIndex);
    if (range == null) {
      return true;
    }
    LogRecord.PayloadSource payloads =
        (recordGroupId, index) ->
            copies.stream()
                .map(copy -> copy.getGroup(recordGroupId).readEntry(index))
                .filter(Objects::nonNull)
                .map(LogEntry::payload)
                .toList();
    List<LogRecord> records =
        range.segment().reconstructRecords(range.startOffset(), range.endOffset(), payloads);
    return records == null
        || records.stream()
            .anyMatch(
                record ->
                    record.groupId() == groupId && record.type() != LogRecord.Type.HARD_STATE);
  }

  /** Returns the size of the segment with the replacements. */
  private long replaceDamagedBlocks(Segment segment, List<BlockCopy> copies) {
    for (BlockCopy copy : copies) {
      if (copy.belongsTo(segment)) {
        durablePosition = Math.max(durablePosition, copy.position + copy.blockBytes.length);
        long offset = copy.position - segment.basePosition;
        if (offset <= segment.getFileSize()
            && segment.readBlock(offset, segment.getFileSize()) == null) {
          segment.replaceBlock(copy);
        }
      }
    }
    return segment.getFileSize();
  }

  /** A block of the segment should end at {@code knownPosition}. */
  private void scanSegment(
      String fileName,
      DiskFile file,
      StorageOwner owner,
      List<BlockCopy> copies,
      long knownPosition) {
    files.add(file);
    Segment segment = Segment.readHeader(fileName, file);

    if (segment == null) {
      hasDamagedHeader = true;
      segment = Segment.recoverHeader(fileName, file, owner);
    }
    if (segment == null) {
      segment = Segment.recoverFromEnd(fileName, file, owner, knownPosition);
    }
    if (segment == null) {
      gapCount++;
      return;
    }

    owner.checkStamp("log segment " + fileName, segment.getOwnerStamp());
    segments.add(segment);
    long fileSize = replaceDamagedBlocks(segment, copies);
    endPosition = endPosition < 0 ? segment.basePosition : endPosition;
    endPosition += Segment.HEADER_BYTES;
    long offset = Segment.HEADER_BYTES;
    while (offset >= 0) {
      Segment.StoredBlock block = segment.readBlock(offset, fileSize);
      if (block == null) {
        offset = segment.findBlockAfter(offset, fileSize);
        continue;
      }
      long expectedOffset = endPosition - segment.basePosition;
      if (offset != expectedOffset) {
        if (expectedOffset >= Segment.HEADER_BYTES) {
          rangesByGapIndex.put(gapCount, new DamagedRange(segment, expectedOffset, offset));
        }
        gapCount++;
      }
      long position = segment.basePosition + offset + Segment.BLOCK_HEADER_BYTES;
      for (LogRecord record : block.records()) {
        groups
            .computeIfAbsent(record.groupId(), unused -> new ScannedGroup())
            .addRecord(
                record,
                new EntryLocation(
                    record.groupId(), record.index(), segment, position, record.payload().length),
                gapCount);
        position += record.getEncodedBytes();
      }
      offset = block.endOffset();
      endPosition = segment.basePosition + offset;
    }
  }
}
