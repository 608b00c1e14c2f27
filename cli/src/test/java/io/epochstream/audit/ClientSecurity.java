package io.epochstream.audit;

import static java.util.Objects.requireNonNull;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The tokens and the trusted certificates of the audit's clients. Thread-safe. */
final class ClientSecurity {
  static final String TOKEN_AUDIENCE = "audit";
  static final ClientSecurity NONE = new ClientSecurity(null, null);

  /** Short, so that tails and binary connections expire during every fault. */
  private static final Duration TOKEN_LIFETIME =
      Duration.ofSeconds(Long.getLong("audit.tokenSeconds", 8));

  private final @Nullable String tokenSecret;
  private final @Nullable Path caFile;
  private final SSLContext sslContext;

  ClientSecurity(@Nullable String tokenSecret, @Nullable Path caFile) {
    this.tokenSecret = tokenSecret;
    this.caFile = caFile;
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    if (caFile != null) {
      builder.trustManager(caFile.toFile());
    }
    try {
      sslContext = ((JdkSslContext) builder.build()).context();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  SSLContext getSslContext() {
    return sslContext;
  }

  String createToken(Duration lifetime, Grant.Action action, String prefix) {
    return AccessTokens.createToken(
        requireNonNull(tokenSecret),
        TOKEN_AUDIENCE,
        Instant.now().plus(lifetime),
        List.of(Grant.forPrefix(action, prefix)));
  }

  /** Passes the name and value of the authorization header, if any, to {@code headerSetter}. */
  void addAuthorization(BiConsumer<String, String> headerSetter) {
    if (tokenSecret != null) {
      headerSetter.accept("Authorization", "Bearer " + createAdminToken());
    }
  }

  /** Returns whether {@code event} is the failure that ends a tail when its token expires. */
  boolean isTokenExpiry(Event event) {
    return tokenSecret != null && event.data().path("code").asText().equals("UNAUTHENTICATED");
  }

  HttpURLConnection openConnection(URI url) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secured) {
      secured.setSSLSocketFactory(sslContext.getSocketFactory());
    }
    addAuthorization(connection::setRequestProperty);
    return connection;
  }

  EpochStreamClient.Builder createClientBuilder(List<URI> urls) {
    EpochStreamClient.Builder builder = EpochStreamClient.builder().tlsCaFile(caFile);
    urls.forEach(builder::url);
    return tokenSecret == null ? builder : builder.tokenSupplier(this::createAdminToken);
  }

  private String createAdminToken() {
    return createToken(TOKEN_LIFETIME, Grant.Action.ADMIN, "");
  }
}
