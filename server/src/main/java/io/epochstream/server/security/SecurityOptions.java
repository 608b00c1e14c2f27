package io.epochstream.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings that decide who may reach a node, as they are named on the command line. */
public final class SecurityOptions {
  @Option(
      names = "--cluster-secret-file",
      description =
          "File with the secrets, one per line, with which nodes authenticate each other.")
  @Nullable Path clusterSecretFile;

  @Option(
      names = "--token-secret-file",
      description = "File with the secrets, one per line, that verify HS256 access tokens.")
  @Nullable Path tokenSecretFile;

  @Option(
      names = "--token-jwks-file",
      description = "JWKS file with the public keys that verify access tokens.")
  @Nullable Path tokenJwksFile;

  @Option(
      names = "--token-audience",
      split = ",",
      paramLabel = "AUDIENCE",
      description =
          "Accepted values of a token's aud claim, which no other cluster may share. Default: epochstream:CLUSTER_ID.")
  List<String> tokenAudiences = new ArrayList<>();

  @Option(
      names = "--token-issuer",
      split = ",",
      paramLabel = "ISSUER",
      description = "Accepted values of a token's iss claim. Required with --token-jwks-file.")
  List<String> tokenIssuers = new ArrayList<>();

  @Option(
      names = "--tls-certificate",
      description =
          "PEM certificate chain, valid for the advertised host. The port then requires TLS.")
  @Nullable Path tlsCertificateFile;

  @Option(names = "--tls-key", description = "Unencrypted PKCS #8 PEM key of --tls-certificate.")
  @Nullable Path tlsKeyFile;

  @Option(
      names = "--tls-ca",
      description = "PEM certificates that verify other nodes. Default: the JDK's trust store.")
  @Nullable Path tlsCaFile;

  @Option(
      names = "--trusted-network",
      arity = "0..1",
      fallbackValue = "true",
      description =
          "Allow a non-loopback --host without TLS, because a proxy or a private network protects the traffic.")
  boolean trustedNetwork;

  @Option(
      names = "--allowed-origins",
      split = ",",
      paramLabel = "ORIGIN",
      description =
          "Web origins, such as https://app.example.com, whose pages may call the API. '*' allows all, and requires token keys.")
  List<String> allowedOrigins = new ArrayList<>();

  @Option(
      names = "--max-connections",
      description =
          "Most HTTP and client connections at a time. By default, one per 16 KiB of heap, up to 200,000.")
  int maxConnections = computeDefaultMaxConnections(Runtime.getRuntime().maxMemory());

  /** No memory pool counts a connection's socket, its first 4 KiB or its first tail. */
  static int computeDefaultMaxConnections(long heapBytes) {
    return (int) Math.min(200_000, heapBytes / (16 << 10));
  }

  public boolean hasTls() {
    return tlsCertificateFile != null;
  }

  boolean hasTokenKeys() {
    return tokenSecretFile != null || tokenJwksFile != null;
  }

  /** Throws an {@link IllegalArgumentException} if listening on {@code host} would be unsafe. */
  void checkSafety(String host) {
    checkArgument(
        hasTls() == (tlsKeyFile != null), "--tls-certificate and --tls-key must be set together");
    checkArgument(
        isLoopback(host) || (hasTokenKeys() && clusterSecretFile != null),
        "--host=%s is not a loopback address, so the node needs credentials: set --cluster-secret-file, and --token-secret-file or --token-jwks-file",
        host);
    checkArgument(
        isLoopback(host) || hasTls() || trustedNetwork,
        "--host=%s is not a loopback address, so the node needs TLS: set --tls-certificate and --tls-key, or --trusted-network if a proxy or a private network protects the traffic",
        host);
    checkArgument(
        !hasTokenKeys() || clusterSecretFile != null,
        "access tokens do not cover the protocols between nodes: also set --cluster-secret-file");
    checkArgument(
        tokenJwksFile == null || !tokenIssuers.isEmpty(),
        "a provider's keys may sign for several issuers: with --token-jwks-file, set --token-issuer to the iss claim of your tokens");
    checkArgument(
        !tokenAudiences.contains("") && !tokenIssuers.contains(""),
        "--token-audience and --token-issuer must not be empty");
    checkArgument(
        maxConnections > 0, "--max-connections is %s, but must be positive", maxConnections);
    for (String origin : allowedOrigins) {
      checkArgument(
          origin.matches("[a-z][a-z0-9+.-]*://[^/*\\sA-Z]+")
              || (origin.equals("*") && hasTokenKeys()),
          "--allowed-origins has '%s'; expected scheme://host[:port] in lower case, or '*' together with --token-secret-file or --token-jwks-file",
          origin);
    }
  }

  /** Does no name lookup, since the owner of a name can point it at the loopback address. */
  static boolean isLoopback(String host) {
    return host.equalsIgnoreCase("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }
}
