package io.epochstream.server.security;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.session.ForkAuthorizer.ForkRead;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks the token of each HTTP request, and answers cross-origin requests. Owned by one I/O loop.
 *
 * <p>A node without token keys trusts all local programs, but not the web pages that a local
 * browser shows. It refuses other origins, and other host names, which DNS rebinding would use.
 */
final class HttpAccessPolicy implements Access.Policy {

  private final @Nullable Function<String, TokenPermissions> verifier;
  private final AdmittedConnections admittedConnections;
  private final ConnectionLimits limits;
  private final List<String> allowedOrigins;
  private @Nullable Verification lastVerification;

  /** The permissions of an {@code Authorization} header at one time. */
  private record Verification(String header, long timeMs, TokenPermissions permissions) {}

  HttpAccessPolicy(
      @Nullable Function<String, TokenPermissions> verifier,
      AdmittedConnections admittedConnections,
      ConnectionLimits limits,
      List<String> allowedOrigins) {
    this.limits = limits;
    this.admittedConnections = admittedConnections;
    this.verifier = verifier;
    this.allowedOrigins = allowedOrigins;
  }

  @Override
  public Response.@Nullable Refused checkOrigin(HttpExchange exchange) {
    IncomingRequest request = exchange.getRequest();
    String host = request.getHeader(HttpHeaderNames.HOST);
    if (verifier == null && host != null && !isLoopbackAuthority(host)) {
      return new Response.Refused(
          ErrorCode.FORBIDDEN,
          "Host \"%s\" is not a loopback address; to serve other names, set --token-secret-file or --token-jwks-file"
              .formatted(host));
    }
    if (!allowedOrigins.isEmpty()) {
      exchange.getResponseHeaders().set("Vary", "Origin");
    }
    String origin = request.getHeader(HttpHeaderNames.ORIGIN);
    if (origin == null || origin.equals("http://" + host) || origin.equals("https://" + host)) {
      return null;
    }
    if (allowedOrigins.contains(origin) || allowedOrigins.contains("*")) {
      exchange
          .getResponseHeaders()
          .set("Access-Control-Allow-Origin", allowedOrigins.contains(origin) ? origin : "*")
          .set("Access-Control-Expose-Headers", "*");
    } else if (verifier == null && !request.getMethod().equals(HttpMethod.OPTIONS)) {
      return new Response.Refused(
          ErrorCode.FORBIDDEN, "Origin \"%s\" is not in --allowed-origins".formatted(origin));
    }
    return null;
  }

  @Override
  public Response.@Nullable Refused findRefusal(HttpExchange exchange, Access access) {
    if (verifier == null || access.action() == Access.Action.NONE) {
      return null;
    }
    long nowMs = exchange.getLoop().currentTimeMillis();
    TokenPermissions permissions = verifyRequest(exchange.getRequest(), nowMs);
    Response.Refused failure = permissions.findAuthenticationFailure(nowMs);
    if (failure != null) {
      return failure;
    }
    if (!limits.tryAssignToken(exchange.getChannel(), permissions.getTokenHash())) {
      exchange.getRequest().disableKeepAlive();
      exchange.getResponseHeaders().set("Request-Executed", "false");
      return new Response.Refused(ErrorCode.UNAVAILABLE, HttpSettings.CONNECTION_LIMIT_DETAIL);
    }
    admittedConnections.addConnection(exchange.getChannel(), permissions);
    if (access.action() == Access.Action.READ) {
      exchange.setDeadline(permissions.getExpiresAtMs(), permissions.getExpiryRefusal());
    }
    return permissions.findRefusal(access);
  }

  @Override
  public @Nullable ForkRead findForkRead(HttpExchange exchange, Access access) {
    return verifyRequest(exchange.getRequest(), exchange.getLoop().currentTimeMillis())
        .findForkRead(access);
  }

  @Override
  public Response.@Nullable Refused findAuthenticationFailure(IncomingRequest request, long nowMs) {
    return verifier == null ? null : verifyRequest(request, nowMs).findAuthenticationFailure(nowMs);
  }

  /**
   * Looks a request's token up once per millisecond, although each operation of a batch is checked.
   */
  @SuppressWarnings(
      "ReferenceEquality") // The time of equals would depend on another client's token.
  private TokenPermissions verifyRequest(IncomingRequest request, long nowMs) {
    requireNonNull(verifier);
    String header = request.getHeader(HttpHeaderNames.AUTHORIZATION);
    Verification last = lastVerification;
    if (last != null && last.header() == header && last.timeMs() == nowMs) {
      return last.permissions();
    }
    String credential = request.getCredential();
    TokenPermissions permissions = verifier.apply(credential);
    if (header != null && header.endsWith(credential) && !credential.isEmpty()) {
      lastVerification = new Verification(header, nowMs, permissions);
    }
    return permissions;
  }

  private static boolean isLoopbackAuthority(String authority) {
    try {
      return SecurityOptions.isLoopback(HostAndPort.fromString(authority).getHost());
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
