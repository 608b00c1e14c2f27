package io.epochstream.testkit.history;

import static io.epochstream.testkit.history.HistoryBuilder.PRODUCER;
import static io.epochstream.testkit.history.HistoryBuilder.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.testkit.engine.RecordSource;
import io.epochstream.testkit.engine.Sampler;
import io.epochstream.testkit.history.HistoryBuilder.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Each history is valid up to its last action, which breaks exactly one promise. */
class HistoryCheckerTest {
  private long nowNanos;
  private final History history = History.create(() -> nowNanos);
  private final HistoryBuilder builder = new HistoryBuilder(history);
  private final ReaderHistory reader = builder.startCommittedReader();
  private final ReaderHistory provisionalReader = builder.startProvisionalReader();

  private void assertBreaks(Promise promise, String detail, Runnable action) {
    assertThat(history.getViolationCount()).isZero();
    action.run();
    CheckResult result = history.finish();
    assertThat(result.brokenPromises().elementSet())
        .as(result.formatReport())
        .containsExactly(promise);
    assertThat(result.isPassed()).isFalse();
    assertThat(result.formatReport()).containsPattern("BROKEN +" + promise).contains(detail);
  }

  @Test
  void acceptsRetryParallelStepsResumeAndClose() {
    Writer failed = builder.startAttempt(2, 1).open().sendRecords(2);
    failed.deliverProvisional(provisionalReader, 0, 1);
    Writer retry = builder.startAttempt(2, 2).open();
    failed.acknowledgeRecords();
    provisionalReader.onWithdraw(PRODUCER, failed.epoch);
    Writer sibling = builder.startAttempt(6, 1, 2L).completeWithRecords(1).commitAt(0);
    retry.completeWithRecords(3).commitAt(1).commitAt(1);
    retry.deliverProvisional(provisionalReader, 0);
    provisionalReader.onReset();
    sibling.deliverRecords(provisionalReader, 0);
    retry.deliverProvisional(provisionalReader, 0, 1, 2);
    provisionalReader.onCommit(PRODUCER, retry.epoch, 1, 3);
    retry.deliverSequences(history.startReader(STREAM, false, 2), 2, 1, 2);
    builder.startAttempt(10, 1).completeWithClose(0).commitAt(4);
    provisionalReader.onEnd(4);
    assertThat(history.finish().unverifiedStreamCount()).isEqualTo(1);
    assertThat(history.finish().isPassed()).isFalse();

    provisionalReader.onFinalTail();

    assertThat(history.finish().violations()).isEmpty();
    assertThat(history.finish().isPassed()).isTrue();
  }

  @Nested
  class SettledAttemptsWithoutWriterIndex {
    private final List<Writer> attempts = new ArrayList<>();

    SettledAttemptsWithoutWriterIndex() {
      history.disableWriterIndex();
      for (int i = 0; i < 20; i++) {
        attempts.add(builder.startAttempt(2 + i, 1).completeWithRecords(2).commitAt(2L * i));
      }
      for (int i = 0; i < 7; i++) {
        attempts.get(i).deliverRecords(reader, 2L * i);
      }
    }

    @Test
    void findsSwappedAttempts() {
      assertBreaks(
          Promise.EXACTLY_ONCE,
          "both offset 16 and offset 14",
          () -> attempts.get(8).deliverRecords(reader, 14));
    }

    @Test
    void findsRecordBeyondTheCompletion() {
      assertBreaks(
          Promise.COMMITTED_ONLY,
          "completed with 2 records",
          () -> attempts.get(7).deliverSequences(reader, 14, 0, 1, 2));
    }

    @Test
    void findsSecondCommitAtAnotherOffset() {
      long writer = attempts.get(3).id;
      assertBreaks(
          Promise.EXACTLY_ONCE,
          "both offset 6 and offset 38",
          () ->
              history
                  .getWriter(STREAM, writer)
                  .add(new HistoryEvent.CommitAcknowledged(writer, 38, 2)));
    }
  }

  /** The attempt writes 0 to 2, rolls back 1 with the sequence 3, and writes 4. */
  @Nested
  class Savepoints {
    private final Writer attempt = builder.startAttempt(2, 1).open().sendRecords(3);

    Savepoints() {
      history.add(new HistoryEvent.RollbackSent(attempt.id, 3, List.of(1)));
      history.add(new HistoryEvent.AppendSent(attempt.id, 5));
    }

