package io.epochstream.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import java.util.List;

/** Builds the commands of one attempt on a text stream. */
record TestAttempt(AttemptId id) {
  static final String CONTENT_TYPE = "text/plain";

  TestAttempt(String stream, String producer, long task, long attempt) {
    this(new AttemptId(stream, producer, new Epoch(1, task, attempt), "writer"));
  }

  TestAttempt(String stream, long task, long attempt) {
    this(stream, AttemptId.DEFAULT_PRODUCER, task, attempt);
  }

  static List<String> toStrings(RecordBatch records) {
    return records.toList().stream().map(record -> new String(record, UTF_8)).toList();
  }

  Command open() {
    return open(TestShard.START_MS, 0);
  }

  Command open(long startedAtMs, long timeoutMs) {
    return new Command.Open(id, startedAtMs, List.of(), timeoutMs, CONTENT_TYPE, "");
  }

  Command append(long sequence, String... records) {
    return new Command.Append(id, sequence, RecordBatch.ofStrings(records));
  }

  Command prepare(long recordCount) {
    return new Command.Prepare(id, recordCount, false);
  }

  Command commit() {
    return new Command.Commit(id);
  }

  Command abort() {
    return new Command.Abort(id, 0);
  }

  Query readStaged(long sequence) {
    return new Query.ReadStaged(id.stream(), 0, id.producer(), id.epoch(), sequence, 1 << 20);
  }

  /** Returns the commands from the open to the commit. */
  List<Command> writeAll(String... records) {
    return List.of(open(), append(0, records), prepare(records.length), commit());
  }
}
