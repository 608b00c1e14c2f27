package io.epochstream.client.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader starts before its stream exists. */
class AbsentStreamTest {
  private static final Epoch EPOCH = new Epoch(0, 1, 1);

  private final FakeStream stream = new FakeStream(1);
  private final TailHub hub = new TailHub(stream, stream);

  @Test
  void resumeReportsATrimThatItMissed() {
    CheckingReader reader = openReader(stream, hub);
    reader.cursor.cancel();
    createWithRecords(stream, 5);
    stream.firstOffset = 3;
    reader.reconnect();
    stream.runUntilIdle();

    assertRefused(reader, ErrorCode.OFFSET_TRIMMED);
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, STREAM_REPLACED",
    "true, false, STREAM_NOT_FOUND",
    "false, true, STREAM_REPLACED",
    "false, false, STREAM_NOT_FOUND"
  })
  void reportsAnIncarnationThatItMissed(boolean reconnects, boolean recreated, ErrorCode expected) {
    CheckingReader reader = openReader(stream, hub);
    createWithRecords(stream, 1);
    stream.deleteStream();
    if (recreated) {
      createWithRecords(stream, 2);
    }
    if (reconnects) {
      reader.reconnect();
    } else {
      stream.failOver();
    }
    stream.runUntilIdle();

    assertRefused(reader, expected);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void getsTheFirstRecordDespiteAnImmediateRemoval(boolean hasTombstone, boolean deletes) {
    if (hasTombstone) {
      stream.createStream();
      stream.deleteStream();
    }
    CheckingReader reader = openReader(stream, hub);
    stream.createStream();
    stream.appendRecord(EPOCH, EPOCH + "/0");
    if (deletes) {
      stream.deleteStream();
    } else {
      stream.firstOffset = 1;
    }
    stream.runUntilIdle();

    assertThat(reader.committed).containsExactly(EPOCH + "/0");
  }

  @Test
  void reportsAnIncarnationThatItMissedBeforeItsFirstSnapshot() {
    stream.omitsFirstSnapshot = true;
    CheckingReader reader = openReader(stream, hub);
    createWithRecords(stream, 1);
    stream.deleteStream();
    stream.failOver();
    stream.runUntilIdle();

    assertRefused(reader, ErrorCode.STREAM_NOT_FOUND);
  }

  @Test
  void getsTheFirstRecordThatDirectlyFollowsItsFirstSnapshot() {
    stream.omitsFirstSnapshot = true;
    CheckingReader reader = openReader(stream, hub);
    // Queues the first snapshot. The subscription then delivers every change.
    stream.failOver();
    stream.createStream();
    stream.appendRecord(EPOCH, EPOCH + "/0");
    stream.deleteStream();
    stream.runUntilIdle();

    assertThat(reader.failure).isNotNull();
    assertThat(reader.committed).containsExactly(EPOCH + "/0");
  }

  @Test
  void ignoresAnEarlierIncarnationInALaggingFeed() {
    for (int seed = 0; seed < 200; seed++) {
      FakeStream lagging = new FakeStream(seed);
      TailHub sharedHub = new TailHub(lagging, lagging);
      openReader(lagging, sharedHub).cursor.pause();
      createWithRecords(lagging, 1);
      lagging.deleteStream();
      CheckingReader reader = openReader(lagging, sharedHub);
      createWithRecords(lagging, 2);
      lagging.runUntilIdle();

      assertThat(reader.failure).as("seed %d", seed).isNull();
      assertThat(reader.committed).isEqualTo(lagging.committed);
    }
  }

  private static CheckingReader openReader(FakeStream stream, TailHub hub) {
    CheckingReader reader = new CheckingReader(hub, TailView.COMMITTED, TailPosition.START);
    stream.runUntilIdle();
    return reader;
  }

  private static void createWithRecords(FakeStream stream, int recordCount) {
    stream.createStream();
    stream.stageRecords(EPOCH, recordCount);
    stream.commitAttempt(EPOCH);
  }

  private static void assertRefused(CheckingReader reader, ErrorCode expected) {
    assertThat(reader.committed).isEmpty();
    assertThat(reader.failure).isNotNull().extracting(Response.Refused::code).isEqualTo(expected);
  }
}
