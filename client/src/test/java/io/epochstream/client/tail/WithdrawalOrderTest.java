package io.epochstream.client.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader holds provisional records, and lags while their attempt is decided. */
class WithdrawalOrderTest {
  private static final Epoch HELD_EPOCH = new Epoch(0, 1, 1);
  private static final Epoch LATER_TASK = new Epoch(0, 2, 1);

  private final FakeStream stream = new FakeStream(1);
  private final CheckingReader reader =
      new CheckingReader(new TailHub(stream, stream), TailView.PROVISIONAL, TailPosition.START);

  @BeforeEach
  void deliverProvisionalRecordsAndPause() {
    stream.createStream();
    stream.stageRecords(HELD_EPOCH, 2);
    stream.runUntilIdle();
    reader.events.clear();
    reader.cursor.pause();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false"})
  void withdrawalPrecedesTheSuccessorsRecords(long successorTask, boolean failsOver) {
    stream.withdrawAttempt(HELD_EPOCH);
    commitRecord(new Epoch(0, successorTask, 2));
    resumeReader(failsOver);

    assertThat(reader.events)
        .hasExactlyElementsOfTypes(TailEvent.Withdraw.class, TailEvent.Records.class)
        .startsWith(
            new TailEvent.Withdraw(FakeStream.NAME, AttemptId.DEFAULT_PRODUCER, HELD_EPOCH));
  }

  @Test
  void resetPrecedesALaterTaskIfASnapshotHidTheOutcome() {
    Epoch survivor = new Epoch(0, 3, 1);
    stream.withdrawAttempt(HELD_EPOCH);
    commitRecord(LATER_TASK);
    stream.stageRecords(survivor, 1);
    resumeReader(/* failsOver= */ true);

    assertThat(reader.events)
        .hasExactlyElementsOfTypes(
            TailEvent.Reset.class, TailEvent.Records.class, TailEvent.Provisional.class);
    assertThat(reader.provisional).isEqualTo(stream.visible);
  }

  @Test
  void concurrentTaskThatCommitsLaterIsNotWithdrawn() {
    commitRecord(LATER_TASK);
    stream.commitAttempt(HELD_EPOCH);
    resumeReader(/* failsOver= */ false);

    assertThat(reader.events).allMatch(TailEvent.Records.class::isInstance);
    assertThat(reader.committed).isEqualTo(stream.committed);
  }

  private void commitRecord(Epoch epoch) {
    stream.stageRecords(epoch, 1);
    stream.commitAttempt(epoch);
  }

  private void resumeReader(boolean failsOver) {
    if (failsOver) {
      stream.failOver();
    }
    stream.runUntilIdle();
    reader.cursor.resume();
    stream.runUntilIdle();
  }
}
