package io.epochstream.gateway.http.request;

import com.google.errorprone.annotations.FormatMethod;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;

/** Carries a refusal out of request parsing, to where {@code HttpExchange} sends it. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Response.Refused refusal;

  public RefusalException(Response.Refused refusal) {
    super(refusal.detail(), null, false, false);
    this.refusal = refusal;
  }

  @FormatMethod
  public static RefusalException invalidRequest(String format, Object... arguments) {
    return new RefusalException(
        new Response.Refused(ErrorCode.INVALID_REQUEST, String.format(format, arguments)));
  }

  @FormatMethod
  public static RefusalException limitExceeded(String format, Object... arguments) {
    return new RefusalException(
        new Response.Refused(ErrorCode.LIMIT_EXCEEDED, String.format(format, arguments)));
  }

  public Response.Refused getRefusal() {
    return refusal;
  }
}
