package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.testsupport.KnownIssues;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first record of an attempt ends in 0xE9, which starts a UTF-8 character of three bytes. */
class AttemptTextTest {
  private static final String ISSUE_TITLE = "Event streams alter stored text that is not UTF-8";

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt attempt = new TestAttempt("chat", 1, 1);
  private final TestAttempt next = new TestAttempt("chat", 2, 1);

  @BeforeEach
  void appendIncompleteCharacter() {
    shard.execute(attempt.open(), createAppend(0, "61e9"));
  }

  @Test
  void refusesOtherText() {
    assertThat(shard.getErrorCode(attempt.append(1, "b"))).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void preparedAttemptMayCompleteTheCharacterOfAClosingAttempt() {
    shard.execute(new Command.Prepare(attempt.id(), 1, true));

    shard.execute(attempt.commit(), new Command.Commit(prepareOtherAttempt("8080")));
  }

  @Test
  void acceptsResendsAndTheRemainingBytes() {
    assertThat(shard.call(createAppend(0, "61e9"))).isEqualTo(new Response.Appended(1));
    assertThat(shard.call(createAppend(0, "61e9", "80"))).isEqualTo(new Response.Appended(2));
    shard.electLeader(1);
    assertThat(shard.call(createAppend(2, "80"))).isEqualTo(new Response.Appended(3));
    assertThat(shard.call(new Command.Prepare(attempt.id(), 3, true)))
        .isNotInstanceOf(Response.Refused.class);
  }

  @Test
  void newRecordsOfAPartialResendMustContinueTheCharacter() {
    shard.execute(createAppend(1, "80"));

    assertThat(shard.getErrorCode(createAppend(1, "80", "62")))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(shard.getErrorCode(createAppend(1, "80", "808062")))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(shard.call(createAppend(1, "80", "8062"))).isEqualTo(new Response.Appended(3));
  }

  @Test
  void resendOfStagedRecordsIsNotValidated() {
    assertThat(shard.call(createAppend(0, "ff"))).isEqualTo(new Response.Appended(1));
    assertThat(shard.getErrorCode(createAppend(0, "61e9", "ff")))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderRefusesOtherText(boolean restarts) {
    if (restarts) {
      shard.writeCheckpoints();
      shard.crashNode(1);
    }
    shard.electLeader(1);

    assertThat(shard.getErrorCode(attempt.append(1, "b"))).isEqualTo(ErrorCode.INVALID_REQUEST);
    shard.execute(createAppend(1, "8080"));
  }

  @Test
  void attemptMayContinueAnAttemptThatOpensLater() {
    shard.execute(attempt.prepare(1), attempt.commit(), next.open());

    shard.execute(createNextAppend(0, "8062"), next.prepare(1));

    shard.execute(new Command.Commit(prepareOtherAttempt("80")), next.commit());
  }

  @Test
  void nextAttemptMayContinueTheCharacter() {
    shard.execute(attempt.prepare(1), attempt.commit(), next.open());

    shard.execute(createContinuation(), next.append(1, "b"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void textAfterTheFirstCharacterOfAnAttemptIsValidated(int emptyRecordCount) {
    shard.execute(attempt.prepare(1), attempt.commit(), next.open());
    if (emptyRecordCount > 0) {
      shard.execute(next.append(0, ""));
    }

    assertThat(shard.getErrorCode(createNextAppend(emptyRecordCount, "8080808062")))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    shard.execute(createNextAppend(emptyRecordCount, "808062"));
    shard.electLeader(1);
    assertThat(shard.getErrorCode(createNextAppend(emptyRecordCount + 1, "80")))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", ""})
  void incompleteCharacterBlocksNoLaterAppend(String firstRecord) {
    shard.execute(attempt.prepare(1), attempt.commit(), next.open());

    shard.execute(next.append(0, firstRecord), next.append(1, "c"), next.prepare(2), next.commit());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void incompleteCharacterBlocksNoLaterClose(int emptyRecordCount) {
    shard.execute(attempt.prepare(1), attempt.commit(), next.open());
    if (emptyRecordCount > 0) {
      shard.execute(next.append(0, ""));
    }

    shard.execute(new Command.Prepare(next.id(), emptyRecordCount, true), next.commit());
  }

  @Test
  void abortedTextDoesNotConstrainTheNextAttempt() {
    shard.execute(attempt.prepare(1), attempt.abort(), next.open());

    shard.execute(next.append(0, "b"));
  }

  @Test
  void textAfterAnEmptyRecordMayContinueAPreparedAttempt() {
    shard.execute(attempt.abort(), next.open(), next.append(0, ""));
    AttemptId otherId = prepareOtherAttempt("61c3");

    shard.execute(createNextAppend(1, "a9"));

    shard.execute(new Command.Commit(otherId), next.prepare(2), next.commit());
  }

  @Test
  void nextAttemptMayContinueAPreparedAttempt() {
    shard.execute(attempt.prepare(1), next.open(), createContinuation());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "80", "8080"})
  void strayContinuationBytesDoNotCommit(String hexRecord) throws Exception {
    shard.execute(createAppend(1, hexRecord), attempt.prepare(2));
    shard.execute(next.open(), next.append(0, ""), attempt.commit());

    List<Response> responses =
        Stream.of(createNextAppend(1, "80808062"), next.prepare(2), next.commit())
            .map(shard::call)
            .toList();

    KnownIssues.expectFailure(
        ISSUE_TITLE,
        () -> assertThat(responses).hasAtLeastOneElementOfType(Response.Refused.class));
  }

  @Test
  void plainAppendClosesAStreamOfAttemptsInsideACharacter() {
    shard.execute(
        attempt.prepare(1),
        attempt.commit(),
        new Command.PlainAppend("chat", "text/plain", RecordBatch.EMPTY, true, null, null));
  }

  @Test
  void overlappingAttemptMustContinueTheCharacter() throws Exception {
    shard.execute(attempt.prepare(1), next.open(), next.append(0, "b"), attempt.commit());

    Response response = shard.call(next.prepare(1));

    KnownIssues.expectFailure(
        ISSUE_TITLE, () -> assertThat(response).isInstanceOf(Response.Refused.class));
  }

  @Test
  void attemptsCannotCloseTheStreamInsideACharacter() throws Exception {
    List<Response> responses =
        Stream.of(
                attempt.prepare(1),
                attempt.commit(),
                next.open(),
                new Command.Prepare(next.id(), 0, true),
                next.commit())
            .map(shard::call)
            .toList();

    KnownIssues.expectFailure(
        ISSUE_TITLE,
        () -> assertThat(responses).hasAtLeastOneElementOfType(Response.Refused.class));
  }

  @Test
  void attemptCannotCloseTheStreamInsideItsOwnCharacter() throws Exception {
    expectMissingRefusal(new Command.Prepare(attempt.id(), 1, true), attempt.commit());
  }

  @Test
  void continuationOfAbortedTextDoesNotCommit() throws Exception {
    shard.execute(attempt.prepare(1), attempt.abort(), next.open());

    expectMissingRefusal(createContinuation(), next.prepare(1), next.commit());
  }

  private void expectMissingRefusal(Command... commands) throws Exception {
    List<Response> responses = Stream.of(commands).map(shard::call).toList();

    KnownIssues.expectFailure(
        ISSUE_TITLE,
        () -> assertThat(responses).hasAtLeastOneElementOfType(Response.Refused.class));
  }

  private AttemptId prepareOtherAttempt(String hexRecord) {
    AttemptId id = new AttemptId("chat", "other", next.id().epoch(), "w");
    shard.execute(
        new Command.Open(
            id, ((Command.Open) next.open()).startedAtMs(), List.of(), 0, "text/plain", ""),
        new Command.Append(id, 0, RecordBatch.of(List.of(HexFormat.of().parseHex(hexRecord)))),
        new Command.Prepare(id, 1, false));
    return id;
  }

  private Command createContinuation() {
    return createNextAppend(0, "8080");
  }

  private Command createNextAppend(int sequence, String hexRecord) {
    return new Command.Append(
        next.id(), sequence, RecordBatch.of(List.of(HexFormat.of().parseHex(hexRecord))));
  }

  private Command createAppend(long sequence, String... hexRecords) {
    return new Command.Append(
        attempt.id(),
        sequence,
        RecordBatch.of(Arrays.stream(hexRecords).map(HexFormat.of()::parseHex).toList()));
  }
}
