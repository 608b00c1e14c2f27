package io.epochstream.client.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailCursorTest {
  private static final Epoch COMMITTED_EPOCH = new Epoch(0, 0, 0);
  private static final Epoch OPEN_EPOCH = new Epoch(0, 1, 0);

  private final FakeStream stream = new FakeStream(1);
  private final TailHub hub = new TailHub(stream, stream);

  @BeforeEach
  void createStream() {
    stream.createStream();
    stream.stageRecords(COMMITTED_EPOCH, 5);
    stream.commitAttempt(COMMITTED_EPOCH);
    stream.stageRecords(OPEN_EPOCH, 4);
  }

  @Test
  void readersShareOneSubscriptionAndEachLiveEvent() {
    CheckingReader first = openReader(TailPosition.START);
    CheckingReader second = openReader(TailPosition.NOW);
    stream.stageRecords(OPEN_EPOCH, 1);
    stream.commitAttempt(OPEN_EPOCH);
    stream.runUntilIdle();

    assertThat(stream.getSubscriptionCount()).isOne();
    assertThat(stream.requests).isEmpty();
    assertThat(first.events)
        .hasExactlyElementsOfTypes(TailEvent.Provisional.class, TailEvent.Commit.class);
    assertThat(second.events)
        .zipSatisfy(first.events, (actual, expected) -> assertThat(actual).isSameAs(expected));
  }

  /** A feed that starts before the creation makes the cursor describe the stream a second time. */
  @Test
  void liveCommitsMayOvertakeTheReplyToADescribe() {
    for (int seed = 0; seed < 1000; seed++) {
      FakeStream created = new FakeStream(seed);
      CheckingReader reader =
          new CheckingReader(new TailHub(created, created), TailView.COMMITTED, TailPosition.START);
      created.createStream();
      for (int step = 0; step < 4; step++) {
        created.runStep();
      }
      created.stageRecords(COMMITTED_EPOCH, 1);
      created.commitAttempt(COMMITTED_EPOCH);
      created.runUntilIdle();

      assertThat(reader.failure).as("seed %d", seed).isNull();
      assertThat(reader.committed).isEqualTo(created.committed);
    }
  }

  @Test
  void cursorThatJoinsALaggingFeedIsCaughtUpOnlyAtTheLeadersTail() {
    for (int seed = 0; seed < 100; seed++) {
      FakeStream lagging = new FakeStream(seed);
      TailHub sharedHub = new TailHub(lagging, lagging);
      lagging.createStream();
      CheckingReader first = new CheckingReader(sharedHub, TailView.COMMITTED, TailPosition.START);
      lagging.runUntilIdle();
      lagging.stageRecords(COMMITTED_EPOCH, 2);
      lagging.commitAttempt(COMMITTED_EPOCH);

      CheckingReader second =
          new CheckingReader(sharedHub, TailView.COMMITTED, first.cursor.getPosition());
      lagging.runUntilIdle();

      assertThat(second.events)
          .as("seed %d", seed)
          .endsWith(new TailEvent.CaughtUp(FakeStream.NAME, 2));
    }
  }

  @Test
  void failoverContinuesASurvivingAttempt() {
    CheckingReader reader = openReader(TailPosition.START);
    stream.stageRecords(OPEN_EPOCH, 1);
    stream.failOver();
    stream.runUntilIdle();

    assertThat(stream.requests).hasSize(1);
    assertThat(reader.events).hasExactlyElementsOfTypes(TailEvent.Provisional.class);
    assertThat(reader.provisional).isEqualTo(stream.visible);
  }

  /** A scan that restarted after each group of reads would be quadratic in the attempt count. */
  @Test
  void scanOfManyAttemptsContinuesAfterEachGroupOfReads() {
    CheckingReader reader = openReader(TailPosition.START);
    int attemptCount = 50;
    for (int task = 0; task < attemptCount; task++) {
      stream.stageRecords(new Epoch(1, task, 0), 4);
    }
    stream.failOver();
    stream.runUntilIdle();

    assertThat(stream.requests)
        .extracting(request -> ((Query.ReadStaged) request).sequence())
        .hasSize(2 * attemptCount)
        .isSorted();
    assertThat(reader.provisional).isEqualTo(stream.visible);
  }

  @Test
  void pagesGrowDuringALongBacklogAndStartSmallInTheNext() {
    CheckingReader reader = openReader(TailPosition.START);
    for (int backlog = 0; backlog < 2; backlog++) {
      stream.requests.clear();
      stream.visible.get(OPEN_EPOCH).addAll(Collections.nCopies(18, "x".repeat(1 << 20)));
      stream.failOver();
      stream.runUntilIdle();
      assertThat(stream.requests)
          .extracting(request -> ((Query.ReadStaged) request).maxBytes() >> 10)
          .containsExactly(128, 128, 128, 256, 256, 256);
    }
    assertThat(reader.provisional).isEqualTo(stream.visible);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7})
  void commitOfALongAttemptDeliversOnlyTheMissedRecords(int missedCount) {
    stream.stageRecords(OPEN_EPOCH, 100);
    CheckingReader reader = openReader(TailPosition.START);
    reader.cursor.pause();
    stream.stageRecords(OPEN_EPOCH, missedCount);
    stream.commitAttempt(OPEN_EPOCH);
    Epoch nextEpoch = new Epoch(9, 1, 1);
    stream.stageRecords(nextEpoch, 1);
    stream.commitAttempt(nextEpoch);
    stream.runUntilIdle();
    reader.cursor.resume();
    stream.runUntilIdle();

    assertThat(reader.events.subList(0, missedCount))
        .allMatch(TailEvent.Provisional.class::isInstance);
    assertThat(reader.events.subList(missedCount, reader.events.size()))
        .hasExactlyElementsOfTypes(TailEvent.Commit.class, TailEvent.Records.class);
    assertThat(reader.cursor.getPosition().offset()).isEqualTo(stream.committed.size());
  }

  @Test
  void pausedCursorNeitherDeliversNorReads() {
    CheckingReader reader = openReader(TailPosition.START);
    reader.cursor.pause();
    stream.stageRecords(OPEN_EPOCH, 1);
    stream.commitAttempt(OPEN_EPOCH);
    stream.endStream();
    stream.runUntilIdle();

    assertThat(reader.events).isEmpty();
    assertThat(stream.requests).isEmpty();
  }

  @Test
  void pageThatArrivesAfterCancelDoesNotMoveThePosition() {
    CheckingReader reader = openReader(TailPosition.START);
    TailPosition deliveredPosition = reader.cursor.getPosition();
    reader.cursor.pause();
    stream.commitAttempt(OPEN_EPOCH);
    stream.runUntilIdle();
    reader.cursor.resume();
    reader.cursor.advance();
    reader.cursor.cancel();
    stream.runUntilIdle();

    assertThat(stream.requests).hasSize(1);
    assertThat(reader.events).isEmpty();
    assertThat(reader.cursor.getPosition()).isEqualTo(deliveredPosition);
  }

  @Test
  void trimPastAPausedCursorIsReported() {
    CheckingReader reader = openReader(TailPosition.START);
    reader.cursor.pause();
    stream.commitAttempt(OPEN_EPOCH);
    stream.firstOffset = 7;
    stream.runUntilIdle();
    reader.cursor.resume();
    stream.runUntilIdle();

    assertThat(reader.failure.code()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(openReader(TailPosition.START).startOffset).isEqualTo(7);
  }

  @Test
  void invalidStartPositionsAreRefused() {
    stream.firstOffset = 2;

    assertThat(openReader(new TailPosition(1, 1)).failure.code())
        .isEqualTo(ErrorCode.OFFSET_TRIMMED);
    assertThat(openReader(new TailPosition(1, 6)).failure.code())
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(openReader(new TailPosition(2, 3)).failure.code())
        .isEqualTo(ErrorCode.STREAM_REPLACED);
    assertThat(stream.getSubscriptionCount()).isZero();
  }

  @Test
  void deletionIsReported() {
    CheckingReader reader = openReader(TailPosition.START);
    stream.deleteStream();
    stream.runUntilIdle();

    assertThat(reader.failure.code()).isEqualTo(ErrorCode.STREAM_NOT_FOUND);
  }

  @Test
  void replacementDuringAFailoverIsReported() {
    CheckingReader reader = openReader(TailPosition.START);
    stream.deleteStream();
    createStream();
    stream.commitAttempt(OPEN_EPOCH);
    stream.failOver();
    stream.runUntilIdle();

    assertThat(reader.failure.code()).isEqualTo(ErrorCode.STREAM_REPLACED);
    assertThat(reader.events).isEmpty();
  }

  /** Returns a caught-up reader, and forgets the events and requests so far. */
  private CheckingReader openReader(TailPosition start) {
    CheckingReader reader = new CheckingReader(hub, TailView.PROVISIONAL, start);
    stream.runUntilIdle();
    reader.events.clear();
    stream.requests.clear();
    return reader;
  }
}
