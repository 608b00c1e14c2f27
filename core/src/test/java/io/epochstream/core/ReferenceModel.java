package io.epochstream.core;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The attempt protocol for one name, stated over the complete history. It shares no code with the
 * state machine and folds nothing: each fence is recomputed from every accepted open and abort.
 */
final class ReferenceModel {
  private enum Status {
    NEVER_OPENED,
    OPEN,
    PREPARED,
    COMMITTED,
    WITHDRAWN
  }

  private static final class Entry {
    final AttemptId id;

    /** By sequence. A rollback has an empty string. */
    final List<String> records = new ArrayList<>();

    final Set<Long> withdrawnSequences = new HashSet<>();
    Status status = Status.NEVER_OPENED;
    List<Long> concurrentTasks = List.of();
    long deadlineMs;
    long offset;
    boolean closesStream;

    Entry(AttemptId id) {
      this.id = id;
    }

    List<String> listRemainingRecords() {
      return LongStream.range(0, records.size())
          .filter(sequence -> !withdrawnSequences.contains(sequence))
          .mapToObj(sequence -> records.get((int) sequence))
          .toList();
    }

    boolean isUndecided() {
      return status == Status.OPEN || status == Status.PREPARED;
    }

    boolean hasTaskOf(AttemptId other) {
      return id.producer().equals(other.producer()) && id.epoch().isSameTask(other.epoch());
    }

    boolean finishesTaskOf(AttemptId other) {
      if (hasTaskOf(other)) {
        return status == Status.COMMITTED;
      }
      boolean namesTask =
          id.epoch().run() == other.epoch().run() && concurrentTasks.contains(other.epoch().task());
      return status != Status.NEVER_OPENED
          && id.producer().equals(other.producer())
          && id.epoch().compareTo(other.epoch()) > 0
          && !namesTask;
    }
  }

  final List<String> committed = new ArrayList<>();
  private final List<Entry> history = new ArrayList<>();
  private boolean exists;
  private boolean wasDeleted;
  private long closedAtMs;
  private long thresholdMs;
  private long highestStartMs;
  private long nowMs = Commands.START_MS;

  /** Reduces a response to the values that the model predicts. */
  static String summarizeResponse(Response response) {
    if (response instanceof Response.Refused refusal) {
      return refusal.code()
          + (refusal.prepared().isEmpty() ? "" : " " + listIds(refusal.prepared()));
    }
    if (response instanceof Response.Opened opened) {
      return "opened " + listIds(opened.prepared());
    }
    return response instanceof Response.Done || response instanceof Response.Described
        ? "done"
        : response.toString();
  }

  private static List<AttemptId> listIds(List<AttemptInfo> attempts) {
    return attempts.stream().map(AttemptInfo::id).toList();
  }

  boolean hasEnded() {
    return closedAtMs != 0 && selectEntries(Entry::isUndecided).isEmpty();
  }

  List<StreamChange.StagedAttempt> listVisibleAttempts() {
    return selectEntries(
            entry -> entry.isUndecided() && !entry.records.isEmpty() && !isRetried(entry.id))
        .stream()
        .map(
            entry ->
                new StreamChange.StagedAttempt(
                    entry.id.producer(),
                    entry.id.epoch(),
                    entry.listRemainingRecords().size(),
                    Collections.frequency(entry.records, "")))
        .toList();
  }

  List<List<String>> listStagedRecords() {
    return selectEntries(entry -> entry.isUndecided() && !entry.records.isEmpty()).stream()
        .map(entry -> entry.records)
        .toList();
  }

  /** Returns whether bounded state may answer {@code command} with ALREADY_RESOLVED. */
  boolean mayHaveDroppedOutcome(Command command) {
    if (!(command instanceof Command.Commit || command instanceof Command.Abort)) {
      return false;
    }
    AttemptId id = ((Command.AttemptCommand) command).attempt();
    return !getEntry(id).isUndecided() && (closedAtMs != 0 || isTaskFinished(id));
  }

