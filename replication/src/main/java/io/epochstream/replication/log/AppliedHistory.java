package io.epochstream.replication.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.protocol.Fields;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.epochstream.storage.wal.SnapshotMarker;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of the store with the term, the term jumps and the configuration at each index that a
 * group's stored state may have. A salvage needs them, and a damaged log may have lost them.
 *
 * <p>The row is written before the state machine gets an entry that changes any. A crash retains a
 * prefix of the store's writes, so the row always covers the stored state.
 */
final class AppliedHistory {
  private static final int FORMAT_VERSION = 1;

  private AppliedHistory() {}

  /** {@code markers} has one element per change, by ascending index. None deletes the row. */
  static Mutation createMutation(int groupId, List<SnapshotMarker> markers) {
    if (markers.isEmpty()) {
      return new Mutation.Delete(Table.STATE, createKey(groupId));
    }
    ByteBuf output = Unpooled.buffer().writeByte(FORMAT_VERSION);
    for (SnapshotMarker marker : markers) {
      Fields.writeVarLong(output, marker.index());
      Fields.writeVarLong(output, marker.term());
      Fields.writeBytes(output, marker.metadata());
    }
    return new Mutation.Put(Table.STATE, createKey(groupId), ByteBufUtil.getBytes(output));
  }

  /**
   * Returns the last change at or below {@code appliedIndex}, or null if none is stored. Blocks.
   */
  static @Nullable SnapshotMarker readMarker(KeyValueReader store, int groupId, long appliedIndex) {
    byte[] value = store.get(Table.STATE, createKey(groupId));
    if (value == null) {
      return null;
    }
    ByteBuf input = Unpooled.wrappedBuffer(value);
    Fields.checkFormatVersion(input, "applied history", FORMAT_VERSION);
    SnapshotMarker found = null;
    while (input.isReadable()) {
      SnapshotMarker marker =
          new SnapshotMarker(
              Fields.readVarLong(input), Fields.readVarLong(input), Fields.readBytes(input));
      if (marker.index() <= appliedIndex) {
        found = marker;
      }
    }
    return found;
  }

  /** Sorts before the rows of all shards. */
  private static byte[] createKey(int groupId) {
    return ("#history" + groupId).getBytes(UTF_8);
  }
}
