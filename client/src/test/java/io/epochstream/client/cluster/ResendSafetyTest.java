package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.APPEND;
import static io.epochstream.client.cluster.TestMessages.COMMIT;
import static io.epochstream.client.cluster.TestMessages.OPEN;
import static io.epochstream.client.cluster.TestMessages.STREAM;
import static io.epochstream.client.cluster.TestMessages.createRefusal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A resend must neither change the order of commands, nor hide an earlier copy's effect. */
class ResendSafetyTest {
  private static final Command PREPARE =
      new Command.Prepare(OPEN.attempt(), /* recordCount= */ 1, /* close= */ true);
  private static final long INCARNATION = 7;
  private static final String LARGE_RECORD = "a".repeat(1 << 20);
  private static final StreamInfo INFO =
      new StreamInfo(STREAM, INCARNATION, "text/plain", 0, 0, false, null, Expiry.NEVER, "", 0, 0);
  private static final Response WRITTEN = new Response.Written(INFO, false, null);
  private static final Response DUPLICATE = new Response.Written(INFO, true, null);
  private static final Command CLOSE = new Command.Close(STREAM, INCARNATION, "");
  private static final Command DELETE = new Command.Delete(STREAM, INCARNATION);
  private static final Command TRIM = new Command.Trim(STREAM, INCARNATION, 1);
  private static final IncarnationCommand CREATE =
      new Command.Create(
          STREAM, INCARNATION, "text/plain", Expiry.NEVER, RecordBatch.ofStrings("a"), false);

