package io.epochstream.client;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SequenceRanges;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of an attempt's records that can be withdrawn by itself. The records of several savepoints
 * may interleave. Thread-safe. One that is not rolled back needs no cleanup.
 */
public final class Savepoint {
  /** The attempt that savepoints write to. */
  @InternalApi
  public interface Target {
    /** Appends {@code records}, and returns the sequence of the first. */
    long appendRecords(RecordBatch records);

    void withdrawRecords(SequenceRanges sequences);
  }

  private final Target target;

  /** Shared with the enclosing savepoint, so that no append overlaps that one's rollback. */
  private final Object lock;

  // Guarded by lock.
  private final SequenceRanges.Builder sequences = new SequenceRanges.Builder();
  private final List<Savepoint> children = new ArrayList<>();
  private boolean isRolledBack;

  @InternalApi
  public Savepoint(Target target) {
    this(target, new Object());
  }

  private Savepoint(Target target, Object lock) {
    this.target = target;
    this.lock = lock;
  }

  /** Like {@link AttemptWriter#append(String)}. */
  public void append(String record) {
    append(RecordBatch.ofStrings(record));
  }

  /**
   * Like {@link AttemptWriter#append(RecordBatch)}.
   *
   * @throws IllegalStateException after a rollback of this savepoint or of an enclosing one
   */
  public void append(RecordBatch records) {
    synchronized (lock) {
      checkState(!isRolledBack, "append to a savepoint after its rollback");
      long sequence = target.appendRecords(records);
      if (records.getRecordCount() > 0) {
        sequences.addRange(sequence, sequence + records.getRecordCount());
      }
    }
  }

  /** Returns a nested savepoint, whose records a rollback of this one also withdraws. */
  public Savepoint createSavepoint() {
    synchronized (lock) {
      checkState(!isRolledBack, "createSavepoint on a savepoint after its rollback");
      Savepoint child = new Savepoint(target, lock);
      children.add(child);
      return child;
    }
  }

  /**
   * Withdraws this savepoint's records. It is pipelined like an append, and a repeated call does
   * nothing.
   *
   * @throws IllegalStateException if there are records to withdraw after prepare or abort
   */
  public void rollBack() {
    synchronized (lock) {
      SequenceRanges withdrawn = collectSequences();
      if (!withdrawn.isEmpty()) {
        target.withdrawRecords(withdrawn);
      }
      markRolledBack();
    }
  }

  private SequenceRanges collectSequences() {
    return isRolledBack
        ? SequenceRanges.EMPTY
        : children.stream()
            .map(Savepoint::collectSequences)
            .reduce(sequences.build(), SequenceRanges::computeUnion);
  }

  private void markRolledBack() {
    isRolledBack = true;
    children.forEach(Savepoint::markRolledBack);
    children.clear();
  }
}
