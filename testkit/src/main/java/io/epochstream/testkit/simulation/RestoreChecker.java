package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks what clients see across restores, against the attempts that their engine has completed.
 */
final class RestoreChecker {
  /** An offset token. */
  record Position(String stream, long incarnation, long offset) {}

  /** A task, which is the same in a stream and in its continuations. */
  private record Task(String originalStream, String producer, long number) {
    static Task of(AttemptId attempt) {
      return new Task(
          StreamNames.getOriginal(attempt.stream()), attempt.producer(), attempt.epoch().task());
    }
  }

  private final Map<Position, String> recordsByPosition = new HashMap<>();
  private final Set<Position> tokens = new LinkedHashSet<>();
  private final Map<AttemptId, List<String>> completedAttempts = new LinkedHashMap<>();

  /** Further prepared attempts of completed tasks, which a faulty client also commits. */
  private final Set<AttemptId> duplicateAttempts = new HashSet<>();

  /** The attempt whose records each task has, in the streams that were checked so far. */
  private final Map<Task, AttemptId> commitsByTask = new HashMap<>();

  private final Set<AttemptId> startedAttempts = new HashSet<>();
  private final Set<AttemptId> undoneAttempts = new HashSet<>();

  /** The acknowledged commits that the current cluster must have. */
  private final Set<AttemptId> durableCommits = new LinkedHashSet<>();

  void recordStart(AttemptId attempt) {
    startedAttempts.add(attempt);
  }

  Set<AttemptId> copyStartedAttempts() {
    return new HashSet<>(startedAttempts);
  }

  /**
   * Requires that a restore has undone the completed attempts other than {@code earlierAttempts}.
   */
  void forbidOtherAttempts(Set<AttemptId> earlierAttempts) {
    undoneAttempts.addAll(Sets.difference(completedAttempts.keySet(), earlierAttempts));
  }

  void recordCompletion(AttemptId attempt, List<String> records) {
    completedAttempts.put(attempt, records);
  }

  /** Allows {@code attempt} to commit in place of the completed attempt of its task. */
  void recordDuplicate(AttemptId attempt, List<String> records) {
    completedAttempts.put(attempt, records);
    duplicateAttempts.add(attempt);
  }

  boolean isCompleted(AttemptId attempt) {
    return completedAttempts.containsKey(attempt) && !duplicateAttempts.contains(attempt);
  }

  void recordCommit(AttemptId attempt) {
    durableCommits.add(attempt);
  }

  /** Returns the commits that a backup which starts now must have. */
  Set<AttemptId> copyDurableCommits() {
    return new LinkedHashSet<>(durableCommits);
  }

  void recordRestore(Set<AttemptId> backupCommits) {
    durableCommits.clear();
    durableCommits.addAll(backupCommits);
  }

  List<Position> listTokens() {
    return List.copyOf(tokens);
  }

  /** Checks that no position ever has two records, and returns the page's records. */
  List<String> checkPage(Response.Records page) {
    StreamInfo info = page.stream();
    List<String> records = new ArrayList<>();
    for (CommittedRecords range : page.ranges()) {
      long offset = range.offset();
      for (byte[] bytes : range.records().toList()) {
        String record = new String(bytes, UTF_8);
        Position position = new Position(info.name(), info.incarnation(), offset++);
        String earlier = recordsByPosition.putIfAbsent(position, record);
        checkState(
            earlier == null || earlier.equals(record),
            "violation: %s had %s, and now has %s",
            position,
            earlier,
            record);
        tokens.add(new Position(info.name(), info.incarnation(), offset));
        records.add(record);
      }
    }
    return records;
  }

  /** Returns whether the read from {@code token} got 410. */
  boolean checkResume(Position token, Response response) {
    if (response instanceof Response.Records page) {
      checkState(
          page.stream().incarnation() == token.incarnation(),
          "violation: %s was accepted by %s",
          token,
          page.stream());
      var unused = checkPage(page);
      return false;
    }
    checkState(
        response instanceof Response.Refused refusal && refusal.code() == ErrorCode.STREAM_REPLACED,
        "violation: %s got %s, instead of records or 410",
        token,
        response);
    return true;
  }

  /**
   * Checks a stream whose attempts are all decided. {@code info} is null if it is absent.
   *
   * @return whether it lacks a completed attempt
   */
  boolean checkStream(String stream, @Nullable StreamInfo info, List<String> records) {
    List<String> unexplained = new ArrayList<>(records);
    boolean lacksCommits = false;
    for (Map.Entry<AttemptId, List<String>> entry : completedAttempts.entrySet()) {
      AttemptId attempt = entry.getKey();
      if (!attempt.stream().equals(stream)) {
        continue;
      }
      int index = Collections.indexOfSubList(unexplained, entry.getValue());
      if (index >= 0) {
        checkState(
            !undoneAttempts.contains(attempt),
            "violation: %s began after the restored time, and has records",
            attempt);
        AttemptId sibling = commitsByTask.putIfAbsent(Task.of(attempt), attempt);
        checkState(sibling == null, "violation: both %s and %s have committed", sibling, attempt);
        unexplained.subList(index, index + entry.getValue().size()).clear();
        continue;
      }
      lacksCommits |= isCompleted(attempt);
      checkState(
          !durableCommits.contains(attempt),
          "violation: the commit of %s was in the backup or followed the restore, and is lost",
          attempt);
    }
    checkState(
        unexplained.isEmpty(),
        "violation: %s has %s, which no completed attempt wrote whole and once",
        stream,
        unexplained);
    checkState(
        !lacksCommits || info == null || StreamInfo.REASON_DATA_LOST.equals(info.endReason()),
        "violation: %s lacks a completed attempt, but has not ended with data-lost",
        info);
    return lacksCommits;
  }
}