    private void deliverProvisional(long index, int... sequences) {
      RecordRanges records = new RecordRanges();
      for (int sequence : sequences) {
        byte[] record =
            RecordSource.ofRandomText(Sampler.ofConstant(60), 0).createRecord(attempt.id, sequence);
        records.visitRecord(record, 0, record.length);
      }
      provisionalReader.onProvisional(PRODUCER, attempt.epoch, index, records);
    }

    private void completeAttempt() {
      attempt.prepare();
      history.add(new HistoryEvent.AttemptCompleted(attempt.id, 3, false, false));
    }

    @Test
    void acceptsWithdrawalAndRemainingRecords() {
      deliverProvisional(0, 0, 1);
      provisionalReader.onWithdraw(PRODUCER, attempt.epoch);
      deliverProvisional(0, 0, 2, 4);
      completeAttempt();
      attempt.deliverSequences(provisionalReader, 0, 0, 2, 4);
      attempt.deliverSequences(history.startReader(STREAM, false, 2), 2, 4);
      provisionalReader.onFinalTail();
      assertThat(history.finish().isPassed()).as(history.finish().formatReport()).isTrue();
    }

    @Test
    void findsCommittedRecordThatWasRolledBack() {
      completeAttempt();
      assertBreaks(
          Promise.COMMITTED_ONLY,
          "has rolled back",
          () -> attempt.deliverSequences(reader, 0, 0, 1));
    }

    @Test
    void findsCommitOfAHeldRecordThatWasRolledBack() {
      deliverProvisional(0, 0, 1, 2);
      completeAttempt();
      assertBreaks(
          Promise.COMMITTED_ONLY,
          "has rolled back",
          () -> provisionalReader.onCommit(PRODUCER, attempt.epoch, 0, 3));
    }

    @Test
    void findsRecordAfterTheRollbackWithoutAWithdrawal() {
      deliverProvisional(0, 0, 1, 2);
      assertBreaks(Promise.SINGLE_ORDER, "got sequence 4", () -> deliverProvisional(3, 4));
    }

    @Test
    void findsRevivedRecord() {
      deliverProvisional(0, 0, 2);
      provisionalReader.onReset();
      assertBreaks(Promise.COMMITTED_ONLY, "has rolled back", () -> deliverProvisional(0, 0, 1));
    }
  }

  @Nested
  class ExactlyOnce {
    private final Writer attempt = builder.startAttempt(2, 1).completeWithRecords(2);

    @Test
    void findsLostRecord() {
      attempt.deliverSequences(reader, 0, 0);
      assertBreaks(Promise.EXACTLY_ONCE, "final tail at offset 1", reader::onFinalTail);
    }

    @Test
    void findsDuplicatedRecord() {
      assertBreaks(
          Promise.EXACTLY_ONCE,
          "both offset 0 and offset 1",
          () -> attempt.deliverSequences(reader, 0, 0, 1, 1));
    }

    @Test
    void findsOffsetThatChangedAfterCommit() {
      attempt.commitAt(0);
      assertBreaks(Promise.EXACTLY_ONCE, "both offset 0 and offset 2", () -> attempt.commitAt(2));
    }

    @Test
    void findsGapInOffsets() {
      assertBreaks(
          Promise.EXACTLY_ONCE, "only 2 records have completed", () -> attempt.commitAt(1));
    }

    @Test
    void findsCommitNoticeForRecordsThatWereNotDelivered() {
      attempt.deliverProvisional(provisionalReader, 0);
      assertBreaks(
          Promise.EXACTLY_ONCE,
          "holds 1",
          () -> provisionalReader.onCommit(PRODUCER, attempt.epoch, 0, 2));
    }

    @Test
    void findsWithdrawalOfCompletedAttempt() {
      assertBreaks(
          Promise.EXACTLY_ONCE,
          "OUTCOME_CONFLICT",
          () ->
              history.add(
                  new HistoryEvent.RequestRefused(
                      attempt.id, "Commit", ErrorCode.OUTCOME_CONFLICT)));
    }
  }

  @Nested
  class CommittedOnly {
    private final Writer attempt = builder.startAttempt(2, 1).open().sendRecords(1).prepare();

    @Test
    void findsRecordOfUncompletedAttempt() {
      assertBreaks(
          Promise.COMMITTED_ONLY, "has not completed", () -> attempt.deliverRecords(reader, 0));
    }

    @Test
    void findsCorruptRecord() {
      byte[] record = builder.startAttempt(2, 2).completeWithRecords(1).createRecord(0);
      record[37] ^= 1;
      assertBreaks(
          Promise.COMMITTED_ONLY,
          "corrupt",
          () ->
              reader.onRecords(
                  0,
                  PRODUCER,
                  new Epoch(1, 2, 2),
                  RecordRanges.of(RecordBatch.of(List.of(record)))));
    }

