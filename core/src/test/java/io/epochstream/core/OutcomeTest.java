package io.epochstream.core;

import static io.epochstream.core.Commands.START_MS;
import static io.epochstream.core.Commands.assertAccepted;
import static io.epochstream.core.Commands.assertRefused;
import static io.epochstream.core.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  private static final AttemptId FIRST = createId(1, 1, 1);
  private static final AttemptId RETRY = createId(1, 1, 2);
  private static final AttemptId LATER_TASK = createId(1, 9, 1);

  private final TestReplica replica = new TestReplica();

  @Test
  void successorCannotPrepareUntilALostCommitIsDelivered() {
    replica.writePrepared(FIRST, "first");
    replica.writeUnprepared(LATER_TASK, "second");

    Response.Refused refusal =
        assertRefused(replica.prepareAttempt(LATER_TASK, 1), ErrorCode.IN_DOUBT);
    assertThat(refusal.prepared()).extracting(AttemptInfo::id).containsExactly(FIRST);
    replica.commitAttempt(FIRST);
    replica.writeCommitted(LATER_TASK, "second");

    assertThat(replica.committed).containsExactly("first", "second");
  }

  @Test
  void abortOfAnInDoubtAttemptLeavesNoOffsetGap() {
    replica.writePrepared(FIRST, "failed");
    replica.openAttempt(LATER_TASK);

    replica.abortAttempt(FIRST);
    replica.writePrepared(LATER_TASK, "a");

    assertThat(replica.commitAttempt(LATER_TASK)).isEqualTo(new Response.Committed(0, 1));
    assertThat(replica.staged).isEmpty();
  }

  @Test
  void hiddenAttemptCanStillCommit() {
    replica.writePrepared(FIRST, "older");
    replica.writePrepared(RETRY, "newer");
    assertThat(replica.stream.listVisibleAttempts())
        .extracting(StreamChange.StagedAttempt::epoch)
        .containsExactly(RETRY.epoch());

    replica.commitAttempt(FIRST);

    assertThat(replica.events)
        .containsExactly(
            "stage [1, 1, 1]",
            "hide [1, 1, 1]",
            "stage [1, 1, 2]",
            "withdraw [1, 1, 2]",
            "commit [1, 1, 1]");
    assertRefused(replica.commitAttempt(RETRY), ErrorCode.OUTCOME_CONFLICT);
    assertThat(replica.committed).containsExactly("older");
  }

  @Test
  void commitNeedsAPreparedAttempt() {
    assertRefused(replica.commitAttempt(FIRST), ErrorCode.STREAM_NOT_FOUND);
    replica.writeUnprepared(FIRST, "a");

    assertRefused(replica.commitAttempt(FIRST), ErrorCode.NOT_PREPARED);
    assertRefused(replica.commitAttempt(RETRY), ErrorCode.NOT_OPEN);
  }

  @Test
  void repeatedCommitReturnsItsOffsetsUntilTheOutcomeIsDropped() {
    replica.writeCommitted(FIRST, "a", "b");
    for (int task = 2; task < 2 + AttemptDecision.HISTORY_LENGTH; task++) {
      assertThat(replica.commitAttempt(FIRST)).isEqualTo(new Response.Committed(0, 2));
      replica.writeCommitted(createId(1, task, 1), "later");
      replica.restart();
    }

    assertRefused(replica.commitAttempt(FIRST), ErrorCode.ALREADY_RESOLVED);
    assertRefused(replica.abortAttempt(FIRST), ErrorCode.ALREADY_RESOLVED);
    assertThat(replica.committed).hasSize(2 + AttemptDecision.HISTORY_LENGTH);
  }

  @Test
  void repeatedCommitReturnsItsOffsetsAfterClose() {
    replica.writeCommitted(FIRST, "a");
    replica.restart();
    replica.closeStream();
    replica.restart();

    assertThat(replica.producerRows).isEmpty();
    assertThat(replica.commitAttempt(FIRST)).isEqualTo(new Response.Committed(0, 1));
  }

  @Test
  void contradictingOutcomeIsRefused() {
    replica.writePrepared(FIRST, "a");
    replica.abortAttempt(FIRST);
    replica.writeCommitted(LATER_TASK, "b");

    assertAccepted(replica.abortAttempt(FIRST));
    assertRefused(replica.commitAttempt(FIRST), ErrorCode.OUTCOME_CONFLICT);
    assertRefused(replica.abortAttempt(LATER_TASK), ErrorCode.OUTCOME_CONFLICT);
    assertThat(replica.committed).containsExactly("b");
  }

  @Test
  void abortBeforeOpenFencesEvenInAnAbsentStream() {
    assertRefused(replica.abortAttempt(FIRST), ErrorCode.STREAM_NOT_FOUND);
    assertAccepted(replica.execute(new Command.Abort(FIRST, START_MS)));
    replica.restart();

    assertRefused(replica.openAttempt(FIRST), ErrorCode.FENCED);
    assertAccepted(
        replica.execute(new Command.Open(RETRY, START_MS, List.of(), 0, "text/plain", "")));
    assertThat(replica.stream.getContentKind()).isEqualTo(ContentKind.TEXT);
  }
}
