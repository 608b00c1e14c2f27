package io.epochstream.gateway.http;

import static java.util.Objects.requireNonNull;

import io.epochstream.client.tail.AttemptKey;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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

  /** Returns the refusal that the reader must get instead of {@code event}, or null. */
  Response.@Nullable Refused findRefusal(TailEvent event) {
    if (event instanceof TailEvent.Commit commit) {
      return requireNonNull(attemptAligners.get(commit.attemptKey()))
          .findCommitRefusal(committedAligner);
    }
    return event instanceof TailEvent.Records committed
            && committedAligner.isCharacterTrimmed(committed.records())
        ? Utf8Aligner.CHARACTER_TRIMMED
        : null;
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
              .alignStagedRecords(staged.records(), committedAligner);
      return aligned.equals(staged.records())
          ? event
          : new TailEvent.Provisional(
              event.stream(), staged.producer(), staged.epoch(), staged.sequence(), aligned);
    } else if (event instanceof TailEvent.Commit commit) {
      Utf8Aligner attemptAligner = requireNonNull(attemptAligners.remove(commit.attemptKey()));
      if (attemptAligner.hasText()) {
        committedAligner = attemptAligner;
      }
    } else if (event instanceof TailEvent.Withdraw withdraw) {
      attemptAligners.remove(withdraw.attemptKey());
    } else if (event instanceof TailEvent.Reset) {
      attemptAligners.clear();
    }
    return event;
  }
}
