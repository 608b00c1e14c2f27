package io.epochstream.core.tier;

import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.netty.buffer.ByteBuf;

/**
 * Identifies an immutable <em>record object</em>. It holds all that the object's collection needs.
 * See journal/tiering.md.
 *
 * @param origin a hash of the id of the cluster that wrote the object
 * @param shardId the shard that wrote it
 * @param firstHash the lowest hash of its streams
 * @param lastHash the highest hash of its streams
 * @param deadlineMs the shard time after which no log entry adds a first reference to it
 * @param offsetCount the number of offsets in all its extents
 * @param nonce distinguishes the objects of two leaders
 */
public record ObjectId(
    long origin,
    int shardId,
    long firstHash,
    long lastHash,
    long deadlineMs,
    long offsetCount,
    long nonce) {
  void writeTo(ByteBuf output) {
    output.writeInt((int) origin);
    writeVarLong(output, shardId);
    output.writeInt((int) firstHash).writeInt((int) lastHash);
    writeVarLong(output, deadlineMs);
    writeVarLong(output, offsetCount);
    output.writeInt((int) nonce);
  }

  static ObjectId readFrom(ByteBuf input) {
    return new ObjectId(
        input.readUnsignedInt(),
        readVarInt(input),
        input.readUnsignedInt(),
        input.readUnsignedInt(),
        readVarLong(input),
        readVarLong(input),
        input.readUnsignedInt());
  }
}
