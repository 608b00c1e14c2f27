package io.epochstream.storage.wal;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;

/** The heap state of one group: hard state, snapshot marker, and 24 bytes per retained entry. */
final class GroupIndex {
  private static final int POSITION = 0;
  private static final int TERM = 1;
  private static final int LENGTH_AND_KIND = 2;
  private static final int FIELD_COUNT = 3;

  private final LongArrayList fields = new LongArrayList();
  private long firstIndex = 1;

  /**
   * The consecutive copies before {@link #nextCopyIndex} that have not replaced their originals.
   */
  private final LongArrayList copyFields = new LongArrayList();

  private long nextCopyIndex;
  HardState hardState = HardState.INITIAL;
  SnapshotMarker marker = SnapshotMarker.INITIAL;

  /** Applies {@code record}, which is stored at {@code position}. Appends and replay share this. */
  void applyRecord(LogRecord record, long position) {
    switch (record.type()) {
      case ENTRY -> addFields(fields, record, position);
      case ENTRY_COPY -> addCopy(record, position);
      case TRUNCATE_SUFFIX -> {
        discardCopies();
        // During replay the truncated entries may have been in a deleted segment.
        firstIndex = Math.min(firstIndex, record.index());
        fields.size(getFieldOffset(record.index()));
      }
      case HARD_STATE -> hardState = new HardState(record.term(), record.argument());
      case SNAPSHOT_MARKER -> setMarker(record);
      case RESET -> {
        setMarker(record);
        fields.clear();
        discardCopies();
        firstIndex = record.index() + 1;
      }
      case LOG_END -> {
        if (fields.isEmpty()) {
          firstIndex = record.index() + 1;
        }
      }
    }
  }

  /** Applies {@code record} to its group in {@code groups}, which it may add. */
  static void applyToGroups(Map<Integer, GroupIndex> groups, LogRecord record, long position) {
    groups
        .computeIfAbsent(record.groupId(), unused -> new GroupIndex())
        .applyRecord(record, position);
  }

  private static void addFields(LongArrayList target, LogRecord record, long position) {
    target.add(position);
    target.add(record.term());
    target.add(((long) record.payload().length << Byte.SIZE) | (record.argument() & 0xff));
  }

  /** Replaces only a whole suffix, so that positions always ascend with indexes. */
  private void addCopy(LogRecord record, long position) {
    if (record.index() != nextCopyIndex) {
      discardCopies();
    }
    addFields(copyFields, record, position);
    nextCopyIndex = record.index() + 1;
    if (record.index() == getLastIndex()) {
      long fromIndex = nextCopyIndex - copyFields.size() / FIELD_COUNT;
      // During replay the originals may have been in a deleted segment.
      firstIndex = Math.min(firstIndex, fromIndex);
      fields.size(getFieldOffset(fromIndex));
      fields.addAll(copyFields);
      discardCopies();
    }
  }

  private void discardCopies() {
    copyFields.clear();
    copyFields.trim();
  }

  private void setMarker(LogRecord record) {
    marker = new SnapshotMarker(record.index(), record.term(), record.payload());
  }

  void releasePrefix(long throughIndex) {
    if (throughIndex >= firstIndex) {
      if (throughIndex >= nextCopyIndex - copyFields.size() / FIELD_COUNT) {
        discardCopies();
      }
      fields.removeElements(0, getFieldOffset(throughIndex + 1));
      fields.trim(2 * fields.size());
      firstIndex = throughIndex + 1;
    }
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return firstIndex + fields.size() / FIELD_COUNT - 1;
  }

  /** Returns the position of the first retained entry, or the maximum value if there is none. */
  long getFirstPosition() {
    return fields.isEmpty() ? Long.MAX_VALUE : fields.getLong(POSITION);
  }

  /** Returns the last index stored below {@code position}, or {@code firstIndex - 1}. */
  long findLastIndexBelow(long position) {
    long low = firstIndex - 1;
    long high = getLastIndex();
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (getPosition(middle) < position) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  long getPosition(long index) {
    return getField(index, POSITION);
  }

  long getTerm(long index) {
    return index == marker.index() ? marker.term() : getField(index, TERM);
  }

  byte getKind(long index) {
    return (byte) getField(index, LENGTH_AND_KIND);
  }

  int getPayloadBytes(long index) {
    return (int) (getField(index, LENGTH_AND_KIND) >>> Byte.SIZE);
  }

  private long getField(long index, int field) {
    if (index < firstIndex || index > getLastIndex()) {
      throw new IllegalArgumentException(
          "index "
              + index
              + " is outside the retained range ["
              + firstIndex
              + ", "
              + getLastIndex()
              + "]");
    }
    return fields.getLong(getFieldOffset(index) + field);
  }

  private int getFieldOffset(long index) {
    return Math.toIntExact((index - firstIndex) * FIELD_COUNT);
  }
}
