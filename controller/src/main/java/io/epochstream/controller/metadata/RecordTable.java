package io.epochstream.controller.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of one type, in an array indexed by id. Only a forced recovery leaves a gap in the
 * ids.
 */
final class RecordTable<T extends MetadataRecord> extends AbstractCollection<T> {
  private static final int MAX_ID = 1 << 24;

  private final List<@Nullable T> slots = new ArrayList<>();
  private int recordCount;

  @Nullable T findRecord(int id) {
    return id >= 0 && id < slots.size() ? slots.get(id) : null;
  }

  void putRecord(T record) {
    checkArgument(
        record.id() >= 0 && record.id() <= MAX_ID,
        "the id of %s is not between 0 and %s",
        record,
        MAX_ID);
    while (slots.size() <= record.id()) {
      slots.add(null);
    }
    recordCount += slots.set(record.id(), record) == null ? 1 : 0;
  }

  void removeRecord(int id) {
    recordCount -= slots.set(id, null) == null ? 0 : 1;
  }

  /** Returns a read-only iterator, by ascending id. */
  @Override
  public Iterator<T> iterator() {
    return Iterators.filter(slots.iterator(), Objects::nonNull);
  }

  @Override
  public int size() {
    return recordCount;
  }
}
