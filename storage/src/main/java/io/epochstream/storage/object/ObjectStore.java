package io.epochstream.storage.object;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable byte strings by key, under one prefix. Every method blocks, is thread-safe, and reports
 * failures as {@link java.io.UncheckedIOException}.
 *
 * <p>A write is atomic, and is durable and visible to reads and listings when it returns. A write
 * or deletion that fails may have taken effect, or may do so later. Keys are ASCII, with "/"
 * between non-empty segments that do not start with ".".
 */
public interface ObjectStore extends AutoCloseable {
  /** Creates or replaces an object. */
  void putObject(String key, byte[] contents);

  /** Creates an object, or does nothing if {@code key} exists. */
  void putObjectIfAbsent(String key, byte[] contents);

  /** Returns null if {@code key} does not exist. */
  byte @Nullable [] getObject(String key);

  /**
   * Returns {@code length} bytes from {@code position} on, or fewer if the object ends before.
   * Returns null if {@code key} does not exist.
   */
  byte @Nullable [] getObjectRange(String key, int position, int length);

  /**
   * Returns the next keys that start with {@code prefix}, which ends with "/", and are greater than
   * {@code startAfter}, in ascending order. The result is empty only if there are none.
   */
  List<String> listNextKeys(String prefix, String startAfter);

  /** Repeats {@link #listNextKeys} up to the last key. */
  default List<String> listKeys(String prefix, String startAfter) {
    List<String> keys = new ArrayList<>();
    for (List<String> page = listNextKeys(prefix, startAfter);
        !page.isEmpty();
        page = listNextKeys(prefix, keys.get(keys.size() - 1))) {
      keys.addAll(page);
    }
    return keys;
  }

  /** Deletes those of {@code keys} that exist, in any order. */
  void deleteObjects(List<String> keys);

  /**
   * Deletes what interrupted writes have left for over {@code maxAge}, which no listing shows. A
   * write that is still running by then may fail.
   */
  default void deleteAbandonedWrites(Duration maxAge) {}

  @Override
  default void close() {}
}
