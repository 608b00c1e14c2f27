package io.epochstream.resolver;

import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.runtime.EventLoop;
import java.util.Optional;
import java.util.function.Supplier;

/** Forwards calls to an engine, and measures for how long none has succeeded. Thread-safe. */
final class EngineMonitor implements OutcomeSource {
  private final EventLoop loop;
  private final OutcomeSource source;
  private boolean responsePending;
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
    setResponsePending(true);
    T answer = call.get();
    setResponsePending(false);
    return answer;
  }

  synchronized long getSilenceNanos() {
    return responsePending ? loop.nanoTime() - firstUnansweredNanos : 0;
  }

  private synchronized void setResponsePending(boolean value) {
    if (!responsePending) {
      firstUnansweredNanos = loop.nanoTime();
    }
    responsePending = value;
  }
}
