package io.epochstream.storage.segment;

import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The kinds of row in the index's {@link Table#CHUNKS}. A key starts with its space's byte. */
enum IndexSpace {
  /** By {@link RowLocation}, without a value: a deleted row that is still in its segment. */
  DELETIONS('d'),
  /** By segment id: a {@link SegmentUsage}. */
  SEGMENTS('f'),
  /** By the row's key: its {@link RowLocation}. */
  LOCATIONS('l'),
  /** One row with an empty key: the stamp of the store's owner. */
  OWNER('o'),
  /** By the row's key: its weight, if it is in the {@link SizeSample}. */
  SAMPLES('s'),
  /**
   * By stamp, without a value: a former owner of the store. A row with an empty key states that no
   * former owner is missing, which is unknown in a store of release 0.2.0 until its segments have
   * been scanned.
   */
  FORMER_OWNERS('t'),
  /** One row with an empty key: the id of the segment at which scrubbing continues. */
  SCRUB_POSITION('v');

  private final byte id;

  IndexSpace(char id) {
    this.id = (byte) id;
  }

  Mutation createPut(byte[] key, byte[] value) {
    return new Mutation.Put(Table.CHUNKS, addPrefix(key), value);
  }

  Mutation createDelete(byte[] key) {
    return new Mutation.Delete(Table.CHUNKS, addPrefix(key));
  }

  Mutation createDeleteRange(byte[] fromKey, byte[] toKey) {
    return new Mutation.DeleteRange(Table.CHUNKS, addPrefix(fromKey), addPrefix(toKey));
  }

  byte @Nullable [] get(KeyValueReader index, byte[] key) {
    return index.get(Table.CHUNKS, addPrefix(key));
  }

  void scan(KeyValueReader index, byte[] fromKey, byte[] toKey, KeyValueReader.RowVisitor visitor) {
    index.scan(
        Table.CHUNKS,
        addPrefix(fromKey),
        addPrefix(toKey),
        (key, value) -> visitor.visitRow(removePrefix(key), value));
  }

  void scanRanges(
      KeyValueReader index, List<KeyBounds> ranges, KeyValueReader.RangeVisitor visitor) {
    index.scanRanges(
        Table.CHUNKS,
        ranges.stream()
            .map(range -> new KeyBounds(addPrefix(range.fromKey()), addPrefix(range.toKey())))
            .toList(),
        (rangeIndex, key, value) -> visitor.visitRow(rangeIndex, removePrefix(key), value));
  }

  byte @Nullable [] findKey(KeyValueStore index, byte[] fromKey, byte[] toKey, int skippedCount) {
    byte[] key = index.findKey(Table.CHUNKS, addPrefix(fromKey), addPrefix(toKey), skippedCount);
    return key == null ? null : removePrefix(key);
  }

  private static byte[] removePrefix(byte[] key) {
    return Arrays.copyOfRange(key, 1, key.length);
  }

  private byte[] addPrefix(byte[] key) {
    byte[] prefixed = new byte[key.length + 1];
    prefixed[0] = id;
    System.arraycopy(key, 0, prefixed, 1, key.length);
    return prefixed;
  }
}
