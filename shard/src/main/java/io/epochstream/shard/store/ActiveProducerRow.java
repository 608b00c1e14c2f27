package io.epochstream.shard.store;

import io.epochstream.core.ScratchBuffer;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/** A producer's row with the name of its stream, so that a listing needs no second read. */
record ActiveProducerRow(String streamName, byte[] producerRow) {
  byte[] encode() {
    ByteBuf output = ValueFormat.startValue(ScratchBuffer.acquire());
    Fields.writeString(output, streamName);
    Fields.writeBytes(output, producerRow);
    return ByteBufUtil.getBytes(output);
  }

  static ActiveProducerRow decode(byte[] value) {
    ByteBuf input = ValueFormat.openValue(value);
    return new ActiveProducerRow(Fields.readString(input), Fields.readBytes(input));
  }
}
