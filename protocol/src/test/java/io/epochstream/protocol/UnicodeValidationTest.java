package io.epochstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnicodeValidationTest {
  @ParameterizedTest
  @ValueSource(strings = {"67ff", "67feefbfbd", "c181", "eda0bd", "e282"})
  void stringFieldWithInvalidUtf8IsMalformed(String hex) {
    ByteBuf field = Unpooled.buffer();
    Fields.writeBytes(field, HexFormat.of().parseHex(hex));
    assertThatThrownBy(() -> Fields.readString(field)).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void stringFieldMayContainReplacementCharacter() {
    ByteBuf field = Unpooled.buffer();
    Fields.writeString(field, "a\uFFFD\uD83E\uDD16");
    assertThat(Fields.readString(field)).isEqualTo("a\uFFFD\uD83E\uDD16");
  }

  @Test
  void textRecordWithUnpairedSurrogateIsRefused() {
    assertThatThrownBy(() -> RecordBatch.ofStrings("a", "b\uD83E"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("index 1");
  }
}
