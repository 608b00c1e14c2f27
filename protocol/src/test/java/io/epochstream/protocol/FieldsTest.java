package io.epochstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class FieldsTest {
  @Test
  void varintIsTheSameWithAndWithoutSpareCapacity() {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long value : new long[] {1L << shift, -1L >>> shift, 0x9E3779B97F4A7C15L >>> shift}) {
        ByteBuf exact = Unpooled.wrappedBuffer(new byte[Fields.getVarLongSize(value)]).clear();
        ByteBuf large = Unpooled.buffer(32);

        Fields.writeVarLong(exact, value);
        Fields.writeVarLong(large, value);

        assertThat(large).isEqualTo(exact);
        assertThat(Fields.readVarLong(large)).isEqualTo(value);
      }
    }
  }

  @Test
  void usualStringDoesNotReplaceASimilarOne() {
    for (String value : new String[] {"", "abc", "abcd", "abcde", "abcx", "xbcd", "abé"}) {
      ByteBuf buffer = Unpooled.buffer();
      Fields.writeString(buffer, value);

      assertThat(Fields.readString(buffer, "abcd")).isEqualTo(value);
      assertThat(buffer.isReadable()).isFalse();
    }
  }
}
