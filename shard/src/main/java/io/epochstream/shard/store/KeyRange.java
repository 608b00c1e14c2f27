package io.epochstream.shard.store;

import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.List;

/** The keys in {@code [fromKey, toKey)} of one table. */
record KeyRange(Table table, byte[] fromKey, byte[] toKey) {
  KeyRange startAt(byte[] key) {
    return new KeyRange(table, key, toKey);
  }

  KeyRange startAfter(byte[] key) {
    return startAt(KeyBounds.getSuccessor(key));
  }

  boolean containsKey(byte[] key) {
    return toBounds().containsKey(key);
  }

  void scan(KeyValueReader reader, KeyValueReader.RowVisitor visitor) {
    reader.scan(table, fromKey, toKey, visitor);
  }

  /** Returns the first {@code limit} rows. */
  List<Row> readRows(KeyValueReader reader, int limit) {
    List<Row> rows = new ArrayList<>();
    scan(reader, (key, value) -> rows.add(new Row(key, value)) && rows.size() < limit);
    return rows;
  }

  KeyBounds toBounds() {
    return new KeyBounds(fromKey, toKey);
  }

  Mutation toDeletion() {
    return new Mutation.DeleteRange(table, fromKey, toKey);
  }

  record Row(byte[] key, byte[] value) {}
}
