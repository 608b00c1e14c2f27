package io.epochstream.server.shard.store;

import io.epochstream.core.RowCodec;
import io.epochstream.core.ShardState;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of a shard after the log entry at {@code appliedIndex}, apart from its streams. */
public record ShardRow(long appliedIndex, ShardState state) {
  public static ShardRow createInitial() {
    return new ShardRow(0, new ShardState());
  }

  /**
   * Reads the row of a starting replica. A stored row with index 0 marks an unfinished snapshot
   * installation, whose rows are deleted. Blocks.
   */
  public static ShardRow recover(KeyValueStore store, ShardRoute route) {
    ShardRow row = read(store, route);
    if (row != null && row.appliedIndex == 0) {
      discardShard(store, route);
    }
    return row == null ? createInitial() : row;
  }

  /** Durably replaces all rows of the shard with the initial shard row. Blocks. */
  public static void discardShard(KeyValueStore store, ShardRoute route) {
    List<Mutation> mutations = new ArrayList<>();
    for (RowKind kind : RowKind.values()) {
      mutations.add(kind.getShardRange(route).toDeletion());
    }
    mutations.add(createInitial().toMutation(route));
    store.write(mutations);
    store.flush();
  }

  static @Nullable ShardRow read(KeyValueReader reader, ShardRoute route) {
    byte[] value = reader.get(Table.STATE, RowKind.SHARD.createKey(route.startHash()));
    return value == null ? null : decode(value);
  }

  static ShardRow decode(byte[] value) {
    ByteBuf input = ValueFormat.openValue(value);
    return new ShardRow(Fields.readVarLong(input), RowCodec.decodeShard(Fields.readBytes(input)));
  }

  Mutation toMutation(ShardRoute route) {
    byte[] value =
        ValueFormat.encodeValue(
            128,
            output -> {
              Fields.writeVarLong(output, appliedIndex);
              Fields.writeBytes(output, RowCodec.encodeShard(state));
            });
    return new Mutation.Put(Table.STATE, RowKind.SHARD.createKey(route.startHash()), value);
  }
}
