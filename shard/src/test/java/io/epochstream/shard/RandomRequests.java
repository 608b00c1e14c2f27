package io.epochstream.shard;

import io.epochstream.core.StreamState;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.SequenceRanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Generates interleaved attempts, with retries and duplicates, and other requests on few streams.
 */
final class RandomRequests {
  private static final int STREAM_COUNT = 4;
  private static final int MAX_RUNNING_ATTEMPTS = 6;

  private final TestShard shard;
  private final Random random;
  private final LogModel model;
  private final boolean hasRollbacks;
  private final List<ArrayDeque<Request>> scripts = new ArrayList<>();
  private final List<Request> history = new ArrayList<>();
  private AttemptId lastAttempt = new TestAttempt("s0", 0, 1).id();
  private long taskCount;

  RandomRequests(TestShard shard, LogModel model, boolean hasRollbacks) {
    this.hasRollbacks = hasRollbacks;
    this.shard = shard;
    this.random = shard.random;
    this.model = model;
  }

  String pickStream() {
    return random.nextInt(5) == 0 ? "plain" : "s" + random.nextInt(STREAM_COUNT);
  }

  Request createRequest() {
    String stream = pickStream();
    StreamState state = model.streams.get(stream);
    long offset = state == null ? 0 : Math.max(0, state.getNextOffset() - random.nextInt(30));
    int choice = random.nextInt(1000);
    if (choice < 3) {
      return new Command.Close(stream, 0, "test");
    } else if (choice < 6) {
      return new Command.Delete(stream, 0);
    } else if (choice < 20) {
      return new Command.Trim(stream, 0, offset);
    } else if (choice < 30) {
      Expiry expiry = new Expiry(1_500, Expiry.UNSET);
      return new Command.Create("plain", TestAttempt.CONTENT_TYPE, expiry, createRecords(), false);
    } else if (choice < 80) {
      PlainProducer producer =
          random.nextBoolean() ? null : new PlainProducer("p" + random.nextInt(30), ++taskCount, 0);
      return new Command.PlainAppend(
          "plain", TestAttempt.CONTENT_TYPE, createRecords(), false, null, producer);
    } else if (choice < 180) {
      return new Query.Read(stream, 0, offset, 1 << random.nextInt(18));
    } else if (choice < 240 && !history.isEmpty()) {
      return history.get(history.size() - 1 - random.nextInt(Math.min(history.size(), 300)));
    }
    if (scripts.size() < MAX_RUNNING_ATTEMPTS) {
      scripts.add(createScript());
    }
    Request request = scripts.get(random.nextInt(scripts.size())).remove();
    scripts.removeIf(ArrayDeque::isEmpty);
    history.add(request);
    return request;
  }

  private ArrayDeque<Request> createScript() {
    String stream = random.nextBoolean() ? "s0" : "s" + random.nextInt(STREAM_COUNT);
    String producer =
        stream.equals("s0") ? "child" + random.nextInt(30) : AttemptId.DEFAULT_PRODUCER;
    Epoch lastEpoch = lastAttempt.epoch();
    TestAttempt attempt =
        random.nextInt(6) == 0
            ? new TestAttempt(
                lastAttempt.stream(),
                lastAttempt.producer(),
                lastEpoch.task(),
                lastEpoch.attempt() + 1)
            : new TestAttempt(stream, producer, ++taskCount, 1);
    lastAttempt = attempt.id();
    ArrayDeque<Request> script = new ArrayDeque<>();
    script.add(attempt.open(shard.nowMs, random.nextInt(4) == 0 ? 300 : 0));
    long recordCount = 0;
    for (int i = random.nextInt(10) == 0 ? 20 : random.nextInt(3); i > 0; i--) {
      RecordBatch records = createRecords();
      script.add(new Command.Append(attempt.id(), recordCount, records));
      recordCount += records.getRecordCount();
      if (hasRollbacks && random.nextInt(3) == 0) {
        script.add(new Command.Rollback(attempt.id(), recordCount, pickSequences(recordCount)));
        recordCount++;
      }
    }
    script.add(attempt.prepare(recordCount));
    if (random.nextInt(40) > 0) {
      script.add(random.nextInt(6) == 0 ? attempt.abort() : attempt.commit());
    }
    return script;
  }

  private SequenceRanges pickSequences(long endSequence) {
    SequenceRanges sequences = SequenceRanges.EMPTY;
    for (int i = random.nextInt(3); i >= 0; i--) {
      long from = random.nextLong(endSequence);
      sequences =
          sequences.computeUnion(
              SequenceRanges.of(from, Math.min(endSequence, from + random.nextInt(1, 5))));
    }
    return sequences;
  }

  private RecordBatch createRecords() {
    String[] records = new String[1 + random.nextInt(3)];
    Arrays.setAll(
        records, i -> random.nextInt() + "x".repeat(random.nextInt(60) == 0 ? 70_000 : 3));
    return RecordBatch.ofStrings(records);
  }
}
