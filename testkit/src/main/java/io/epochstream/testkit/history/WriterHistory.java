package io.epochstream.testkit.history;

/** Records the appends of one attempt execution, without a look-up of its writer id per event. */
public final class WriterHistory {
  private final History history;
  private final AttemptModel attempt;
  private final long writer;

  WriterHistory(History history, AttemptModel attempt, long writer) {
    this.history = history;
    this.attempt = attempt;
    this.writer = writer;
  }

  public void onAppendSent(long nextSequence) {
    history.addWriterEvent(attempt, new HistoryEvent.AppendSent(writer, nextSequence));
  }

  public void onAppendAcknowledged(long nextSequence) {
    history.addWriterEvent(attempt, new HistoryEvent.AppendAcknowledged(writer, nextSequence));
  }
}