  void advanceTime(long durationMs) {
    nowMs += durationMs;
    withdrawEntries(entry -> entry.status == Status.OPEN && entry.deadlineMs <= nowMs);
  }

  String execute(Command command) {
    String summary = dispatchCommand(command);
    withdrawEntries(
        entry ->
            entry.status == Status.OPEN
                && (closedAtMs != 0 || isRetried(entry.id) || isTaskFinished(entry.id)));
    return summary;
  }

  private String dispatchCommand(Command command) {
    if (command instanceof Command.Abort abort && abort.startedAtMs() != 0) {
      if (abort.startedAtMs() <= thresholdMs) {
        return "done";
      }
    } else if (!exists && !(command instanceof Command.Open)) {
      return "STREAM_NOT_FOUND";
    }
    if (command instanceof Command.AttemptCommand attemptCommand) {
      return executeAttemptCommand(attemptCommand);
    }
    closedAtMs = closedAtMs == 0 ? nowMs : closedAtMs;
    if (command instanceof Command.Delete) {
      thresholdMs = Math.max(highestStartMs, nowMs + ShardSettings.DEFAULT.clockSkewMarginMs());
      history.clear();
      committed.clear();
      exists = false;
      wasDeleted = true;
      closedAtMs = 0;
    }
    return "done";
  }

  private String executeAttemptCommand(Command.AttemptCommand command) {
    AttemptId id = command.attempt();
    Entry entry = getEntry(id);
    if (entry.isUndecided() && !entry.id.equals(id)) {
      return "WRITER_CONFLICT";
    } else if (command instanceof Command.Commit) {
      return executeCommit(id, entry);
    } else if (command instanceof Command.Abort abort) {
      return executeAbort(abort, entry);
    } else if (!entry.isUndecided() && !canOpen(entry)) {
      boolean precedesDelete =
          command instanceof Command.Open open && open.startedAtMs() <= thresholdMs;
      return closedAtMs != 0 && !precedesDelete ? "STREAM_CLOSED" : "FENCED";
    } else if (command instanceof Command.Open open) {
      return executeOpen(open, entry);
    } else if (!entry.isUndecided()) {
      return "NOT_OPEN";
    } else if (command instanceof Command.Rollback rollback) {
      return executeRollback(rollback, entry);
    }
    return command instanceof Command.Append append
        ? executeAppend(append, entry)
        : executePrepare((Command.Prepare) command, entry);
  }

  private String executeOpen(Command.Open open, Entry entry) {
    if (!entry.isUndecided()) {
      if (open.startedAtMs() <= thresholdMs) {
        return "FENCED";
      }
      addEntry(entry, open.startedAtMs());
      entry.status = Status.OPEN;
      entry.concurrentTasks = open.concurrentTasks();
      entry.deadlineMs = nowMs + open.timeoutMs();
    }
    return "opened " + selectPreparedIds(other -> !other.id.equals(entry.id));
  }

  private static String executeAppend(Command.Append append, Entry entry) {
    long sequence = append.sequence();
    long rollbackSequence = entry.records.lastIndexOf("");
    if (sequence <= rollbackSequence
        && rollbackSequence < sequence + append.records().getRecordCount()) {
      return "INVALID_REQUEST";
    }
    for (String record : TestReplica.decodeRecords(append.records())) {
      if (sequence >= entry.records.size() && entry.status == Status.PREPARED) {
        return "ALREADY_PREPARED";
      } else if (sequence > entry.records.size()) {
        return "SEQUENCE_GAP";
      } else if (sequence == entry.records.size()) {
        entry.records.add(record);
      }
      sequence++;
    }
    return new Response.Appended(entry.records.size()).toString();
  }

  private static String executeRollback(Command.Rollback rollback, Entry entry) {
    Set<Long> sequences = TestReplica.expandRanges(rollback.sequences());
    sequences.add(rollback.sequence());
    if (!entry.withdrawnSequences.containsAll(sequences)) {
      if (entry.status == Status.PREPARED) {
        return "ALREADY_PREPARED";
      } else if (rollback.sequence() != entry.records.size()) {
        return rollback.sequence() > entry.records.size() ? "SEQUENCE_GAP" : "INVALID_REQUEST";
      }
      entry.records.add("");
      entry.withdrawnSequences.addAll(sequences);
    }
    return new Response.Appended(entry.records.size()).toString();
  }

