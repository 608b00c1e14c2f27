package io.epochstream.temporal;

import static io.epochstream.temporal.OwnershipTestBase.poll;
import static io.epochstream.temporal.TestInterceptors.rewriteRequests;
import static io.epochstream.temporal.TestWorker.getActivityAttempt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.grpc.ClientInterceptor;
import io.grpc.Status;
import io.temporal.activity.ActivityOptions;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import io.temporal.client.WorkflowStub;
import io.temporal.common.RetryOptions;
import io.temporal.common.converter.DataConverterException;
import io.temporal.workflow.Workflow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many attempts of one task fail after {@code prepare}. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class PreparedFailuresTest extends TemporalTestBase {
  /** By default, Temporal delays each retry timer by up to a second. */
  static final String FAST_TIMERS = "history.timerProcessorMaxTimeShift=\"10ms\"";

  private static final int FAILURE_COUNT = 66;

  @TempDir private static Path directory;
  @AutoClose private static TemporalDevServer temporal;

  private final AtomicInteger completionCount = new AtomicInteger();

  @BeforeAll
  static void startTemporal() throws IOException {
    temporal = TemporalDevServer.start(directory.resolve("temporal.log"), FAST_TIMERS);
  }

  /** A sent completion gets NOT_FOUND, as after a heartbeat timeout. A dead worker sends none. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void activityRecovers(boolean sendCompletion) {
    connectWorker(failActivityCompletions(FAILURE_COUNT, sendCompletion));
    worker.addScript(
        "model",
        () -> {
          if (sendCompletion && getActivityAttempt() > FAILURE_COUNT) {
            waitUntilAllAttemptsAreDecided();
          }
          EpochStream.write("attempt " + getActivityAttempt());
        });

    startActivityWorkflow(FAILURE_COUNT + 1).getResult(Void.class);

    assertThat(readStream()).containsExactly("attempt " + (FAILURE_COUNT + 1), "end:completed");
  }

  @Test
  void activityAtThePreparedAttemptLimitFailsUntilAnAttemptIsAborted(@TempDir Path dataDirectory)
      throws Exception {
    int limit = 4;
    int finalAttempt = limit + 3;
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(dataDirectory, 1, "--max-prepared-attempts=" + limit)) {
      String url = cluster.getUrls().get(0).toString();
      client.close();
      client = EpochStreamClient.builder().url(url).build();
      worker.close();
      worker =
          new TestWorker(
              temporal.getTarget(),
              EpochStreamPlugin.builder(url).resolverOptions(TestWorker.IDLE_RESOLVER).build(),
              workflowId,
              failActivityCompletions(limit, /* sendCompletion= */ false));
      CountDownLatch finalAttemptStarted = new CountDownLatch(1);
      CountDownLatch aborted = new CountDownLatch(1);
      worker.addScript(
          "model",
          () -> {
            if (getActivityAttempt() == finalAttempt) {
              finalAttemptStarted.countDown();
              awaitLatch(aborted);
            }
            EpochStream.write("attempt " + getActivityAttempt());
          });

      startActivityWorkflow(finalAttempt);
      poll().until(() -> finalAttemptStarted.getCount() == 0 || completionCount.get() > limit);
      KnownIssues.expectFailure(
          "An activity needs an operator after 512 worker deaths",
          "4 to be greater than: 4",
          () -> assertThat(completionCount).hasValueGreaterThan(limit));
      List<AttemptInfo> attempts = listPreparedAttempts();
      assertThat(attempts).hasSize(limit);
      client.getAdmin().abortAttempt(attempts.get(0).id(), attempts.get(0).startedAtMs()).join();
      aborted.countDown();

      assertThat(readStream()).containsExactly("attempt " + finalAttempt, "end:completed");
    }
  }

  /** The retries of a workflow task share their event ids, and leave no events. */
  @Test
  void workflowTaskRecovers() {
    AtomicInteger finalUndecidedCount = new AtomicInteger();
    connectWorker(
        rewriteRequests(
            RespondWorkflowTaskCompletedRequest.class,
            request -> {
              if (completionCount.incrementAndGet() > FAILURE_COUNT) {
                // The resolver withdraws the earlier attempts while this task is pending.
                await().atMost(Duration.ofSeconds(8)).until(() -> getUndecidedAttemptCount() <= 1);
                finalUndecidedCount.set(getUndecidedAttemptCount());
                return request;
              }
              getService()
                  .respondWorkflowTaskFailed(
                      RespondWorkflowTaskFailedRequest.newBuilder()
                          .setNamespace(request.getNamespace())
                          .setTaskToken(request.getTaskToken())
                          .build());
              throw Status.FAILED_PRECONDITION.asRuntimeException();
            }));

    startWorkflow(() -> EpochStream.write("failure count " + completionCount.get()));

    assertThat(readStream()).containsExactly("failure count " + FAILURE_COUNT, "end:completed");
    assertThat(finalUndecidedCount).hasValue(1);
  }

  /** The SDK reports a failure instead of the result, and Temporal retries. */
  @Test
  void attemptWithAnUnserializableResultIsWithdrawnWhileItsActivityIsPending() {
    worker.close();
    worker =
        new TestWorker(
            temporal.getTarget(),
            createPluginBuilder().build(),
            workflowId,
            TestWorker.createOptionsWithResultHook(
                () -> {
                  throw new DataConverterException("injected failure");
                }));
    worker.addScript(
        "model",
        () -> {
          if (getActivityAttempt() > 1) {
            waitUntilAllAttemptsAreDecided();
          }
          EpochStream.write("attempt " + getActivityAttempt());
        });
    var options =
        ActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofMinutes(5)).build();

    startWorkflow(
        () ->
            Workflow.newActivityStub(TestWorker.LargeResultActivity.class, options)
                .runWithResult("model", 1));

    assertThat(readStream()).containsExactly("attempt 2", "end:completed");
  }

  private ClientInterceptor failActivityCompletions(int failureCount, boolean sendCompletion) {
    return rewriteRequests(
        RespondActivityTaskCompletedRequest.class,
        request -> {
          if (completionCount.incrementAndGet() <= failureCount) {
            getService()
                .respondActivityTaskFailed(
                    RespondActivityTaskFailedRequest.newBuilder()
                        .setNamespace(request.getNamespace())
                        .setTaskToken(request.getTaskToken())
                        .build());
            if (!sendCompletion) {
              throw Status.FAILED_PRECONDITION.asRuntimeException();
            }
          }
          return request;
        });
  }

  private WorkflowStub startActivityWorkflow(int maxAttempts) {
    var retries =
        RetryOptions.newBuilder()
            .setInitialInterval(Duration.ofMillis(1))
            .setBackoffCoefficient(1)
            .setMaximumAttempts(maxAttempts);
    var options =
        ActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofMinutes(1))
            .setRetryOptions(retries.build())
            .build();

    return startWorkflow(
        () ->
            Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options)
                .runScript("model"));
  }

  private List<AttemptInfo> listPreparedAttempts() {
    List<AttemptInfo> attempts = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      var page = client.getAdmin().listAttempts(Duration.ZERO, cursor).join();
      page.attempts().stream().filter(AttemptInfo::prepared).forEach(attempts::add);
      cursor = page.next();
    }
    return attempts;
  }

  private void waitUntilAllAttemptsAreDecided() {
    while (getUndecidedAttemptCount() > 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  private int getUndecidedAttemptCount() {
    return client.getAdmin().describeStream(workflowId).join().undecidedAttemptCount();
  }

  private void connectWorker(ClientInterceptor interceptor) {
    worker.close();
    worker =
        new TestWorker(
            temporal.getTarget(), createPluginBuilder().build(), workflowId, interceptor);
  }

  private WorkflowServiceBlockingStub getService() {
    return worker.getClient().getWorkflowServiceStubs().blockingStub();
  }
}
