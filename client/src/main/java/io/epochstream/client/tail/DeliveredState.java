package io.epochstream.client.tail;

import io.epochstream.protocol.Epoch;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one cursor has delivered: the committed records below a position, and a prefix of each
 * undecided attempt. It follows from the delivered events, in the way that the consumer's state
 * does.
 */
final class DeliveredState {
  /** A shorter delivered prefix of a committed attempt is sent again, as committed records. */
  private static final int MIN_RETAINED_RECORD_COUNT = 64;

  private final AttemptCounts provisionalCounts = new AttemptCounts();
  private long incarnation;
  private long offset;
  private final int minRetainedRecordCount;
  private @Nullable AttemptKey partialCommit;
  private long partialCommitTimeMs;

  /** A consumer that already holds {@code initialCounts} gets none of those records again. */
  DeliveredState(TailPosition start, Map<AttemptKey, HeldRecords> initialCounts) {
    setPosition(start);
    initialCounts.forEach(
        (key, held) ->
            provisionalCounts.setCounts(
                key.producer(), key.epoch(), held.recordCount(), held.rollbackCount()));
    minRetainedRecordCount = initialCounts.isEmpty() ? MIN_RETAINED_RECORD_COUNT : 1;
  }

  TailPosition getPosition() {
    return new TailPosition(incarnation, offset);
  }

  /** Replaces a relative start position, before any record is delivered from it. */
  void setPosition(TailPosition resolvedPosition) {
    incarnation = resolvedPosition.incarnation();
    offset = resolvedPosition.offset();
  }

  long getIncarnation() {
    return incarnation;
  }

  long getOffset() {
    return offset;
  }

  /** Returns the offset of the first committed record that was not delivered in any form. */
  long getReadOffset() {
    return partialCommit == null
        ? offset
        : offset + getProvisionalCount(partialCommit.producer(), partialCommit.epoch());
  }

  long getProvisionalCount(String producer, Epoch epoch) {
    return provisionalCounts.getCount(producer, epoch);
  }

  int getRollbackCount(String producer, Epoch epoch) {
    return provisionalCounts.getRollbackCount(producer, epoch);
  }

  /**
   * Returns whether {@code event} starts at the first record of its attempt that is undelivered.
   */
  boolean isContinuedBy(TailEvent.Provisional event) {
    return getProvisionalCount(event.producer(), event.epoch()) == event.sequence()
        && (event.sequence() == 0
            || getRollbackCount(event.producer(), event.epoch()) == event.rollbackCount());
  }

  long estimateAttemptBytes(int bytesPerAttempt) {
    return provisionalCounts.estimateBytes(bytesPerAttempt);
  }

  void listWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, provisionalCounts);
  }

  boolean hasProvisionalRecords() {
    return !provisionalCounts.isEmpty();
  }

  List<AttemptKey> listProvisionalAttempts() {
    return provisionalCounts.listAttempts();
  }

  /**
   * Returns the attempt that has committed at the position, if only a prefix of its records was
   * delivered. The remainder follows as provisional records, so that a reader that is slightly
   * behind does not receive a long attempt twice.
   */
  @Nullable AttemptKey getPartialCommit() {
    return partialCommit;
  }

  long getPartialCommitTimeMs() {
    return partialCommitTimeMs;
  }

  /** Makes {@code key} the partial commit, if it is next and its delivered prefix is long. */
  void offerPartialCommit(AttemptKey key, long commitOffset, long committedAtMs) {
    if (offset == commitOffset
        && getProvisionalCount(key.producer(), key.epoch()) >= minRetainedRecordCount) {
      partialCommit = key;
      partialCommitTimeMs = committedAtMs;
    }
  }

  /** Records the delivery of {@code event}, which must continue exactly from this state. */
  void applyEvent(TailEvent event) {
    if (event instanceof TailEvent.Provisional staged) {
      provisionalCounts.setCounts(
          staged.producer(),
          staged.epoch(),
          staged.sequence() + staged.records().getRecordCount(),
          staged.rollbackCount());
    } else if (event instanceof TailEvent.Records committed) {
      commitAttempt(
          committed.attemptKey(), committed.offset() + committed.records().getRecordCount());
    } else if (event instanceof TailEvent.Commit commit) {
      commitAttempt(commit.attemptKey(), commit.offset() + commit.recordCount());
    } else if (event instanceof TailEvent.Conversation conversation) {
      offset = conversation.entry().getEndOffset();
    } else if (event instanceof TailEvent.Withdraw withdraw) {
      provisionalCounts.removeAttempt(withdraw.attemptKey());
    } else if (event instanceof TailEvent.Reset) {
      partialCommit = null;
      provisionalCounts.clear();
    }
  }

  private void commitAttempt(AttemptKey key, long nextOffset) {
    partialCommit = null;
    provisionalCounts.removeAttempt(key);
    offset = nextOffset;
  }
}
