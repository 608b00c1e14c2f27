package io.epochstream.shard.store;

import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Table;
import java.util.List;

/** A row of the deadline index: the stream needs maintenance at shard time {@code timeMs}. */
public record Deadline(long timeMs, String streamName) {
  /** Returns up to {@code limit} rows from {@code from} on, before {@code endMs}. Blocks. */
  public static List<Deadline> scan(
      KeyValueReader reader, ShardRoute route, Deadline from, long endMs, int limit) {
    return new KeyRange(Table.STATE, from.getKey(route), new Deadline(endMs, "").getKey(route))
        .readRows(reader, limit).stream().map(row -> ofKey(row.key())).toList();
  }

  /** Returns false for a row that a split left behind for a stream of the child. */
  public boolean belongsTo(ShardRoute route) {
    return StreamHash.hashName(streamName) < route.endHash();
  }

  static Deadline ofKey(byte[] key) {
    return new Deadline(RowKind.getNumber(key, 0), RowKind.getName(key, 1));
  }

  byte[] getKey(ShardRoute route) {
    return RowKind.DEADLINE.createNamedKey(streamName, route.startHash(), timeMs);
  }
}
