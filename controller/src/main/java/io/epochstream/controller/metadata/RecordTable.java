package io.epochstream.controller.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of one type, by ascending id. */
final class RecordTable<T extends MetadataRecord> extends AbstractCollection<T> {
  private final Int2ObjectMap<T> recordsById = new Int2ObjectOpenHashMap<>();

  /** In id order. A new id is usually the highest, so an insertion moves nothing. */
  private final List<T> sortedRecords = new ArrayList<>();

  @Nullable T findRecord(int id) {
    return recordsById.get(id);
  }

  void putRecord(T record) {
    checkArgument(record.id() >= 0, "the id of %s is negative", record);
    int result = searchRecord(record);
    if (result >= 0) {
      sortedRecords.set(result, record);
    } else {
      sortedRecords.add(-result - 1, record);
    }
    recordsById.put(record.id(), record);
  }

  void removeRecord(T record) {
    sortedRecords.remove(searchRecord(record));
    recordsById.remove(record.id());
  }

  private int searchRecord(T record) {
    return Collections.binarySearch(
        sortedRecords, record, Comparator.comparingInt(MetadataRecord::id));
  }

  /** Returns a read-only iterator. */
  @Override
  public Iterator<T> iterator() {
    return Iterators.unmodifiableIterator(sortedRecords.iterator());
  }

  @Override
  public int size() {
    return sortedRecords.size();
  }
}
