package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.client.WorkflowClientOptions;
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
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A later plugin's interceptor delivers a local activity's result in a later workflow task. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class DelayedLocalResultTest extends TemporalTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completedLocalActivityKeepsItsRecords(boolean repeatsCall) throws Exception {
    var plugin =
        SimplePlugin.newBuilder("delay")
            .addWorkerInterceptors(new DelayingInterceptor(repeatsCall))
            .build();
    var clientOptions = WorkflowClientOptions.newBuilder().setPlugins(plugin).build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    AtomicInteger callCount = new AtomicInteger();
    worker.addScript("local", () -> EpochStream.write("local " + callCount.incrementAndGet()));

    startWorkflow(
        () -> {
          TestWorker.runLocalActivity("local", Duration.ofMinutes(1));
          EpochStream.write("workflow");
        });

    List<String> items = readStream();
    assertThat(items).endsWith("workflow", "end:completed");
    assertThat(items.subList(0, items.size() - 2))
        .isEqualTo(repeatsCall ? List.of("local 1", "local 2") : List.of("local 1"));
  }

  @Test
  void recordsAreKeptWithAnInterceptorArrayOfTheBaseClass() {
    replaceWorkerWithInterceptorArray(WorkerInterceptorBase.class);

    startWorkflow(
        () -> {
          TestWorker.runLocalActivity("local", Duration.ofMinutes(1));
          EpochStream.write("workflow");
        });

    assertThat(readStream()).containsExactly("local", "workflow", "end:completed");
  }

  @Test
  void factoryDoesNotStartWithAnInterceptorArrayOfAnotherClass() {
    replaceWorkerWithInterceptorArray(ForwardingInterceptor.class);

    assertThatThrownBy(worker::start)
        .hasStackTraceContaining("needs a WorkerInterceptor[] or WorkerInterceptorBase[]");
  }

  private void replaceWorkerWithInterceptorArray(Class<? extends WorkerInterceptor> elementType) {
    var plugin =
        new SimplePlugin("subtype") {
          @Override
          public void configureWorkerFactory(WorkerFactoryOptions.Builder builder) {
            builder.setWorkerInterceptors(
                Stream.concat(
                        Stream.of(builder.build().getWorkerInterceptors()),
                        Stream.of(new DelayingInterceptor(/* repeatsCall= */ false)))
                    .map(ForwardingInterceptor::new)
                    .<WorkerInterceptor>toArray(
                        length -> ObjectArrays.newArray(elementType, length)));
          }
        };
    var clientOptions = WorkflowClientOptions.newBuilder().setPlugins(plugin).build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    worker.addScript("local", () -> EpochStream.write("local"));
  }

  private static final class ForwardingInterceptor extends WorkerInterceptorBase {
    private final WorkerInterceptor delegate;

    ForwardingInterceptor(WorkerInterceptor delegate) {
      this.delegate = delegate;
    }

    @Override
    public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
      return delegate.interceptWorkflow(next);
    }

    @Override
    public ActivityInboundCallsInterceptor interceptActivity(ActivityInboundCallsInterceptor next) {
      return delegate.interceptActivity(next);
    }
  }

  private static final class DelayingInterceptor extends WorkerInterceptorBase {
    private final boolean repeatsCall;

    DelayingInterceptor(boolean repeatsCall) {
      this.repeatsCall = repeatsCall;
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
                  Promise<R> result = super.executeLocalActivity(input).getResult();
                  return new LocalActivityOutput<>(
                      Async.function(
                          () -> {
                            if (result.getFailure() == null) {
                              Workflow.sleep(1);
                            }
                            return repeatsCall
                                ? super.executeLocalActivity(input).getResult().get()
                                : result.get();
                          }));
                }
              });
        }
      };
    }
  }
}
