package io.epochstream.gateway.http.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.RecordBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordFormatsTest {
  @Test
  void replacesALineBreakAtEveryIndex() {
    for (String lineBreak : List.of("\n", "\r")) {
      for (int index = 0; index < 40; index++) {
        String record =
            "[\"é" + "x".repeat(index) + "\"," + lineBreak + " ".repeat(40 - index) + "1]";
        JsonOutput output = new JsonOutput(0).writeAscii('\n');
        RecordFormats.writeSingleLineArray(output, RecordBatch.ofStrings(record), ContentKind.JSON);
        assertThat(output.toByteArray())
            .asString(UTF_8)
            .isEqualTo("\n[" + record.replace(lineBreak, " ") + "]");
      }
    }
  }
}
