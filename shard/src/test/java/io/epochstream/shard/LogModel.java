package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.core.Attempt;
import io.epochstream.core.ShardState;
import io.epochstream.core.StreamEffects;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamStateMachine;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.runtime.ObjectPool;
import io.epochstream.shard.state.AttemptOperation;
import io.epochstream.shard.state.Operation;
import io.epochstream.shard.state.ShardEntry;
import io.epochstream.shard.state.StreamOperation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The result of a log, computed with all state in memory: no cache, store or speculation. */
class LogModel implements StreamEffects {
  final Map<String, StreamState> streams = new TreeMap<>();
  final ShardState shard = new ShardState();
  private final StreamStateMachine machine = new StreamStateMachine(shard, this);
  private final Map<List<Long>, List<String>> stagedRecords = new HashMap<>();
  private final Map<Long, List<String>> committedRecords = new HashMap<>();
  private final Map<Long, AttemptId> attemptIds = new HashMap<>();
  private int entryCount;

  /** Runs the new entries of {@code log}, and requires each operation to change the state. */
  void catchUp(List<byte[]> log) {
    for (; entryCount < log.size(); entryCount++) {
      ShardEntry entry =
          ShardEntry.decode(log.get(entryCount), new ObjectPool<>(AttemptOperation::new, 0));
      entry.applyHeader(shard);
      long timeMs = entry.timeMs();
      int remainingGroupCount = 0;
      for (Operation operation : entry.operations()) {
        if (operation.newTimeMs != Operation.UNCHANGED_TIME) {
          timeMs = operation.newTimeMs;
        }
        assertThat(timeMs).isGreaterThanOrEqualTo(shard.getTimeMs());
        Command command = getCommand(operation);
        String name = command != null ? command.stream() : ((StreamOperation) operation).streamName;
        StreamState stream = streams.computeIfAbsent(name, StreamState::new);
        long changeCount = stream.getChangeCount();
        if (command == null) {
          machine.runMaintenance(stream, timeMs);
        } else {
          machine.executeNewCommand(command, stream, timeMs);
        }
        assertThat(stream.getChangeCount())
            .as("change count after %s", command)
            .isNotEqualTo(changeCount);
        remainingGroupCount = Math.max(remainingGroupCount, operation.groupSize) - 1;
        if (remainingGroupCount == 0) {
          onGroupApplied();
        }
      }
      assertThat(remainingGroupCount).as("operations of a group in the next entry").isZero();
    }
  }

  /** Runs after each operation that is in no group or ends one. */
  void onGroupApplied() {}

  private Command getCommand(Operation operation) {
    return operation instanceof AttemptOperation numbered
        ? numbered.toCommand(attemptIds.get(numbered.attemptNumber))
        : ((StreamOperation) operation).command;
  }

  List<String> getCommittedRecords(long incarnation) {
    return committedRecords.computeIfAbsent(incarnation, key -> new ArrayList<>());
  }

  List<String> getStagedRecords(StreamState stream, Attempt attempt) {
    return stagedRecords.computeIfAbsent(
        List.of(stream.getIncarnation(), attempt.getNumber()), key -> new ArrayList<>());
  }

  void checkRecords(long incarnation, long offset, RecordBatch records) {
    assertThat(TestAttempt.toStrings(records))
        .isEqualTo(
            getCommittedRecords(incarnation)
                .subList((int) offset, (int) offset + records.getRecordCount()));
  }

  @Override
  public void onRecordsStaged(
      StreamState stream, Attempt attempt, long sequence, RecordBatch records) {
    getStagedRecords(stream, attempt).addAll(TestAttempt.toStrings(records));
  }

  @Override
  public void onRolledBack(StreamState stream, Attempt attempt) {
    getStagedRecords(stream, attempt).add("the rollback");
  }

  List<String> getRemainingRecords(StreamState stream, Attempt attempt) {
    List<String> records = new ArrayList<>(getStagedRecords(stream, attempt));
    long removedCount = 0;
    for (var range = attempt.getWithdrawnSequences().createCursor();
        range.hasRange();
        range.advance()) {
      records
          .subList(
              (int) (range.getFromSequence() - removedCount),
              (int) (range.getToSequence() - removedCount))
          .clear();
      removedCount += range.getToSequence() - range.getFromSequence();
    }
    return records;
  }

  @Override
  public void onAttemptCommitted(StreamState stream, Attempt attempt, long offset) {
    addRecords(stream, offset, getRemainingRecords(stream, attempt));
  }

  /** A seeded generation can start at a trim point. */
  private void addRecords(StreamState stream, long offset, List<String> records) {
    List<String> committed = getCommittedRecords(stream.getIncarnation());
    committed.addAll(Collections.nCopies((int) offset - committed.size(), ""));
    committed.addAll(records);
  }

  @Override
  public void onCommitAdded(
      StreamState stream, long attemptNumber, CommitInfo commit, RecordBatch records) {
    addRecords(stream, commit.offset(), TestAttempt.toStrings(records));
  }

  @Override
  public void onAttemptOpened(StreamState stream, Attempt attempt) {
    attemptIds.put(attempt.getNumber(), attempt.getId(stream.getName()));
  }
}
