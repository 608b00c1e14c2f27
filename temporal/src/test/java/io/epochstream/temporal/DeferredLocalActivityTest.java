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
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** A later plugin's interceptor returns a result first, and starts the local activity later. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class DeferredLocalActivityTest extends TemporalTestBase {
  @Test
  void recordsSurviveGarbageCollection() throws Exception {
    var plugin =
        SimplePlugin.newBuilder("later").addWorkerInterceptors(new DeferringInterceptor()).build();
    var clientOptions = WorkflowClientOptions.newBuilder().setPlugins(plugin).build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    CountDownLatch written = new CountDownLatch(1);
    worker.addScript("collect garbage", System::gc);
    worker.addScript("await write", () -> awaitLatch(written));
    worker.addScript(
        "local",
        () -> {
          EpochStream.write("local");
          written.countDown();
        });

    startWorkflow(
        () -> {
          TestWorker.runLocalActivity("local", Duration.ofMinutes(1));
          TestWorker.runActivity("await write");
          EpochStream.write("workflow");
        });

    List<String> items = readStream();
    assertThat(items).endsWith("workflow", "end:completed");
    assertThat(items).containsExactly("local", "workflow", "end:completed");
  }

  private static final class DeferringInterceptor extends WorkerInterceptorBase {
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
                  Async.procedure(
                      () -> {
                        TestWorker.runActivity("collect garbage");
                        super.executeLocalActivity(input).getResult().get();
                      });
                  return new LocalActivityOutput<>(Workflow.newPromise(null));
                }
              });
        }
      };
    }
  }
}
