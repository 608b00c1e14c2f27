package io.epochstream.storage.segment;

import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Frees the space of deleted rows: it copies the remaining rows of a mostly deleted segment to the
 * active one, and deletes the file once the index is durable without references to it. One step
 * runs at a time.
 */
final class SegmentCompactor {
  /** At most one byte is copied per byte freed, and the files take at most twice the live size. */
  private static final double MIN_DELETED_SHARE = 0.5;

  /**
   * A nearly full disk copies more, so that deleting a part of the streams makes it writable again.
   */
  private static final double LOW_SPACE_DELETED_SHARE = 0.05;

  private static final long LOW_FREE_BYTES = 4L << 30;

  private static final int BLOCKS_PER_STEP = 64;
  private static final int MIN_DISK_BLOCKS_PER_STEP = 8;

  /**
   * A step keeps its decoded rows on the heap, so it ends at this multiple of {@link #stepBytes}.
   */
  private static final long MAX_DECODED_FACTOR = 8;

  /**
   * While more segments await compaction, this many deletions share one flush of the index, unless
   * the disk has less than {@link #LOW_FREE_BYTES}.
   */
  private static final int SEGMENTS_PER_FLUSH = 8;

  private final Disk disk;
  private final KeyValueStore index;
  private final SegmentFiles files;
  private final SegmentWriter writer;
  private final SegmentScrubber scrubber;
  private final int stepBytes;
  private final int minActiveBytes;

  /** The free space that copying leaves for the log and the index. */
  private final int reservedBytes;

  private @Nullable SegmentUsage source;

  /** The segments that are compacted whatever their deleted share. Guarded by {@link #writer}. */
  private final Set<Integer> markedIds = new HashSet<>();

  SegmentCompactor(
      Disk disk,
      KeyValueStore index,
      SegmentFiles files,
      SegmentWriter writer,
      SegmentScrubber scrubber,
      SegmentSettings settings) {
    this.disk = disk;
    this.index = index;
    this.files = files;
    this.writer = writer;
    this.scrubber = scrubber;
    stepBytes = BLOCKS_PER_STEP * settings.blockBytes();
    minActiveBytes = settings.segmentBytes() / 64;
    reservedBytes = settings.segmentBytes();
  }

  /** May be called on any thread. */
  void markSegmentsForErasure() {
    synchronized (writer) {
      writer.getSegments().stream()
          .filter(usage -> usage.deletedBytes() > 0 || usage.movedBytes() > 0)
          .forEach(usage -> markedIds.add(usage.segmentId()));
    }
  }

  /** May be called on any thread. */
  boolean hasMarkedSegments() {
    synchronized (writer) {
      return !markedIds.isEmpty();
    }
  }

  /** Returns whether more work remains. */
  boolean runStep() {
    long freeBytes = disk.getFreeBytes();
    boolean isSpaceLow = freeBytes < LOW_FREE_BYTES;
    files.damage.pollEmptyIds().forEach(this::removeEvacuatedSegment);
    if (freeBytes > 2L * reservedBytes && scrubber.runEvacuationStep()) {
      source = null;
      return true;
    }
    if (isSpaceLow && files.hasRetiredSegments()) {
      // While a reader pins a retired segment, it also pins all later ones, so copying frees
      // nothing.
      return deleteRetiredSegments(1);
    }
    long maxCopiedBytes = Math.max(0, freeBytes - reservedBytes);
    if (source == null || maxCopiedBytes == 0) {
      source =
          selectSource(isSpaceLow ? LOW_SPACE_DELETED_SHARE : MIN_DELETED_SHARE, maxCopiedBytes);
    }
    SegmentUsage segment = source;
    if (segment != null) {
      try {
        moveRows(segment);
      } catch (DamagedBlockException e) {
        // The scrubber evacuates the segment.
        source = null;
      }
    }
    deleteRetiredSegments(segment == null ? 1 : SEGMENTS_PER_FLUSH);
    return segment != null;
  }

