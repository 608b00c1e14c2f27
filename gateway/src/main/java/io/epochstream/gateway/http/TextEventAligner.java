package io.epochstream.gateway.http;

import static java.util.Objects.requireNonNull;

import io.epochstream.client.tail.AttemptKey;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.RecordBatch;
import java.util.HashMap;
import java.util.Map;

/**
 * Applies a {@link Utf8Aligner} to the committed text of one reader, and one to each attempt's
 * text.
 */
final class TextEventAligner {
  private final Map<AttemptKey, Utf8Aligner> attemptAligners = new HashMap<>();
  private Utf8Aligner committedAligner = new Utf8Aligner();

  Utf8Aligner getCommittedAligner() {
    return committedAligner;
  }

  /** Returns {@code event} itself, whose encoding is shared, unless a character is split. */
  TailEvent alignEvent(TailEvent event) {
    if (event instanceof TailEvent.Records committed) {
      attemptAligners.remove(committed.attemptKey());
      RecordBatch aligned = committedAligner.alignRecords(committed.records());
      return aligned.equals(committed.records())
          ? event
          : new TailEvent.Records(
              event.stream(), committed.offset(), committed.producer(), committed.epoch(), aligned);
    } else if (event instanceof TailEvent.Provisional staged) {
      RecordBatch aligned =
          attemptAligners
              .computeIfAbsent(staged.attemptKey(), unused -> new Utf8Aligner())
              .alignRecords(staged.records());
      return aligned.equals(staged.records())
          ? event
          : new TailEvent.Provisional(
              event.stream(), staged.producer(), staged.epoch(), staged.sequence(), aligned);
    } else if (event instanceof TailEvent.Commit commit) {
      committedAligner = requireNonNull(attemptAligners.remove(commit.attemptKey()));
    } else if (event instanceof TailEvent.Withdraw withdraw) {
      attemptAligners.remove(withdraw.attemptKey());
    } else if (event instanceof TailEvent.Reset) {
      attemptAligners.clear();
    }
    return event;
  }
}
