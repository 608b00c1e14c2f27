package io.epochstream.storage.fakes;

import io.epochstream.storage.object.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An object store on the heap. Its listings have short pages, so that callers must continue them.
 */
public final class MemoryObjectStore implements ObjectStore {
  private static final int PAGE_KEYS = 7;

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();

  @Override
  public synchronized void putObject(String key, byte[] contents) {
    objects.put(key, contents.clone());
  }

  @Override
  public synchronized void putObjectIfAbsent(String key, byte[] contents) {
    objects.putIfAbsent(key, contents.clone());
  }

  @Override
  public synchronized byte @Nullable [] getObject(String key) {
    byte[] contents = objects.get(key);
    return contents == null ? null : contents.clone();
  }

  @Override
  public synchronized byte @Nullable [] getObjectRange(String key, int position, int length) {
    byte[] contents = objects.get(key);
    return contents == null
        ? null
        : Arrays.copyOfRange(
            contents,
            Math.min(position, contents.length),
            Math.min(position + length, contents.length));
  }

  @Override
  public synchronized List<String> listNextKeys(String prefix, String startAfter) {
    return objects
        .tailMap(startAfter.compareTo(prefix) > 0 ? startAfter : prefix, false)
        .keySet()
        .stream()
        .takeWhile(key -> key.startsWith(prefix))
        .limit(PAGE_KEYS)
        .toList();
  }

  @Override
  public synchronized void deleteObjects(List<String> keys) {
    keys.forEach(objects::remove);
  }

  public synchronized List<String> listAllKeys() {
    return List.copyOf(objects.keySet());
  }

  public synchronized MemoryObjectStore copy() {
    MemoryObjectStore copy = new MemoryObjectStore();
    copy.objects.putAll(objects);
    return copy;
  }
}
