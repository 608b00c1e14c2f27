package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.common.SimplePlugin;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.failure.ApplicationFailure;
import io.temporal.workflow.Async;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later plugin's interceptor cancels an activity in its own scope, and delays the failure. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class DelayedCancellationTest extends TemporalTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedActivityIsNotFenced(boolean replacesFailure) throws Exception {
    var plugin =
        SimplePlugin.newBuilder("delay")
            .addWorkerInterceptors(new DelayingInterceptor(replacesFailure))
            .build();
    var clientOptions = WorkflowClientOptions.newBuilder().setPlugins(plugin).build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    CountDownLatch written = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    worker.addScript("await write", () -> awaitLatch(written));
    worker.addScript(
        "abandoned",
        () -> {
          EpochStream.write("abandoned");
          awaitLatch(resumed);
        });
    var options =
        ActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofMinutes(2))
            .setCancellationType(ActivityCancellationType.ABANDON)
            .build();

    var workflow =
        startWorkflow(
            () -> {
              var stub = Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options);
              if (Async.procedure(stub::runScript, "abandoned").getFailure() != null) {
                EpochStream.write("workflow");
              }
              Workflow.await(() -> false);
            });
    List<String> items;
    try (var reader = openProvisionalReader()) {
      readUntil(reader, "abandoned");
      written.countDown();
      items = readUntil(reader, "workflow");
    }
    resumed.countDown();
    workflow.terminate("the test has finished");

    assertThat(items).doesNotContain("withdraw");
  }

  private static final class DelayingInterceptor extends WorkerInterceptorBase {
    private final boolean replacesFailure;

    DelayingInterceptor(boolean replacesFailure) {
      this.replacesFailure = replacesFailure;
    }

    @Override
    public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
      return new WorkflowInboundCallsInterceptorBase(next) {
        @Override
        public void init(WorkflowOutboundCallsInterceptor outbound) {
          super.init(
              new WorkflowOutboundCallsInterceptorBase(outbound) {
                @Override
                public <R> ActivityOutput<R> executeActivity(ActivityInput<R> input) {
                  if (input.getOptions().getCancellationType()
                      != ActivityCancellationType.ABANDON) {
                    return super.executeActivity(input);
                  }
                  List<ActivityOutput<R>> outputs = new ArrayList<>();
                  var scope =
                      Workflow.newCancellationScope(
                          () -> outputs.add(super.executeActivity(input)));
                  scope.run();
                  Promise<R> result = outputs.get(0).getResult();
                  return new ActivityOutput<>(
                      outputs.get(0).getActivityId(),
                      Async.function(
                          () -> {
                            TestWorker.runActivity("await write");
                            scope.cancel();
                            Workflow.sleep(1);
                            if (replacesFailure && result.getFailure() != null) {
                              throw ApplicationFailure.newFailure("deadline exceeded", "Deadline");
                            }
                            return result.get();
                          }));
                }
              });
        }
      };
    }
  }
}
