package io.epochstream.storage.segment;

import com.google.common.primitives.Ints;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the checksums of all segments, and <em>evacuates</em> a damaged one. Its block headers
 * cannot be trusted, so that finds its rows through the index. See journal/scrubbing.md.
 */
final class SegmentScrubber implements Scrubber {
  private static final byte[] EMPTY_KEY = {};
  private static final byte[] END_KEY = {(byte) 0xFF};
  private static final int STEP_BYTES = 1 << 20;
  private static final int INDEX_ROWS_PER_STEP = 1 << 16;

  private final KeyValueStore index;
  private final SegmentFiles files;
  private final SegmentWriter writer;
  private final SegmentDamage damage;

  // The position and the end of the current pass. One step runs at a time.
  private int segmentId;
  private int offset;
  private int lastSegmentId = -1;

  // The state of the current evacuation, guarded by the lock of the store's compactor.
  private Set<Integer> evacuatingIds = Set.of();
  private byte @Nullable [] nextKey;
  private int stepRowCount;
  private long stepBytes;

  SegmentScrubber(KeyValueStore index, SegmentFiles files, SegmentWriter writer) {
    this.index = index;
    this.files = files;
    this.writer = writer;
    damage = files.damage;
    byte[] stored = IndexSpace.SCRUB_POSITION.get(index, EMPTY_KEY);
    segmentId = stored == null ? 0 : Ints.fromByteArray(stored);
  }

  @Override
  public synchronized long verifyNextBlocks() {
    if (lastSegmentId < 0) {
      lastSegmentId =
          writer.getSegments().stream().mapToInt(SegmentUsage::segmentId).reduce(0, Math::max);
    }
    long pin = files.acquirePin();
    try {
      SegmentUsage segment = writer.findSegmentFrom(segmentId);
      if (segment == null || segment.segmentId() > lastSegmentId) {
        lastSegmentId = -1;
        moveToSegment(0);
        return 0;
      }
      return Math.max(1, verifyBlocks(segment));
    } finally {
      files.releasePin(pin);
    }
  }

  private int verifyBlocks(SegmentUsage segment) {
    int startOffset = Math.max(segment.movedBytes(), segment.segmentId() == segmentId ? offset : 0);
    segmentId = segment.segmentId();
    try {
      offset = files.openSpan(segment, startOffset, STEP_BYTES).verifyBlocks();
    } catch (DamagedBlockException e) {
      // The evacuation reads the rest.
      offset = segment.fileBytes();
    }
    int verifiedBytes = Math.min(STEP_BYTES, offset - startOffset);
    if (offset >= segment.fileBytes()) {
      moveToSegment(segmentId + 1);
    }
    return verifiedBytes;
  }

  private void moveToSegment(int nextId) {
    segmentId = nextId;
    offset = 0;
    index.write(List.of(IndexSpace.SCRUB_POSITION.createPut(EMPTY_KEY, Ints.toByteArray(nextId))));
  }

  @Override
  public long getStoredBytes() {
    return writer.getSegments().stream().mapToLong(SegmentUsage::fileBytes).sum();
  }

  @Override
  public int getDamagedRowCount() {
    return damage.getRowCount();
  }

  @Override
  public List<DamagedRow> listDamagedRows() {
    for (DamagedRow row : damage.listRows()) {
      RowLocation location = damage.findRow(row.key());
      if (location != null && !isCurrent(row.key(), location)) {
        damage.removeRow(row.key(), location);
      }
    }
    return damage.listRows();
  }

  private boolean isCurrent(byte[] key, RowLocation location) {
    return location.equals(RowLocation.find(index, key));
  }

  @Override
  public void markRowLost(byte[] key) {
    damage.markRowLost(key);
  }

  @Override
  public boolean replaceRow(byte[] key, byte[] value) {
    RowLocation location = damage.findRow(key);
    if (location == null) {
      return false;
    }
    Map<RowLocation, Mutation.Put> rows = new LinkedHashMap<>();
    rows.put(location, new Mutation.Put(Table.CHUNKS, key, value));
    moveRows(rows);
    damage.removeRow(key, location);
    return !rows.isEmpty();
  }

  /** Appends {@code rows}, and removes from them those that have left their location. */
  private void moveRows(Map<RowLocation, Mutation.Put> rows) {
    writer.runChange(
        () -> {
          rows.entrySet().removeIf(row -> !isCurrent(row.getValue().key(), row.getKey()));
          List<Mutation> indexChanges = new ArrayList<>();
          rows.forEach(
              (location, row) -> {
                if (writer.isActive(location.block().segmentId())) {
                  writer.startNextSegment();
                }
                indexChanges.add(IndexSpace.DELETIONS.createPut(location.encode(), EMPTY_KEY));
                SizeSample.removeRow(row.key(), location.sizeBytes(), indexChanges);
                writer.addDeletedBytes(
                    location.block().segmentId(), location.sizeBytes(), indexChanges);
              });
          writer.appendRows(
              rows.values().stream().map(Mutation.LazyPut::of).toList(), indexChanges);
          index.write(indexChanges);
        });
  }

  /** Does a bounded part of an evacuation, and returns whether there was one. */
  boolean runEvacuationStep() {
    if (nextKey == null) {
      evacuatingIds = damage.listUnevacuatedIds();
      if (evacuatingIds.isEmpty()) {
        return false;
      }
      writer.runChange(
          () -> {
            if (evacuatingIds.stream().anyMatch(writer::isActive)) {
              writer.startNextSegment();
            }
          });
    }
    byte[] fromKey = nextKey == null ? EMPTY_KEY : nextKey;
    nextKey = null;
    stepRowCount = 0;
    stepBytes = 0;
    Map<RowLocation, Mutation.Put> rows = new LinkedHashMap<>();
    IndexSpace.LOCATIONS.scan(
        index,
        fromKey,
        END_KEY,
        (key, value) -> visitIndexRow(key, RowLocation.decode(value), rows));
    moveRows(rows);
    if (nextKey == null) {
      evacuatingIds.forEach(damage::markEvacuated);
    }
    return true;
  }

  private boolean visitIndexRow(
      byte[] key, RowLocation location, Map<RowLocation, Mutation.Put> rows) {
    if (evacuatingIds.contains(location.block().segmentId())) {
      stepBytes += location.sizeBytes();
      try {
        rows.put(location, new Mutation.Put(Table.CHUNKS, key, files.readValue(key, location)));
      } catch (DamagedBlockException e) {
        damage.addRow(key, location, /* blocksCopy= */ false);
      }
    }
    if (++stepRowCount >= INDEX_ROWS_PER_STEP || stepBytes >= STEP_BYTES) {
      nextKey = KeyBounds.getSuccessor(key);
    }
    return nextKey == null;
  }
}