  private final ScriptedShard shard =
      new ScriptedShard(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(1)));

  private static IncarnationCommand createAppend(String record, @Nullable PlainProducer producer) {
    return new Command.PlainAppend(
        STREAM, INCARNATION, "text/plain", RecordBatch.ofStrings(record), false, null, producer);
  }

  private static IncarnationCommand createAppend(String producer, long epoch, long sequence) {
    return createAppend("a", new PlainProducer(producer, epoch, sequence));
  }

  static Stream<IncarnationCommand> listLargeWrites() {
    RecordBatch records = RecordBatch.ofStrings("a".repeat(100_000));
    return Stream.of(
        new Command.PlainAppend(STREAM, "text/plain", records, false, null, null),
        new Command.Create(STREAM, "text/plain", Expiry.NEVER, records, false));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listLargeWrites")
  void firstWriteUploadsItsRecordsOnce(IncarnationCommand command) {
    shard.sendRequests(command);
    ScriptedNode leader = shard.getLeader();
    assertThat(WireProtocol.getPayloadBytes(leader.getUnansweredRequests().get(0))).isLessThan(100);

    leader.sendResponses(
        command instanceof Command.Create
            ? new Response.NotCreated(INCARNATION)
            : new Response.Refused(ErrorCode.STREAM_REPLACED, "", List.of(), INFO, null));

    assertThat(leader.getUnansweredRequests())
        .containsExactly(command.withIncarnation(INCARNATION));
  }

  static Stream<Arguments> listPairsWithoutAnOrderOfTheirOwn() {
    return Stream.of(
        arguments(createAppend("a", null), createAppend("b", null)),
        arguments(createAppend("p", 0, 0), createAppend("b", null)),
        arguments(createAppend("p", 0, 0), createAppend("q", 0, 1)),
        arguments(createAppend("p", 0, 0), createAppend("p", 1, 0)),
        arguments(createAppend("p", 0, 0), CLOSE),
        arguments(CREATE, createAppend("a", null)),
        arguments(APPEND, CLOSE),
        arguments(COMMIT, DELETE),
        arguments(COMMIT, TRIM),
        arguments(DELETE, COMMIT));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listPairsWithoutAnOrderOfTheirOwn")
  void commandIsPipelinedAndDoesNotOvertakeItsPredecessor(Command first, Command second) {
    shard.sendRequests(first, second);
    ScriptedNode leader = shard.getLeader();
    assertThat(leader.getUnansweredRequests()).containsExactly(first, second);

    leader.sendResponses(createRefusal(ErrorCode.OVERLOADED));
    assertThat(leader.getUnansweredRequests()).isEmpty();
    shard.awaitBackoff();
    assertThat(leader.getUnansweredRequests()).startsWith(first);

    leader.sendResponses(WRITTEN);
    assertThat(leader.getUnansweredRequests()).containsExactly(second);
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listPairsWithoutAnOrderOfTheirOwn")
  void unansweredCommandFailsOnlyAfterItsDeadline(Command first, Command unusedSecond) {
    shard.sendRequests(first);
    long deadlineMs = shard.getLeader().getOldestOptions().deadlineMs();

    shard.runMillis(999);
    assertThat(shard.results).isEmpty();
    shard.runMillis(100);

    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
    if (first instanceof Command.Append) {
      assertThat(deadlineMs).isEqualTo(RequestOptions.NO_TIME);
    } else {
      assertThat(deadlineMs).isBetween(990L, 1000L);
    }
  }

  /** A prompt result needs a leader that can revoke the copy on the lost connection. */
  @Test
  void appendOnALostConnectionFailsBeforeItsDeadline() throws Exception {
    shard.sendRequests(createAppend("a", null));
    shard.getLeader().close();
    shard.runMillis(900);

    KnownIssues.expectFailure(
        "A lost connection fails a plain append or a delete only after up to 6 s",
        "not to be empty",
        () -> assertThat(shard.results).isNotEmpty());
  }

  @Test
  void commandWaitsForTheDeadlineOfAnAbandonedOne() {
    shard.sendRequests(createAppend("a", null));
    shard.getLeader().close();
    shard.runMillis(500);
    shard.sendRequests(CLOSE);

    shard.runMillis(450);
    assertThat(shard.getLeader().getUnansweredRequests()).isEmpty();
    shard.runMillis(100);

    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(CLOSE);
  }

  @Test
  void expiredTransmissionIsResentWithoutAnUnknownResult() {
    shard.sendRequests(createAppend("a", null));

    shard.getLeader().sendResponses(WireProtocol.TRANSMISSION_EXPIRED);
    shard.awaitBackoff();
    shard.getLeader().sendResponses(WRITTEN);

    assertThat(shard.results).containsExactly(WRITTEN);
  }

  /** A leader also refuses a transmission at once if its term has ended. */
  @ParameterizedTest
  @CsvSource({"0, 3000", "2000, 6000"})
  void onlyASlowTransmissionDoublesTheValidity(long delayMs, long expectedValidityMs) {
    ScriptedShard slowShard =
        new ScriptedShard(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofMinutes(1)));
    slowShard.sendRequests(createAppend("a", null));
    slowShard.runMillis(delayMs);

    slowShard.getLeader().sendResponses(WireProtocol.TRANSMISSION_EXPIRED);
    slowShard.awaitBackoff();

    assertThat(slowShard.getLeader().getOldestOptions().deadlineMs() - delayMs)
        .isBetween(expectedValidityMs - 100, expectedValidityMs + 1000);
  }

  @Test
  void gapIsDefiniteAtOnceAfterAnElection() {
    shard.sendRequests(createAppend("p", 0, 1));
    shard.electLeader(2);

    shard.getLeader().sendResponses(createRefusal(ErrorCode.SEQUENCE_GAP));

    assertThat(shard.results).containsExactly(createRefusal(ErrorCode.SEQUENCE_GAP));
  }

  @Test
  void gapIsNotReportedWhileAnEarlierCopyIsValid() {
    shard.sendRequests(createAppend("p", 0, 1));
    shard.getLeader().close();
    shard.runMillis(200);

    shard.getLeader().sendResponses(createRefusal(ErrorCode.SEQUENCE_GAP));
    shard.awaitBackoff();
    shard.getLeader().sendResponses(WRITTEN);

    assertThat(shard.results).containsExactly(WRITTEN);
  }

  /** A traversal of the queue for each abandoned append would block the loop for minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void timeoutsOfManyPipelinedAppendsDoNotHangTheClient() {
    int appendCount = 200_000;
    for (int sequence = 0; sequence < appendCount; sequence++) {
      shard.sendRequests(createAppend("p", 0, sequence));
    }
    shard.sendRequests(CLOSE);
    shard.runMillis(1300);

    assertThat(shard.results).hasSize(appendCount + 1);
  }

  @Test
  void consecutiveAppendsOfOneProducerArePipelined() {
    shard.sendRequests(createAppend("p", 3, 0), createAppend("p", 3, 1), createAppend("p", 3, 2));
    assertThat(shard.getLeader().getUnansweredRequests()).hasSize(3);
  }

  @Test
  void ttlRenewalDoesNotWaitForAppends() {
    Command renewal = new Command.RenewTtl(STREAM);
    Command largeAppend = createAppend(LARGE_RECORD, null);
    shard.sendRequests(largeAppend, createAppend("b", null), renewal);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(largeAppend, renewal);
  }

  @Test
  void waitingCommandsDoNotTimeOutWhileTheirPredecessorsSucceed() {
    for (int index = 0; index < 5; index++) {
      shard.sendRequests(createAppend(LARGE_RECORD + index, null));
    }
    for (int index = 0; index < 5; index++) {
      shard.runMillis(600);
      shard.getLeader().sendResponses(WRITTEN);
    }
    assertThat(shard.results).hasSize(5).containsOnly(WRITTEN);
  }

  @Test
  void waitingCommandsTimeOutWithTheirPredecessor() {
    shard.sendRequests(createAppend("a", null), createAppend("b", null), createAppend("c", null));
    shard.runMillis(1000);
    assertThat(shard.results).hasSize(3).allMatch(Response.Refused.class::isInstance);
  }

  static Stream<Arguments> listRefusalsThatMayFollowAnEffect() {
    return Stream.of(
        arguments(createAppend("p", 0, 0), ErrorCode.STREAM_CLOSED),
        arguments(createAppend("p", 0, 0), ErrorCode.FENCED),
        arguments(createAppend("p", 0, 0), ErrorCode.STREAM_REPLACED),
        arguments(createAppend("p", 0, 0), ErrorCode.STREAM_NOT_FOUND),
        arguments(CREATE, ErrorCode.STREAM_CONFLICT),
        arguments(CLOSE, ErrorCode.STREAM_NOT_FOUND),
        arguments(TRIM, ErrorCode.STREAM_REPLACED),
        arguments(DELETE, ErrorCode.STREAM_NOT_FOUND),
        arguments(COMMIT, ErrorCode.STREAM_NOT_FOUND),
        arguments(COMMIT, ErrorCode.NOT_OPEN),
        arguments(COMMIT, ErrorCode.FORBIDDEN));
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource("listRefusalsThatMayFollowAnEffect")
  void refusalIsDefiniteOnlyWithoutAnUnansweredCopy(Command command, ErrorCode code) {
    shard.sendRequests(command);
    shard.getLeader().sendResponses(createRefusal(code));
    shard.sendRequests(command);
    shard.electLeader(2);
    shard.getLeader().sendResponses(createRefusal(code));
    // Only a plain command names its term, so the copy of a commit is valid until its deadline.
    shard.runMillis(command instanceof Command.Commit ? 1100 : 0);
    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(code, ErrorCode.UNAVAILABLE);
  }

  @Test
  void refusalThatDescribesTheAttemptStaysDefinite() {
    AttemptId otherAttempt =
        new AttemptId(STREAM, "other", OPEN.attempt().epoch(), OPEN.attempt().writer());
    shard.sendRequests(APPEND, PREPARE, new Command.Commit(otherAttempt));
    shard.electLeader(2);
    Response fenced = createRefusal(ErrorCode.FENCED);
    shard.getLeader().sendResponses(fenced, fenced, createRefusal(ErrorCode.OUTCOME_CONFLICT));
    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.FENCED, ErrorCode.FENCED, ErrorCode.OUTCOME_CONFLICT);
  }

  /** The first leader applied all four commands, so the next one refuses the resent writes. */
  @ParameterizedTest
  @EnumSource(names = {"FENCED", "STREAM_CLOSED"})
  void resentWritesOfACommittedAttemptGetNoDefiniteRefusal(ErrorCode code) {
    shard.sendRequests(OPEN, APPEND, PREPARE, COMMIT);
    shard.electLeader(2);
    Response refusal = createRefusal(code);
    Response committed = new Response.Committed(/* offset= */ 0, /* recordCount= */ 1);
    shard.getLeader().sendResponses(refusal, refusal, refusal, committed);
    assertThat(shard.results).hasSize(4).endsWith(committed);
    assertThat(shard.results.subList(0, 3))
        .map(TestMessages::getErrorCode)
        .containsOnly(ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"false, FENCED", "true, UNAVAILABLE"})
  void pipelinedCommitOfAFencedAttemptGetsADefiniteRefusal(
      boolean isResent, ErrorCode expectedAppendCode) {
    shard.sendRequests(APPEND, COMMIT);
    if (isResent) {
      shard.electLeader(2);
    }
    shard
        .getLeader()
        .sendResponses(createRefusal(ErrorCode.FENCED), createRefusal(ErrorCode.OUTCOME_CONFLICT));
    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(expectedAppendCode, ErrorCode.OUTCOME_CONFLICT);
  }

  @Test
  void resentCreateDoesNotReportThatStreamExisted() {
    shard.sendRequests(CREATE);
    shard.electLeader(2);
    shard.getLeader().sendResponses(DUPLICATE);
    assertThat(shard.results)
        .singleElement()
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @ParameterizedTest
  @CsvSource({"7, 1", "8, 0"})
  void resentCreateWaitsOnlyForACopyThatCanStillCreateTheStream(
      long incarnation, int expectedResultCount) {
    shard.sendRequests(CREATE.withIncarnation(incarnation));
    shard.getLeader().close();
    shard.runMillis(200);

    shard.getLeader().sendResponses(DUPLICATE);

    assertThat(shard.results).hasSize(expectedResultCount);
    shard.runMillis(1000);
    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgedAbortEndsTheWaitForACopyOfItsPrepare(boolean isAbortPipelined) {
    Command abort = new Command.Abort(OPEN.attempt(), /* startedAtMs= */ 1);
    shard.sendRequests(PREPARE);
    shard.electLeader(2);
    ScriptedNode leader = shard.getLeader();
    if (isAbortPipelined) {
      shard.sendRequests(abort);
    }
    leader.sendResponse(createRefusal(ErrorCode.NOT_OPEN));
    if (!isAbortPipelined) {
      shard.sendRequests(abort, CLOSE);
    }
    shard.runMillis(200);
    assertThat(shard.results).isEmpty();
    assertThat(leader.getUnansweredRequests()).containsExactly(abort);

    leader.sendResponse(new Response.Done());

    assertThat(shard.results)
        .containsExactly(createRefusal(ErrorCode.NOT_OPEN), new Response.Done());
  }

  @Test
  void abortOfAnotherAttemptWaitsForACopyOfAPrepare() {
    shard.sendRequests(PREPARE);
    shard.electLeader(2);
    shard.getLeader().sendResponse(createRefusal(ErrorCode.NOT_OPEN));

    shard.sendRequests(
        new Command.Abort(
            new AttemptId(STREAM, "other", OPEN.attempt().epoch(), "writer"),
            /* startedAtMs= */ 1));
    shard.runMillis(200);

    assertThat(shard.results).isEmpty();
    assertThat(shard.getLeader().getUnansweredRequests()).isEmpty();
  }

  @Test
  void unansweredIncarnationLookupIsResentAndHasNoEffect() {
    IncarnationCommand delete = new Command.Delete(STREAM, IncarnationCommand.ANY);
    shard.sendRequests(delete);
    shard.electLeader(2);
    assertThat(shard.getLeader().getUnansweredRequests())
        .containsExactly(delete.withIncarnation(IncarnationCommand.UNKNOWN));

    shard.getLeader().sendResponses(createRefusal(ErrorCode.STREAM_NOT_FOUND));
    assertThat(shard.results).containsExactly(createRefusal(ErrorCode.STREAM_NOT_FOUND));
  }
}
