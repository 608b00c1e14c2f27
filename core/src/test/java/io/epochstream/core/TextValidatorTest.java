package io.epochstream.core;

import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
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
    "text/plain, a961, false",
    "text/plain, 61e080, false",
    "text/plain, 61e9 61, false",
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
        assertThat(
                TextValidator.of("text/plain")
                    .validateRecords(Utf8Suffix.UNKNOWN, records, /* endsStream= */ false))
            .isNull();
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

  @ParameterizedTest
  @CsvSource({
    "61e9, 20, false",
    "61e9, '', true",
    "61, a9, false",
    "c3, a9a9, false",
    "e0, 80, false",
    "f09f 98, 61, false"
  })
  void refusesAPlainAppendThatDoesNotContinueTheText(String storedHex, String hex, boolean close) {
    replica.execute(
        new Command.Create(STREAM, "text/plain", Expiry.NEVER, parseHex(storedHex), false));
    Command append =
        new Command.PlainAppend(STREAM, "text/plain", parseHex(hex), close, null, null);
    StreamState reloaded = RowCodec.decodeStream(STREAM, RowCodec.encodeStream(replica.stream));

    assertRefused(RecordValidator.validate(append, replica.stream), ErrorCode.INVALID_REQUEST);
    assertRefused(RecordValidator.validate(append, reloaded), ErrorCode.INVALID_REQUEST);
    assertThat(replica.execute(append)).as("a logged append").isInstanceOf(Response.Written.class);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "5, true", "1, false", "3, false"})
  void acceptsSplitCharactersAndTheirResends(int recordBytes, boolean hasProducer) {
    replica.execute(
        new Command.Create(STREAM, "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false));
    byte[] text = "aé€😀😀€é".getBytes(UTF_8);
    for (int from = 0; from < text.length; from += recordBytes) {
      int to = Math.min(text.length, from + recordBytes);
      RecordBatch records = RecordBatch.of(List.of(Arrays.copyOfRange(text, from, to)));
      Command append =
          new Command.PlainAppend(
              STREAM,
              "text/plain",
              records,
              to == text.length,
              hasProducer ? null : "%02d".formatted(from),
              hasProducer ? new PlainProducer("p", 0, from / recordBytes) : null);
      assertThat(RecordValidator.validate(append, replica.stream)).isNull();
      assertThat(replica.execute(append)).isInstanceOf(Response.Written.class);
      assertThat(RecordValidator.validate(append, replica.stream)).as("the resend").isNull();
    }
  }

  @Test
  void agreesWithAUtf8DecoderOnRandomRecords() {
    byte[][] fragments =
        Stream.of(
                "61",
                "616263",
                "c3a9",
                "e282ac",
                "f09f9880",
                "c3",
                "80",
                "bf",
                "e0",
                "ed",
                "f0",
                "f4")
            .map(HexFormat.of()::parseHex)
            .toArray(byte[][]::new);
    Random random = new Random(1);
    for (int run = 0; run < 100_000; run++) {
      byte[] text =
          Bytes.concat(
              random
                  .ints(random.nextInt(8))
                  .mapToObj(
                      value ->
                          fragments[Math.floorMod(value, value % 3 == 0 ? fragments.length : 5)])
                  .toArray(byte[][]::new));
      int splitIndex = random.nextInt(text.length + 1);
      RecordBatch records =
          RecordBatch.of(
              List.of(
                  Arrays.copyOf(text, splitIndex),
                  Arrays.copyOfRange(text, splitIndex, text.length)));

      assertThat(validateCreate("text/plain", records, /* close= */ true) == null)
          .as("%s split at %d", HexFormat.of().formatHex(text), splitIndex)
          .isEqualTo(Utf8.isWellFormed(text));
    }
  }

  private Response validateCreate(String contentType, RecordBatch records, boolean close) {
    return RecordValidator.validate(
        new Command.Create(STREAM, contentType, Expiry.NEVER, records, close), replica.stream);
  }

  private static RecordBatch parseHex(String hex) {
    return RecordBatch.of(
        Arrays.stream(hex.split(" "))
            .filter(record -> !record.isEmpty())
            .map(HexFormat.of()::parseHex)
            .toList());
  }
}
