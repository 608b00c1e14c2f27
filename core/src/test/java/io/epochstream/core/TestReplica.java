package io.epochstream.core;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.core.Commands.START_MS;
import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.assertAccepted;
import static io.epochstream.core.Commands.createOpen;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequenceRanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Runs the state machine on one stream as a shard does, and rebuilds rows and records from its
 * effects alone.
 */
final class TestReplica implements StreamEffects {
  ShardState shard = new ShardState();
  StreamState stream;
  long nowMs = START_MS;
  final List<String> committed = new ArrayList<>();
  final Map<Long, List<String>> staged = new TreeMap<>();
  final Map<String, byte[]> producerRows = new HashMap<>();

  /** What a provisional subscriber is told. */
  final List<String> events = new ArrayList<>();

  private final Map<String, ProducerState> dirtyProducers = new LinkedHashMap<>();
  private StreamStateMachine machine = new StreamStateMachine(shard, this);

  TestReplica() {
    this(STREAM);
  }

  /**
   * The state machine takes the name from the state, so commands may still name {@link
   * Commands#STREAM}.
   */
  TestReplica(String name) {
    stream = new StreamState(name);
    shard.advanceTime(START_MS);
    shard.recordWallClock(START_MS);
  }

  Response execute(Command command) {
    loadMissingProducer(command, stream);
    Response response = machine.execute(command, stream, nowMs);
    writeProducerRows();
    return response;
  }

  void loadMissingProducer(Command command, StreamState view) {
    String producer = view.findMissingProducer(command);
    if (producer != null) {
      stream.loadProducer(producer, producerRows.get(producer));
    }
  }

  void advanceTime(long durationMs) {
    nowMs += durationMs;
    machine.runMaintenance(stream, nowMs);
    writeProducerRows();
    assertThat(stream.getNextDeadlineMs()).isGreaterThan(nowMs);
  }

  private void writeProducerRows() {
    dirtyProducers.forEach(
        (name, producer) -> producerRows.put(name, RowCodec.encodeProducer(producer)));
    dirtyProducers.clear();
  }

  /** Replaces all state in memory with its decoded rows. */
  void restart() {
    shard = RowCodec.decodeShard(RowCodec.encodeShard(shard));
    machine = new StreamStateMachine(shard, this);
    stream = RowCodec.decodeStream(stream.getName(), RowCodec.encodeStream(stream));
    producerRows.values().stream()
        .map(RowCodec::decodeProducer)
        .filter(ProducerState::isActive)
        .forEach(stream::loadProducer);
  }

  Response openAttempt(AttemptId id, long... concurrentTasks) {
    return execute(createOpen(id, nowMs, concurrentTasks));
  }

  Response appendRecords(AttemptId id, long sequence, String... records) {
    return execute(new Command.Append(id, sequence, RecordBatch.ofStrings(records)));
  }

  Response prepareAttempt(AttemptId id, long recordCount) {
    return execute(new Command.Prepare(id, recordCount, false));
  }

  Response commitAttempt(AttemptId id) {
    return execute(new Command.Commit(id));
  }

  Response abortAttempt(AttemptId id) {
    return execute(new Command.Abort(id, 0));
  }

  Response closeStream() {
    return execute(new Command.Close(STREAM, 0, ""));
  }

  Response deleteStream() {
    return execute(new Command.Delete(STREAM, 0));
  }

  /** Opens and appends, and requires both to succeed. */
  void writeUnprepared(AttemptId id, String... records) {
    assertAccepted(openAttempt(id));
    assertAccepted(appendRecords(id, 0, records));
  }

  void writePrepared(AttemptId id, String... records) {
    writeUnprepared(id, records);
    assertAccepted(prepareAttempt(id, records.length));
  }

  void writeCommitted(AttemptId id, String... records) {
    writePrepared(id, records);
    assertAccepted(commitAttempt(id));
  }

  static List<String> decodeRecords(RecordBatch records) {
    return records.toList().stream().map(record -> new String(record, UTF_8)).toList();
  }

  @Override
  public void onRecordsStaged(
      StreamState state, Attempt attempt, long sequence, RecordBatch records) {
    List<String> chunk = staged.computeIfAbsent(attempt.getNumber(), number -> new ArrayList<>());
    checkState(sequence == chunk.size(), "staged sequence %s, expected %s", sequence, chunk.size());
    chunk.addAll(decodeRecords(records));
    onProducerChanged(state, state.getProducer(attempt));
    events.add("stage " + attempt.getEpoch());
  }

  static Set<Long> expandRanges(SequenceRanges ranges) {
    Set<Long> sequences = new HashSet<>();
    for (var cursor = ranges.createCursor(); cursor.hasRange(); cursor.advance()) {
      LongStream.range(cursor.getFromSequence(), cursor.getToSequence()).forEach(sequences::add);
    }
    return sequences;
  }

  @Override
  public void onRolledBack(StreamState state, Attempt attempt) {
    staged.get(attempt.getNumber()).add("");
    events.add("rollback " + attempt.getEpoch());
  }

  @Override
  public void onAttemptHidden(StreamState state, Attempt attempt) {
    events.add("hide " + attempt.getEpoch());
  }

  @Override
  public void onAttemptWithdrawn(StreamState state, Attempt attempt) {
    staged.remove(attempt.getNumber());
    events.add("withdraw " + attempt.getEpoch());
  }

  @Override
  public void onAttemptCommitted(StreamState state, Attempt attempt, long offset) {
    List<String> records = staged.remove(attempt.getNumber());
    Set<Long> withdrawn = expandRanges(attempt.getWithdrawnSequences());
    addCommitted(
        offset,
        LongStream.range(0, attempt.getNextSequence())
            .filter(sequence -> !withdrawn.contains(sequence))
            .mapToObj(sequence -> records.get((int) sequence))
            .toList());
    events.add("commit " + attempt.getEpoch());
  }

  @Override
  public void onCommitAdded(
      StreamState state, long attemptNumber, CommitInfo commit, RecordBatch records) {
    addCommitted(commit.offset(), decodeRecords(records));
  }

  private void addCommitted(long offset, List<String> records) {
    checkState(
        offset == committed.size(), "committed offset %s, expected %s", offset, committed.size());
    committed.addAll(records);
  }

  @Override
  public void onProducerChanged(StreamState state, ProducerState producer) {
    dirtyProducers.put(producer.getName(), producer);
  }

  @Override
  public void onTrimmed(StreamState state, long fromOffset, long toOffset) {
    events.add("trim " + fromOffset + " to " + toOffset);
  }

  @Override
  public void onEnded(StreamState state, long offset, String reason) {
    if (!state.keepsFences()) {
      deleteProducerRows();
    }
    events.add("end " + offset + " " + reason);
  }

  @Override
  public void onDeleted(StreamState state, long incarnation) {
    if (state.getProducersIncarnation() == 0) {
      deleteProducerRows();
    }
    committed.clear();
    events.add("delete " + incarnation);
  }

  @Override
  public void onKeptProducersDropped(StreamState state, long producersIncarnation) {
    deleteProducerRows();
  }

  private void deleteProducerRows() {
    dirtyProducers.clear();
    producerRows.clear();
  }
}
