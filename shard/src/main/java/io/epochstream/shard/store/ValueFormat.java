package io.epochstream.shard.store;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/** The version byte that starts each value and snapshot page that this package defines. */
final class ValueFormat {
  /** Commit rows have their own version. */
  static final int COMMIT_ROW_VERSION = 3;

  private static final byte VERSION = 2;

  /** The whole value of a commit row or a chunk whose records a salvage could not restore. */
  private static final byte LOST_ROW = 0;

  private ValueFormat() {}

  static byte[] encodeLostRow() {
    return new byte[] {LOST_ROW};
  }

  static boolean isLostRow(byte[] value) {
    return value.length == 1 && value[0] == LOST_ROW;
  }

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

  static int readCommitRowVersion(ByteBuf input) {
    return Fields.readFormatVersion(input, "commit row", VERSION, COMMIT_ROW_VERSION);
  }

  /** Checks the version of {@code value} and returns its content. */
  static ByteBuf openValue(byte[] value) {
    return openValue(Unpooled.wrappedBuffer(value));
  }

  static ByteBuf openValue(ByteBuf input) {
    Fields.checkFormatVersion(input, "store", VERSION);
    return input;
  }
}
