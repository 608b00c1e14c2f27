package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonOutputTest {
  @Test
  void encodesUtf8BytesLikeTheirDecodedString() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 2000; iteration++) {
      StringBuilder text = new StringBuilder();
      random.ints(12, 0, 160).forEach(value -> text.appendCodePoint(value < 150 ? value : 0x1F600));
      byte[] bytes = text.toString().getBytes(UTF_8);
      // The range may start or end inside a character.
      int offset = random.nextInt(4);
      int length = random.nextInt(bytes.length - offset + 1);
      byte[] expected =
          new JsonOutput(0).writeString(new String(bytes, offset, length, UTF_8)).toByteArray();

      assertThat(new JsonOutput(0).writeString(bytes, offset, length).removeBytes())
          .isEqualTo(expected)
          .hasSize(JsonOutput.computeStringSize(bytes, offset, length));
    }
  }

  @Test
  void laterWritesDoNotChangeRemovedBytes() {
    JsonOutput output = new JsonOutput(1);
    byte[] removed = output.writeAscii('a').removeBytes();

    output.writeAscii('b');

    assertThat(removed).containsExactly('a');
  }
}