  /** Returns false, and deletes nothing, if fewer than {@code minCount} segments are unpinned. */
  private boolean deleteRetiredSegments(int minCount) {
    List<Integer> unusedIds = files.pollUnpinnedSegments(minCount);
    if (unusedIds.isEmpty()) {
      return false;
    }
    index.flush();
    files.deleteSegments(unusedIds);
    return true;
  }

  private @Nullable SegmentUsage selectSource(double minShare, long maxCopiedBytes) {
    synchronized (writer) {
      SegmentUsage segment =
          writer.getSegments().stream()
              .filter(
                  usage ->
                      usage.getDeletedShare() >= minShare
                          || isMostlyPadding(usage)
                          || markedIds.contains(usage.segmentId()))
              .filter(usage -> !files.damage.hasSegment(usage.segmentId()))
              .filter(usage -> usage.estimateUnmovedBytes() <= maxCopiedBytes)
              .filter(
                  usage ->
                      !writer.isActive(usage.segmentId())
                          || usage.fileBytes() >= minActiveBytes
                          || markedIds.contains(usage.segmentId()))
              .max(Comparator.comparingDouble(SegmentUsage::getDeletedShare))
              .orElse(null);

      if (segment != null && writer.isActive(segment.segmentId())) {
        writer.startNextSegment();
      }
      return segment;
    }
  }

  /**
   * Each write is padded to a disk block, so small writes waste space without any deletion. A step
   * is one write, so the copy has less padding only if a step covers several disk blocks.
   */
  private boolean isMostlyPadding(SegmentUsage segment) {
    return stepBytes >= MIN_DISK_BLOCKS_PER_STEP * disk.getBlockBytes()
        && segment.fileBytes() - stepBytes > 2 * (segment.rowBytes() - segment.deletedBytes());
  }

  /** A reader with an old view can report a segment that is retired already. */
  private void removeEvacuatedSegment(int segmentId) {
    if (writer.getSegments().stream().anyMatch(segment -> segment.segmentId() == segmentId)) {
      writer.runChange(
          () -> {
            List<Mutation> indexChanges = new ArrayList<>();
            removeSegment(segmentId, indexChanges);
            index.write(indexChanges);
          });
      files.retireSegment(segmentId);
    }
  }

  private void removeSegment(int segmentId, List<Mutation> indexChanges) {
    writer.removeSegment(segmentId, indexChanges);
    markedIds.remove(segmentId);
    indexChanges.add(
        IndexSpace.DELETIONS.createDeleteRange(
            RowLocation.encodePrefix(segmentId, 0),
            RowLocation.encodePrefix(segmentId, Integer.MAX_VALUE)));
  }

  private void moveRows(SegmentUsage segment) {
    int segmentId = segment.segmentId();
    int startOffset = segment.movedBytes();
    Map<RowLocation, Mutation.Put> rows = new LinkedHashMap<>();
    int endOffset =
        segment.deletedBytes() == segment.rowBytes()
            ? segment.fileBytes()
            : files.readRows(
                segment, startOffset, stepBytes, MAX_DECODED_FACTOR * stepBytes, rows::put);
    boolean isFinished = endOffset == segment.fileBytes();
    // The lock covers the scan, because moving a row that is deleted meanwhile would bring it back.
    writer.runChange(
        () -> {
          RowDeletion.listDeletedRows(index, segmentId, startOffset, endOffset)
              .forEach(rows::remove);
          List<Mutation> indexChanges = new ArrayList<>();
          writer.appendRows(
              rows.values().stream().map(Mutation.LazyPut::of).toList(), indexChanges);
          if (isFinished) {
            removeSegment(segmentId, indexChanges);
          } else {
            writer.setMovedBytes(segmentId, endOffset, indexChanges);
          }
          index.write(indexChanges);
        });
    source = isFinished ? null : segment.withMovedBytes(endOffset);
    if (isFinished) {
      files.retireSegment(segmentId);
    }
  }
}
