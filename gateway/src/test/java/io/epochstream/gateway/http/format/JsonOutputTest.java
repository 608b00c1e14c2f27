package io.epochstream.gateway.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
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
      int offset = text.substring(0, text.offsetByCodePoints(0, 1)).getBytes(UTF_8).length;
      int length = bytes.length - offset;
      byte[] expected =
          new JsonOutput(0).writeString(new String(bytes, offset, length, UTF_8)).toByteArray();

      assertThat(new JsonOutput(0).writeString(bytes, offset, length).removeBytes())
          .isEqualTo(expected)
          .hasSize(JsonOutput.computeStringSize(bytes, offset, length));
    }
  }

  @Test
  void replacingLineBreaksKeepsTheValue() throws IOException {
    Random random = new Random(2);
    int[] alphabet = "a\n\r\u0085\u2028\u2029\u00a8\u0145\u2705\u3028".codePoints().toArray();
    for (int iteration = 0; iteration < 2000; iteration++) {
      StringBuilder text = new StringBuilder("a".repeat(random.nextInt(20)));
      random.ints(12, 0, alphabet.length).forEach(index -> text.appendCodePoint(alphabet[index]));
      JsonOutput output = new JsonOutput(0).writeAscii('\n').writeString(text.toString());

      output.replaceLineBreaks(0);

      String json = new String(output.toByteArray(), UTF_8);
      assertThat(json).doesNotContainPattern("\\R");
      assertThat(new ObjectMapper().readValue(json, String.class)).isEqualTo(text.toString());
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
