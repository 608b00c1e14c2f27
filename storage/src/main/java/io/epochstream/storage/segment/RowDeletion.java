package io.epochstream.storage.segment;

import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Turns deletions of key ranges into index changes and deleted bytes. It reads no segment. */
final class RowDeletion {
  /** A range with more rows is deleted with a range tombstone. */
  private static final int MAX_POINT_DELETES = 256;

  private static final byte[] NO_BYTES = {};

  private final List<KeyBounds> ranges;
  private final List<Mutation> indexChanges;
  private final TreeMap<Integer, Long> bytesBySegment = new TreeMap<>();

  /** The point deletes of the range at {@link #currentIndex}. */
  private final List<Mutation> deletes = new ArrayList<>();

  private int currentIndex;

  private RowDeletion(List<KeyBounds> ranges, List<Mutation> indexChanges) {
    this.ranges = ranges;
    this.indexChanges = indexChanges;
  }

  /**
   * Adds to {@code indexChanges}, and returns the deleted bytes by segment id. Ranges may overlap.
   */
  static Map<Integer, Long> deleteRanges(
      KeyValueReader index, List<Mutation.DeleteRange> ranges, List<Mutation> indexChanges) {
    List<KeyBounds> disjointRanges = new ArrayList<>();
    ranges.sort(Comparator.comparing(Mutation.DeleteRange::fromKey, Arrays::compareUnsigned));
    byte[] nextKey = NO_BYTES;
    for (Mutation.DeleteRange range : ranges) {
      if (Arrays.compareUnsigned(nextKey, range.fromKey()) < 0) {
        nextKey = range.fromKey();
      }
      if (Arrays.compareUnsigned(nextKey, range.toKey()) < 0) {
        disjointRanges.add(new KeyBounds(nextKey, range.toKey()));
        nextKey = range.toKey();
      }
    }
    RowDeletion deletion = new RowDeletion(disjointRanges, indexChanges);
    IndexSpace.LOCATIONS.scanRanges(index, disjointRanges, deletion::deleteRow);
    deletion.finishRange();
    return deletion.bytesBySegment;
  }

  /** Returns the deleted rows of the blocks that start in {@code [startOffset, endOffset)}. */
  static Set<RowLocation> listDeletedRows(
      KeyValueReader index, int segmentId, int startOffset, int endOffset) {
    Set<RowLocation> locations = new HashSet<>();
    IndexSpace.DELETIONS.scan(
        index,
        RowLocation.encodePrefix(segmentId, startOffset),
        RowLocation.encodePrefix(segmentId, endOffset),
        (key, value) -> locations.add(RowLocation.decode(key)));
    return locations;
  }

  private void deleteRow(int rangeIndex, byte[] key, byte[] value) {
    if (rangeIndex != currentIndex) {
      finishRange();
      currentIndex = rangeIndex;
    }
    RowLocation location = RowLocation.decode(value);
    bytesBySegment.merge(location.block().segmentId(), (long) location.sizeBytes(), Long::sum);
    indexChanges.add(IndexSpace.DELETIONS.createPut(value, NO_BYTES));
    if (deletes.size() <= MAX_POINT_DELETES) {
      deletes.add(IndexSpace.LOCATIONS.createDelete(key));
      SizeSample.removeRow(key, location.sizeBytes(), deletes);
    }
  }

  private void finishRange() {
    if (deletes.size() <= MAX_POINT_DELETES) {
      indexChanges.addAll(deletes);
    } else {
      KeyBounds range = ranges.get(currentIndex);
      indexChanges.add(IndexSpace.LOCATIONS.createDeleteRange(range.fromKey(), range.toKey()));
      indexChanges.add(IndexSpace.SAMPLES.createDeleteRange(range.fromKey(), range.toKey()));
    }
    deletes.clear();
  }
}
