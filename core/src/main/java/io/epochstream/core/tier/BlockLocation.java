package io.epochstream.core.tier;

import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.netty.buffer.ByteBuf;

/** The bytes {@code [position, position + storedBytes)} of an object, which one request reads. */
public record BlockLocation(ObjectId object, int position, int storedBytes, int decodedBytes) {
  void writeTo(ByteBuf output) {
    object.writeTo(output);
    writeVarLong(output, position);
    writeVarLong(output, storedBytes);
    writeVarLong(output, decodedBytes);
  }

  static BlockLocation readFrom(ByteBuf input) {
    return new BlockLocation(
        ObjectId.readFrom(input), readVarInt(input), readVarInt(input), readVarInt(input));
  }
}
