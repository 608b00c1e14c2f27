package io.epochstream.testkit.history;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.testkit.history.RecordRanges.Range;

/** Records what one reader of one stream receives, across all its reconnects. */
public final class ReaderHistory {
  /** The start offset of a reader that asks for the current tail. */
  public static final long FROM_TAIL = -1;

  private final History history;
  private final long reader;

  ReaderHistory(History history, long reader) {
    this.history = history;
    this.reader = reader;
  }

  public void onRecords(long offset, String producer, Epoch epoch, RecordRanges records) {
    long rangeOffset = offset;
    for (Range range : records.toList()) {
      history.add(new HistoryEvent.RecordsReceived(reader, rangeOffset, producer, epoch, range));
      rangeOffset += range.recordCount();
    }
  }

  public void onProvisional(String producer, Epoch epoch, long sequence, RecordRanges records) {
    long rangeSequence = sequence;
    for (Range range : records.toList()) {
      history.add(
          new HistoryEvent.ProvisionalReceived(reader, producer, epoch, rangeSequence, range));
      rangeSequence += range.recordCount();
    }
  }

  public void onCommit(String producer, Epoch epoch, long offset, long recordCount) {
    history.add(new HistoryEvent.CommitReceived(reader, producer, epoch, offset, recordCount));
  }

  public void onWithdraw(String producer, Epoch epoch) {
    history.add(new HistoryEvent.WithdrawReceived(reader, producer, epoch));
  }

  /**
   * Records a refusal. Unless it is retryable it is a violation, so omit those that a trim or a
   * delete explains.
   */
  public void onRefusal(ErrorCode code) {
    history.add(new HistoryEvent.ReadRefused(reader, code));
  }

  public void onReset() {
    history.add(new HistoryEvent.ResetReceived(reader));
  }

  public void onEnd(long offset) {
    history.add(new HistoryEvent.EndReceived(reader, offset));
  }

  /** Exempts the attempts that completed while the reader was offline from the visibility check. */
  public void onResume() {
    history.add(new HistoryEvent.ReaderResumed(reader));
  }

  /**
   * Returns whether the reader has every completed record, and the end marker if the workflow has
   * ended.
   */
  public boolean isComplete() {
    return history.isReaderComplete(reader);
  }

  /** Requires the reader to be {@link #isComplete complete}. */
  public void onFinalTail() {
    history.add(new HistoryEvent.FinalTailReached(reader));
  }

  /** Frees the reader's state. No call may follow. */
  public void stop() {
    history.add(new HistoryEvent.ReaderStopped(reader));
  }
}
