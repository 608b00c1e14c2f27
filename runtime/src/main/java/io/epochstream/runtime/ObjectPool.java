package io.epochstream.runtime;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Reuses objects of which every append needs one. The last released object is acquired first, while
 * it is still in the CPU's cache. Owned by one loop.
 */
public final class ObjectPool<T> {
  private final ArrayDeque<T> spareObjects = new ArrayDeque<>();
  private final Supplier<T> factory;
  private final int maxSpareCount;

  public ObjectPool(Supplier<T> factory, int maxSpareCount) {
    this.factory = factory;
    this.maxSpareCount = maxSpareCount;
  }

  public T acquireObject() {
    T spare = spareObjects.pollLast();
    return spare != null ? spare : factory.get();
  }

  /** Takes back {@code object}, which nothing may use anymore. An unreleased object is no leak. */
  public void releaseObject(T object) {
    if (spareObjects.size() < maxSpareCount) {
      spareObjects.addLast(object);
    }
  }
}