    @Test
    void findsFailedRecordLabelledAsItsRetry() {
      Writer retry = builder.startAttempt(2, 2).completeWithRecords(1);
      RecordRanges records = RecordRanges.of(RecordBatch.of(List.of(attempt.createRecord(0))));
      assertBreaks(
          Promise.COMMITTED_ONLY,
          "labelled",
          () -> reader.onRecords(0, PRODUCER, retry.epoch, records));
    }

    @Test
    void findsRetryBeforeWithdrawal() {
      attempt.deliverProvisional(provisionalReader, 0);
      Writer retry = builder.startAttempt(2, 2).open().sendRecords(1);
      assertBreaks(
          Promise.COMMITTED_ONLY,
          "before the withdrawal",
          () -> retry.deliverProvisional(provisionalReader, 0));
    }

    @Test
    void findsCommittedRetryBeforeWithdrawal() {
      attempt.deliverProvisional(provisionalReader, 0);
      Writer retry = builder.startAttempt(2, 2).completeWithRecords(1).commitAt(0);
      assertBreaks(
          Promise.COMMITTED_ONLY,
          "before the withdrawal",
          () -> retry.deliverRecords(provisionalReader, 0));
    }

    @Test
    void findsSupersedingTaskBeforeWithdrawal() {
      attempt.deliverProvisional(provisionalReader, 0);
      Writer concurrent = builder.startAttempt(4, 1, 2L).completeWithRecords(1).commitAt(0);
      concurrent.deliverRecords(provisionalReader, 0);
      Writer successor = builder.startAttempt(6, 1).completeWithRecords(1).commitAt(1);
      assertBreaks(
          Promise.COMMITTED_ONLY,
          "before the withdrawal",
          () -> successor.deliverRecords(provisionalReader, 1));
    }

    @Test
    void findsProvisionalRecordLeftAtEndMarker() {
      attempt.deliverProvisional(provisionalReader, 0);
      history.add(new HistoryEvent.WorkflowTerminated(STREAM));
      assertBreaks(Promise.COMMITTED_ONLY, "still holds", () -> provisionalReader.onEnd(0));
    }
  }

  @Nested
  class Fencing {
    private final Writer zombie = builder.startAttempt(2, 1);

    @Test
    void findsOpenAfterRetry() {
      builder.startAttempt(2, 2).open();
      assertBreaks(Promise.FENCING, "an open was acknowledged", zombie::open);
    }

    @Test
    void findsAppendAfterLaterTask() {
      zombie.open();
      builder.startAttempt(5, 1).open();
      zombie.sendRecords(1);
      assertBreaks(Promise.FENCING, "an append was acknowledged", zombie::acknowledgeRecords);
    }

    @Test
    void findsPrepareAfterAbort() {
      history.add(new HistoryEvent.AbortAcknowledged(zombie.open().id));
      assertBreaks(Promise.FENCING, "a prepare was acknowledged", zombie::prepare);
    }

    @Test
    void findsTwoWritersInOneEpochEvenIfTheirOpensRaced() {
      history.add(new HistoryEvent.OpenSent(zombie.id));
      builder.startAttempt(2, 1).open();
      assertBreaks(
          Promise.FENCING,
          "an open was acknowledged",
          () -> history.add(new HistoryEvent.OpenAcknowledged(zombie.id)));
    }

    @Test
    void findsFencedRecordAtProvisionalReader() {
      zombie.open();
      builder.startAttempt(2, 2).open();
      zombie.sendRecords(1);
      assertBreaks(
          Promise.FENCING,
          "reached a provisional reader",
          () -> zombie.deliverProvisional(provisionalReader, 0));
    }

    @Test
    void findsFencedRecordInStorage() {
      zombie.open().sendRecords(1);
      builder.startAttempt(2, 2).open();
      zombie.sendRecords(1);
      history.checkStoredBytes(zombie.createRecord(0));
      assertBreaks(
          Promise.FENCING,
          "a record was stored",
          () -> history.checkStoredBytes(zombie.createRecord(1)));
    }

    @Test
    void allowsWritesBesideConcurrentTaskAndOtherProducer() {
      builder.startAttempt(4, 1, 2L).open();
      builder.startChildAttempt().open();
      zombie.completeWithRecords(1);
      assertThat(history.finish().violations()).isEmpty();
    }
  }

  @Nested
  class SingleOrder {
    private final Writer first = builder.startChildAttempt().completeWithRecords(1);
    private final Writer second = builder.startAttempt(2, 1).completeWithRecords(2);

