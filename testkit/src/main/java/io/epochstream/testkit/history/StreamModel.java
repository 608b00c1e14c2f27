package io.epochstream.testkit.history;

import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the checker knows about one stream: its fences, and the offset of each completed attempt.
 */
final class StreamModel {
  final String name;
  int completedAttemptCount;
  long completedRecordCount;
  boolean workflowEnded;

  /**
   * Whether the store has acknowledged an {@code open}. Until then there may be no stream to close.
   */
  boolean created;

  /** Whether a reader has read the whole stream since the engine last changed it. */
  boolean verified = true;

  boolean closeAcknowledged;
  private final ArrayList<AttemptModel> unfencedAttempts = new ArrayList<>(0);

  private final SettledAttempts settledAttempts = new SettledAttempts();

  /** The unsettled attempts whose offset has been observed, in offset order. */
  private final ArrayList<AttemptModel> placedAttempts = new ArrayList<>(0);

  StreamModel(String name) {
    this.name = name;
  }

  void addAttempt(AttemptModel attempt) {
    verified = false;
    if (attempt.start.replay()) {
      attempt.fence(Promise.REPLAY);
    } else if (closeAcknowledged) {
      attempt.fence(Promise.CLOSE);
    } else {
      unfencedAttempts.add(attempt);
    }
  }

  void fenceAttempts(Promise promise, Predicate<AttemptModel> isFenced) {
    for (int i = unfencedAttempts.size() - 1; i >= 0; i--) {
      if (isFenced.test(unfencedAttempts.get(i))) {
        unfencedAttempts.remove(i).fence(promise);
      }
    }
  }

  void acknowledgeOpen(AttemptModel attempt) {
    if (attempt.settled) {
      // Its first acknowledgement has fenced its predecessors.
      return;
    }
    created = true;
    attempt.openAcknowledged = true;
    Set<Long> concurrentTasks = ImmutableSet.copyOf(attempt.start.concurrentTasks());
    for (AttemptModel other : unfencedAttempts) {
      // A second writer of the epoch must be refused even for writes that it has already sent.
      if (other.start.epoch().equals(attempt.start.epoch())
          && attempt.supersedes(other, concurrentTasks)) {
        other.fence(Promise.FENCING);
        other.lastAllowedWrite = 0;
      } else if (!attempt.isSameTask(other) && attempt.supersedes(other, concurrentTasks)) {
        other.supersedingEpoch = attempt.start.epoch();
      }
    }
    fenceAttempts(Promise.FENCING, other -> attempt.supersedes(other, concurrentTasks));
  }

  void acknowledgeClose() {
    closeAcknowledged = true;
    fenceAttempts(Promise.CLOSE, attempt -> true);
  }

  /** Compacts the attempts that have become final, and passes each to {@code onSettled}. */
  void settleAttempts(Consumer<AttemptModel> onSettled) {
    while (!placedAttempts.isEmpty() && settledAttempts.tryAddAttempt(placedAttempts.get(0))) {
      AttemptModel attempt = placedAttempts.remove(0);
      attempt.settled = true;
      onSettled.accept(attempt);
    }
    if (completedAttemptCount == 1) {
      // Most streams stay idle after their first attempt.
      placedAttempts.trimToSize();
      unfencedAttempts.trimToSize();
    }
  }

  @Nullable AttemptModel findSettledAttempt(long writer, long offsetHint) {
    int row = settledAttempts.findRow(writer, offsetHint);
    return row == SettledAttempts.NOT_FOUND ? null : settledAttempts.restoreAttempt(row, this);
  }

  long getKnownTailOffset() {
    return getEndOffset(placedAttempts.size() - 1);
  }

  private long getEndOffset(int index) {
    return index < 0
        ? settledAttempts.getEndOffset()
        : placedAttempts.get(index).offset + placedAttempts.get(index).recordCount;
  }

  /**
   * Checks an observation that the completed {@code attempt} starts at {@code offset} against all
   * earlier ones.
   */
  void checkOffset(AttemptModel attempt, long offset, Violations violations) {
    if (attempt.recordCount == 0 || (offset >= 0 && attempt.offset == offset)) {
      return;
    }
    if (attempt.offset != AttemptModel.UNKNOWN) {
      violations.report(
          Promise.EXACTLY_ONCE,
          this,
          "%s starts at both offset %d and offset %d",
          attempt,
          attempt.offset,
          offset);
      return;
    }
    if (offset < 0 || offset + attempt.recordCount > completedRecordCount) {
      violations.report(
          Promise.EXACTLY_ONCE,
          this,
          "%s has %d records from offset %d, but only %d records have completed",
          attempt,
          attempt.recordCount,
          offset,
          completedRecordCount);
      return;
    }
    int index = placedAttempts.size();
    while (index > 0 && placedAttempts.get(index - 1).offset >= offset + attempt.recordCount) {
      index--;
    }
    if (getEndOffset(index - 1) > offset) {
      violations.report(
          Promise.SINGLE_ORDER,
          this,
          "%s at offset %d overlaps %s",
          attempt,
          offset,
          index > 0
              ? placedAttempts.get(index - 1)
              : settledAttempts.restoreAttempt(settledAttempts.findRowAt(offset), this));
      return;
    }
    attempt.offset = offset;
    placedAttempts.add(index, attempt);
    checkStepOrder(index, violations);
  }

  /**
   * Checks that no attempt from {@code fromIndex} on follows a task that was scheduled after it
   * completed.
   */
  private void checkStepOrder(int fromIndex, Violations violations) {
    int maxPredecessorCount =
        fromIndex == 0
            ? settledAttempts.getMaxPredecessorCount()
            : placedAttempts.get(fromIndex - 1).maxPredecessorCount;
    for (AttemptModel attempt : placedAttempts.subList(fromIndex, placedAttempts.size())) {
      boolean alreadyReported = attempt.completionIndex < attempt.maxPredecessorCount;
      if (attempt.completionIndex < maxPredecessorCount && !alreadyReported) {
        violations.report(
            Promise.SINGLE_ORDER,
            this,
            "%s at offset %d follows a step that was scheduled after it completed",
            attempt,
            attempt.offset);
      }
      maxPredecessorCount = Math.max(maxPredecessorCount, attempt.start.predecessorCount());
      attempt.maxPredecessorCount = maxPredecessorCount;
    }
  }
}
