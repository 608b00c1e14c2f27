package io.epochstream.bench.backend.epochstream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BodyLineDecoderTest {
  private final List<String> lines = new ArrayList<>();

  @Test
  void linesAreIndependentOfChunkAndReadBoundaries() throws IOException {
    String body = "3\r\nab\n\r\nA;name=1\r\n\ncdefghijk\r\n4\r\nl\nmn\r\n0\r\n\r\n";
    for (int bufferBytes = 1; bufferBytes <= body.length(); bufferBytes++) {
      lines.clear();
      decodeChunks(body, bufferBytes);
      assertThat(lines).containsExactly("ab", "", "cdefghijkl");
    }
  }

  @Test
  void chunkLongerThanItsSizeIsAnError() {
    assertThatThrownBy(() -> decodeChunks("1\r\nxy\r\n", 64)).hasMessageContaining("chunk size");
  }

  private void decodeChunks(String body, int bufferBytes) throws IOException {
    new BodyLineDecoder(
            true,
            new byte[bufferBytes],
            (bytes, start, end) -> lines.add(new String(bytes, start, end - start, UTF_8)))
        .decodeBytes(Unpooled.copiedBuffer(body, UTF_8));
  }
}
