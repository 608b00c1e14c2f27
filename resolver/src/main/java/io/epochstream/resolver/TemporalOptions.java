package io.epochstream.resolver;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import java.io.File;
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
  @Nullable File caFile;

  @Option(
      names = "--temporal-tls-certificate",
      paramLabel = "FILE",
      description = "PEM client certificate for mutual TLS.")
  @Nullable File certificateFile;

  @Option(
      names = "--temporal-tls-key",
      paramLabel = "FILE",
      description = "PKCS#8 key of the client certificate.")
  @Nullable File keyFile;

  WorkflowServiceStubs createService() throws SSLException {
    checkArgument(
        (certificateFile == null) == (keyFile == null),
        "--temporal-tls-certificate and --temporal-tls-key must be given together");
    var options = WorkflowServiceStubsOptions.newBuilder().setTarget(address);
    String key = apiKey == null ? "" : apiKey.strip();
    if (!key.isEmpty()) {
      options.addApiKey(() -> key);
    }
    if (usesTls || !key.isEmpty() || caFile != null || certificateFile != null) {
      options.setSslContext(
          GrpcSslContexts.forClient()
              .trustManager(caFile)
              .keyManager(certificateFile, keyFile)
              .build());
    }
    return WorkflowServiceStubs.newServiceStubs(options.build());
  }
}
