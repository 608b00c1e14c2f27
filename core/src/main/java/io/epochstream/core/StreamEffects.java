package io.epochstream.core;

import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.RecordBatch;

/**
 * Receives what a command did, in order, to drive storage and subscribers. The state holds no
 * payload: records exist only in these calls.
 *
 * <p>Calls happen in the middle of a command. An implementation must not run another command, and
 * must encode rows only after the command has returned.
 */
public interface StreamEffects {
  /** Ignores all effects, as speculative execution does. */
  StreamEffects NONE = new StreamEffects() {};

  /** The stream was created. If an abort created it, the call repeats at its first write. */
  default void onCreated(StreamState stream) {}

  default void onAttemptOpened(StreamState stream, Attempt attempt) {}

  /**
   * New records were staged from {@code sequence} on. {@code records} is not empty and excludes
   * stored sequences. The producer's row must be written, although {@link #onProducerChanged} is
   * not called.
   */
  default void onRecordsStaged(
      StreamState stream, Attempt attempt, long sequence, RecordBatch records) {}

  /** A rollback took the attempt's last sequence. */
  default void onRolledBack(StreamState stream, Attempt attempt) {}

  /** A retry hid a prepared attempt from provisional readers. It may still commit. */
  default void onAttemptHidden(StreamState stream, Attempt attempt) {}

  /** The attempt can never commit, so its records can be deleted. */
  default void onAttemptWithdrawn(StreamState stream, Attempt attempt) {}

  /** The attempt's records, possibly none, now start at {@code offset}. */
  default void onAttemptCommitted(StreamState stream, Attempt attempt, long offset) {}

  /**
   * At least one offset was added without an attempt. {@code attemptNumber} comes from the same
   * counter as {@link Attempt#getNumber}. {@code records} is empty for a segment of a conversation,
   * whose records are in a generation.
   */
  default void onCommitAdded(
      StreamState stream, long attemptNumber, CommitInfo commit, RecordBatch records) {}

  /**
   * {@code next} has become the successor of the stream, which may be closed or deleted already.
   */
  default void onSuperseded(StreamState stream, String next) {}

  /** An empty plain stream has passed its incarnation to a generation, and no longer exists. */
  default void onVacated(StreamState stream) {}

  /** The {@link NameDirectory} of an existing conversation has changed. */
  default void onDirectoryChanged(StreamState conversation) {}

  /**
   * The idle producers' rows under {@code producersIncarnation}, which is not the deleted
   * incarnation, can be deleted.
   */
  default void onKeptProducersDropped(StreamState stream, long producersIncarnation) {}

  /** The producer's row must be written. */
  default void onProducerChanged(StreamState stream, ProducerState producer) {}

  /** The records in {@code [fromOffset, toOffset)} can be deleted. */
  default void onTrimmed(StreamState stream, long fromOffset, long toOffset) {}

  /**
   * The end marker was placed. All producer rows of the incarnation can be deleted, including
   * unwritten ones, unless {@link StreamState#getProducerRowCount} is still positive.
   */
  default void onEnded(StreamState stream, long offset, String reason) {}

  /**
   * All records of {@code incarnation} can be deleted, and its producer rows unless {@link
   * StreamState#getProducersIncarnation} is still positive. Its attempts were withdrawn first.
   */
  default void onDeleted(StreamState stream, long incarnation) {}

  /** The extents must be stored, and the local records of their offsets can then be deleted. */
  default void onOffloaded(StreamState stream, StreamUpdate.Offload offload) {}

  /** All rows of {@code stream}, which has not changed yet and may be encoded, can be deleted. */
  default void onArchiving(StreamState stream, StreamUpdate.Archive archive) {}

  /** The stream has its archived state again, and its extents must be stored. */
  default void onRecalled(StreamState stream, StreamUpdate.Recall recall) {}
}
