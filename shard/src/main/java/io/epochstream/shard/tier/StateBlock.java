package io.epochstream.shard.tier;

import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.writeList;

import io.epochstream.core.StreamUpdate;
import io.epochstream.core.StreamUpdateCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/** The rows and extents of an archived name's streams, as the updates that bring them back. */
public record StateBlock(List<StreamUpdate.Recall> streams) implements Block {
  /** Shares its number space with {@link RecordBlock#VERSION}. */
  static final int VERSION = 2;

  byte[] encode() {
    ByteBuf output = Unpooled.buffer().writeByte(VERSION);
    writeList(output, streams, StreamUpdateCodec::writeUpdate);
    return ByteBufUtil.getBytes(output);
  }

  static StateBlock readFrom(ByteBuf input) {
    return new StateBlock(
        readList(input, buffer -> (StreamUpdate.Recall) StreamUpdateCodec.readUpdate(buffer)));
  }
}
