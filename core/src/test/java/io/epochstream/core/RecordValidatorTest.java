package io.epochstream.core;

import static io.epochstream.core.Commands.JSON;
import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertRefused;
import static io.epochstream.core.Commands.createId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.primitives.Bytes;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordValidatorTest {
  private static final JsonFactory JSON_FACTORY = new JsonFactory();
  private static final List<String> DOCUMENTS =
      List.of(
          "{\"a\": [1, -0.5e+10, true, null], \"é€\": {\"\": \"\\u00e9\\n\\\\\"}}",
          "[[], {}, false]",
          "[\"a string of more than eight bytes\", \"with é€ and \\t after the first word\"]",
          "10.25E-3",
          "\"x\"",
          " 0\r\n");
  private static final byte[] SYNTAX_BYTES = "{}[],:\"\\ \n\t019-+.eEutfn/".getBytes(UTF_8);

  @Property(tries = 300, seed = "3")
  void agreesWithJacksonOnMutatedDocuments(@ForAll long seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 200; i++) {
      List<Byte> mutated =
          new ArrayList<>(Bytes.asList(DOCUMENTS.get(i % DOCUMENTS.size()).getBytes(UTF_8)));
      for (int count = random.nextInt(3); count > 0; count--) {
        int index = random.nextInt(mutated.size());
        switch (random.nextInt(3)) {
          case 0 -> mutated.remove(index);
          case 1 -> mutated.set(index, (byte) random.nextInt(256));
          default ->
              mutated.add(
                  index + random.nextInt(2), SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)]);
        }
      }
      byte[] record = Bytes.toArray(mutated);
      assertThat(isValid(record))
          .as("%s", new String(record, UTF_8))
          .isEqualTo(isValidForJackson(record));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "1,2",
        "1 2",
        "1],[2",
        "{}{}",
        "[1,]",
        "{\"a\":1,}",
        "{a:1}",
        "01",
        "1.",
        "-",
        "NaN",
        "nul",
        "\"\\u12\"",
        "\"a\nb\"",
        "[}",
        "\uFEFF1"
      })
  void rejectsTextThatIsNotOneValue(String text) {
    assertThat(isValid(text.getBytes(UTF_8))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"c0af", "eda080", "f4908080", "e282", "80"})
  void rejectsMalformedUtf8InAString(String hex) {
    assertThat(isValid(HexFormat.of().parseHex("22" + hex + "22"))).isFalse();
  }

  @Test
  void boundsNesting() {
    String deepest = "[".repeat(JsonSyntax.MAX_DEPTH) + "]".repeat(JsonSyntax.MAX_DEPTH);

    assertThat(isValid(deepest.getBytes(UTF_8))).isTrue();
    assertThat(isValid(("[" + deepest + "]").getBytes(UTF_8))).isFalse();
    assertThat(isValid("{\"a\":".repeat(500_000).getBytes(UTF_8))).isFalse();
  }

  @Test
  void checksOnlyRecordsOfJsonStreams() {
    TestReplica replica = new TestReplica();
    RecordBatch records = RecordBatch.ofStrings("1", "{\"a\"}");
    Command append = new Command.Append(createId(1, 1, 1), 0, records);
    Command createText = new Command.Create(STREAM, "text/plain", Expiry.NEVER, records, false);
    assertRefused(
        RecordValidator.validate(
            new Command.Create(STREAM, JSON, Expiry.NEVER, records, false), replica.stream),
        ErrorCode.INVALID_REQUEST);
    replica.openAttempt(createId(1, 1, 1));

    assertThat(RecordValidator.validate(append, replica.stream).detail())
        .startsWith("record 1 ")
        .endsWith("byte 4 of 5");
    assertRefused(
        RecordValidator.validate(
            new Command.PlainAppend(STREAM, "Application/JSON", records, false, null, null),
            replica.stream),
        ErrorCode.INVALID_REQUEST);

    replica.deleteStream();
    assertThat(RecordValidator.validate(createText, replica.stream)).isNull();
    replica.execute(createText);
    assertThat(RecordValidator.validate(append, replica.stream)).isNull();
  }

  /** Surrounds {@code record} with bytes that would change the result if they were read. */
  private static boolean isValid(byte[] record) {
    byte[] padded = Bytes.concat(new byte[] {'['}, record, "1\"]".getBytes(UTF_8));
    return JsonSyntax.findError(padded, 1, 1 + record.length) == JsonSyntax.VALID;
  }

  private static boolean isValidForJackson(byte[] record) {
    try (JsonParser parser =
        JSON_FACTORY.createParser(UTF_8.newDecoder().decode(ByteBuffer.wrap(record)).toString())) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }
}
