package io.epochstream.testkit.history;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.testkit.history.RecordRanges.Range;

/** Records what one reader of one stream receives, across all its reconnects. */
public final class ReaderHistory {
  /** The start offset of a reader that asks for the current tail. */
  public static final long FROM_TAIL = -1;

  private final History history;
  private final ReaderChecker checker;
  private final long reader;

  ReaderHistory(History history, ReaderChecker checker, long reader) {
    this.checker = checker;
    this.history = history;
    this.reader = reader;
  }

  public void onRecords(long offset, String producer, Epoch epoch, RecordRanges records) {
    long rangeOffset = offset;
    for (Range range : records.toList()) {
      history.addReaderEvent(
          checker, new HistoryEvent.RecordsReceived(reader, rangeOffset, producer, epoch, range));
      rangeOffset += range.recordCount();
    }
  }

  public void onProvisional(String producer, Epoch epoch, long sequence, RecordRanges records) {
    long rangeSequence = sequence;
    for (Range range : records.toList()) {
      history.addReaderEvent(
          checker,
          new HistoryEvent.ProvisionalReceived(reader, producer, epoch, rangeSequence, range));
      rangeSequence += range.recordCount();
    }
  }

  public void onCommit(String producer, Epoch epoch, long offset, long recordCount) {
    history.addReaderEvent(
        checker, new HistoryEvent.CommitReceived(reader, producer, epoch, offset, recordCount));
  }

  public void onWithdraw(String producer, Epoch epoch) {
    history.addReaderEvent(checker, new HistoryEvent.WithdrawReceived(reader, producer, epoch));
  }

  /**
   * Records a refusal. Unless it is retryable it is a violation, so omit those that a trim or a
   * delete explains.
   */
  public void onRefusal(ErrorCode code) {
    history.addReaderEvent(checker, new HistoryEvent.ReadRefused(reader, code));
  }

  public void onReset() {
    history.addReaderEvent(checker, new HistoryEvent.ResetReceived(reader));
  }

  public void onEnd(long offset) {
    history.addReaderEvent(checker, new HistoryEvent.EndReceived(reader, offset));
  }

  /** Exempts the attempts that completed while the reader was offline from the visibility check. */
  public void onResume() {
    history.addReaderEvent(checker, new HistoryEvent.ReaderResumed(reader));
  }

  /**
   * Returns whether the reader has every completed record, and the end marker if the workflow has
   * ended.
   */
  public boolean isComplete() {
    return checker.isComplete();
  }

  /** Requires the reader to be {@link #isComplete complete}. */
  public void onFinalTail() {
    history.addReaderEvent(checker, new HistoryEvent.FinalTailReached(reader));
  }

  /** Frees the reader's state. No call may follow. */
  public void stop() {
    history.addReaderEvent(checker, new HistoryEvent.ReaderStopped(reader));
  }
}
