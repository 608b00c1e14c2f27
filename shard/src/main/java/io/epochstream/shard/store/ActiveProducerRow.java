package io.epochstream.shard.store;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;

/** A producer's row with the name of its stream, so that a listing needs no second read. */
record ActiveProducerRow(String streamName, byte[] producerRow) {
  byte[] encode() {
    return ValueFormat.encodeValue(
        streamName.length() + producerRow.length,
        output -> {
          Fields.writeString(output, streamName);
          Fields.writeBytes(output, producerRow);
        });
  }

  static ActiveProducerRow decode(byte[] value) {
    ByteBuf input = ValueFormat.openValue(value);
    return new ActiveProducerRow(Fields.readString(input), Fields.readBytes(input));
  }
}
