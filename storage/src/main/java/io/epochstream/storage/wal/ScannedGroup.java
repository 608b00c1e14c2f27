package io.epochstream.storage.wal;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the intact blocks of a {@link ScannedLog} hold of one group. */
public final class ScannedGroup {
  private final NavigableMap<Long, Slot> slots = new TreeMap<>();
  private final NavigableMap<Long, SnapshotMarker> markers = new TreeMap<>();
  private final Map<ScannedGroup, OptionalLong> conflictingTerms = new HashMap<>();

  /** The last marker after each number of gaps, unless entries were removed before the next gap. */
  private final Map<Integer, SnapshotMarker> lastMarkersByGapCount = new HashMap<>();

  /** The number of gaps before the last appended entry. */
  private int lastAppendGapCount;

  private long hardStateTerm;

  /**
   * An index whose term is known.
   *
   * @param gapCount the number of gaps in the log before the record
   * @param location null if only a marker names the index
   */
  private record Slot(
      long term, long previousTerm, byte kind, int gapCount, @Nullable EntryLocation location) {}

  ScannedGroup() {}

  void addRecord(LogRecord record, EntryLocation location, int gapCount) {

    switch (record.type()) {
      case ENTRY -> {
        lastAppendGapCount = gapCount;

        slots.tailMap(record.index()).clear();
        slots.put(
            record.index(),
            new Slot(
                record.term(),
                record.getPreviousTerm(),
                (byte) record.argument(),
                gapCount,
                location));
      }
      case ENTRY_COPY ->
          slots.put(
              record.index(),
              new Slot(
                  record.term(),
                  record.getPreviousTerm(),
                  (byte) record.argument(),
                  gapCount,
                  location));
      case TRUNCATE_SUFFIX -> {
        slots.tailMap(record.index()).clear();
        lastMarkersByGapCount.remove(gapCount);
      }
      case HARD_STATE -> hardStateTerm = record.term();
      case SNAPSHOT_MARKER -> addMarker(record, gapCount);
      case RESET -> {
        slots.clear();
        markers.clear();
        addMarker(record, gapCount);
      }
      case LOG_END -> slots.tailMap(record.index() + 1).clear();
    }
  }

  /** Returns the markers since the last reset, by index. */
  public NavigableMap<Long, SnapshotMarker> getMarkers() {
    return markers;
  }

  /** Returns the last marker that no gap separates from the record of {@code index}, or null. */
  public @Nullable SnapshotMarker findContiguousMarker(long index) {
    Slot slot = slots.get(index);
    return slot == null ? null : lastMarkersByGapCount.get(slot.gapCount());
  }

  /** Returns the indexes whose terms are known. */
  public NavigableSet<Long> getIndexes() {
    return slots.navigableKeySet();
  }

  public long getLastIndex() {
    return slots.isEmpty() ? 0 : slots.lastKey();
  }

  /** Returns the term of the last intact hard state, or 0. */
  public long getHardStateTerm() {
    return hardStateTerm;
  }

  public long getLastTerm() {
    return estimateTerm(getLastIndex());
  }

  int getLastAppendGapCount() {
    return lastAppendGapCount;
  }

  /** Returns the term at {@code index}, or else the nearest known one before it, or else 0. */
  public long estimateTerm(long index) {
    Map.Entry<Long, Slot> nearest = slots.floorEntry(index);
    return nearest == null ? 0 : nearest.getValue().term();
  }

  public boolean hasTerm(long index) {
    return slots.containsKey(index);
  }

  /**
   * Reads the entry that follows the one with {@code index} and {@code term}, or returns null. A
   * gap may hide a truncation, so only an entry that has or names that term is known to continue
   * across one.
   */
  public @Nullable LogEntry readSuccessor(long index, long term) {
    return readSuccessor(index, term, gapIndex -> true);
  }

  /** Also continues across each gap, counted from 0, for which {@code mayHideChange} is false. */
  @Nullable LogEntry readSuccessor(long index, long term, IntPredicate mayHideChange) {
    Slot previous = slots.get(index);
    Slot next = slots.get(index + 1);
    if (next == null || next.location() == null) {
      return null;
    }
    if (next.previousTerm() != LogRecord.UNKNOWN_TERM && next.term() != term) {
      return next.previousTerm() == term ? next.location().readEntry() : null;
    }
    boolean isSuccessor =
        index == 0
            || next.term() == term
            || (previous != null
                && previous.term() == term
                && previous.gapCount() <= next.gapCount()
                && IntStream.range(previous.gapCount(), next.gapCount()).noneMatch(mayHideChange));
    return isSuccessor ? next.location().readEntry() : null;
  }

  /** Reads the entry at {@code index}, or returns null if no intact block has it. */
  public @Nullable LogEntry readEntry(long index) {
    EntryLocation location = findLocation(index);
    return location == null ? null : location.readEntry();
  }

  /**
   * Reads the last entry of {@code kind} in {@code (afterIndex, throughIndex]}, or returns null.
   */
  public @Nullable LogEntry readLastEntry(byte kind, long afterIndex, long throughIndex) {
    for (Slot slot : slots.subMap(afterIndex, false, throughIndex, true).descendingMap().values()) {
      if (slot.kind() == kind && slot.location() != null) {
        return slot.location().readEntry();
      }
    }
    return null;
  }

  /**
   * Returns the lowest term that two histories have used: this log and {@code other} have entries
   * of that term with one index and different payloads.
   */
  public OptionalLong findConflictingTerm(ScannedGroup other) {
    return conflictingTerms.computeIfAbsent(
        other,
        unused ->
            slots.keySet().stream()
                .filter(index -> hasCommonPosition(other, index) && !hasEqualEntry(other, index))
                .mapToLong(this::estimateTerm)
                .findFirst());
  }

  /** Returns whether both logs have an entry at {@code index}, with equal terms and payloads. */
  public boolean hasEqualEntry(ScannedGroup other, long index) {
    return hasCommonPosition(other, index)
        && Arrays.equals(readPayload(index), other.readPayload(index));
  }

  private boolean hasCommonPosition(ScannedGroup other, long index) {
    return findLocation(index) != null
        && other.findLocation(index) != null
        && estimateTerm(index) == other.estimateTerm(index);
  }

  private byte[] readPayload(long index) {
    return requireNonNull(findLocation(index)).readEntry().payload();
  }

  private @Nullable EntryLocation findLocation(long index) {
    Slot slot = slots.get(index);
    return slot == null ? null : slot.location();
  }

  private void addMarker(LogRecord record, int gapCount) {
    SnapshotMarker snapshotMarker =
        new SnapshotMarker(record.index(), record.term(), record.payload());
    markers.put(record.index(), snapshotMarker);
    lastMarkersByGapCount.put(gapCount, snapshotMarker);
    slots.merge(
        record.index(),
        new Slot(record.term(), LogRecord.UNKNOWN_TERM, (byte) 0, gapCount, null),
        (entry, marker) -> entry.term() == marker.term() ? entry : marker);
  }
}
