package io.epochstream.core;

import static io.epochstream.protocol.Response.Opened.MAX_LISTED_ATTEMPTS;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates a continuation to its <em>predecessors</em>: the streams that its writers used before
 * each {@link DataLoss}. Their prepared attempts can still commit, so they order the continuation's
 * attempts as its own do. {@link ContinuationFences} has the rules within one producer.
 */
public final class Continuations {
  private Continuations() {}

  /**
   * Returns the predecessors of the stream {@code name}, oldest first, or null while one loads. The
   * list is empty unless the stream is a continuation.
   */
  public static @Nullable List<StreamState> findPredecessors(String name, StreamLookup streams) {
    List<StreamState> predecessors = new ArrayList<>();
    String current = StreamNames.getOriginal(name);
    while (!current.equals(name)) {
      StreamState stream = streams.findStream(current);
      if (stream == null) {
        return null;
      }
      if (!stream.hasContinuation()) {
        break;
      }
      predecessors.add(stream);
      current = requireNonNull(stream.getNext());
    }
    return predecessors;
  }

  /** Returns the loaded predecessors of {@code stream}. */
  public static List<StreamState> getPredecessors(StreamState stream, StreamLookup streams) {
    return requireNonNull(findPredecessors(stream.getName(), streams));
  }

  /**
   * Returns whether the commit of {@code id} must also close the continuation of {@code stream}.
   */
  public static boolean isClosedByCommit(AttemptId id, StreamState stream) {
    Attempt attempt = stream.hasContinuation() ? stream.findAttempt(id) : null;
    return attempt != null && attempt.closesStream && attempt.getWriter().equals(id.writer());
  }

  /** Adds the prepared attempts of the predecessors to the reply to an open of {@code stream}. */
  static Response.Opened extendOpenReply(
      Response.Opened reply, StreamState stream, StreamLookup streams, long nowMs) {
    return new Response.Opened(
        Stream.concat(listPreparedAttempts(stream, streams, nowMs), reply.prepared().stream())
            .limit(MAX_LISTED_ATTEMPTS)
            .toList());
  }

  private static Stream<AttemptInfo> listPreparedAttempts(
      StreamState continuation, StreamLookup streams, long nowMs) {
    return getPredecessors(continuation, streams).stream()
        .flatMap(
            stream ->
                stream.listPreparedAttempts().stream()
                    .map(attempt -> attempt.getInfo(stream.getName(), nowMs)));
  }
}
