package io.epochstream.shard.tier;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The unit in which a record object is read. It belongs to one name, and starts with a version. */
public sealed interface Block permits RecordBlock, StateBlock {
  static Block decode(byte[] encoded) {
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    int version =
        Fields.readFormatVersion(input, "object block", RecordBlock.VERSION, StateBlock.VERSION);
    return version == RecordBlock.VERSION
        ? RecordBlock.readFrom(input)
        : StateBlock.readFrom(input);
  }
}
