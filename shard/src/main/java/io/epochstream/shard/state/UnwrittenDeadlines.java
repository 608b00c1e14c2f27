package io.epochstream.shard.state;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.StreamState;
import java.util.Comparator;
import java.util.PriorityQueue;

/** The deadlines of the streams in the open write batch, which the deadline index lacks. */
final class UnwrittenDeadlines {
  private record Entry(long deadlineMs, CachedStream stream) {}

  /** Has a lower bound of each stream's deadline. A later deadline is noticed when that is due. */
  private final PriorityQueue<Entry> queue =
      new PriorityQueue<>(Comparator.comparingLong(Entry::deadlineMs));

  private long earliestDeadlineMs = StreamState.NO_DEADLINE;

  /** Must be called when {@code stream} joins the batch, and when its deadline may have fallen. */
  void updateStream(CachedStream stream) {
    StreamChanges changes = requireNonNull(stream.openChanges);
    long deadlineMs = stream.getState().getNextDeadlineMs();
    if (deadlineMs < changes.queuedDeadlineMs) {
      changes.queuedDeadlineMs = deadlineMs;
      queue.add(new Entry(deadlineMs, stream));
      earliestDeadlineMs = Math.min(earliestDeadlineMs, deadlineMs);
    }
  }

  /** Returns the earliest deadline that any stream has had in this batch. */
  long getEarliestDeadlineMs() {
    return earliestDeadlineMs;
  }

  /** Returns whether a stream's current deadline precedes {@code timeMs}. */
  boolean hasDeadlineBefore(long timeMs) {
    while (!queue.isEmpty() && queue.element().deadlineMs() < timeMs) {
      CachedStream stream = queue.element().stream();
      if (stream.getState().getNextDeadlineMs() < timeMs) {
        return true;
      }
      StreamChanges changes = requireNonNull(stream.openChanges);
      if (queue.remove().deadlineMs() == changes.queuedDeadlineMs) {
        changes.queuedDeadlineMs = StreamState.NO_DEADLINE;
        updateStream(stream);
      }
    }
    return false;
  }
}
