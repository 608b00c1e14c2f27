package io.epochstream.shard.store;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores the pages of a {@link SnapshotPageReader} in a discarded shard. The shard row is held back
 * until the end, so the applied index stays 0 while rows are missing. Every method blocks.
 */
public final class SnapshotPageWriter {
  private final KeyValueStore store;
  private final ShardRoute route;
  private ShardRow shardRow;

  public SnapshotPageWriter(KeyValueStore store, ShardRow emptyRow) {
    this.store = store;
    route = emptyRow.route();
    shardRow = emptyRow;
  }

  /** Returns the number of rows written. */
  public int writePage(byte[] page) {
    List<Mutation> mutations = new ArrayList<>();
    ByteBuf input = ValueFormat.openValue(page);
    while (input.isReadable()) {
      byte[] key = Fields.readBytes(input);
      byte[] value = Fields.readBytes(input);
      RowKind kind = RowKind.ofKey(key);
      if (!kind.getShardRange(route).containsKey(key)) {
        throw new MalformedDataException(
            "snapshot row with hash " + RowKind.getHash(key) + " is outside " + route);
      }
      if (kind == RowKind.SHARD) {
        shardRow = ShardRow.decode(value);
        if (shardRow.route().endHash() > route.endHash()) {
          throw new MalformedDataException("snapshot of " + shardRow.route() + " exceeds " + route);
        }
      } else {
        mutations.add(new Mutation.Put(kind.table, key, value));
      }
    }
    store.write(mutations);
    return mutations.size();
  }

  /** Makes the installed state durable at {@code appliedIndex}, and returns its shard row. */
  public ShardRow finish(long appliedIndex) {
    ShardRow row =
        new ShardRow(shardRow.route(), shardRow.rangeIndex(), appliedIndex, shardRow.state());
    store.write(List.of(row.toMutation()));
    store.flush();
    return row;
  }
}
