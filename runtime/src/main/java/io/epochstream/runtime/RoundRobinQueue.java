package io.epochstream.runtime;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Serves its keys in turn, and each key's elements in arrival order, so that a key with many
 * elements delays another by only one. The elements must be distinct. Not thread-safe.
 */
public final class RoundRobinQueue<T> {
  /** In the order of the keys' turns. No set is empty. */
  private final Map<Long, Set<T>> elementsByKey = new LinkedHashMap<>();

  private int size;

  public void add(long key, T element) {
    elementsByKey.computeIfAbsent(key, unused -> new LinkedHashSet<>()).add(element);
    size++;
  }

  /** Returns whether the queue had {@code element}. */
  public boolean remove(long key, T element) {
    Set<T> elements = elementsByKey.get(key);
    if (elements == null || !elements.remove(element)) {
      return false;
    }
    if (elements.isEmpty()) {
      elementsByKey.remove(key);
    }
    size--;
    return true;
  }

  /** The queue must not be empty. */
  public T getNext() {
    return elementsByKey.values().iterator().next().iterator().next();
  }

  /** Removes the result of {@link #getNext}, and ends the turn of its key. */
  public T removeNext() {
    long key = elementsByKey.keySet().iterator().next();
    T element = getNext();
    remove(key, element);
    Set<T> remaining = elementsByKey.remove(key);
    if (remaining != null) {
      elementsByKey.put(key, remaining);
    }
    return element;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int size() {
    return size;
  }
}
