package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.api.common.v1.Payload;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.common.RetryOptions;
import io.temporal.common.SimplePlugin;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptorBase;
import io.temporal.common.interceptors.Header;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.LocalActivityInput;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.workflow.Async;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later plugin's interceptor delivers a local activity's failure in a later workflow task. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class DelayedLocalFailureTest extends TemporalTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedLocalActivityCommitsNothing(boolean encodesHeader) throws Exception {
    var plugin =
        SimplePlugin.newBuilder("delay")
            .addWorkerInterceptors(new DelayingInterceptor(encodesHeader))
            .build();
    var clientOptions =
        TestWorker.createOptionsWithResultHook(
                () -> {
                  throw new IllegalStateException("injected encoding failure");
                })
            .toBuilder()
            .setPlugins(plugin)
            .build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    worker.addScript("failed", () -> EpochStream.write("failed"));
    worker.addScript("fallback", () -> EpochStream.write("fallback"));
    var options =
        LocalActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofMinutes(1))
            .setRetryOptions(RetryOptions.newBuilder().setMaximumAttempts(1).build())
            .build();

    startWorkflow(
        () -> {
          var stub = Workflow.newUntypedLocalActivityStub(options);
          if (stub.executeAsync("RunWithResult", byte[].class, "failed", 8).getFailure() != null) {
            TestWorker.runLocalActivity("fallback", Duration.ofMinutes(1));
          }
        });

    List<String> items = readStream();
    assertThat(items).endsWith("fallback", "end:completed");
    assertThat(items).containsExactly("fallback", "end:completed");
  }

  @Test
  void delayedResultWithEncodedHeaderKeepsItsRecords() throws Exception {
    var plugin =
        SimplePlugin.newBuilder("delay")
            .addWorkerInterceptors(new DelayingInterceptor(/* encodesHeader= */ true))
            .build();
    var clientOptions = WorkflowClientOptions.newBuilder().setPlugins(plugin).build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    worker.addScript("immediate", () -> EpochStream.write("immediate"));
    worker.addScript("delayed", () -> EpochStream.write("delayed"));

    startWorkflow(
        () -> {
          TestWorker.runLocalActivity("immediate", Duration.ofMinutes(1));
          TestWorker.runLocalActivity("delayed", Duration.ofMinutes(1));
        });

    List<String> items = readStream();
    assertThat(items).startsWith("immediate").endsWith("end:completed");
    assertThat(items).contains("delayed");
  }

  private static final class DelayingInterceptor extends WorkerInterceptorBase {
    private final boolean encodesHeader;

    DelayingInterceptor(boolean encodesHeader) {
      this.encodesHeader = encodesHeader;
    }

    /** Reverses each key, so a second call restores {@code header}. */
    private Header transformHeader(Header header) {
      if (!encodesHeader) {
        return header;
      }
      Map<String, Payload> values = new HashMap<>();
      header
          .getValues()
          .forEach((key, value) -> values.put(new StringBuilder(key).reverse().toString(), value));
      return new Header(values);
    }

    private <R> LocalActivityInput<R> encodeInput(LocalActivityInput<R> input) {
      return new LocalActivityInput<>(
          input.getActivityName(),
          input.getActivityId(),
          input.getResultClass(),
          input.getResultType(),
          input.getArgs(),
          input.getOptions(),
          transformHeader(input.getHeader()));
    }

    @Override
    public ActivityInboundCallsInterceptor interceptActivity(ActivityInboundCallsInterceptor next) {
      return new ActivityInboundCallsInterceptorBase(next) {
        @Override
        public ActivityOutput execute(ActivityInput input) {
          return super.execute(
              new ActivityInput(transformHeader(input.getHeader()), input.getArguments()));
        }
      };
    }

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
                  Promise<R> result = super.executeLocalActivity(encodeInput(input)).getResult();
                  return new LocalActivityOutput<>(
                      Async.function(
                          () -> {
                            if (result.getFailure() != null
                                || "delayed".equals(input.getArgs()[0])) {
                              Workflow.sleep(1);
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
