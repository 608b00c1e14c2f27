package io.epochstream.gateway.session;

import io.epochstream.gateway.session.ForkAuthorizer.ForkRead;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import org.jspecify.annotations.Nullable;

/** What the holder of one credential may do. */
public interface Permissions {
  long NO_EXPIRY = Long.MAX_VALUE;

  /** For another node, and for every client of a node without token keys. */
  Permissions UNRESTRICTED = request -> null;

  /** Returns why {@code request} is refused, or null to allow it. */
  Response.@Nullable Refused findRefusal(Request request);

  /** For a refused {@code request}, returns the condition that would still allow it, or null. */
  default @Nullable ForkRead findForkRead(Request request) {
    return null;
  }

  /** Returns why the credential is invalid at {@code nowMs}, or null if it is valid. */
  default Response.@Nullable Refused findAuthenticationFailure(long nowMs) {
    return null;
  }

  default long getExpiresAtMs() {
    return NO_EXPIRY;
  }
}
