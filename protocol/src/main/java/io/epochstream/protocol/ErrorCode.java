package io.epochstream.protocol;

/** Why a request was refused. */
public enum ErrorCode {
  INVALID_REQUEST(1, 400),
  UNAUTHENTICATED(2, 401),
  FORBIDDEN(3, 403),
  STREAM_NOT_FOUND(4, 404),
  LIMIT_EXCEEDED(5, 413),
  FENCED(6, 409),
  WRITER_CONFLICT(7, 409),
  NOT_OPEN(8, 409),
  SEQUENCE_GAP(9, 409),
  ALREADY_PREPARED(10, 409),
  NOT_PREPARED(11, 409),
  IN_DOUBT(12, 409),
  OUTCOME_CONFLICT(13, 409),
  ALREADY_RESOLVED(14, 409),
  STREAM_CLOSED(15, 409),
  /**
   * The request contradicts the stream's content type, expiry, write mode or {@code Stream-Seq}.
   */
  STREAM_CONFLICT(16, 409),
  OFFSET_TRIMMED(17, 410),
  STREAM_REPLACED(18, 410),
  OVERLOADED(19, 429),
  UNAVAILABLE(20, 503),
  STORAGE_FULL(21, 507),
  /** The generation waits for the resolver. The writer resends its open. */
  NOT_SEEDED(22, 409),
  /** Another stream continues this one. The refusal of an open names the attempt to open there. */
  SUPERSEDED(23, 409);

  private final int wireId;
  private final int httpStatus;

  ErrorCode(int wireId, int httpStatus) {
    this.wireId = wireId;
    this.httpStatus = httpStatus;
  }

  @InternalApi
  public int getWireId() {
    return wireId;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the same request may succeed later. */
  public boolean isRetryable() {
    return this == OVERLOADED || this == UNAVAILABLE || this == STORAGE_FULL;
  }
}
