package io.epochstream.temporal;

import static io.epochstream.temporal.TestInterceptors.rewriteRequests;
import static io.epochstream.temporal.TestWorker.getActivityAttempt;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.grpc.Status;
import io.temporal.activity.ActivityOptions;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.common.RetryOptions;
import io.temporal.failure.ApplicationFailure;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.workflow.Workflow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An activity reset makes Temporal accept the result of the first attempt after any retries. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class ActivityResetTest extends TemporalTestBase {
  @AutoClose private static TemporalDevServer temporal;

  /** Has no plugin. */
  @AutoClose("shutdownNow")
  private static WorkflowServiceStubs service;

  @BeforeAll
  static void startTemporal(@TempDir Path directory) throws IOException {
    temporal =
        TemporalDevServer.start(
            directory.resolve("temporal.log"), PreparedFailuresTest.FAST_TIMERS);
    service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder().setTarget(temporal.getTarget()).build());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void workerThatIsPausedAfterPrepareKeepsItsRecords(int retryCount) {
    CountDownLatch resumed = new CountDownLatch(1);
    connectWorker(
        () -> awaitLatch(resumed),
        request -> {
          if (resumed.getCount() == 0) {
            return request;
          }
          resetActivity();
          resumed.countDown();
          throw Status.FAILED_PRECONDITION.asRuntimeException();
        });

    assertFirstAttemptCommits(retryCount);
  }

  @Test
  void completionThatIsDelayedBeyondTheRefusalOfItsResendKeepsItsRecords() {
    AtomicReference<RespondActivityTaskCompletedRequest> delayed = new AtomicReference<>();
    connectWorker(
        () -> {},
        request -> {
          if (delayed.compareAndSet(null, request)) {
            service
                .blockingStub()
                .respondActivityTaskFailed(
                    RespondActivityTaskFailedRequest.newBuilder()
                        .setNamespace(request.getNamespace())
                        .setTaskToken(request.getTaskToken())
                        .build());
            throw Status.UNAVAILABLE.asRuntimeException();
          }
          if (!request.equals(delayed.get())) {
            resetActivity();
            service.blockingStub().respondActivityTaskCompleted(delayed.get());
          }
          return request;
        });

    assertFirstAttemptCommits(20);
  }

  /** {@code pause} runs once, between {@code prepare} and the plugin's next hook. */
  private void connectWorker(
      Runnable pause, UnaryOperator<RespondActivityTaskCompletedRequest> completionRewriter) {
    worker.close();
    worker =
        new TestWorker(
            temporal.getTarget(),
            createPluginBuilder().build(),
            workflowId,
            TestWorker.createOptionsWithResultHook(pause),
            rewriteRequests(RespondActivityTaskCompletedRequest.class, completionRewriter));
  }

  private void resetActivity() {
    service
        .blockingStub()
        .resetActivity(
            ResetActivityRequest.newBuilder()
                .setNamespace("default")
                .setExecution(WorkflowExecution.newBuilder().setWorkflowId(workflowId))
                .setType("RunWithResult")
                .build());
  }

  private void assertFirstAttemptCommits(int retryCount) {
    worker.addScript(
        "model",
        () -> {
          int attempt = getActivityAttempt();
          if (attempt > 1 && attempt <= retryCount) {
            throw ApplicationFailure.newFailure("injected failure", "Test");
          }
          EpochStream.write("attempt " + attempt);
        });
    var retries =
        RetryOptions.newBuilder()
            .setInitialInterval(Duration.ofMillis(50))
            .setBackoffCoefficient(1);
    var options =
        ActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofSeconds(10))
            .setRetryOptions(retries.build())
            .build();

    startWorkflow(
        () -> {
          Workflow.newActivityStub(TestWorker.LargeResultActivity.class, options)
              .runWithResult("model", 1);
          EpochStream.write("successor");
        });

    assertThat(readStream()).containsExactly("attempt 1", "successor", "end:completed");
  }
}
