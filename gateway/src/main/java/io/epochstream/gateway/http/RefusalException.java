package io.epochstream.gateway.http;

import com.google.errorprone.annotations.FormatMethod;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;

/** Carries a refusal out of request parsing, to where {@link HttpExchange} sends it. */
final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Response.Refused refusal;

  RefusalException(Response.Refused refusal) {
    super(refusal.detail(), null, false, false);
    this.refusal = refusal;
  }

  @FormatMethod
  static RefusalException invalidRequest(String format, Object... arguments) {
    return new RefusalException(
        new Response.Refused(ErrorCode.INVALID_REQUEST, String.format(format, arguments)));
  }

  @FormatMethod
  static RefusalException limitExceeded(String format, Object... arguments) {
    return new RefusalException(
        new Response.Refused(ErrorCode.LIMIT_EXCEEDED, String.format(format, arguments)));
  }

  Response.Refused getRefusal() {
    return refusal;
  }
}
