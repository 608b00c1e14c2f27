package io.epochstream.resolver.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.temporal.EpochStream;
import io.epochstream.temporal.EpochStreamPlugin;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.common.converter.EncodedValues;
import io.temporal.failure.ApplicationFailure;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import io.temporal.workflow.DynamicWorkflow;
import io.temporal.workflow.Workflow;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
@Timeout(120)
public class ResolverCommandTest {
  private static final String TOKEN_SECRET = "t".repeat(32);

  @TempDir private static Path directory;
  @AutoClose private static TemporalDevServer temporal;
  @AutoClose private static EmbeddedCluster cluster;
  private final StringWriter errors = new StringWriter();

  /** Fails at once if its workflow id is {@code failing}, and otherwise writes and waits. */
  public static final class TestWorkflow implements DynamicWorkflow {
    @Override
    public Object execute(EncodedValues arguments) {
      if (!Workflow.getInfo().getWorkflowId().equals("failing")) {
        EpochStream.write("start");
        Workflow.await(() -> false);
      }
      throw ApplicationFailure.newNonRetryableFailure("injected failure", "Test");
    }
  }

  @BeforeAll
  static void startServers() throws IOException {
    temporal = TemporalDevServer.start(directory.resolve("temporal.log"));
    cluster =
        EmbeddedCluster.start(
            directory,
            1,
            "--token-audience=test",
            "--token-secret-file="
                + Files.writeString(directory.resolve("token.secret"), TOKEN_SECRET),
            "--cluster-secret-file="
                + Files.writeString(directory.resolve("cluster.secret"), "c".repeat(32)));
  }

  @Test
  void endsTheStreamsOfWorkersThatHaveNoAdminToken() throws Exception {
    String url = cluster.getUrls().get(0).toString();
    var plugin =
        EpochStreamPlugin.builder(
                EpochStreamClient.builder().url(url).token(createToken(Grant.Action.WRITE)))
            .streamNamer("app/"::concat)
            .build();
    var service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(temporal.getTarget())
                .setPlugins(plugin)
                .build());
    WorkflowClient workflows = WorkflowClient.newInstance(service);
    WorkerFactory factory = WorkerFactory.newInstance(workflows);
    factory
        .newWorker(
            "queue", WorkerOptions.newBuilder().setDefaultDeadlockDetectionTimeout(60_000).build())
        .registerWorkflowImplementationTypes(TestWorkflow.class);
    Path tokenFile =
        Files.writeString(directory.resolve("admin.token"), createToken(Grant.Action.ADMIN) + "\n");
    Thread resolver =
        new Thread(() -> runCommand("--token-file=" + tokenFile, "--stream-prefix=app/"));

    try (StreamReader idle = plugin.getClient().openReader("app/idle");
        StreamReader failing = plugin.getClient().openReader("app/failing")) {
      factory.start();
      resolver.start();
      startWorkflow(workflows, "failing");
      WorkflowStub workflow = startWorkflow(workflows, "idle");
      Iterators.filter(idle, TailEvent.Records.class).next();
      workflow.terminate("test");

      assertThat(Iterators.filter(idle, TailEvent.End.class).next().reason())
          .isEqualTo("terminated");
      assertThat(Iterators.filter(failing, TailEvent.End.class).next().reason())
          .isEqualTo("failed");
    } finally {
      resolver.interrupt();
      resolver.join();
      factory.shutdownNow();
      factory.awaitTermination(30, TimeUnit.SECONDS);
      plugin.close();
      service.shutdownNow();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "WRITE, --namespace=default, no admin grant",
    "ADMIN, --namespace=absent, refuses --namespace",
    "ADMIN, --max-requests-per-second=0, must be positive",
    "ADMIN, --token-file=absent.token, --token-file absent.token does not exist",
    "ADMIN, --temporal-tls-key=absent.key, must be given together",
    "ADMIN, --temporal-tls-ca=absent.crt, --temporal-tls-ca absent.crt does not exist",
    "ADMIN, --temporal-tls-ca=pom.xml, --temporal-tls-ca pom.xml must contain PEM",
    "ADMIN, --tls-ca=pom.xml, --tls-ca pom.xml has no valid certificate"
  })
  void refusesAWrongConfiguration(Grant.Action action, String argument, String expectedMessage) {
    assertThat(runCommand("--token=" + createToken(action), argument)).isEqualTo(1);
    assertThat(errors.toString()).contains(expectedMessage);
  }

  private int runCommand(String... options) {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--url=" + cluster.getUrls().get(0));
    arguments.add("--temporal-address=" + temporal.getTarget());
    return CommandLines.createCommandLine(new ResolverCommand())
        .setErr(new PrintWriter(errors, true))
        .execute(arguments.toArray(String[]::new));
  }

  private static WorkflowStub startWorkflow(WorkflowClient workflows, String workflowId) {
    var options =
        WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue("queue").build();
    WorkflowStub workflow = workflows.newUntypedWorkflowStub("Test", options);
    workflow.start();
    return workflow;
  }

  private static String createToken(Grant.Action action) {
    return AccessTokens.createToken(
        TOKEN_SECRET, "test", Instant.now().plusSeconds(600), List.of(Grant.forPrefix(action, "")));
  }
}
