package io.epochstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ArrayCursorTest {
  @Test
  void hasTheEncodingsOfFieldsAtEachVarintSize() {
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long value : new long[] {(1L << bit) - 1, 1L << bit, -(1L << bit)}) {
        ByteBuf expected = Unpooled.buffer();
        Fields.writeVarLong(expected, value);
        expected.writeInt((int) value).writeLong(value);
        Fields.writeZigZag(expected, value);
        Fields.writeBytes(expected, new byte[] {1, 2});
        ArrayCursor output = new ArrayCursor(new byte[expected.readableBytes()], 0);

        output.writeVarLong(value);
        output.writeInt((int) value);
        output.writeLong(value);
        output.writeZigZag(value);
        output.writeBytes(new byte[] {1, 2});

        assertThat(output.getArray()).isEqualTo(ByteBufUtil.getBytes(expected));
        ArrayCursor input = new ArrayCursor(output.getArray(), 0);
        assertThat(input.readVarLong()).isEqualTo(value);
        assertThat(input.readInt()).isEqualTo((int) value);
        assertThat(input.readUnsignedShort()).isEqualTo(value >>> 48);
      }
    }
  }

  @Test
  void refusesATruncatedOrOverlongVarint() {
    byte[] bytes = new byte[ArrayCursor.MAX_VAR_LONG_BYTES + 1];
    Arrays.fill(bytes, (byte) 0x80);

    assertThatThrownBy(new ArrayCursor(bytes, 0)::readVarLong)
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(new ArrayCursor(bytes, 2)::readVarLong)
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
