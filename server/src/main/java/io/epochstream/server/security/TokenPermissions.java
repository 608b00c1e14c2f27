package io.epochstream.server.security;

import io.epochstream.client.token.Grant;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.session.ForkAuthorizer.ForkRead;
import io.epochstream.gateway.session.Permissions;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import java.security.Key;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The result of verifying a token. An invalid token has no grants and has always expired. */
final class TokenPermissions implements Permissions {
  private final List<Grant> grants;
  private final long expiresAtMs;
  private final Response.Refused expiryRefusal;
  private final @Nullable Key signingKey;
  private final long tokenHash;

  private TokenPermissions(
      List<Grant> grants,
      long expiresAtMs,
      Response.Refused expiryRefusal,
      @Nullable Key signingKey,
      long tokenHash) {
    this.tokenHash = tokenHash;
    this.signingKey = signingKey;
    this.grants = grants;
    this.expiresAtMs = expiresAtMs;
    this.expiryRefusal = expiryRefusal;
  }

  static TokenPermissions ofGrants(
      List<Grant> grants, Instant expiresAt, Key signingKey, long tokenHash) {
    return new TokenPermissions(
        grants,
        expiresAt.toEpochMilli(),
        new Response.Refused(ErrorCode.UNAUTHENTICATED, "the access token expired at " + expiresAt),
        signingKey,
        tokenHash);
  }

  static TokenPermissions ofInvalidToken(String detail) {
    return ofRefusal(ErrorCode.UNAUTHENTICATED, detail);
  }

  static TokenPermissions ofRefusal(ErrorCode code, String detail) {
    return new TokenPermissions(
        List.of(), Long.MIN_VALUE, new Response.Refused(code, detail), null, /* tokenHash= */ 0);
  }

  /**
   * Returns permissions that expire once the local clock or the cluster's has reached the expiry.
   * The local clock is {@code lagMs} behind. While the lag is unknown, a valid token gets a
   * retryable refusal.
   */
  TokenPermissions withClockLag(OptionalLong lagMs) {
    if (expiresAtMs == Long.MIN_VALUE) {
      return this;
    }
    if (lagMs.isEmpty()) {
      return ofRefusal(
          ErrorCode.UNAVAILABLE,
          "the node cannot check the token's expiry until it has compared its clock with its peers'");
    }
    return new TokenPermissions(
        grants, expiresAtMs - Math.max(0, lagMs.getAsLong()), expiryRefusal, signingKey, tokenHash);
  }

  @Override
  public long getExpiresAtMs() {
    return expiresAtMs;
  }

  /** Returns the key that verified the token, or null for an invalid token. */
  @Nullable Key getSigningKey() {
    return signingKey;
  }

  long getTokenHash() {
    return tokenHash;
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

  @Override
  public @Nullable ForkRead findForkRead(Request request) {
    return findForkRead(Access.of(request));
  }

  @Nullable ForkRead findForkRead(Access access) {
    if (access.action() != Access.Action.READ
        || access.isPrefix()
        || !StreamNames.isGeneration(access.stream())) {
      return null;
    }
    String generationPrefix = StreamNames.getConversation(access.stream());
    List<String> origins =
        grants.stream()
            .filter(grant -> !grant.isPrefix())
            .map(Grant::name)
            .filter(name -> StreamNames.isGeneration(name) && name.startsWith(generationPrefix))
            .toList();
    Response.Refused refusal = findRefusal(access);
    return origins.isEmpty() || refusal == null
        ? null
        : new ForkRead(access.stream(), origins, refusal);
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
