package io.epochstream.core;

import static io.epochstream.core.Commands.JSON;
import static io.epochstream.core.Commands.START_MS;
import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertAccepted;
import static io.epochstream.core.Commands.assertRefused;
import static io.epochstream.core.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlainWritesTest {
  private static final String TEXT = "text/plain";
  private static final RecordBatch RECORD = RecordBatch.ofStrings("x");
  private static final Command EMPTY_CLOSE =
      new Command.PlainAppend(STREAM, "", RecordBatch.EMPTY, true, null, null);

  private final TestReplica replica = new TestReplica();

  @BeforeEach
  void createTextStream() {
    assertWritten(createStream(TEXT, Expiry.NEVER, false), false);
  }

  @Test
  void createIsIdempotentOnlyWithTheSameConfiguration() {
    assertWritten(createStream("TEXT/PLAIN; charset=utf-8", Expiry.NEVER, false), true);
    assertRefused(createStream(JSON, Expiry.NEVER, false), ErrorCode.STREAM_CONFLICT);
    assertRefused(
        createStream(TEXT, new Expiry(1000, Expiry.UNSET), false), ErrorCode.STREAM_CONFLICT);
    assertRefused(createStream(TEXT, Expiry.NEVER, true), ErrorCode.STREAM_CONFLICT);
    assertThat(replica.committed).hasSize(1);
  }

  @Test
  void deletedNameCanBeCreatedAtOnceAndClosed() {
    replica.deleteStream();

    StreamInfo info = assertWritten(createStream(TEXT, Expiry.NEVER, true), false).stream();

    assertThat(info)
        .isEqualTo(new StreamInfo(STREAM, 2, TEXT, 0, 1, true, "closed", Expiry.NEVER, "", 0, 0));
    assertWritten(createStream(TEXT, Expiry.NEVER, true), true);
  }

  @Test
  void createIsFencedByTheTombstoneAndAfterItsPurge() {
    Command.Create create = new Command.Create(STREAM, 1, TEXT, Expiry.NEVER, RECORD, false);
    Response expected = new Response.NotCreated(2);
    replica.deleteStream();
    replica.restart();
    assertThat(replica.execute(create)).isEqualTo(expected);

    replica.advanceTime(2 * ShardSettings.DEFAULT.tombstoneGraceMs());
    replica.restart();
    assertThat(RowCodec.encodeStream(replica.stream)).isNull();
    assertThat(replica.execute(create)).isEqualTo(expected);
    assertThat(replica.execute(create.withIncarnation(3))).isEqualTo(expected);
    assertWritten(replica.execute(create.withIncarnation(2)), false);
  }

  @Test
  void producerSequencesAreDeduplicatedAndEpochsFence() {
    assertThat(
            assertRefused(appendAsProducer(3, 1, false), ErrorCode.SEQUENCE_GAP)
                .producer()
                .sequence())
        .isEqualTo(-1);
    assertWritten(appendAsProducer(3, 0, false), false);
    assertWritten(appendAsProducer(3, 1, false), false);
    replica.restart();

    assertThat(assertWritten(appendAsProducer(3, 0, false), true).producer())
        .isEqualTo(new PlainProducer("p", 3, 1));
    assertRefused(appendAsProducer(3, 3, false), ErrorCode.SEQUENCE_GAP);
    assertRefused(appendAsProducer(4, 1, false), ErrorCode.INVALID_REQUEST);
    assertWritten(appendAsProducer(4, 0, false), false);
    assertThat(assertRefused(appendAsProducer(3, 2, false), ErrorCode.FENCED).producer().epoch())
        .isEqualTo(4);
    assertThat(replica.committed).hasSize(4);
  }

  @Test
  void streamSequenceMustRiseInUtf8ByteOrder() {
    assertAccepted(appendRecord(TEXT, "2"));
    assertRefused(appendRecord(TEXT, "2"), ErrorCode.STREAM_CONFLICT);
    assertRefused(appendRecord(TEXT, "10"), ErrorCode.STREAM_CONFLICT);
    assertAccepted(appendRecord(TEXT, Character.toString(0xFF21)));
    assertAccepted(appendRecord(TEXT, Character.toString(0x10000)));
  }

  @Test
  void closedStreamAcceptsOnlyARepeatOfItsClose() {
    assertWritten(appendAsProducer(0, 0, true), false);
    replica.restart();

    assertWritten(appendAsProducer(0, 0, true), true);
    assertWritten(replica.execute(EMPTY_CLOSE), true);
    assertRefused(appendAsProducer(0, 1, true), ErrorCode.STREAM_CLOSED);
    assertThat(
            assertRefused(appendRecord(JSON, null), ErrorCode.STREAM_CLOSED).stream().nextOffset())
        .isEqualTo(2);
  }

  @Test
  void contentTypeMustMatch() {
    assertRefused(appendRecord(JSON, null), ErrorCode.STREAM_CONFLICT);
    assertRefused(replica.openAttempt(createId(1, 1, 1)), ErrorCode.STREAM_CONFLICT);
  }

  @Test
  void streamWrittenByAttemptsRefusesPlainRecordsButCanBeClosed() {
    assertAccepted(
        replica.execute(new Command.Open(createId(1, 1, 1), START_MS, List.of(), 0, TEXT, "")));

    assertRefused(appendRecord(TEXT, null), ErrorCode.STREAM_CONFLICT);
    assertThat(assertWritten(replica.execute(EMPTY_CLOSE), false).stream().hasEnded()).isTrue();
  }

  private Response createStream(String contentType, Expiry expiry, boolean close) {
    return replica.execute(new Command.Create(STREAM, contentType, expiry, RECORD, close));
  }

  private Response appendRecord(String contentType, String streamSequence) {
    return replica.execute(
        new Command.PlainAppend(STREAM, contentType, RECORD, false, streamSequence, null));
  }

  private Response appendAsProducer(long epoch, long sequence, boolean close) {
    return replica.execute(
        new Command.PlainAppend(
            STREAM,
            TEXT,
            RECORD,
            close,
            epoch + "-" + sequence,
            new PlainProducer("p", epoch, sequence)));
  }

  private static Response.Written assertWritten(Response response, boolean expectedDuplicate) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Response.Written.class,
            written -> assertThat(written.duplicate()).isEqualTo(expectedDuplicate));
    return (Response.Written) response;
  }
}
