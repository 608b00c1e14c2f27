package io.epochstream.core;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the refusals that several commands share. */
final class Refusals {
  private Refusals() {}

  /** Returns a refusal whose detail is the attempt's name followed by {@code predicate}. */
  static Refused refuseAttempt(ErrorCode code, AttemptId id, String predicate) {
    return new Refused(
        code,
        "attempt "
            + id.epoch()
            + " of producer '"
            + id.producer()
            + "' on stream '"
            + id.stream()
            + "' "
            + predicate);
  }

  /** Returns a refusal whose detail is the stream's name followed by {@code predicate}. */
  static Refused refuseStream(ErrorCode code, StreamState stream, String predicate) {
    return new Refused(code, "stream '" + stream.getName() + "' " + predicate);
  }

  static Refused refuseNotFound(StreamState stream) {
    return refuseStream(ErrorCode.STREAM_NOT_FOUND, stream, "does not exist");
  }

  static Refused refuseClosed(StreamState stream, long nowMs) {
    return attachInfo(refuseStream(ErrorCode.STREAM_CLOSED, stream, "is closed"), stream, nowMs);
  }

  static Refused refuseSuperseded(StreamState stream) {
    return refuseStream(
        ErrorCode.SUPERSEDED, stream, "was superseded by '" + stream.getNext() + "'");
  }

  static Refused refuseInDoubt(AttemptId id, List<AttemptInfo> inDoubt) {
    String reason =
        "cannot prepare until the superseded attempt %s has an outcome (%s in doubt)"
            .formatted(inDoubt.get(0).id().epoch(), inDoubt.size());
    List<AttemptInfo> listed = inDoubt.stream().limit(Response.Opened.MAX_LISTED_ATTEMPTS).toList();
    Refused refusal = refuseAttempt(ErrorCode.IN_DOUBT, id, reason);
    return new Refused(refusal.code(), refusal.detail(), listed, null, null);
  }

  static Refused refuseSeeding(StreamState stream) {
    return refuseStream(ErrorCode.NOT_SEEDED, stream, "is being seeded by a resolver");
  }

  static Refused refuseContentType(StreamState stream, String contentType) {
    return refuseStream(
        ErrorCode.STREAM_CONFLICT,
        stream,
        "has content type '" + stream.header.contentType + "', not '" + contentType + "'");
  }

  static Refused refuseFenced(AttemptId id, ProducerState producer) {
    return refuseAttempt(
        ErrorCode.FENCED, id, "is fenced: " + producer.getFences().describeFence(id.epoch()));
  }

  static Refused refuseNotOpen(AttemptId id) {
    return refuseAttempt(ErrorCode.NOT_OPEN, id, "has not been opened");
  }

  static Refused refuseWriter(AttemptId id) {
    return refuseAttempt(
        ErrorCode.WRITER_CONFLICT, id, "was opened by a writer other than '" + id.writer() + "'");
  }

  static Refused refuseLimit(AttemptId id, long limit, String unit) {
    return refuseAttempt(
        ErrorCode.LIMIT_EXCEEDED, id, "would exceed the limit of " + limit + " " + unit);
  }

  /** Returns null if the stream exists with {@code incarnation}, where 0 matches any. */
  static @Nullable Refused checkIncarnation(StreamState stream, long incarnation, long nowMs) {
    if (!stream.exists()) {
      return refuseNotFound(stream);
    }
    if (incarnation == 0 || incarnation == stream.getIncarnation()) {
      return null;
    }
    return attachInfo(
        refuseStream(
            ErrorCode.STREAM_REPLACED,
            stream,
            "has incarnation " + stream.getIncarnation() + ", not " + incarnation),
        stream,
        nowMs);
  }

  private static Refused attachInfo(Refused refusal, StreamState stream, long nowMs) {
    return new Refused(refusal.code(), refusal.detail(), List.of(), stream.getInfo(nowMs), null);
  }
}
