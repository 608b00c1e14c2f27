package io.epochstream.shard.store;

import io.epochstream.core.RowCodec;
import io.epochstream.core.ShardState;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.ReplicatedStateMachine.PartialCopy;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range and state of a shard after the log entry at {@code appliedIndex}, apart from its
 * streams. A stored row with index 0 means that any other rows in the range are incomplete.
 *
 * @param route the shard's id and range; its node ids are not stored
 * @param rangeIndex the index of the split that set the range, or 0
 */
public record ShardRow(ShardRoute route, long rangeIndex, long appliedIndex, ShardState state) {
  /** The shard id of a range whose rows belong to no replica, and which a start deletes. */
  static final int NO_SHARD_ID = Integer.MAX_VALUE;

  public static ShardRow createInitial(ShardRoute route, long rangeIndex) {
    return new ShardRow(route, rangeIndex, 0, new ShardState());
  }

  /** Reads the row of the shard that starts where {@code route} does, or creates it. Blocks. */
  public static ShardRow recover(KeyValueStore store, ShardRoute route) {
    ShardRow row = read(store, route);
    if (row == null) {
      row = createInitial(route, 0);
      store.write(List.of(row.toMutation()));
    } else {
      row.discardIfIncomplete(store);
    }
    return row;
  }

  /** Reads the rows of all shards in the store, in hash order. Blocks. */
  public static List<ShardRow> readAll(KeyValueReader store) {
    List<ShardRow> rows = new ArrayList<>();
    store.scan(
        Table.STATE,
        RowKind.SHARD.createKey(0),
        RowKind.SHARD.createKey(StreamHash.END),
        (key, value) -> rows.add(decode(value)));
    return rows;
  }

  /**
   * Like {@link #readAll}, and deletes the rows of each incomplete shard that no copy resumes from.
   * Blocks.
   */
  public static List<ShardRow> recoverAll(KeyValueStore store) {
    List<ShardRow> rows = readAll(store);
    rows.forEach(row -> row.discardIfIncomplete(store));
    return rows.stream().filter(row -> row.route().id() != NO_SHARD_ID).toList();
  }

  /**
   * Stores the rows of a split atomically, and schedules the split of the deadline index. Blocks.
   */
  public static void writeSplit(KeyValueStore store, ShardRow parent, ShardRow child) {
    store.write(
        List.of(
            parent.toMutation(),
            child.toMutation(),
            Garbage.ofShard(parent.route, Garbage.Type.FOREIGN_DEADLINES, 0).toMutation(),
            Garbage.ofShard(child.route, Garbage.Type.MISSING_DEADLINES, child.route.startHash())
                .toMutation()));
  }

  /** Replaces the shard's row. Blocks. */
  public void writeTo(KeyValueStore store) {
    store.write(List.of(toMutation()));
  }

  /** Returns the approximate disk usage of the shard's rows. Blocks. */
  public long estimateShardBytes(KeyValueStore store) {
    long bytes = 0;
    for (RowKind kind : RowKind.values()) {
      KeyRange range = kind.getShardRange(route);
      bytes += store.estimateBytes(range.table(), range.fromKey(), range.toKey());
    }
    return bytes;
  }

  private void discardIfIncomplete(KeyValueStore store) {
    if (readPartialCopy(store) != null) {
      deleteStateRows(store);
    } else if (appliedIndex == 0) {
      new ShardDeletion(store, this, /* keepsRange= */ route.id() != NO_SHARD_ID).runToCompletion();
    }
  }

  /** Returns the progress that follows the stored row of an incomplete shard, if any. Blocks. */
  public @Nullable PartialCopy readPartialCopy(KeyValueReader reader) {
    byte[] value =
        appliedIndex > 0
            ? null
            : reader.get(Table.STATE, RowKind.SHARD.createKey(route.startHash()));
    if (value == null) {
      return null;
    }
    ByteBuf input = ValueFormat.openValue(value);
    var unused = readFrom(input);
    return input.isReadable()
        ? new PartialCopy(Fields.readVarInt(input), Fields.readBytes(input))
        : null;
  }

  /** Leaves only this shard's row and its records, as a resumed copy needs. Blocks. */
  public void deleteStateRows(KeyValueStore store) {
    store.write(
        RowKind.listShardRanges(Table.STATE, route).stream()
            .filter(range -> RowKind.ofKey(range.fromKey()) != RowKind.SHARD)
            .map(KeyRange::toDeletion)
            .toList());
  }

  /** Returns the row at the start hash of {@code route}, if any. Blocks. */
  public static @Nullable ShardRow read(KeyValueReader reader, ShardRoute route) {
    byte[] value = reader.get(Table.STATE, RowKind.SHARD.createKey(route.startHash()));
    return value == null ? null : decode(value);
  }

  static ShardRow decode(byte[] value) {
    return readFrom(ValueFormat.openValue(value));
  }

  private static ShardRow readFrom(ByteBuf input) {
    return new ShardRow(
        new ShardRoute(
            Fields.readVarInt(input),
            Fields.readVarLong(input),
            Fields.readVarLong(input),
            List.of()),
        Fields.readVarLong(input),
        Fields.readVarLong(input),
        RowCodec.decodeShard(Fields.readBytes(input)));
  }

  Mutation toMutation() {
    return toMutation(null);
  }

  Mutation toMutation(@Nullable PartialCopy progress) {
    byte[] value =
        ValueFormat.encodeValue(
            128,
            output -> {
              Fields.writeVarLong(output, route.id());
              Fields.writeVarLong(output, route.startHash());
              Fields.writeVarLong(output, route.endHash());
              Fields.writeVarLong(output, rangeIndex);
              Fields.writeVarLong(output, appliedIndex);
              Fields.writeBytes(output, RowCodec.encodeShard(state));
              if (progress != null && progress.position().length > 0) {
                Fields.writeVarLong(output, progress.sourceId());
                Fields.writeBytes(output, progress.position());
              }
            });
    return new Mutation.Put(Table.STATE, RowKind.SHARD.createKey(route.startHash()), value);
  }
}
