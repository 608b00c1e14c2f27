package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.api.enums.v1.RetryState;
import io.temporal.api.failure.v1.Failure;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.common.RetryOptions;
import io.temporal.common.SimplePlugin;
import io.temporal.common.converter.DataConverter;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.common.converter.FailureConverter;
import io.temporal.common.interceptors.Header;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.failure.ActivityFailure;
import io.temporal.failure.ApplicationFailure;
import io.temporal.failure.CanceledFailure;
import io.temporal.failure.DefaultFailureConverter;
import io.temporal.worker.WorkerFactoryOptions;
import io.temporal.workflow.Async;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The plugin works beside an application's interceptors and failure converter. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class SdkExtensionsTest extends TemporalTestBase {
  private static final RetryOptions NO_RETRY =
      RetryOptions.newBuilder().setMaximumAttempts(1).build();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void localActivitiesCanShareAHeader(boolean immutable) throws Exception {
    var interceptor = new HeaderInterceptor(new Header(immutable ? Map.of() : new HashMap<>()));
    var plugin =
        new SimplePlugin("header") {
          @Override
          public void configureWorkerFactory(WorkerFactoryOptions.Builder builder) {
            // Outbound calls reach the first interceptor first.
            builder.setWorkerInterceptors(
                ObjectArrays.concat(interceptor, builder.build().getWorkerInterceptors()));
          }
        };
    replaceWorker(WorkflowClientOptions.newBuilder().setPlugins(plugin).build());
    worker.addScript(
        "retried",
        () -> {
          checkState(TestWorker.getActivityAttempt() > 1, "injected failure");
          EpochStream.write("retried");
        });
    worker.addScript("other", () -> EpochStream.write("other"));
    // After a timer, the SDK reads the header again.
    var options =
        createLocalOptions(TestWorker.FAST_RETRY)
            .setLocalRetryThreshold(Duration.ofMillis(1))
            .build();

    startWorkflow(
            () -> {
              var stub = Workflow.newLocalActivityStub(TestWorker.ScriptedActivity.class, options);
              Promise.allOf(
                      Async.procedure(stub::runScript, "retried"),
                      Async.procedure(stub::runScript, "other"))
                  .get();
            })
        .getResult(60, TimeUnit.SECONDS, Void.class);

    assertThat(readStream()).containsExactlyInAnyOrder("other", "retried", "end:completed");
  }

  @Test
  void markerDecidesALocalActivityWhosePromiseHasAnUnknownException() {
    useCustomFailureConverter();
    worker.addScript("unencodable", () -> EpochStream.write("unencodable"));
    worker.addScript("undecodable", () -> EpochStream.write("undecodable"));

    startWorkflow(
        () -> {
          var stub = Workflow.newUntypedLocalActivityStub(createLocalOptions(NO_RETRY).build());
          for (String script : new String[] {"unencodable", "undecodable"}) {
            if (stub.executeAsync("RunWithResult", Integer.class, script, 8).getFailure() != null) {
              EpochStream.write("caught");
            }
          }
        });

    assertThat(readStream()).containsExactly("caught", "undecodable", "caught", "end:completed");
  }

  @Test
  void localActivityWhoseRetryNeverStartsCommitsNothing() {
    useCustomFailureConverter();
    worker.addScript("unencodable", () -> EpochStream.write("unencodable"));
    // After the timer, the SDK omits the retry, because another interval would exceed the timeout.
    var options =
        createLocalOptions(
                RetryOptions.newBuilder().setInitialInterval(Duration.ofSeconds(2)).build())
            .setScheduleToCloseTimeout(Duration.ofSeconds(5))
            .setLocalRetryThreshold(Duration.ofMillis(1))
            .build();

    startWorkflow(
        () -> {
          var stub = Workflow.newUntypedLocalActivityStub(options);
          var result = stub.executeAsync("RunWithResult", byte[].class, "unencodable", 8);
          EpochStream.write(result.getFailure() == null ? "completed" : "caught");
        });

    assertThat(readStream()).containsExactly("caught", "end:completed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedActivityWithAnUnknownExceptionIsNotFenced(boolean isUnwrapped) {
    useCustomFailureConverter(isUnwrapped ? CanceledFailure::new : IllegalStateException::new);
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
            .setRetryOptions(NO_RETRY)
            .setCancellationType(ActivityCancellationType.ABANDON)
            .build();

    var workflow =
        startWorkflow(
            () -> {
              var stub = Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options);
              var scope =
                  Workflow.newCancellationScope(
                      () -> Async.procedure(stub::runScript, "abandoned"));
              scope.run();
              TestWorker.runActivity("await write");
              scope.cancel();
              Workflow.sleep(1);
              EpochStream.write("workflow");
              Workflow.await(() -> false);
            });
    try (var reader = openProvisionalReader()) {
      readUntil(reader, "abandoned");
      written.countDown();
      assertThat(readUntil(reader, "workflow")).doesNotContain("withdraw");
    }
    waitForCommit("workflow");
    resumed.countDown();
    waitForCommit("abandoned");
    workflow.terminate("the test has finished");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ResourceLock(RESOLVER_LOCK)
  void failedActivityInACanceledScopeIsWithdrawnBeforeItsSuccessor(boolean isConverted)
      throws Exception {
    if (isConverted) {
      useCustomFailureConverter(message -> ApplicationFailure.newFailure(message, "Domain"));
    }
    CompletableFuture<byte[]> taskToken = new CompletableFuture<>();
    CountDownLatch taskStarted = new CountDownLatch(1);
    CountDownLatch eventsBuffered = new CountDownLatch(1);
    CountDownLatch cleanupRead = new CountDownLatch(1);
    worker.addScript("cleanup", () -> EpochStream.write("cleanup"));
    worker.addScript(
        "partial",
        () -> {
          taskToken.complete(Activity.getExecutionContext().getTaskToken());
          EpochStream.write("partial");
          awaitLatch(cleanupRead);
        });
    var options =
        ActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofMinutes(2))
            .setRetryOptions(NO_RETRY)
            .setCancellationType(ActivityCancellationType.ABANDON)
            .build();

    var workflow =
        startWorkflow(
            builder -> builder.setWorkflowTaskTimeout(Duration.ofMinutes(1)),
            () -> {
              var stub = Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options);
              Promise<Void> result = Async.procedure(stub::runScript, "partial");
              Workflow.sleep(1);
              // Blocks this task, so that the next one receives both the cancellation and the
              // failure.
              taskStarted.countDown();
              awaitLatch(eventsBuffered);
              checkState(result.getFailure() != null, "the activity must fail");
              Workflow.newDetachedCancellationScope(() -> TestWorker.runActivity("cleanup")).run();
            });
    List<String> items;
    try (var reader = openProvisionalReader()) {
      readUntil(reader, "partial");
      awaitLatch(taskStarted);
      workflow.cancel();
      // Like a dead worker's timeout, this closes the activity without an abort.
      worker
          .getClient()
          .newActivityCompletionClient()
          .completeExceptionally(taskToken.get(), new IllegalStateException("injected failure"));
      eventsBuffered.countDown();
      items = readUntil(reader, "cleanup");
    }
    cleanupRead.countDown();

    assertThat(readStream()).containsExactly("cleanup", "end:canceled");
    assertThat(items).containsExactly("withdraw", "cleanup");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedActivityWithAnApplicationFailureIsNotFenced(boolean isWrapped) throws Exception {
    useCustomFailureConverter(
        message -> {
          var failure = ApplicationFailure.newFailure(message, "Domain");
          return isWrapped
              ? new ActivityFailure(
                  message,
                  0,
                  0,
                  "RunScript",
                  "1",
                  RetryState.RETRY_STATE_UNSPECIFIED,
                  "worker",
                  failure)
              : failure;
        });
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
            .setRetryOptions(NO_RETRY)
            .setCancellationType(ActivityCancellationType.ABANDON)
            .build();

    var workflow =
        startWorkflow(
            () -> {
              var stub = Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options);
              var scope =
                  Workflow.newCancellationScope(
                      () -> Async.procedure(stub::runScript, "abandoned"));
              scope.run();
              TestWorker.runActivity("await write");
              scope.cancel();
              Workflow.sleep(1);
              EpochStream.write("workflow");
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

  private static LocalActivityOptions.Builder createLocalOptions(RetryOptions retryOptions) {
    return LocalActivityOptions.newBuilder()
        .setStartToCloseTimeout(Duration.ofMinutes(1))
        .setRetryOptions(retryOptions);
  }

  private void replaceWorker(WorkflowClientOptions options) {
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, options);
  }

  /** Also makes the first result of a {@link TestWorker.LargeResultActivity} unencodable. */
  private void useCustomFailureConverter() {
    useCustomFailureConverter(IllegalStateException::new);
  }

  private void useCustomFailureConverter(Function<String, RuntimeException> createException) {
    var options =
        TestWorker.createOptionsWithResultHook(
            () -> {
              throw new IllegalStateException("injected encoding failure");
            });
    var converter =
        ((DefaultDataConverter) options.getDataConverter())
            .withFailureConverter(
                new FailureConverter() {
                  @Override
                  public RuntimeException failureToException(
                      Failure failure, DataConverter converter) {
                    return createException.apply(failure.getMessage());
                  }

                  @Override
                  public Failure exceptionToFailure(Throwable exception, DataConverter converter) {
                    return new DefaultFailureConverter().exceptionToFailure(exception, converter);
                  }
                });
    replaceWorker(options.toBuilder().setDataConverter(converter).build());
  }

  /** Passes one {@link Header} to every local activity. */
  private static final class HeaderInterceptor extends WorkerInterceptorBase {
    private final Header header;

    HeaderInterceptor(Header header) {
      this.header = header;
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
                  return super.executeLocalActivity(
                      new LocalActivityInput<>(
                          input.getActivityName(),
                          input.getResultClass(),
                          input.getResultType(),
                          input.getArgs(),
                          input.getOptions(),
                          header));
                }
              });
        }
      };
    }
  }
}
