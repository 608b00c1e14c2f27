package io.epochstream.core;

import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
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
import org.junit.jupiter.params.provider.ValueSource;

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
    "text/plain, 61c3, false",
    "text/plain, c3 a9, true",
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
          .isEqualTo(records.toList().stream().allMatch(TextValidatorTest::survivesDecoding));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"61e9", "a9", "e0", "f09f 9880", "ff"})
  void onlyAStreamOfAnEarlierReleaseAcceptsPartialCharacters(String hex) {
    Command create =
        new Command.Create(STREAM, "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false);
    Command append = new Command.PlainAppend(STREAM, "text/plain", parseHex(hex), true, null, null);
    TestReplica upgraded = new TestReplica();
    upgraded.shard.setPrecedesGenerations(true);
    upgraded.execute(create);
    replica.execute(create);

    for (StreamState stream : List.of(replica.stream, reloadStream(replica))) {
      assertRefused(RecordValidator.validate(append, stream), ErrorCode.INVALID_REQUEST);
    }
    for (StreamState stream : List.of(upgraded.stream, reloadStream(upgraded))) {
      assertThat(RecordValidator.validate(append, stream)).isNull();
    }
  }

  private static StreamState reloadStream(TestReplica source) {
    return RowCodec.decodeStream(STREAM, RowCodec.encodeStream(source.stream));
  }

  private static boolean survivesDecoding(byte[] record) {
    return Arrays.equals(new String(record, UTF_8).getBytes(UTF_8), record);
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