    @Test
    void findsReactionBeforeChildOutput() {
      first.commitAt(2);
      assertBreaks(Promise.SINGLE_ORDER, "scheduled after it completed", () -> second.commitAt(0));
    }

    @Test
    void findsReadersThatDisagree() {
      first.deliverRecords(reader, 0);
      assertBreaks(
          Promise.SINGLE_ORDER, "overlaps", () -> second.deliverRecords(provisionalReader, 0));
    }

    @Test
    void findsSkippedOffset() {
      assertBreaks(
          Promise.SINGLE_ORDER, "got offset 1, expected 0", () -> second.deliverRecords(reader, 1));
    }

    @Test
    void findsRepeatAfterResume() {
      first.deliverRecords(reader, 0);
      reader.onResume();
      assertBreaks(
          Promise.SINGLE_ORDER, "got offset 0, expected 1", () -> first.deliverRecords(reader, 0));
    }

    @Test
    void findsStaleTail() {
      first.commitAt(0);
      ReaderHistory tailReader = history.startReader(STREAM, false, ReaderHistory.FROM_TAIL);
      assertBreaks(
          Promise.SINGLE_ORDER, "expected at least 1", () -> first.deliverRecords(tailReader, 0));
    }

    @Test
    void findsProvisionalRecordsOutOfIssueOrder() {
      assertBreaks(
          Promise.SINGLE_ORDER,
          "expected sequence 0",
          () -> second.deliverProvisional(provisionalReader, 1, 0));
    }

    @Test
    void findsRefusedResume() {
      reader.onRefusal(ErrorCode.UNAVAILABLE);
      assertBreaks(
          Promise.SINGLE_ORDER,
          "STREAM_REPLACED",
          () -> reader.onRefusal(ErrorCode.STREAM_REPLACED));
    }
  }

  @Nested
  class Replay {
    private final Writer original = builder.startAttempt(2, 1).completeWithRecords(1).commitAt(0);
    private final Writer replay = builder.startReplay(original).sendRecords(1);

    @Test
    void findsAcceptedWrite() {
      assertBreaks(Promise.REPLAY, "an append was acknowledged", replay::acknowledgeRecords);
    }

    @Test
    void findsDeliveredRecord() {
      original.deliverRecords(reader, 0);
      assertBreaks(Promise.REPLAY, "got committed records", () -> replay.deliverRecords(reader, 1));
    }
  }

  @Nested
  class Close {
    @Test
    void findsWriteAfterClose() {
      builder.startAttempt(2, 1).completeWithClose(0).commitAt(0);
      assertBreaks(Promise.CLOSE, "an open was acknowledged", builder.startChildAttempt()::open);
    }

    @Test
    void findsEndMarkerBeforeLastRecord() {
      builder.startAttempt(2, 1).completeWithClose(2).deliverSequences(reader, 0, 0);
      assertBreaks(Promise.CLOSE, "2 records have completed", () -> reader.onEnd(1));
    }

    @Test
    void findsEndMarkerOfRunningWorkflow() {
      assertBreaks(Promise.CLOSE, "workflow is running", () -> reader.onEnd(0));
    }

    @Test
    void findsMissingEndMarkerAfterTermination() {
      builder.startAttempt(2, 1).open();
      history.add(new HistoryEvent.WorkflowTerminated(STREAM));
      assertBreaks(Promise.CLOSE, "no end marker", reader::onFinalTail);
    }

    @Test
    void findsDeliveryAfterEndMarker() {
      builder.startAttempt(2, 1).completeWithClose(0);
      reader.onEnd(0);
      assertBreaks(Promise.CLOSE, "after the end marker", () -> reader.onEnd(0));
    }
  }

  @Nested
  class Visibility {
    private void deliverAfter(int offset, long latencyMs) {
      Writer attempt = builder.startAttempt(offset, 1).completeWithRecords(1);
      nowNanos += TimeUnit.MILLISECONDS.toNanos(latencyMs);
      attempt.deliverRecords(reader, offset);
    }

    @Test
    void findsMoreThanOnePercentLateDeliveries() {
      deliverAfter(0, 5000);
      assertThat(history.finish().formatReport()).containsPattern("unchecked +VISIBILITY");
      history.add(new HistoryEvent.VisibilityLimitSet(TimeUnit.MILLISECONDS.toNanos(500)));
      for (int offset = 1; offset <= 100; offset++) {
        deliverAfter(offset, offset == 100 ? 501 : 500);
      }
      assertThat(history.finish().violations()).isEmpty();
      assertBreaks(Promise.VISIBILITY, "2 of 101 deliveries", () -> deliverAfter(101, 501));
    }
  }
}
