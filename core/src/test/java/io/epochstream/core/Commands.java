package io.epochstream.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Response;
import java.util.stream.LongStream;

/** Builds commands for the one stream that these tests use. */
final class Commands {
  static final String STREAM = "chat/42";
  static final String JSON = ContentKind.DEFAULT_CONTENT_TYPE;
  static final long START_MS = 1_800_000_000_000L;

  private Commands() {}

  static AttemptId createId(long run, long task, long attempt) {
    return new AttemptId(
        STREAM, AttemptId.DEFAULT_PRODUCER, new Epoch(run, task, attempt), "writer");
  }

  static AttemptId withWriter(AttemptId id, String writer) {
    return new AttemptId(STREAM, id.producer(), id.epoch(), writer);
  }

  static AttemptId withProducer(AttemptId id, String producer) {
    return new AttemptId(STREAM, producer, id.epoch(), id.writer());
  }

  static Command.Open createOpen(AttemptId id, long startedAtMs, long... concurrentTasks) {
    return new Command.Open(
        id, startedAtMs, LongStream.of(concurrentTasks).boxed().toList(), 0, JSON, "");
  }

  static ShardSettings createSettings(Limits limits, long retentionAfterCloseMs) {
    ShardSettings defaults = ShardSettings.DEFAULT;
    return new ShardSettings(
        limits,
        defaults.defaultAttemptTimeoutMs(),
        retentionAfterCloseMs,
        defaults.clockSkewMarginMs(),
        defaults.tombstoneGraceMs(),
        defaults.maxFutureStartMs(),
        ShardSettings.DEFAULT.maxClockErrorMs());
  }

  static Response.Refused assertRefused(Response response, ErrorCode expectedCode) {
    assertThat(response)
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).as(refusal.detail()).isEqualTo(expectedCode));
    return (Response.Refused) response;
  }

  static void assertAccepted(Response response) {
    assertThat(response).isNotInstanceOf(Response.Refused.class);
  }
}
