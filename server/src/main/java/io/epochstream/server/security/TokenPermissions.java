package io.epochstream.server.security;

import io.epochstream.client.token.Grant;
import io.epochstream.gateway.http.Access;
import io.epochstream.gateway.session.Permissions;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of verifying a token. An invalid token has no grants and has always expired. */
final class TokenPermissions implements Permissions {
  private final List<Grant> grants;
  private final long expiresAtMs;
  private final Response.Refused expiryRefusal;

  private TokenPermissions(List<Grant> grants, long expiresAtMs, String expiryDetail) {
    this.grants = grants;
    this.expiresAtMs = expiresAtMs;
    this.expiryRefusal = new Response.Refused(ErrorCode.UNAUTHENTICATED, expiryDetail);
  }

  static TokenPermissions ofGrants(List<Grant> grants, Instant expiresAt) {
    return new TokenPermissions(
        grants, expiresAt.toEpochMilli(), "the access token expired at " + expiresAt);
  }

  static TokenPermissions ofInvalidToken(String detail) {
    return new TokenPermissions(List.of(), Long.MIN_VALUE, detail);
  }

  @Override
  public long getExpiresAtMs() {
    return expiresAtMs;
  }

  Response.Refused getExpiryRefusal() {
    return expiryRefusal;
  }

  @Override
  public Response.@Nullable Refused findAuthenticationFailure(long nowMs) {
    return nowMs < expiresAtMs ? null : expiryRefusal;
  }

  @Override
  public Response.@Nullable Refused findRefusal(Request request) {
    return findRefusal(Access.of(request));
  }

  Response.@Nullable Refused findRefusal(Access access) {
    Grant.Action action =
        switch (access.action()) {
          case READ -> Grant.Action.READ;
          case WRITE -> Grant.Action.WRITE;
          case ADMIN -> Grant.Action.ADMIN;
          case NONE -> throw new IllegalArgumentException("action NONE needs no token");
        };
    Grant required = new Grant(action, access.stream(), access.isPrefix());
    for (Grant grant : grants) {
      if (grant.includes(required)) {
        return null;
      }
    }
    return new Response.Refused(
        ErrorCode.FORBIDDEN,
        "the access token has no %s grant for the %s \"%s\""
            .formatted(action, access.isPrefix() ? "prefix" : "stream", access.stream()));
  }
}
