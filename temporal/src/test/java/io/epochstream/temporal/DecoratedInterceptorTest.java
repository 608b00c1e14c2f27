package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.common.RetryOptions;
import io.temporal.common.SimplePlugin;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkerInterceptor;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.worker.WorkerFactoryOptions;
import io.temporal.workflow.Async;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later plugin decorates every interceptor, and another delays a local activity's failure. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class DecoratedInterceptorTest extends TemporalTestBase {
  /** The plugin cannot store its own interceptor in an array of a subtype, and refuses to start. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedLocalActivityCommitsNothing(boolean usesSubtypeArray) throws Exception {
    var plugin =
        SimplePlugin.newBuilder("later").addWorkerInterceptors(new DelayingInterceptor()).build();
    var clientOptions =
        TestWorker.createOptionsWithResultHook(
                () -> {
                  throw new IllegalStateException("injected encoding failure");
                })
            .toBuilder()
            .setPlugins(plugin, new DecoratingPlugin(usesSubtypeArray))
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

    if (usesSubtypeArray) {
      assertThatThrownBy(worker::start).hasStackTraceContaining("needs a WorkerInterceptor[]");
      return;
    }
    startWorkflow(
        () -> {
          var stub = Workflow.newUntypedLocalActivityStub(options);
          if (stub.executeAsync("RunWithResult", byte[].class, "failed", 8).getFailure() != null) {
            TestWorker.runLocalActivity("fallback", Duration.ofMinutes(1));
          }
        });

    List<String> items = readStream();
    assertThat(items).endsWith("fallback", "end:completed");
    assertThat(items).doesNotContain("failed");
  }

  private static class Decorator extends WorkerInterceptorBase {}

  private static final class DecoratingPlugin extends SimplePlugin {
    private final boolean usesSubtypeArray;

    DecoratingPlugin(boolean usesSubtypeArray) {
      super("decorator");
      this.usesSubtypeArray = usesSubtypeArray;
    }

    @Override
    public void configureWorkerFactory(WorkerFactoryOptions.Builder builder) {
      builder.setWorkerInterceptors(
          Arrays.stream(builder.build().getWorkerInterceptors())
              .map(DecoratingPlugin::decorateInterceptor)
              .<WorkerInterceptor>toArray(
                  usesSubtypeArray ? Decorator[]::new : WorkerInterceptor[]::new));
    }

    private static WorkerInterceptor decorateInterceptor(WorkerInterceptor delegate) {
      return new Decorator() {
        @Override
        public WorkflowInboundCallsInterceptor interceptWorkflow(
            WorkflowInboundCallsInterceptor next) {
          return delegate.interceptWorkflow(next);
        }

        @Override
        public ActivityInboundCallsInterceptor interceptActivity(
            ActivityInboundCallsInterceptor next) {
          return delegate.interceptActivity(next);
        }
      };
    }
  }

  private static final class DelayingInterceptor extends WorkerInterceptorBase {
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
                  Promise<R> result = super.executeLocalActivity(input).getResult();
                  return new LocalActivityOutput<>(
                      Async.function(
                          () -> {
                            if (result.getFailure() != null) {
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
