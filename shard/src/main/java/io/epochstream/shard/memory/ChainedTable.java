package io.epochstream.shard.memory;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A hash table whose entries hold their own key and link. A lookup therefore misses the CPU's cache
 * only for the entry, and {@link #getBuckets} lets a {@code CachePrefetcher} load that without
 * waiting. The low bits of the keys must be evenly distributed. Keys may repeat.
 */
public final class ChainedTable<E extends ChainedTable.Entry<E>> {
  private static final int MIN_CAPACITY = 16;

  private final IntFunction<@Nullable E[]> arrayFactory;
  private @Nullable E[] buckets;
  private int size;

  /** An element of at most one table. */
  public static class Entry<E> {
    public final long key;
    public @Nullable E nextInBucket;

    public Entry(long key) {
      this.key = key;
    }
  }

  public ChainedTable(IntFunction<@Nullable E[]> arrayFactory) {
    this.arrayFactory = arrayFactory;
    buckets = arrayFactory.apply(MIN_CAPACITY);
  }

  public int getSize() {
    return size;
  }

  /**
   * Returns the first entry of each chain. Unlike a method that returns one entry, it lets the
   * caller get a reference without a cast, which would wait for the entry's cache line.
   */
  public @Nullable E[] getBuckets() {
    return buckets;
  }

  public int getIndex(long key) {
    return (int) key & (buckets.length - 1);
  }

  /** Returns an entry with {@code key}, or null. */
  public @Nullable E findEntry(long key) {
    return skipToKey(buckets[getIndex(key)], key);
  }

  /** Returns the next entry with the key of {@code entry}, or null. */
  public @Nullable E findNextEntry(E entry) {
    return skipToKey(entry.nextInBucket, entry.key);
  }

  public void addEntry(E entry) {
    linkEntry(entry);
    if (++size > buckets.length / 2) {
      resizeBuckets(2 * buckets.length);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  public void removeEntry(E entry) {
    int index = getIndex(entry.key);
    E previous = requireNonNull(buckets[index]);
    if (previous == entry) {
      buckets[index] = entry.nextInBucket;
    } else {
      while (previous.nextInBucket != entry) {
        previous = requireNonNull(previous.nextInBucket);
      }
      previous.nextInBucket = entry.nextInBucket;
    }
    entry.nextInBucket = null;
    if (--size < buckets.length / 16 && buckets.length > MIN_CAPACITY) {
      resizeBuckets(buckets.length / 2);
    }
  }

  private @Nullable E skipToKey(@Nullable E first, long key) {
    E entry = first;
    while (entry != null && entry.key != key) {
      entry = entry.nextInBucket;
    }
    return entry;
  }

  private void linkEntry(E entry) {
    int index = getIndex(entry.key);
    entry.nextInBucket = buckets[index];
    buckets[index] = entry;
  }

  /** Follows the chains breadth first, so that no load has to wait for the previous one. */
  public List<E> listEntries() {
    List<E> entries = new ArrayList<>(size);
    for (int index = 0; index < buckets.length; index++) {
      addIfPresent(entries, buckets[index]);
    }
    for (int index = 0; index < entries.size(); index++) {
      addIfPresent(entries, entries.get(index).nextInBucket);
    }
    return entries;
  }

  private void resizeBuckets(int capacity) {
    List<E> entries = listEntries();
    buckets = arrayFactory.apply(capacity);
    entries.forEach(this::linkEntry);
  }

  private void addIfPresent(List<E> entries, @Nullable E entry) {
    if (entry != null) {
      entries.add(entry);
    }
  }
}
