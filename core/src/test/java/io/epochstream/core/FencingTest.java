package io.epochstream.core;

import static io.epochstream.core.Commands.JSON;
import static io.epochstream.core.Commands.START_MS;
import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertAccepted;
import static io.epochstream.core.Commands.assertRefused;
import static io.epochstream.core.Commands.createId;
import static io.epochstream.core.Commands.createOpen;
import static io.epochstream.core.Commands.createSettings;
import static io.epochstream.core.Commands.withProducer;
import static io.epochstream.core.Commands.withWriter;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FencingTest {
  private static final AttemptId FIRST = createId(1, 1, 1);
  private static final AttemptId RETRY = createId(1, 1, 2);
  private static final AttemptId SUCCESSOR = createId(1, 2, 1);

  private final TestReplica replica = new TestReplica();

  @Test
  void retryWithdrawsAnUnpreparedAttemptBeforeItsFirstRecord() {
    replica.writeUnprepared(FIRST, "old");
    replica.writeCommitted(RETRY, "new");

    assertRefused(replica.openAttempt(FIRST), ErrorCode.FENCED);
    assertRefused(replica.appendRecords(FIRST, 1, "zombie"), ErrorCode.FENCED);
    assertRefused(replica.prepareAttempt(FIRST, 1), ErrorCode.FENCED);
    assertThat(replica.events)
        .containsExactly(
            "stage [1, 1, 1]", "withdraw [1, 1, 1]", "stage [1, 1, 2]", "commit [1, 1, 2]");
    assertThat(replica.committed).containsExactly("new");
  }

  @Test
  void successorThatWritesNothingStillFencesAZombie() {
    replica.writeCommitted(RETRY);

    assertRefused(replica.openAttempt(FIRST), ErrorCode.FENCED);
  }

  @Test
  void replayOfACommittedTaskIsRefused() {
    replica.writeCommitted(FIRST, "a");

    assertRefused(replica.openAttempt(FIRST), ErrorCode.FENCED);
    assertRefused(replica.openAttempt(RETRY), ErrorCode.FENCED);
  }

  @Test
  void laterRunFencesEveryTaskOfEarlierRuns() {
    replica.writeUnprepared(FIRST, "a");
    assertAccepted(replica.openAttempt(createId(7, 2, 0), 1));

    assertRefused(replica.appendRecords(FIRST, 1, "b"), ErrorCode.FENCED);
    assertRefused(replica.openAttempt(createId(6, Epoch.MAX_COMPONENT, 9)), ErrorCode.FENCED);
  }

  @Test
  void secondWriterOfAnEpochAffectsNothing() {
    replica.writePrepared(FIRST, "a");
    AttemptId second = withWriter(FIRST, "second");

    assertRefused(replica.openAttempt(second), ErrorCode.WRITER_CONFLICT);
    assertRefused(replica.appendRecords(second, 0, "b"), ErrorCode.WRITER_CONFLICT);
    assertRefused(replica.prepareAttempt(second, 1), ErrorCode.WRITER_CONFLICT);
    assertRefused(replica.commitAttempt(second), ErrorCode.WRITER_CONFLICT);
    assertRefused(replica.abortAttempt(second), ErrorCode.WRITER_CONFLICT);
    assertThat(replica.commitAttempt(FIRST)).isEqualTo(new Response.Committed(0, 1));
    assertRefused(replica.commitAttempt(second), ErrorCode.OUTCOME_CONFLICT);
  }

  @Test
  void resendIsDeduplicatedHoweverItIsBatched() {
    replica.writeUnprepared(FIRST, "a", "b");

    assertThat(replica.appendRecords(FIRST, 1, "b", "c")).isEqualTo(new Response.Appended(3));
    assertThat(replica.appendRecords(FIRST, 0, "a")).isEqualTo(new Response.Appended(3));
    assertRefused(replica.appendRecords(FIRST, 4, "e"), ErrorCode.SEQUENCE_GAP);
    assertRefused(replica.appendRecords(FIRST, Long.MAX_VALUE, "e"), ErrorCode.SEQUENCE_GAP);
    assertRefused(replica.prepareAttempt(FIRST, 4), ErrorCode.SEQUENCE_GAP);
    assertAccepted(replica.prepareAttempt(FIRST, 3));
    assertRefused(replica.appendRecords(FIRST, 2, "c", "d"), ErrorCode.ALREADY_PREPARED);
    replica.commitAttempt(FIRST);
    assertThat(replica.committed).containsExactly("a", "b", "c");
  }

  @Test
  void resentPipelineSucceedsWithoutAChangeAfterARetryASuccessorAndAClose() {
    replica.writePrepared(FIRST, "a", "b");
    for (Command intervening :
        List.of(
            createOpen(RETRY, START_MS),
            createOpen(SUCCESSOR, START_MS),
            new Command.Close(STREAM, 0, ""))) {
      assertAccepted(replica.execute(intervening));
      replica.restart();

      replica.writePrepared(FIRST, "a", "b");

      assertThat(replica.stream.getChangeCount()).isZero();
    }
  }

  @Test
  void concurrentTaskMayOpenAfterTheHigherTaskThatNamedItHasCommitted() {
    AttemptId higher = createId(1, 5, 1);
    replica.openAttempt(higher, 2);
    replica.writeCommitted(higher, "higher");
    replica.restart();

    assertRefused(replica.openAttempt(createId(1, 3, 1)), ErrorCode.FENCED);
    replica.writeCommitted(createId(1, 2, 0), "lower");

    assertThat(replica.committed).containsExactly("higher", "lower");
  }

  @Test
  void namingAFinishedTaskDoesNotMakeItWritable() {
    replica.writeCommitted(FIRST, "a");
    replica.openAttempt(SUCCESSOR, 1);

    assertRefused(replica.openAttempt(RETRY), ErrorCode.FENCED);
  }

  @Test
  void refusedOpenFencesNothing() {
    replica.writeUnprepared(FIRST, "a");
    replica.openAttempt(createId(1, 2, 2), 1);

    assertRefused(replica.openAttempt(SUCCESSOR), ErrorCode.FENCED);
    assertAccepted(replica.appendRecords(FIRST, 1, "b"));
  }

  @Test
  void producersHaveSeparateFencesAndShareCommitOrder() {
    AttemptId child = withProducer(FIRST, "child");
    replica.writePrepared(child, "child");

    var opened = (Response.Opened) replica.openAttempt(SUCCESSOR);
    replica.writeCommitted(SUCCESSOR, "parent");

    assertThat(opened.prepared()).containsExactly(new AttemptInfo(child, true, "", START_MS, 1, 0));
    assertThat(replica.commitAttempt(child)).isEqualTo(new Response.Committed(1, 1));
  }

  @Test
  void timeoutWithdrawsOnlyUnpreparedAttemptsAndKeepsTheFence() {
    replica.writePrepared(FIRST, "a");
    replica.execute(new Command.Open(SUCCESSOR, START_MS, List.of(1L), 1000, JSON, ""));
    replica.advanceTime(999);
    assertAccepted(replica.appendRecords(SUCCESSOR, 0, "b"));

    replica.advanceTime(1);
    assertRefused(replica.openAttempt(SUCCESSOR), ErrorCode.FENCED);
    replica.advanceTime(TimeUnit.DAYS.toMillis(400));

    assertThat(replica.commitAttempt(FIRST)).isEqualTo(new Response.Committed(0, 1));
  }

  @Test
  void limitsRefuseWithoutChangingAnything() {
    replica.shard.setSettings(
        createSettings(new Limits(1024, 1024, 1024, 4, 2, 1, 1, 1), Expiry.UNSET));
    replica.writePrepared(FIRST);
    replica.writeUnprepared(RETRY, "a", "b");
    long changeCount = replica.stream.getChangeCount();

    assertThat(
            assertRefused(replica.appendRecords(RETRY, 2, "c"), ErrorCode.LIMIT_EXCEEDED).detail())
        .contains("4 staged bytes");
    assertAccepted(replica.appendRecords(RETRY, 0, "a", "b"));
    assertRefused(replica.prepareAttempt(RETRY, 2), ErrorCode.LIMIT_EXCEEDED);
    assertRefused(replica.openAttempt(createId(1, 3, 1), 1, 2), ErrorCode.LIMIT_EXCEEDED);
    assertRefused(replica.openAttempt(withProducer(FIRST, "child")), ErrorCode.LIMIT_EXCEEDED);
    assertThat(replica.stream.getChangeCount()).isEqualTo(changeCount);

    assertAccepted(replica.abortAttempt(SUCCESSOR));
    assertRefused(replica.abortAttempt(createId(1, 3, 1)), ErrorCode.LIMIT_EXCEEDED);
    assertAccepted(replica.openAttempt(createId(1, 4, 1)));
  }
}
