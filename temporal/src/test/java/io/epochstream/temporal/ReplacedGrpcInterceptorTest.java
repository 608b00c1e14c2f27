package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.temporal.client.WorkflowClient;
import io.temporal.common.SimplePlugin;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.WorkerFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/**
 * A later plugin calls {@code setGrpcClientInterceptors}, which removes or wraps {@link
 * CompletionInterceptor}.
 */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class ReplacedGrpcInterceptorTest extends TemporalTestBase {
  private final CompletableFuture<Throwable> writeFailure = new CompletableFuture<>();

  @Test
  void writeThrowsIfInterceptorIsRemoved() {
    runWorkflow(/* wrapsInterceptors= */ false);

    assertThat(writeFailure.join()).hasMessageContaining("addGrpcClientInterceptor");
  }

  @Test
  void writeCommitsIfInterceptorIsWrapped() {
    assertThat(runWorkflow(/* wrapsInterceptors= */ true))
        .containsExactly("workflow", "end:completed");
  }

  private List<String> runWorkflow(boolean wrapsInterceptors) {
    var plugin = createPluginBuilder().build();
    var service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(servers.getTemporalTarget())
                .setPlugins(plugin, new ReplacingPlugin(wrapsInterceptors))
                .build());
    var factory = WorkerFactory.newInstance(WorkflowClient.newInstance(service));
    factory
        .newWorker(workflowId)
        .registerWorkflowImplementationFactory(
            TestWorker.ScriptedWorkflow.class, () -> worker.new WorkflowImplementation());
    worker.addScript(
        "main", () -> writeFailure.complete(catchThrowable(() -> EpochStream.write("workflow"))));

    try {
      factory.start();
      var workflow = submitWorkflow(options -> options);
      workflow.getResult(Void.class);
      return wrapsInterceptors
          ? readStream(worker.getStreamName(workflow.getExecution()))
          : List.of();
    } finally {
      factory.shutdownNow();
      factory.awaitTermination(30, TimeUnit.SECONDS);
      plugin.close();
      service.shutdownNow();
    }
  }

  private record DelegatingInterceptor(ClientInterceptor delegate) implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      return delegate.interceptCall(method, options, next);
    }
  }

  private static final class ReplacingPlugin extends SimplePlugin {
    private final boolean wrapsInterceptors;

    ReplacingPlugin(boolean wrapsInterceptors) {
      super("replacing");
      this.wrapsInterceptors = wrapsInterceptors;
    }

    @Override
    public void configureServiceStubs(WorkflowServiceStubsOptions.Builder builder) {
      builder.setGrpcClientInterceptors(
          wrapsInterceptors
              ? builder.build().getGrpcClientInterceptors().stream()
                  .<ClientInterceptor>map(DelegatingInterceptor::new)
                  .toList()
              : List.of());
    }
  }
}
