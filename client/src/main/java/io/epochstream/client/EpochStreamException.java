package io.epochstream.client;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;

/** The cluster refused a request, or could not be reached in time. */
public class EpochStreamException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final transient Response.Refused refusal;

  EpochStreamException(Response.Refused refusal) {
    super(refusal.code() + ": " + refusal.detail());
    this.code = refusal.code();
    this.refusal = refusal;
  }

  /** Returns the most specific exception for {@code refusal}. */
  public static EpochStreamException fromRefusal(Response.Refused refusal) {
    return switch (refusal.code()) {
      case FENCED, WRITER_CONFLICT -> new FencedException(refusal);
      case STREAM_CLOSED -> new StreamClosedException(refusal);
      case STREAM_NOT_FOUND -> new StreamNotFoundException(refusal);
      default ->
          refusal.code().isRetryable()
              ? new UnavailableException(refusal)
              : new EpochStreamException(refusal);
    };
  }

  public final ErrorCode getCode() {
    return code;
  }

  /** Returns the refusal with its details, such as the state of the stream. */
  public final Response.Refused getRefusal() {
    return refusal;
  }
}
