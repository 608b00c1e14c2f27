package io.epochstream.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkReadableFile;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.session.Permissions;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.TransportSecurity;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Key;
import java.text.ParseException;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a node's {@link SecurityOptions}. It rereads the secret and JWKS files periodically.
 * Thread-safe.
 */
public final class NodeSecurity implements AutoCloseable {
  /** RFC 7518, section 3.3. */
  private static final int MIN_RSA_KEY_BITS = 2048;

  private static final Logger LOG = LoggerFactory.getLogger(NodeSecurity.class);
  private static final long RELOAD_INTERVAL_SECONDS = 5;

  private final SecurityOptions options;
  private final TransportSecurity transport;
  private final ConnectionLimits limits;
  private final AdmittedConnections admittedConnections =
      new AdmittedConnections(this::isCurrentKey);

  private final ScheduledExecutorService reloadExecutor =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("key-reload").setDaemon(true).build());
  private volatile Keys keys;
  private volatile TokenVerifier tokenVerifier;
  private volatile Supplier<OptionalLong> clockLagSource = () -> OptionalLong.of(0);

  /** Accepts no token until the cluster id is known. */
  private volatile AcceptedClaims acceptedClaims = new AcceptedClaims(List.of(), List.of());

  private record Keys(List<String> clusterSecrets, List<String> tokenSecrets, JWKSet publicKeys) {}

  /** Loads the keys, or throws an {@link IllegalArgumentException} that names the option to set. */
  public NodeSecurity(SecurityOptions options, String listenHost) {
    options.checkSafety(listenHost);
    this.options = options;
    limits = new ConnectionLimits(options.maxConnections, options.hasTokenKeys());
    keys = readKeys(/* previous= */ null);
    tokenVerifier = createVerifier(keys);
    boolean hasSecrets = options.clusterSecretFile != null;
    if (options.hasTls()) {
      checkReadableFile("--tls-certificate", options.tlsCertificateFile);
      checkReadableFile("--tls-key", options.tlsKeyFile);
    }
    SslContext clientTls =
        options.hasTls() ? Credentials.createTlsClient(options.tlsCaFile).clientTls() : null;
    transport =
        new TransportSecurity(
            options.hasTls() ? createServerTls(options) : null,
            clientTls,
            hasSecrets ? () -> keys.clusterSecrets() : null);
    if (hasSecrets) {
      reloadExecutor.scheduleWithFixedDelay(
          this::reloadKeys, RELOAD_INTERVAL_SECONDS, RELOAD_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Starts to accept tokens. {@code clusterId} determines the default audience. */
  public void setClusterId(String clusterId) {
    acceptedClaims =
        new AcceptedClaims(
            options.tokenAudiences.isEmpty()
                ? List.of("epochstream:" + clusterId)
                : options.tokenAudiences,
            options.tokenIssuers);
  }

  public AcceptedClaims getAcceptedClaims() {
    return acceptedClaims;
  }

  public TransportSecurity getTransport() {
    return transport;
  }

  /**
   * {@code source} returns the milliseconds by which the local clock is behind, if that is known.
   */
  public void setClockLagSource(Supplier<OptionalLong> source) {
    clockLagSource = source;
  }

  /** Returns a policy for one I/O loop. */
  public Access.Policy createHttpPolicy() {
    return new HttpAccessPolicy(
        options.hasTokenKeys() ? this::verifyToken : null,
        admittedConnections,
        limits,
        options.allowedOrigins);
  }

  /** Returns the function that maps the credential of a client connection to its permissions. */
  public Function<String, Permissions> getAuthenticator(Channel socket) {
    return options.hasTokenKeys() && !PortListener.isAuthenticatedNode(socket)
        ? token -> {
          TokenPermissions permissions = verifyToken(token);
          if (permissions.getSigningKey() != null
              && !limits.tryAssignToken(socket, permissions.getTokenHash())) {
            return TokenPermissions.ofRefusal(
                ErrorCode.UNAVAILABLE, HttpSettings.CONNECTION_LIMIT_DETAIL);
          }
          admittedConnections.addConnection(socket, permissions);
          return permissions;
        }
        : token -> Permissions.UNRESTRICTED;
  }

  public ConnectionLimits getLimits() {
    return limits;
  }

  private TokenPermissions verifyToken(String token) {
    return tokenVerifier.verifyToken(token).withClockLag(clockLagSource.get());
  }

  private boolean isCurrentKey(Key key) {
    return tokenVerifier.containsKey(key);
  }

  private void reloadKeys() {
    try {
      Keys newKeys = readKeys(keys);
      // A new verifier checks the signature of every token in use again.
      if (!newKeys.equals(keys)) {
        tokenVerifier = createVerifier(newKeys);
        keys = newKeys;
        admittedConnections.closeConnectionsOfRemovedKeys();
      }
    } catch (RuntimeException e) {
      LOG.warn("Keeping the previous keys: {}", e.getMessage());
    }
  }

  /**
   * An invalid file keeps its {@code previous} keys, so that a removal from another file counts.
   */
  private Keys readKeys(@Nullable Keys previous) {
    List<String> clusterSecrets =
        readOrKeep(
            () -> readOptionalSecrets("--cluster-secret-file", options.clusterSecretFile),
            previous == null ? null : previous.clusterSecrets());
    List<String> tokenSecrets =
        readOrKeep(
            () -> {
              List<String> secrets =
                  readOptionalSecrets("--token-secret-file", options.tokenSecretFile);
              checkDisjoint(clusterSecrets, secrets);
              return secrets;
            },
            previous == null ? null : previous.tokenSecrets());
    checkDisjoint(clusterSecrets, tokenSecrets);
    return new Keys(
        clusterSecrets,
        tokenSecrets,
        readOrKeep(
            () -> readPublicKeys(options.tokenJwksFile),
            previous == null ? null : previous.publicKeys()));
  }

  private static <T> T readOrKeep(Supplier<T> reader, @Nullable T previous) {
    try {
      return reader.get();
    } catch (RuntimeException e) {
      if (previous == null) {
        throw e;
      }
      LOG.warn("Keeping the previous keys of one file: {}", e.getMessage());
      return previous;
    }
  }

  private static void checkDisjoint(List<String> clusterSecrets, List<String> tokenSecrets) {
    checkArgument(
        Collections.disjoint(clusterSecrets, tokenSecrets),
        "--cluster-secret-file and --token-secret-file share a secret, which would let a token issuer act as a node");
  }

  private TokenVerifier createVerifier(Keys currentKeys) {
    return new TokenVerifier(
        currentKeys.tokenSecrets(), currentKeys.publicKeys(), this::getAcceptedClaims);
  }

  private static List<String> readOptionalSecrets(String option, @Nullable Path file) {
    return file == null ? List.of() : SecretFiles.readSecrets(option, file);
  }

  private static JWKSet readPublicKeys(@Nullable Path file) {
    checkReadableFile("--token-jwks-file", file);
    try {
      JWKSet keys = file == null ? new JWKSet() : JWKSet.load(file.toFile()).toPublicJWKSet();
      for (JWK key : keys.getKeys()) {
        checkArgument(
            !(key instanceof RSAKey) || key.size() >= MIN_RSA_KEY_BITS,
            "--token-jwks-file has the RSA key '%s' with %s bits, but a key needs at least %s",
            key.getKeyID(),
            key.size(),
            MIN_RSA_KEY_BITS);
      }
      return keys;
    } catch (IOException | ParseException e) {
      throw new IllegalArgumentException(
          "cannot read --token-jwks-file %s as a JSON Web Key Set (%s); download it from your identity provider's jwks_uri"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  private static SslContext createServerTls(SecurityOptions options) {
    try {
      checkArgument(
          !TlsKeyPairs.isMismatched(
              requireNonNull(options.tlsCertificateFile), requireNonNull(options.tlsKeyFile)),
          "%s does not match the first certificate of %s",
          options.tlsKeyFile,
          options.tlsCertificateFile);
      return SslContextBuilder.forServer(
              requireNonNull(options.tlsCertificateFile).toFile(),
              requireNonNull(options.tlsKeyFile).toFile())
          .applicationProtocolConfig(
              new ApplicationProtocolConfig(
                  ApplicationProtocolConfig.Protocol.ALPN,
                  ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                  ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                  ApplicationProtocolNames.HTTP_2,
                  ApplicationProtocolNames.HTTP_1_1))
          .build();
    } catch (SSLException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--tls-certificate must be a PEM chain, and --tls-key its unencrypted PKCS #8 PEM key: "
              + e.getMessage(),
          e);
    }
  }

  @Override
  public void close() {
    reloadExecutor.shutdown();
  }
}
