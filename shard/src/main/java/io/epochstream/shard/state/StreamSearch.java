package io.epochstream.shard.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the stored streams with one hash, and pins them for the {@link AttemptOperation}s whose
 * attempt is in one of them.
 */
final class StreamSearch {
  /** The streams to examine, or null until their names are read. */
  private @Nullable List<CachedStream> streams;

  private int operationCount;

  void addOperation() {
    operationCount++;
  }

  /** Returns whether that was the last operation, which ends the search. */
  boolean removeOperation() {
    if (--operationCount == 0 && streams != null) {
      streams.forEach(stream -> stream.pinCount--);
    }
    return operationCount == 0;
  }

  void loadStreams(List<String> names, StreamCache cache) {
    if (operationCount > 0) {
      streams = names.stream().map(name -> cache.getStream(name, null)).toList();
      streams.forEach(stream -> stream.pinCount++);
    }
  }

  boolean isComplete() {
    return streams != null && streams.stream().allMatch(stream -> stream.state != null);
  }
}
