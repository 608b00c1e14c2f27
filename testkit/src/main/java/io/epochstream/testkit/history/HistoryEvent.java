package io.epochstream.testkit.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.testkit.history.RecordRanges.Range;
import java.util.List;

/**
 * A decision of the engine, or a message that a writer or reader sent or received. All events of
 * one stream are recorded on one thread, so their order is their real-time order. Type and
 * component names are part of the history file format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface HistoryEvent {
  /** An event of the attempt execution that {@code writer} identifies. */
  sealed interface WriterEvent extends HistoryEvent {
    long writer();
  }

  /** An event of one reader. A reader keeps its id across reconnects. */
  sealed interface ReaderEvent extends HistoryEvent {
    long reader();
  }

  /**
   * A worker began to execute an epoch.
   *
   * @param predecessorCount how many attempts of the stream had completed when the task was
   *     scheduled
   * @param replay whether the execution replays a task that has already completed
   */
  record AttemptStarted(
      long writer,
      String stream,
      String producer,
      Epoch epoch,
      List<Long> concurrentTasks,
      int predecessorCount,
      boolean replay)
      implements HistoryEvent {}

  /** The engine accepted the completion. With {@code outcomeLost}, the worker sends no commit. */
  record AttemptCompleted(long writer, int recordCount, boolean close, boolean outcomeLost)
      implements WriterEvent {}

  /** The engine terminated the stream's workflow. */
  record WorkflowTerminated(String stream) implements HistoryEvent {}

  /** The stream's retention period has passed, so it may have been deleted. */
  record RetentionExpired(String stream) implements HistoryEvent {}

  /** Sets the p99 limit for attempts that complete from now on. A limit of 0 suspends the check. */
  record VisibilityLimitSet(long limitNanos) implements HistoryEvent {}

  record OpenSent(long writer) implements WriterEvent {}

  record OpenAcknowledged(long writer) implements WriterEvent {}

  record AppendSent(long writer, long nextSequence) implements WriterEvent {}

  record AppendAcknowledged(long writer, long nextSequence) implements WriterEvent {}

  /** The rollback takes {@code sequence}, and is acknowledged like an append. */
  record RollbackSent(long writer, int sequence, List<Integer> withdrawnSequences)
      implements WriterEvent {}

  record PrepareSent(long writer) implements WriterEvent {}

  record PrepareAcknowledged(long writer) implements WriterEvent {}

  record CommitAcknowledged(long writer, long offset, long recordCount) implements WriterEvent {}

  record AbortAcknowledged(long writer) implements WriterEvent {}

  record RequestRefused(long writer, String operation, ErrorCode code) implements WriterEvent {}

  /** A search of the cluster's tables or committed log entries found the record. */
  record RecordStored(long writer, int sequence) implements WriterEvent {}

  /** A reader began at {@code offset}, which may be {@link ReaderHistory#FROM_TAIL}. */
  record ReaderStarted(long reader, String stream, boolean provisional, long offset)
      implements HistoryEvent {}

  /** The reader reconnected after a disconnect of its own choice. */
  record ReaderResumed(long reader) implements ReaderEvent {}

  record RecordsReceived(long reader, long offset, String producer, Epoch epoch, Range range)
      implements ReaderEvent {}

  record ProvisionalReceived(long reader, String producer, Epoch epoch, long sequence, Range range)
      implements ReaderEvent {}

  record CommitReceived(long reader, String producer, Epoch epoch, long offset, long recordCount)
      implements ReaderEvent {}

  record WithdrawReceived(long reader, String producer, Epoch epoch) implements ReaderEvent {}

  record ResetReceived(long reader) implements ReaderEvent {}

  record ReadRefused(long reader, ErrorCode code) implements ReaderEvent {}

  record EndReceived(long reader, long offset) implements ReaderEvent {}

  /**
   * The reader has all that the store will deliver: writers are idle and outcomes have had time to
   * arrive.
   */
  record FinalTailReached(long reader) implements ReaderEvent {}

  record ReaderStopped(long reader) implements ReaderEvent {}
}
