package io.epochstream.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstream.testkit.engine.RecordSource;
import io.epochstream.testkit.engine.Sampler;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PayloadsTest {
  @Test
  void detectsEveryBitFlipAndEveryTruncation() {
    byte[] record = Payloads.encodeRecord(0x1234, 1070, "日本語".getBytes(UTF_8));
    assertThat(Payloads.decodeText(record)).isEqualTo("日本語");
    for (int index = 0; index < record.length; index++) {
      assertThat(Payloads.decodeText(Arrays.copyOf(record, index))).isNull();
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = record.clone();
        damaged[index] ^= (byte) (1 << bit);
        assertThat(Payloads.decodeText(damaged)).isNull();
      }
    }
  }

  @Test
  void randomRecordsAreReproducibleJsonOfTheDrawnSize() throws IOException {
    RecordSource source = RecordSource.ofRandomText(Sampler.ofConstant(120), 1);
    ObjectMapper mapper = new ObjectMapper();
    for (int sequence = 0; sequence < 1100; sequence++) {
      byte[] record = source.createRecord(7, sequence);
      assertThat(record).hasSize(120).isEqualTo(source.createRecord(7, sequence));
      assertThat(mapper.readTree(record).get("s").asInt()).isEqualTo(sequence);
      assertThat(source.createText(7, sequence)).isNotEqualTo(source.createText(8, sequence));
    }
  }
}
