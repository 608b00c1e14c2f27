package io.epochstream.shard.store;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/** The version byte that starts each value and snapshot page that this package defines. */
final class ValueFormat {
  private static final byte VERSION = 2;

  private ValueFormat() {}

  static byte[] encodeValue(int expectedBytes, Consumer<ByteBuf> writer) {
    ByteBuf output = startValue(Unpooled.buffer(expectedBytes + 16));
    writer.accept(output);
    byte[] value = ByteBufUtil.getBytes(output);
    output.release();
    return value;
  }

  static ByteBuf startValue(ByteBuf output) {
    return output.writeByte(VERSION);
  }

  /** Checks the version of {@code value} and returns its content. */
  static ByteBuf openValue(byte[] value) {
    ByteBuf input = Unpooled.wrappedBuffer(value);
    Fields.checkFormatVersion(input, "store", VERSION);
    return input;
  }
}
