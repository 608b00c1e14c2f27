package io.epochstream.testkit.history;

import static com.google.common.base.Preconditions.checkArgument;

/** Records the events of one attempt execution, without a look-up of its writer id per event. */
public final class WriterHistory {
  private final History history;
  private final AttemptModel attempt;
  private final long writer;

  WriterHistory(History history, AttemptModel attempt) {
    this.history = history;
    this.attempt = attempt;
    writer = attempt.start.writer();
  }

  public void add(HistoryEvent.WriterEvent event) {
    checkArgument(event.writer() == writer, "expected an event of writer %s: %s", writer, event);
    history.addWriterEvent(attempt, event);
  }

  public void onAppendSent(long nextSequence) {
    if (history.isObserved()) {
      add(new HistoryEvent.AppendSent(writer, nextSequence));
    } else {
      attempt.markAppendSent(nextSequence);
    }
  }

  public void onAppendAcknowledged(long nextSequence) {
    if (history.isObserved()) {
      add(new HistoryEvent.AppendAcknowledged(writer, nextSequence));
    } else {
      attempt.checkAppendAcknowledged(nextSequence, history.getViolations());
    }
  }

  /** Loads the attempt's state into the processor's cache. The result has no meaning. */
  public long prefetchState() {
    return attempt.lastSentWrite;
  }
}