  private String executePrepare(Command.Prepare prepare, Entry entry) {
    long missingCount = prepare.recordCount() - entry.records.size();
    if (entry.status == Status.PREPARED) {
      return missingCount == 0 && prepare.close() == entry.closesStream
          ? "done"
          : "ALREADY_PREPARED";
    } else if (missingCount != 0) {
      return missingCount > 0 ? "SEQUENCE_GAP" : "INVALID_REQUEST";
    }
    List<AttemptId> inDoubt =
        selectPreparedIds(
            other -> other.id.producer().equals(entry.id.producer()) && isTaskFinished(other.id));
    if (!inDoubt.isEmpty()) {
      return "IN_DOUBT " + inDoubt;
    }
    entry.status = Status.PREPARED;
    entry.closesStream = prepare.close();
    return "done";
  }

  private String executeCommit(AttemptId id, Entry entry) {
    if (entry.status == Status.PREPARED) {
      entry.status = Status.COMMITTED;
      entry.offset = committed.size();
      committed.addAll(entry.listRemainingRecords());
      withdrawEntries(other -> other.isUndecided() && other.hasTaskOf(id));
      closedAtMs = entry.closesStream && closedAtMs == 0 ? nowMs : closedAtMs;
    }
    if (entry.status == Status.COMMITTED && entry.id.equals(id)) {
      return new Response.Committed(entry.offset, entry.listRemainingRecords().size()).toString();
    } else if (entry.status == Status.OPEN) {
      return "NOT_PREPARED";
    }
    return canOpen(entry) ? "NOT_OPEN" : "OUTCOME_CONFLICT";
  }

  private String executeAbort(Command.Abort abort, Entry entry) {
    if (entry.isUndecided()) {
      entry.status = Status.WITHDRAWN;
    } else if (canOpen(entry)) {
      if (abort.startedAtMs() == 0 && wasDeleted) {
        return "NOT_OPEN";
      }
      addEntry(entry, abort.startedAtMs());
    }
    return entry.status == Status.COMMITTED && entry.id.equals(abort.attempt())
        ? "OUTCOME_CONFLICT"
        : "done";
  }

  private void addEntry(Entry entry, long startedAtMs) {
    history.add(entry);
    exists = true;
    highestStartMs = Math.max(highestStartMs, startedAtMs);
  }

  /** Returns the entry of the epoch, or a new one outside the history. */
  private Entry getEntry(AttemptId id) {
    return selectEntries(entry -> entry.hasTaskOf(id) && entry.id.epoch().equals(id.epoch()))
        .stream()
        .findFirst()
        .orElseGet(() -> new Entry(id));
  }

  private boolean canOpen(Entry entry) {
    return closedAtMs == 0
        && !history.contains(entry)
        && !isRetried(entry.id)
        && !isTaskFinished(entry.id);
  }

  private boolean isRetried(AttemptId id) {
    return history.stream()
        .anyMatch(
            entry -> entry.hasTaskOf(id) && entry.id.epoch().attempt() > id.epoch().attempt());
  }

  private boolean isTaskFinished(AttemptId id) {
    return history.stream().anyMatch(entry -> entry.finishesTaskOf(id));
  }

  private List<AttemptId> selectPreparedIds(Predicate<Entry> filter) {
    return selectEntries(filter.and(entry -> entry.status == Status.PREPARED)).stream()
        .map(entry -> entry.id)
        .toList();
  }

  private List<Entry> selectEntries(Predicate<Entry> filter) {
    return history.stream().filter(filter).toList();
  }

  private void withdrawEntries(Predicate<Entry> filter) {
    selectEntries(filter).forEach(entry -> entry.status = Status.WITHDRAWN);
  }
}
