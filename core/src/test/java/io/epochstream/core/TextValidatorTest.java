package io.epochstream.core;

import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextValidatorTest {
  private final TestReplica replica = new TestReplica();

  @ParameterizedTest
  @CsvSource({
    "text/plain, 64e96a, false",
    "text/plain, 80808080, false",
    "text/plain, 61ff, false",
    "text/plain, 61e9, true",
    "text/plain; charset=iso-8859-1, e9, false",
    "text/plain; charset=iso-8859-1, c3a9, false",
    "text/plain;CHARSET=\"UTF-16LE\", 6100, false"
  })
  void refusesTextThatAnEventStreamWouldAlter(String contentType, String hex, boolean close) {
    assertRefused(validateCreate(contentType, parseHex(hex), close), ErrorCode.INVALID_REQUEST);
  }

  @ParameterizedTest
  @CsvSource({
    "text/plain; charset=iso-8859-1, 6162",
    "text/plain; charset=us-ascii, c3a9",
    "text/plain; charset=unknown, c3a9",
    "text/plain; charset=utf8, c3a9",
    "application/octet-stream, 64e96a"
  })
  void acceptsRecordsThatEveryReadModePreserves(String contentType, String hex) {
    assertThat(validateCreate(contentType, parseHex(hex), /* close= */ true)).isNull();
  }

  @Test
  void acceptsEverySubstringOfUtf8Bytes() {
    byte[] text = "aé€😀😀€é".getBytes(UTF_8);
    for (int from = 0; from <= text.length; from++) {
      for (int to = from; to <= text.length; to++) {
        RecordBatch records = RecordBatch.of(List.of(Arrays.copyOfRange(text, from, to)));
        assertThat(validateCreate("text/plain", records, /* close= */ false)).isNull();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "text/plain, text/plain; charset=iso-8859-1",
    "text/plain; charset=iso-8859-1, text/plain"
  })
  void appendMustSuitBothCharsets(String streamType, String appendType) {
    replica.execute(new Command.Create(STREAM, streamType, Expiry.NEVER, RecordBatch.EMPTY, false));
    Command append =
        new Command.PlainAppend(STREAM, appendType, parseHex("c3a9"), false, null, null);

    assertRefused(RecordValidator.validate(append, replica.stream), ErrorCode.INVALID_REQUEST);
  }

  private Response validateCreate(String contentType, RecordBatch records, boolean close) {
    return RecordValidator.validate(
        new Command.Create(STREAM, contentType, Expiry.NEVER, records, close), replica.stream);
  }

  private static RecordBatch parseHex(String hex) {
    return RecordBatch.of(List.of(HexFormat.of().parseHex(hex)));
  }
}
