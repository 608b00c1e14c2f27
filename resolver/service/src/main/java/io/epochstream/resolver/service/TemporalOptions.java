package io.epochstream.resolver.service;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkReadableFile;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options with which the resolver reaches Temporal. */
final class TemporalOptions {
  @Option(
      names = "--temporal-address",
      paramLabel = "HOST:PORT",
      description = "Temporal's frontend. Also TEMPORAL_ADDRESS.",
      defaultValue = "${env:TEMPORAL_ADDRESS:-127.0.0.1:7233}")
  String address = "";

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description = "The workflows' namespace. Also TEMPORAL_NAMESPACE.",
      defaultValue = "${env:TEMPORAL_NAMESPACE:-default}")
  String namespace = "";

  @Option(
      names = "--temporal-api-key",
      paramLabel = "KEY",
      description =
          "API key. Prefer TEMPORAL_API_KEY, which other users cannot see in the process list.",
      defaultValue = "${env:TEMPORAL_API_KEY}",
      showDefaultValue = Visibility.NEVER)
  @Nullable String apiKey;

  @Option(
      names = "--temporal-tls",
      description = "Connect to Temporal with TLS. An API key or any TLS file implies it.")
  boolean usesTls;

  @Option(
      names = "--temporal-tls-ca",
      paramLabel = "FILE",
      description = "PEM certificates that verify Temporal.")
  @Nullable Path caFile;

  @Option(
      names = "--temporal-tls-certificate",
      paramLabel = "FILE",
      description = "PEM client certificate for mutual TLS.")
  @Nullable Path certificateFile;

  @Option(
      names = "--temporal-tls-key",
      paramLabel = "FILE",
      description = "PKCS#8 key of the client certificate.")
  @Nullable Path keyFile;

  WorkflowServiceStubs createService() throws SSLException {
    checkArgument(
        (certificateFile == null) == (keyFile == null),
        "--temporal-tls-certificate and --temporal-tls-key must be given together");
    checkReadableFile("--temporal-tls-ca", caFile);
    checkReadableFile("--temporal-tls-certificate", certificateFile);
    checkReadableFile("--temporal-tls-key", keyFile);
    var options = WorkflowServiceStubsOptions.newBuilder().setTarget(address);
    String key = apiKey == null ? "" : apiKey.strip();
    if (!key.isEmpty()) {
      options.addApiKey(() -> key);
    }
    if (usesTls || !key.isEmpty() || caFile != null || certificateFile != null) {
      options.setSslContext(createTlsContext());
    }
    try {
      return WorkflowServiceStubs.newServiceStubs(options.build());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--temporal-address is %s, but must be HOST:PORT (%s)".formatted(address, e.getMessage()),
          e);
    }
  }

  private SslContext createTlsContext() throws SSLException {
    var builder = GrpcSslContexts.forClient();
    try {
      if (caFile != null) {
        builder.trustManager(caFile.toFile());
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--temporal-tls-ca " + caFile + " must contain PEM certificates", e);
    }
    try {
      if (certificateFile != null && keyFile != null) {
        builder.keyManager(certificateFile.toFile(), keyFile.toFile());
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--temporal-tls-certificate must be a PEM chain, and --temporal-tls-key its unencrypted PKCS #8 PEM key: "
              + e.getMessage(),
          e);
    }
    return builder.build();
  }
}
