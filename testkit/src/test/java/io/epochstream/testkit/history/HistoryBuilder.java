package io.epochstream.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the histories of the checker's tests, all on one stream. */
final class HistoryBuilder {
  static final String STREAM = "chat/1";
  static final String PRODUCER = AttemptId.DEFAULT_PRODUCER;

  private final History history;
  private long writerCount;
  private int completedCount;

  HistoryBuilder(History history) {
    this.history = history;
  }

  Writer startAttempt(long task, long attempt, Long... concurrentTasks) {
    return new Writer(PRODUCER, new Epoch(1, task, attempt), List.of(concurrentTasks), false);
  }

  Writer startChildAttempt() {
    return new Writer("child", new Epoch(1, 2, 1), List.of(), false);
  }

  Writer startReplay(Writer original) {
    return new Writer(PRODUCER, original.epoch, List.of(), true);
  }

  ReaderHistory startCommittedReader() {
    return history.startReader(STREAM, false, 0);
  }

  ReaderHistory startProvisionalReader() {
    return history.startReader(STREAM, true, 0);
  }

  /** One attempt execution. */
  final class Writer {
    final long id = ++writerCount;
    final Epoch epoch;
    private final String producer;
    private int recordCount;

    Writer(String producer, Epoch epoch, List<Long> concurrentTasks, boolean replay) {
      this.producer = producer;
      this.epoch = epoch;
      history.add(
          new HistoryEvent.AttemptStarted(
              id, STREAM, producer, epoch, concurrentTasks, completedCount, replay));
    }

    Writer open() {
      history.add(new HistoryEvent.OpenSent(id));
      history.add(new HistoryEvent.OpenAcknowledged(id));
      return this;
    }

    Writer sendRecords(int count) {
      recordCount += count;
      history.add(new HistoryEvent.AppendSent(id, recordCount));
      return this;
    }

    Writer acknowledgeRecords() {
      history.add(new HistoryEvent.AppendAcknowledged(id, recordCount));
      return this;
    }

    Writer prepare() {
      history.add(new HistoryEvent.PrepareSent(id));
      history.add(new HistoryEvent.PrepareAcknowledged(id));
      return this;
    }

    Writer completeWithRecords(int count) {
      return complete(count, false);
    }

    Writer completeWithClose(int count) {
      return complete(count, true);
    }

    private Writer complete(int count, boolean close) {
      open().sendRecords(count).acknowledgeRecords().prepare();
      history.add(new HistoryEvent.AttemptCompleted(id, recordCount, close, false));
      completedCount++;
      return this;
    }

    Writer commitAt(long offset) {
      history.add(new HistoryEvent.CommitAcknowledged(id, offset, recordCount));
      return this;
    }

    void deliverRecords(ReaderHistory reader, long offset) {
      deliverSequences(reader, offset, IntStream.range(0, recordCount).toArray());
    }

    void deliverSequences(ReaderHistory reader, long offset, int... sequences) {
      reader.onRecords(offset, producer, epoch, createRecords(sequences));
    }

    void deliverProvisional(ReaderHistory reader, int... sequences) {
      reader.onProvisional(producer, epoch, sequences[0], createRecords(sequences));
    }

    byte[] createRecord(int sequence) {
      return Payloads.encodeRecord(id, sequence, "text".getBytes(UTF_8));
    }

    private RecordRanges createRecords(int... sequences) {
      return RecordRanges.of(
          RecordBatch.of(Arrays.stream(sequences).mapToObj(this::createRecord).toList()));
    }
  }
}
