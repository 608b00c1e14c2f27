package io.epochstream.resolver.service;

import static io.epochstream.server.option.OptionPaths.checkReadableFile;

import io.epochstream.cli.ConnectionOptions;
import io.epochstream.cli.Main;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.resolver.temporal.TemporalResolverSource;
import io.epochstream.server.node.CommandLines;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code epochstream resolver}. It has its own jar, so that no node loads the Temporal SDK. */
@Command(
    name = "epochstream resolver",
    description =
        "Deliver the lost outcomes and end markers of one Temporal namespace. Run two or more for availability.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    versionProvider = Main.class)
public final class ResolverCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ResolverCommand.class);
  private static final Duration TOKEN_RELOAD_INTERVAL = Duration.ofSeconds(5);
  private static final Set<Status.Code> CONFIGURATION_ERRORS =
      Set.of(
          Status.Code.NOT_FOUND,
          Status.Code.INVALID_ARGUMENT,
          Status.Code.UNAUTHENTICATED,
          Status.Code.PERMISSION_DENIED);

  @Mixin ConnectionOptions cluster = new ConnectionOptions();
  @Mixin TemporalOptions temporal = new TemporalOptions();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "File with the access token, which is read again every 5 s. It overrides --token.")
  @Nullable Path tokenFile;

  @Option(
      names = "--stream-prefix",
      paramLabel = "PREFIX",
      description = "What the workers put before a workflow id to name its stream.")
  String streamPrefix = "";

  @Option(
      names = "--max-requests-per-second",
      paramLabel = "N",
      description =
          "Bound on the requests to Temporal, in total for all resolvers of this namespace and prefix.")
  int maxRequestsPerSecond = ResolverOptions.DEFAULT.maxRequestsPerSecond();

  /** For {@code dev}, whose resolver must not outlive it even after SIGKILL. */
  @Option(names = "--exit-with-pid", hidden = true)
  @Nullable Long parentPid;

  private volatile String fileToken = "";

  public static void main(String[] arguments) {
    System.exit(CommandLines.createCommandLine(new ResolverCommand()).execute(arguments));
  }

  /** Runs until the process ends or the thread is interrupted. */
  @Override
  public Integer call() throws IOException {
    if (parentPid != null) {
      var unused =
          ProcessHandle.of(parentPid)
              .map(ProcessHandle::onExit)
              .orElse(CompletableFuture.completedFuture(ProcessHandle.current()))
              .thenRun(() -> System.exit(0));
    }
    ResolverOptions options =
        ResolverOptions.DEFAULT.withMaxRequestsPerSecond(maxRequestsPerSecond);
    EpochStreamClient.Builder builder = cluster.createClientBuilder();
    if (tokenFile != null) {
      checkReadableFile("--token-file", tokenFile);
      readToken(tokenFile);
      builder.tokenSupplier(() -> fileToken);
    }
    WorkflowServiceStubs service = temporal.createService();
    try (EpochStreamClient client = builder.build()) {
      checkToken(client);
      checkNamespace(service);
      Resolver.start(
          client,
          options,
          new TemporalResolverSource(client, service, temporal.namespace, streamPrefix::concat));
      LOG.info(
          "Resolving the namespace '{}' with the stream prefix '{}'",
          temporal.namespace,
          streamPrefix);
      while (true) {
        Thread.sleep(TOKEN_RELOAD_INTERVAL.toMillis());
        reloadToken();
      }
    } catch (InterruptedException e) {
      return 0;
    } finally {
      service.shutdownNow();
    }
  }

  private void readToken(Path file) throws IOException {
    try {
      fileToken = Files.readString(file).strip();
    } catch (IOException e) {
      throw new IOException("cannot read --token-file: " + e, e);
    }
  }

  private void reloadToken() {
    try {
      if (tokenFile != null) {
        readToken(tokenFile);
      }
    } catch (IOException e) {
      LOG.warn("The previous token stays in use: {}", e.getMessage());
    }
  }

  /** Throws if the cluster refuses the token. An outage does not prevent the start. */
  private static void checkToken(EpochStreamClient client) {
    try {
      client.getAdmin().listAttempts(Duration.ofDays(1), ScanCursor.START).join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof EpochStreamException refusal
          && refusal.getCode().isRetryable())) {
        throw e;
      }
      LOG.warn("The cluster does not answer yet: {}", refusal.getMessage());
    }
  }

  private void checkNamespace(WorkflowServiceStubs service) {
    try {
      service
          .blockingStub()
          .describeNamespace(
              DescribeNamespaceRequest.newBuilder().setNamespace(temporal.namespace).build());
    } catch (StatusRuntimeException e) {
      if (CONFIGURATION_ERRORS.contains(e.getStatus().getCode())) {
        throw new IllegalArgumentException(
            "Temporal at %s refuses --namespace '%s': %s"
                .formatted(temporal.address, temporal.namespace, e.getMessage()),
            e);
      }
      LOG.warn("Temporal at {} does not answer yet: {}", temporal.address, e.getMessage());
    }
  }
}
