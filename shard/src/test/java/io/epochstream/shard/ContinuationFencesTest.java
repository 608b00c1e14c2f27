package io.epochstream.shard;

import static io.epochstream.shard.TestShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Table;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Tests that a stream and its continuations act as one for fences and outcomes. */
class ContinuationFencesTest {
  private static final String NAME = "chat";
  private static final String GENERATION = StreamNames.pinGeneration(NAME, "run-1");
  private static final int PAGE_BYTES = 1 << 20;

  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);

  static Stream<Arguments> listCases() {
    return Stream.of(NAME, GENERATION)
        .flatMap(
            stream ->
                Stream.of("workflow", "child")
                    .flatMap(
                        producer ->
                            Stream.of(1, 2).map(count -> Arguments.of(stream, producer, count))));
  }

  @AfterEach
  void compareReplicas() {
    shard.writeCheckpoints();
    assertThat(shard.nodes.get(1).dumpRows(Table.STATE))
        .isEqualTo(shard.nodes.get(0).dumpRows(Table.STATE));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void commitInThePredecessorWithdrawsTheRetry(String stream, String producer, int lossCount) {
    TestAttempt first = prepareRecord(new TestAttempt(stream, producer, 1, 1));
    String continuation = restore(stream, lossCount);
    TestAttempt retry = prepareRecord(new TestAttempt(continuation, producer, 1, 2));
    TestAttempt unprepared = new TestAttempt(continuation, producer, 1, 3);
    shard.execute(unprepared.open());
    restartLeader();

    shard.execute(first.commit());

    assertThat(shard.getErrorCode(retry.commit())).isEqualTo(ErrorCode.OUTCOME_CONFLICT);
    assertThat(shard.getErrorCode(unprepared.prepare(0))).isEqualTo(ErrorCode.FENCED);
    assertThat(shard.getErrorCode(new TestAttempt(continuation, producer, 1, 4).open()))
        .isEqualTo(ErrorCode.FENCED);
    shard.execute(retry.abort(), first.commit());
    assertThat(shard.readStream(stream, PAGE_BYTES)).containsExactly("record");
    assertThat(shard.readStream(continuation, PAGE_BYTES)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void commitOfTheRetryWithdrawsTheAttemptInThePredecessor(
      String stream, String producer, int lossCount) {
    TestAttempt first = prepareRecord(new TestAttempt(stream, producer, 1, 1));
    TestAttempt other = prepareRecord(new TestAttempt(stream, "other", 1, 1));
    String continuation = restore(stream, lossCount);
    TestAttempt retry = prepareRecord(new TestAttempt(continuation, producer, 1, 2));
    restartLeader();

    shard.execute(retry.commit());

    assertThat(shard.getErrorCode(first.commit())).isEqualTo(ErrorCode.OUTCOME_CONFLICT);
    assertThat(shard.call(other.commit())).isEqualTo(new Response.Committed(0, 1));
    assertThat(shard.readStream(continuation, PAGE_BYTES)).containsExactly("record");
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void fencedEpochCannotOpenTheContinuationByName(String stream, String producer, int lossCount) {
    shard.execute(prepareRecord(new TestAttempt(stream, producer, 2, 1)).commit());
    shard.execute(new TestAttempt(stream, producer, 3, 2).open());
    String continuation = restore(stream, lossCount);
    restartLeader();

    for (int task = 1; task <= 3; task++) {
      assertThat(shard.getErrorCode(new TestAttempt(continuation, producer, task, 2).open()))
          .isEqualTo(ErrorCode.FENCED);
    }
    shard.execute(new TestAttempt(continuation, producer, 3, 3).open());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void abortInThePredecessorFencesAnUnopenedAttempt(String stream, String producer, int lossCount) {
    shard.execute(prepareRecord(new TestAttempt(stream, producer, 1, 1)).commit());
    String continuation = restore(stream, lossCount);

    shard.execute(new TestAttempt(stream, producer, 2, 2).abort());

    assertThat(shard.getErrorCode(new TestAttempt(continuation, producer, 2, 2).open()))
        .isEqualTo(ErrorCode.FENCED);
    shard.execute(new TestAttempt(continuation, producer, 2, 3).open());
  }

  @Test
  void fencesApplyBeforeAnyRequestHasClosedThePredecessor() {
    String sibling = StreamNames.pinGeneration(NAME + "-sibling", "run-1");
    shard.execute(new TestAttempt(sibling, 1, 1).open());
    shard.execute(prepareRecord(new TestAttempt(GENERATION, 1, 1)).commit());
    long lossId = StreamNames.getLossId(restore(sibling, 1));
    TestAttempt repeated = new TestAttempt(StreamNames.getContinuation(GENERATION, lossId), 1, 2);

    assertThat(shard.getErrorCode(repeated.open())).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void attemptOfADeletedPredecessorCannotOpenTheContinuation() {
    shard.execute(prepareRecord(new TestAttempt(NAME, 1, 1)).commit());
    String continuation = restore(NAME, 1);
    shard.execute(new Command.Delete(NAME, Command.IncarnationCommand.ANY));

    assertThat(shard.getErrorCode(createOpen(new TestAttempt(continuation, 1, 2), List.of())))
        .isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void taskThatThePredecessorSupersededStaysInDoubt() {
    TestAttempt superseded = new TestAttempt(GENERATION, 2, 1);
    shard.execute(createOpen(superseded, List.of(1L)), superseded.prepare(0));
    shard.execute(createOpen(new TestAttempt(GENERATION, 3, 1), List.of(1L)));
    TestAttempt lower = new TestAttempt(restore(GENERATION, 1), 1, 1);
    shard.execute(lower.open());

    assertThat(shard.call(lower.prepare(0)))
        .isInstanceOfSatisfying(
            Response.Refused.class,
            refusal ->
                assertThat(refusal.prepared())
                    .extracting(AttemptInfo::id)
                    .containsExactly(superseded.id()));
  }

  private static Command createOpen(TestAttempt attempt, List<Long> concurrentTasks) {
    return new Command.Open(
        attempt.id(), START_MS, concurrentTasks, 0, TestAttempt.CONTENT_TYPE, "");
  }

  private TestAttempt prepareRecord(TestAttempt attempt) {
    shard.execute(attempt.open(), attempt.append(0, "record"), attempt.prepare(1));
    return attempt;
  }

  /** Declares {@code lossCount} restores, and returns the last continuation of {@code stream}. */
  private String restore(String stream, int lossCount) {
    String current = stream;
    for (int index = 0; index < lossCount; index++) {
      if (index > 0) {
        shard.execute(new TestAttempt(current, "creator", index, 1).open());
      }
      shard.declareRestore();
      current = shard.describeStream(current).next();
    }
    return current;
  }

  /** Makes the leader load all streams and idle producers from the store. */
  private void restartLeader() {
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);
  }
}
