package io.epochstream.testkit.history;

import io.epochstream.protocol.Epoch;
import io.epochstream.testkit.history.RecordRanges.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks the deliveries to one reader against the engine's decisions and all other observations.
 */
final class ReaderChecker {
  private final HistoryEvent.ReaderStarted start;
  private final StreamModel stream;
  private final LongFunction<@Nullable AttemptModel> attemptsByWriter;
  private final Violations violations;
  private final VisibilityCheck visibility;
  private final List<ProvisionalCopy> copies = new ArrayList<>(0);

  /** By writer, the last version above 0 that the reader has shown. Null until there is one. */
  private @Nullable Map<Long, Integer> shownVersions;

  /** The next committed offset. A lower bound until {@link #offsetKnown}. */
  private long nextOffset;

  private boolean offsetKnown;
  private long connectNanos;
  private boolean ended;

  /** The provisional records of one attempt that the reader currently shows. */
  private static final class ProvisionalCopy {
    final AttemptModel attempt;
    long recordCount;
    long endSequence;

    /** The lowest version of the attempt's {@link Rollbacks} that has these records. */
    int version;

    ProvisionalCopy(AttemptModel attempt) {
      this.attempt = attempt;
    }
  }

  ReaderChecker(
      long timeNanos,
      HistoryEvent.ReaderStarted start,
      StreamModel stream,
      LongFunction<@Nullable AttemptModel> attemptsByWriter,
      Violations violations,
      VisibilityCheck visibility) {
    this.start = start;
    this.stream = stream;
    this.attemptsByWriter = attemptsByWriter;
    this.violations = violations;
    this.visibility = visibility;
    connectNanos = timeNanos;
    offsetKnown = start.offset() != ReaderHistory.FROM_TAIL;
    nextOffset = offsetKnown ? start.offset() : stream.getKnownTailOffset();
  }

  void checkEvent(long timeNanos, HistoryEvent.ReaderEvent event) {
    if (event instanceof HistoryEvent.ProvisionalReceived provisional) {
      checkProvisional(provisional);
    } else if (event instanceof HistoryEvent.RecordsReceived records) {
      checkRecords(timeNanos, records);
    } else if (event instanceof HistoryEvent.CommitReceived commit) {
      checkCommit(timeNanos, commit);
    } else if (event instanceof HistoryEvent.WithdrawReceived withdraw) {
      copies.remove(findCopy(withdraw.producer(), withdraw.epoch()));
    } else if (event instanceof HistoryEvent.ResetReceived) {
      copies.clear();
    } else if (event instanceof HistoryEvent.EndReceived end) {
      checkEnd(end.offset());
    } else if (event instanceof HistoryEvent.ReadRefused refused && !refused.code().isRetryable()) {
      violations.report(
          Promise.SINGLE_ORDER,
          stream,
          "%s got %s at the valid offset %d",
          this,
          refused.code(),
          nextOffset);
    } else if (event instanceof HistoryEvent.ReaderResumed) {
      connectNanos = timeNanos;
    } else if (event instanceof HistoryEvent.FinalTailReached) {
      checkFinalTail();
    }
  }

  private void checkRecords(long timeNanos, HistoryEvent.RecordsReceived event) {
    Range range = event.range();
    advanceOffset(event.offset(), range.recordCount());
    copies.remove(findCopy(event.producer(), event.epoch()));
    AttemptModel attempt = findAuthor(event.producer(), event.epoch(), range, event.offset());
    if (attempt == null) {
      return;
    }
    Rollbacks rollbacks = attempt.rollbacks;
    int version = rollbacks.getLastVersion();
    long firstSequence = range.firstSequence();
    if (rollbacks.hasSequences(version, firstSequence, firstSequence + range.recordCount())) {
      long index = rollbacks.getIndex(version, firstSequence);
      checkCommitted(timeNanos, attempt, event.offset() - index, index + range.recordCount());
    } else {
      reportRolledBackRecord(attempt);
    }
  }

  private void reportRolledBackRecord(AttemptModel attempt) {
    violations.report(
        Promise.COMMITTED_ONLY, stream, "%s got a record that %s has rolled back", this, attempt);
  }

