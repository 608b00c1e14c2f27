package io.epochstream.bench.measure;

import io.epochstream.testkit.engine.AttemptSchedule;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times the responses to one partition's appends. Every scheduled append yields a sample, even if
 * it is never sent, so a server cannot improve its percentiles by answering less.
 */
public final class AppendLatencies {
  private final Recorder recorder;

  /** The attempts that have ended, and still have an append without a response. */
  private final Set<AttemptSchedule> unansweredAttempts = new HashSet<>();

  public AppendLatencies(Recorder recorder) {
    this.recorder = recorder;
  }

  public void onAttemptEnded(AttemptSchedule attempt) {
    if (!isAnswered(attempt)) {
      unansweredAttempts.add(attempt);
    }
  }

  /** Samples the records in {@code [fromSequence, toSequence)}. */
  public void onResponse(AttemptSchedule attempt, int fromSequence, int toSequence, long nowNanos) {
    for (int sequence = fromSequence; sequence < toSequence; sequence++) {
      long scheduledNanos = attempt.getRecordNanos(sequence);
      recorder.recordLatency(Latency.APPEND_ACK, scheduledNanos, nowNanos - scheduledNanos);
    }
    if (isAnswered(attempt)) {
      unansweredAttempts.remove(attempt);
    }
  }

  /** Returns whether an ended attempt lacks the response to an append of the measured period. */
  public boolean hasOpenSamples() {
    return streamUnansweredNanos().anyMatch(recorder.getTimeline()::isMeasured);
  }

  /** Records an infinite sample for each append of an ended attempt that has no response. */
  public void expireOpenSamples() {
    streamUnansweredNanos()
        .forEach(
            nanos -> recorder.recordLatency(Latency.APPEND_ACK, nanos, Recorder.INFINITE_NANOS));
    unansweredAttempts.clear();
  }

  private LongStream streamUnansweredNanos() {
    return unansweredAttempts.stream()
        .flatMapToLong(
            attempt ->
                IntStream.range(attempt.getAnsweredRecordCount(), attempt.getScheduledRecordCount())
                    .mapToLong(attempt::getRecordNanos));
  }

  private static boolean isAnswered(AttemptSchedule attempt) {
    return attempt.getAnsweredRecordCount() >= attempt.getScheduledRecordCount();
  }
}
