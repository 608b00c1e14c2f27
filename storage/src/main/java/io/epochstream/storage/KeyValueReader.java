package io.epochstream.storage;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Blocking reads from a {@link KeyValueStore} or one of its snapshots. */
public interface KeyValueReader {
  byte @Nullable [] get(Table table, byte[] key);

  /** Visits the rows in {@code [fromKey, toKey)} in ascending key order. */
  void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor);

  /**
   * Visits all rows of {@code ranges}, which are disjoint and ascending, with their range's index.
   */
  default void scanRanges(Table table, List<KeyBounds> ranges, RangeVisitor visitor) {
    for (int index = 0; index < ranges.size(); index++) {
      scan(table, ranges.get(index).fromKey(), ranges.get(index).toKey(), visitor.bindRange(index));
    }
  }

  /**
   * Visits the chunk rows within {@code bounds} in key order, while {@code visitor} returns true.
   */
  default void scanSizes(KeyBounds bounds, Predicate<BulkScan.RowSize> visitor) {
    scan(
        Table.CHUNKS,
        bounds.fromKey(),
        bounds.toKey(),
        (key, value) -> visitor.test(new BulkScan.RowSize(key, value.length)));
  }

  /** Receives the rows of a scan. */
  @FunctionalInterface
  interface RowVisitor {
    /** Returns false to end the scan. */
    boolean visitRow(byte[] key, byte[] value);
  }

  /** Receives the rows of {@link #scanRanges}. */
  @FunctionalInterface
  interface RangeVisitor {
    void visitRow(int rangeIndex, byte[] key, byte[] value);

    default RowVisitor bindRange(int rangeIndex) {
      return (key, value) -> {
        visitRow(rangeIndex, key, value);
        return true;
      };
    }
  }
}