  private void checkCommit(long timeNanos, HistoryEvent.CommitReceived event) {
    advanceOffset(event.offset(), event.recordCount());
    ProvisionalCopy copy = findCopy(event.producer(), event.epoch());
    long heldCount = copy == null ? 0 : copy.recordCount;
    if (heldCount != event.recordCount()) {
      violations.report(
          Promise.EXACTLY_ONCE,
          stream,
          "%s got a commit of %d records of %s %s, but holds %d",
          this,
          event.recordCount(),
          event.producer(),
          event.epoch(),
          heldCount);
    }
    if (copy != null) {
      copies.remove(copy);
      Rollbacks rollbacks = copy.attempt.rollbacks;
      if (rollbacks.getIndex(rollbacks.getLastVersion(), copy.endSequence) == heldCount) {
        checkCommitted(timeNanos, copy.attempt, event.offset(), heldCount);
      } else {
        reportRolledBackRecord(copy.attempt);
      }
    }
  }

  private void checkCommitted(
      long timeNanos, AttemptModel attempt, long attemptOffset, long nextSequence) {
    for (ProvisionalCopy copy : copies) {
      if (copy.attempt.isDecidedBeforeCommitOf(attempt)) {
        reportLateWithdrawal(copy, attempt);
      }
    }
    if (!attempt.isCompleted()) {
      Promise promise = attempt.start.replay() ? Promise.REPLAY : Promise.COMMITTED_ONLY;
      violations.report(
          promise,
          stream,
          "%s got committed records of %s, which has not completed",
          this,
          attempt);
    } else if (nextSequence > attempt.recordCount) {
      violations.report(
          Promise.COMMITTED_ONLY,
          stream,
          "%s got sequence %d of %s, which completed with %d records",
          this,
          nextSequence - 1,
          attempt,
          attempt.recordCount);
    } else {
      stream.checkOffset(attempt, attemptOffset, violations);
      if (nextSequence == attempt.recordCount
          && connectNanos <= attempt.completionNanos
          && !attempt.outcomeLost) {
        visibility.addSample(attempt.completionNanos, timeNanos);
      }
    }
  }

  private void checkProvisional(HistoryEvent.ProvisionalReceived event) {
    checkNotEnded();
    Range range = event.range();
    AttemptModel attempt = findAuthor(event.producer(), event.epoch(), range, nextOffset);
    if (attempt == null) {
      return;
    }
    if (!start.provisional()) {
      violations.report(
          Promise.COMMITTED_ONLY,
          stream,
          "committed %s got provisional records of %s",
          this,
          attempt);
    }
    ProvisionalCopy copy = findCopy(event.producer(), event.epoch());
    if (copy == null) {
      copy = addCopy(attempt);
    } else if (copy.attempt.start.writer() != range.writer()) {
      violations.report(
          Promise.FENCING, stream, "%s got records of both %s and %s", this, copy.attempt, attempt);
    }
    int version = attempt.rollbacks.findVersion(copy.version, copy.endSequence, range);
    long endSequence = (long) range.firstSequence() + range.recordCount();
    if (!attempt.rollbacks.hasSequences(copy.version, range.firstSequence(), endSequence)) {
      reportRolledBackRecord(attempt);
    } else if (event.sequence() != copy.recordCount || version == Rollbacks.NO_VERSION) {
      violations.report(
          Promise.SINGLE_ORDER,
          stream,
          "%s expected sequence %d of %s, but got sequence %d labelled %d",
          this,
          copy.recordCount,
          attempt,
          range.firstSequence(),
          event.sequence());
    }
    if (version > copy.version) {
      copy.version = version;
      shownVersions = shownVersions == null ? new HashMap<>() : shownVersions;
      shownVersions.put(range.writer(), version);
    }
    copy.endSequence = endSequence;
    copy.recordCount = attempt.rollbacks.getIndex(copy.version, endSequence);
    attempt.checkWriteAllowed(
        AttemptModel.getAppendWrite(endSequence),
        "a record reached a provisional reader",
        violations);
  }

