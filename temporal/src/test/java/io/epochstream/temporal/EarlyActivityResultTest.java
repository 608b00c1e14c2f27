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
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** A later plugin's interceptor returns a fallback result while the activity is running. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class EarlyActivityResultTest extends TemporalTestBase {
  @Test
  void runningActivityIsNotFenced() throws Exception {
    var plugin =
        SimplePlugin.newBuilder("later").addWorkerInterceptors(new FallbackInterceptor()).build();
    var clientOptions = WorkflowClientOptions.newBuilder().setPlugins(plugin).build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    CountDownLatch written = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    worker.addScript("await write", () -> awaitLatch(written));
    worker.addScript(
        "slow",
        () -> {
          EpochStream.write("slow");
          awaitLatch(resumed);
        });

    var workflow =
        startWorkflow(
            () -> {
              TestWorker.runActivity("slow");
              EpochStream.write("workflow");
              Workflow.await(() -> false);
            });
    List<String> items;
    try (var reader = openProvisionalReader()) {
      readUntil(reader, "slow");
      written.countDown();
      items = readUntil(reader, "workflow");
    }
    resumed.countDown();
    workflow.terminate("the test has finished");

    assertThat(items).doesNotContain("withdraw");
  }

  private static final class FallbackInterceptor extends WorkerInterceptorBase {
    @Override
    public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
      return new WorkflowInboundCallsInterceptorBase(next) {
        @Override
        public void init(WorkflowOutboundCallsInterceptor outbound) {
          super.init(
              new WorkflowOutboundCallsInterceptorBase(outbound) {
                @Override
                public <R> ActivityOutput<R> executeActivity(ActivityInput<R> input) {
                  ActivityOutput<R> output = super.executeActivity(input);
                  if (!input.getArgs()[0].equals("slow")) {
                    return output;
                  }
                  return new ActivityOutput<>(
                      output.getActivityId(),
                      Async.function(
                          () -> {
                            TestWorker.runActivity("await write");
                            return null;
                          }));
                }
              });
        }
      };
    }
  }
}
