package io.epochstream.shard.state;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.ShardRoute;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * A log entry that gives the hashes from {@code splitHash} on to a new shard.
 *
 * @param inheritsTerm true only for an entry of release 0.3.0. Any other child starts in term 1
 */
public record SplitEntry(int childShardId, long splitHash, boolean inheritsTerm) {
  /** The first byte. It shares its number space with the version of a {@link ShardEntry}. */
  private static final byte VERSION = 3;

  private static final byte VERSION_WITHOUT_INHERITED_TERM = 2;

  /** Returns null if {@code encoded} is another kind of entry. */
  public static @Nullable SplitEntry decode(byte[] encoded) {
    if (encoded.length == 0
        || (encoded[0] != VERSION && encoded[0] != VERSION_WITHOUT_INHERITED_TERM)) {
      return null;
    }
    ByteBuf input = Unpooled.wrappedBuffer(encoded).skipBytes(1);
    return new SplitEntry(
        Fields.readVarInt(input), Fields.readVarLong(input), encoded[0] == VERSION);
  }

  public byte[] encode() {
    ByteBuf output =
        Unpooled.buffer().writeByte(inheritsTerm ? VERSION : VERSION_WITHOUT_INHERITED_TERM);
    Fields.writeVarLong(output, childShardId);
    Fields.writeVarLong(output, splitHash);
    return ByteBufUtil.getBytes(output);
  }

  public ShardRoute getParentRoute(ShardRoute route) {
    return new ShardRoute(route.id(), route.startHash(), splitHash, route.replicaNodeIds());
  }

  public ShardRoute getChildRoute(ShardRoute route) {
    return new ShardRoute(childShardId, splitHash, route.endHash(), route.replicaNodeIds());
  }
}
