package io.epochstream.core;

import static io.epochstream.core.Commands.STREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Applies ISO-8859-1 text without validation, as the replay of an earlier release's log does. */
class StoredTextTest {
  private static final String LATIN_1_TYPE = "text/plain; charset=iso-8859-1";

  private final TestReplica replica = new TestReplica();

  @BeforeEach
  void applyEntriesOfAnEarlierRelease() {
    replica.shard.setPrecedesGenerations(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {LATIN_1_TYPE, "text/plain"})
  void latin1StreamAcceptsAsciiAndAClose(String appendType) {
    replica.execute(
        new Command.Create(STREAM, LATIN_1_TYPE, Expiry.NEVER, encodeLatin1("café"), false));
    Command append =
        new Command.PlainAppend(STREAM, appendType, encodeLatin1(" noir"), false, null, null);
    Command close =
        new Command.PlainAppend(STREAM, appendType, RecordBatch.EMPTY, true, null, null);

    assertThat(RecordValidator.validate(append, replica.stream)).isNull();
    assertThat(RecordValidator.validate(close, replica.stream)).isNull();
  }

  @Test
  void runningProducerResendsAndContinues() {
    replica.execute(
        new Command.Create(STREAM, "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false));
    replica.execute(createAppend(0));

    assertThat(RecordValidator.validate(createAppend(0), replica.stream)).isNull();
    assertThat(((Response.Written) replica.execute(createAppend(0))).duplicate()).isTrue();
    assertThat(RecordValidator.validate(createAppend(1), replica.stream)).isNull();
  }

  @Test
  void streamWithoutACharsetAcceptsAscii() {
    replica.shard.setLegacyEntry(true);
    replica.execute(
        new Command.Create(STREAM, "text/plain", Expiry.NEVER, encodeLatin1("café"), false));

    Response refusal =
        RecordValidator.validate(
            new Command.PlainAppend(STREAM, "text/plain", encodeLatin1(" noir"), false, null, null),
            replica.stream);

    assertThat(refusal).isNull();
  }

  @Test
  void onlyARepeatedCreateSkipsValidation() {
    Command create =
        new Command.Create(STREAM, "text/plain", Expiry.NEVER, encodeLatin1("déjà vu"), false);
    assertThat(RecordValidator.validate(create, replica.stream)).isNotNull();
    replica.execute(create);

    assertThat(RecordValidator.validate(create, replica.stream)).isNull();
  }

  private static Command createAppend(long sequence) {
    return new Command.PlainAppend(
        STREAM,
        "text/plain",
        encodeLatin1("déjà vu"),
        false,
        null,
        new PlainProducer("p", 0, sequence));
  }

  private static RecordBatch encodeLatin1(String text) {
    return RecordBatch.of(List.of(text.getBytes(ISO_8859_1)));
  }
}
