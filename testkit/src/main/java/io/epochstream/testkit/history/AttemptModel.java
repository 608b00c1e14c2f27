package io.epochstream.testkit.history;

import io.epochstream.protocol.Epoch;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the checker knows about one attempt execution. Without rollbacks, its size is independent of
 * the record count.
 *
 * <p>The attempt's writes are numbered: {@code open} is 1, the record with sequence {@code s} is
 * {@code s + 2}, and {@code prepare} is the maximum. A fence stores the number of the last write
 * sent before it. Those writes raced with the fence and may succeed. Later ones must not.
 */
final class AttemptModel {
  static final long OPEN_WRITE = 1;
  static final long PREPARE_WRITE = Long.MAX_VALUE;
  static final int UNKNOWN = -1;

  final HistoryEvent.AttemptStarted start;
  final StreamModel stream;
  Rollbacks rollbacks = Rollbacks.NONE;
  long lastSentWrite;
  long lastAllowedWrite = PREPARE_WRITE;

  /** The promise that a write after the fence would break, or null while there is no fence. */
  @Nullable Promise fencePromise;

  /** The first acknowledged epoch of a later task that fenced this attempt. */
  @Nullable Epoch supersedingEpoch;

  boolean openAcknowledged;

  /** Whether the attempt is in its stream's {@link SettledAttempts}. */
  boolean settled;

  boolean closesStream;
  boolean outcomeLost;

  /** The index among the stream's completed attempts, in the engine's order. */
  int completionIndex = UNKNOWN;

  long completionNanos;
  int recordCount;
  long offset = UNKNOWN;

  /** The largest predecessor count of any attempt known to be at or below {@link #offset}. */
  int maxPredecessorCount;

  AttemptModel(HistoryEvent.AttemptStarted start, StreamModel stream) {
    this.start = start;
    this.stream = stream;
  }

  /** Returns the write number of the record before {@code nextSequence}. */
  static long getAppendWrite(long nextSequence) {
    return OPEN_WRITE + nextSequence;
  }

  boolean isCompleted() {
    return completionIndex != UNKNOWN;
  }

  /** Returns whether this is an ordinary attempt that was fenced after all of its writes. */
  boolean isFinal() {
    return openAcknowledged
        && fencePromise == Promise.FENCING
        && lastAllowedWrite == PREPARE_WRITE
        && !closesStream
        && rollbacks.getLastVersion() == 0;
  }

  void markAppendSent(long nextSequence) {
    lastSentWrite = Math.max(lastSentWrite, getAppendWrite(nextSequence));
  }

  void checkAppendAcknowledged(long nextSequence, Violations violations) {
    checkWriteAllowed(getAppendWrite(nextSequence), "an append was acknowledged", violations);
  }

  boolean hasIdentity(String producer, Epoch epoch) {
    return start.epoch().equals(epoch) && start.producer().equals(producer);
  }

  /** Returns whether this attempt's acknowledged {@code open} fences {@code other}. */
  boolean supersedes(AttemptModel other, Set<Long> concurrentTasks) {
    Epoch otherEpoch = other.start.epoch();
    return start.writer() != other.start.writer()
        && start.producer().equals(other.start.producer())
        && otherEpoch.compareTo(start.epoch()) <= 0
        && !(otherEpoch.run() == start.epoch().run()
            && concurrentTasks.contains(otherEpoch.task()));
  }

  boolean isSameTask(AttemptModel other) {
    return start.epoch().isSameTask(other.start.epoch())
        && start.producer().equals(other.start.producer());
  }

  /**
   * Returns whether this attempt has an outcome before {@code other} can commit, because both have
   * one task or because {@code other} follows the task that superseded this one.
   */
  boolean isDecidedBeforeCommitOf(AttemptModel other) {
    return isSameTask(other)
        || (supersedingEpoch != null
            && start.producer().equals(other.start.producer())
            && other.start.epoch().compareTo(supersedingEpoch) >= 0);
  }

  void fence(Promise promise) {
    if (fencePromise == null) {
      fencePromise = promise;
      lastAllowedWrite = lastSentWrite;
    }
  }

  /** Checks that the store was allowed to accept {@code write}. */
  void checkWriteAllowed(long write, String evidence, Violations violations) {
    if (fencePromise != null && write > lastAllowedWrite) {
      violations.report(
          fencePromise, stream, "%s, although it was sent after the fence of %s", evidence, this);
    } else if (write > lastSentWrite) {
      violations.report(
          Promise.EXACTLY_ONCE, stream, "%s, although %s did not send it", evidence, this);
    }
  }

  @Override
  public String toString() {
    return "attempt %s %s (writer %d)".formatted(start.producer(), start.epoch(), start.writer());
  }
}
