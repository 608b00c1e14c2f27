package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.common.SimplePlugin;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.workflow.Async;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** A later plugin's interceptor passes a null header, which the SDK accepts. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class NullLocalHeaderTest extends TemporalTestBase {
  @Test
  void localActivityWithoutWritesCompletes() throws Exception {
    var plugin =
        SimplePlugin.newBuilder("later")
            .addWorkerInterceptors(new HeaderRemovingInterceptor())
            .build();
    var clientOptions = WorkflowClientOptions.newBuilder().setPlugins(plugin).build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    worker.addScript("local", () -> {});
    AtomicReference<RuntimeException> failure = new AtomicReference<>();

    startWorkflow(
        () -> {
          failure.set(
              Async.procedure(() -> TestWorker.runLocalActivity("local", Duration.ofMinutes(1)))
                  .getFailure());
          EpochStream.write("workflow");
        });

    assertThat(readStream()).containsExactly("workflow", "end:completed");
    assertThat(failure.get()).isNull();
  }

  private static final class HeaderRemovingInterceptor extends WorkerInterceptorBase {
    @Override
    public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
      return new WorkflowInboundCallsInterceptorBase(next) {
        @Override
        public void init(WorkflowOutboundCallsInterceptor outbound) {
          super.init(
              new WorkflowOutboundCallsInterceptorBase(outbound) {
                @Override
                public <R> LocalActivityOutput<R> executeLocalActivity(
                    LocalActivityInput<R> input) {
                  return super.executeLocalActivity(
                      new LocalActivityInput<>(
                          input.getActivityName(),
                          input.getActivityId(),
                          input.getResultClass(),
                          input.getResultType(),
                          input.getArgs(),
                          input.getOptions(),
                          /* header= */ null));
                }
              });
        }
      };
    }
  }
}