  private ProvisionalCopy addCopy(AttemptModel attempt) {
    for (ProvisionalCopy other : copies) {
      if (other.attempt.isSameTask(attempt)) {
        reportLateWithdrawal(other, attempt);
      }
    }
    ProvisionalCopy copy = new ProvisionalCopy(attempt);
    if (shownVersions != null) {
      copy.version = shownVersions.getOrDefault(attempt.start.writer(), 0);
    }
    copies.add(copy);
    return copy;
  }

  private void reportLateWithdrawal(ProvisionalCopy copy, AttemptModel successor) {
    violations.report(
        Promise.COMMITTED_ONLY,
        stream,
        "%s got records of %s before the withdrawal of %s",
        this,
        successor,
        copy.attempt);
  }

  private @Nullable ProvisionalCopy findCopy(String producer, Epoch epoch) {
    for (ProvisionalCopy copy : copies) {
      if (copy.attempt.hasIdentity(producer, epoch)) {
        return copy;
      }
    }
    return null;
  }

  /**
   * Returns the attempt that wrote {@code range}, or reports that the labelled attempt did not
   * write it.
   */
  private @Nullable AttemptModel findAuthor(
      String producer, Epoch epoch, Range range, long offsetHint) {
    AttemptModel attempt = attemptsByWriter.apply(range.writer());
    if (attempt == null) {
      attempt = stream.findSettledAttempt(range.writer(), offsetHint);
    }
    if (attempt == null) {
      violations.report(
          Promise.COMMITTED_ONLY,
          stream,
          "%s got a corrupt or unknown record labelled %s %s",
          this,
          producer,
          epoch);
    } else if (!attempt.stream.equals(stream) || !attempt.hasIdentity(producer, epoch)) {
      violations.report(
          Promise.COMMITTED_ONLY,
          stream,
          "%s got records labelled %s %s that %s wrote to %s",
          this,
          producer,
          epoch,
          attempt,
          attempt.stream.name);
      return null;
    }
    return attempt;
  }

  private void advanceOffset(long offset, long recordCount) {
    checkNotEnded();
    if (offsetKnown ? offset != nextOffset : offset < nextOffset) {
      violations.report(
          Promise.SINGLE_ORDER,
          stream,
          "%s got offset %d, expected %s%d",
          this,
          offset,
          offsetKnown ? "" : "at least ",
          nextOffset);
    }
    offsetKnown = true;
    nextOffset = offset + recordCount;
  }

  private void checkNotEnded() {
    if (ended) {
      violations.report(Promise.CLOSE, stream, "%s got a delivery after the end marker", this);
    }
  }

  private void checkEnd(long offset) {
    checkNotEnded();
    if (!offsetKnown) {
      offsetKnown = true;
      nextOffset = offset;
    }
    if (!stream.workflowEnded) {
      violations.report(
          Promise.CLOSE, stream, "%s got an end marker while the workflow is running", this);
    } else if (offset != stream.completedRecordCount || offset != nextOffset) {
      violations.report(
          Promise.CLOSE,
          stream,
          "%s at offset %d got an end marker for offset %d, and %d records have completed",
          this,
          nextOffset,
          offset,
          stream.completedRecordCount);
    }
    for (ProvisionalCopy copy : copies) {
      violations.report(
          Promise.COMMITTED_ONLY,
          stream,
          "%s still holds provisional records of %s at the end marker",
          this,
          copy.attempt);
    }
    ended = true;
    stream.acknowledgeClose();
  }

  boolean isComplete() {
    return !isMissingRecords() && !isMissingEnd();
  }

  private boolean isMissingRecords() {
    return offsetKnown && nextOffset < stream.completedRecordCount;
  }

  private boolean isMissingEnd() {
    return stream.workflowEnded && stream.created && !ended;
  }

  private void checkFinalTail() {
    if (isMissingRecords()) {
      violations.report(
          Promise.EXACTLY_ONCE,
          stream,
          "%s reached the final tail at offset %d, but %d records have completed",
          this,
          nextOffset,
          stream.completedRecordCount);
    }
    if (isMissingEnd()) {
      violations.report(
          Promise.CLOSE, stream, "%s got no end marker, although the workflow has ended", this);
    }
    if (start.offset() == 0) {
      stream.verified = true;
    }
  }

  @Override
  public String toString() {
    return "reader " + start.reader();
  }
}
