package io.epochstream.storage.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.ReadFailureMarker;
import io.epochstream.storage.Scrubber.DamagedRow;
import io.epochstream.storage.UnreadableFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The damaged segments and rows that this process has found. After a restart, reads and scrubbing
 * find them again. Thread-safe.
 */
final class SegmentDamage {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDamage.class);

  private final Disk disk;
  private final Map<Integer, DamagedSegment> segments = new TreeMap<>();
  private final Map<byte[], RowLocation> rows = new TreeMap<>(Arrays::compareUnsigned);

  // Subsets of the keys of rows.
  private final Set<byte[]> copiedKeys = new TreeSet<>(Arrays::compareUnsigned);
  private final Set<byte[]> lostKeys = new TreeSet<>(Arrays::compareUnsigned);

  private volatile boolean repairable;

  private static final class DamagedSegment {
    final DamagedBlockException cause;

    /** Whether all its rows are moved, deleted or in {@link #rows}. */
    boolean isEvacuated;

    DamagedSegment(DamagedBlockException cause) {
      this.cause = cause;
    }
  }

  SegmentDamage(Disk disk) {
    this.disk = disk;
  }

  void enableRepair() {
    repairable = true;
  }

  /** Returns the exception for a block that fails its checks. */
  RuntimeException reportCorruptBlock(int segmentId, int offset) {
    String message =
        "segment %s is corrupt: the block at offset %d fails its checksum or lacks an indexed row"
            .formatted(SegmentFiles.getFileName(segmentId), offset);
    return reportDamage(
        segmentId,
        message,
        () -> CorruptionMarker.recordCorruption(disk, new CorruptStorageException(message)));
  }

  RuntimeException reportUnreadableBlock(int segmentId, UnreadableFileException failure) {
    return reportDamage(
        segmentId,
        String.valueOf(failure.getMessage()),
        () -> ReadFailureMarker.recordFailure(disk, SegmentFiles.getFileName(segmentId), failure));
  }

  private RuntimeException reportDamage(
      int segmentId, String message, Supplier<RuntimeException> markerWriter) {
    if (!repairable) {
      return markerWriter.get();
    }
    DamagedBlockException exception =
        new DamagedBlockException(
            message,
            () -> {
              var unused = markerWriter.get();
            });
    synchronized (this) {
      if (segments.putIfAbsent(segmentId, new DamagedSegment(exception)) == null) {
        LOG.error("Rewriting a damaged record file: {}", message);
      }
    }
    return exception;
  }

  /** Its segment must have been reported. */
  synchronized void addRow(byte[] key, RowLocation location, boolean blocksCopy) {
    if (segments.containsKey(location.block().segmentId())) {
      rows.put(key, location);
      if (blocksCopy) {
        copiedKeys.add(key);
      }
    }
  }

  synchronized void markRowLost(byte[] key) {
    if (rows.containsKey(key)) {
      lostKeys.add(key);
    }
  }

  synchronized boolean isRowLost(byte[] key) {
    return lostKeys.contains(key);
  }

  synchronized @Nullable RowLocation findRow(byte[] key) {
    return rows.get(key);
  }

  synchronized void removeRow(byte[] key, RowLocation location) {
    if (rows.remove(key, location)) {
      copiedKeys.remove(key);
      lostKeys.remove(key);
    }
  }

  synchronized int getRowCount() {
    return rows.size();
  }

  synchronized List<DamagedRow> listRows() {
    return rows.entrySet().stream()
        .map(
            row -> {
              DamagedSegment segment =
                  requireNonNull(segments.get(row.getValue().block().segmentId()));
              return new DamagedRow(row.getKey(), copiedKeys.contains(row.getKey()), segment.cause);
            })
        .toList();
  }

  synchronized boolean hasSegment(int segmentId) {
    return segments.containsKey(segmentId);
  }

  synchronized Set<Integer> listUnevacuatedIds() {
    return new TreeSet<>(Maps.filterValues(segments, segment -> !segment.isEvacuated).keySet());
  }

  synchronized void markEvacuated(int segmentId) {
    requireNonNull(segments.get(segmentId)).isEvacuated = true;
  }

  /** Removes and returns the segments in which no row remains. */
  synchronized Set<Integer> pollEmptyIds() {
    Set<Integer> emptyIds =
        new TreeSet<>(Maps.filterValues(segments, segment -> segment.isEvacuated).keySet());
    rows.values().forEach(location -> emptyIds.remove(location.block().segmentId()));
    segments.keySet().removeAll(emptyIds);
    return emptyIds;
  }
}
