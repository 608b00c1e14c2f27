package io.epochstream.runtime;

import java.util.Arrays;

/**
 * The objects through which each event of one connection or reader passes. With thousands of those,
 * none is in the CPU's caches, and each reference in the chain is a miss that waits for the
 * previous one. From this flat list, a {@link Loader} overlaps the misses of many events.
 *
 * <p>It is only a hint, but it keeps its objects alive. Owned by one loop. See
 * journal/io-loop-cost.md.
 */
public final class WorkingSet {
  private static final Object[] NO_OBJECTS = {};

  private Object[] objects = NO_OBJECTS;

  /** Replaces the list. {@code objects} must not change afterwards. */
  public void setObjects(Object... objects) {
    this.objects = objects;
  }

  public void clear() {
    objects = NO_OBJECTS;
  }

  public boolean isEmpty() {
    return objects.length == 0;
  }

  /** Loads the objects of several sets into the cache. */
  public static final class Loader {
    /** The objects of this many sets fit the first-level cache. */
    public static final int MAX_SET_COUNT = 16;

    private final WorkingSet[] sets = new WorkingSet[MAX_SET_COUNT];
    private int setCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the reads.
    private long checksum;

    /** At most {@link #MAX_SET_COUNT} calls may precede {@link #loadObjects}. */
    public void addSet(WorkingSet set) {
      sets[setCount++] = set;
    }

    /** Each loop has only independent reads and no call, so that the CPU runs far ahead. */
    public void loadObjects() {
      long sum = 0;
      for (int i = 0; i < setCount; i++) {
        sum += sets[i].objects.length;
      }
      for (int i = 0; i < setCount; i++) {
        for (Object object : sets[i].objects) {
          sum += object instanceof Loader ? 1 : 0; // Reads the object's header.
        }
      }
      checksum = sum;
      Arrays.fill(sets, 0, setCount, null);
      setCount = 0;
    }
  }
}
