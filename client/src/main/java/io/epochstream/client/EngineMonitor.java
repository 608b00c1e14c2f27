package io.epochstream.client;

import io.epochstream.protocol.AttemptInfo;
import io.epochstream.runtime.EventLoop;
import java.util.Optional;
import java.util.function.Supplier;

/** Forwards calls to an engine, and measures for how long none has succeeded. Thread-safe. */
final class EngineMonitor implements OutcomeSource {
  private final EventLoop loop;
  private final OutcomeSource source;
  private boolean awaitsAnswer;
  private long firstUnansweredNanos;

  EngineMonitor(EventLoop loop, OutcomeSource source) {
    this.loop = loop;
    this.source = source;
  }

  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    return callEngine(() -> source.getOutcome(attempt));
  }

  @Override
  public Optional<String> getEndReason(String stream, String reference) {
    return callEngine(() -> source.getEndReason(stream, reference));
  }

  <T> T callEngine(Supplier<T> call) {
    setAwaitsAnswer(true);
    T answer = call.get();
    setAwaitsAnswer(false);
    return answer;
  }

  synchronized long getSilenceNanos() {
    return awaitsAnswer ? loop.nanoTime() - firstUnansweredNanos : 0;
  }

  private synchronized void setAwaitsAnswer(boolean value) {
    if (!awaitsAnswer) {
      firstUnansweredNanos = loop.nanoTime();
    }
    awaitsAnswer = value;
  }
}
