package io.epochstream.storage.wal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.TreeMultiset;
import java.util.NavigableMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a log by position. It recycles those that no entry or running read refers to.
 * Owned by the loop.
 */
final class SegmentList {
  private final NavigableMap<Long, Segment> segments;
  private final SpareFiles spareFiles;
  private final LongSupplier firstEntryPosition;
  private final Executor durabilityBarrier;
  private final TreeMultiset<Long> activeReadPositions = TreeMultiset.create();
  private boolean deleting;

  /**
   * Takes over the recovered {@code segments}.
   *
   * @param firstEntryPosition supplies the lowest position of any retained entry
   * @param durabilityBarrier runs a task once all records appended so far are durable
   */
  SegmentList(
      NavigableMap<Long, Segment> segments,
      SpareFiles spareFiles,
      LongSupplier firstEntryPosition,
      Executor durabilityBarrier) {
    this.segments = segments;
    this.spareFiles = spareFiles;
    this.firstEntryPosition = firstEntryPosition;
    this.durabilityBarrier = durabilityBarrier;
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  long getFirstPosition() {
    return segments.firstKey();
  }

  @Nullable Segment findLastSegment() {
    return segments.isEmpty() ? null : segments.get(segments.lastKey());
  }

  Segment getSegmentAt(long position) {
    return requireNonNull(segments.floorEntry(position)).getValue();
  }

  /** Returns the base of the segment with {@code position}, or 0 if that precedes all segments. */
  long findBasePosition(long position) {
    Long basePosition = segments.floorKey(position);
    return basePosition == null ? 0 : basePosition;
  }

  Segment addSegment(long basePosition, long salt, long ownerStamp) {
    Segment segment = new Segment(basePosition, salt, ownerStamp, spareFiles.pollFileName());
    segments.put(basePosition, segment);
    return segment;
  }

  /** Keeps the segments from {@code position} on, until {@link #unpinPosition}. */
  void pinPosition(long position) {
    activeReadPositions.add(position);
  }

  void unpinPosition(long position) {
    activeReadPositions.remove(position);
    deleteUnusedSegments();
  }

  /**
   * Deletes the oldest segment if nothing refers to it, and repeats. Deleting one at a time leaves
   * no gap after a crash. Each deletion waits until the records that made the segment obsolete, and
   * the next segment's copy of the hard state, are durable.
   */
  void deleteUnusedSegments() {
    if (deleting || segments.size() < 2) {
      return;
    }
    long firstUsedPosition =
        Math.min(
            firstEntryPosition.getAsLong(),
            activeReadPositions.isEmpty()
                ? Long.MAX_VALUE
                : activeReadPositions.elementSet().first());
    Segment oldest = requireNonNull(segments.firstEntry()).getValue();
    if (findBasePosition(firstUsedPosition) <= oldest.basePosition) {
      return;
    }
    deleting = true;
    durabilityBarrier.execute(
        () ->
            spareFiles.recycleSegment(
                oldest,
                segments.size(),
                () -> {
                  segments.remove(oldest.basePosition);
                  deleting = false;
                  deleteUnusedSegments();
                }));
  }

  void closeFiles() {
    segments.values().forEach(Segment::closeFiles);
  }
}
