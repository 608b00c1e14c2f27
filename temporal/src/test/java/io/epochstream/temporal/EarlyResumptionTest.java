package io.epochstream.temporal;

import static io.epochstream.temporal.TestWorker.runActivity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.ActivityOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.TimeoutType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.client.WorkflowStub;
import io.temporal.common.RetryOptions;
import io.temporal.workflow.Async;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.ChildWorkflowCancellationType;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.CompletablePromise;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With the child cancellation type {@code WAIT_CANCELLATION_REQUESTED}, the SDK resumes the parent
 * before its task's started event.
 */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class EarlyResumptionTest extends TemporalTestBase {
  @Test
  void codeThatRunsBeforeItsTasksStartedEventKeepsItsOutput() {
    CountDownLatch resumed = new CountDownLatch(1);
    worker.addScript("child", () -> Workflow.await(() -> false));
    worker.addScript(
        "earlier",
        () -> {
          awaitLatch(resumed);
          EpochStream.write("earlier activity");
        });
    worker.addScript("later", () -> EpochStream.write("later activity"));
    startWorkflow(
        () -> {
          Runnable cancelChild = startChild();
          Promise<Void> earlier = Async.procedure(() -> runActivity("earlier"));
          cancelChild.run();
          EpochStream.write("canceled");
          runActivity("later");
          earlier.get();
        });

    waitForCommit("later activity");
    resumed.countDown();

    assertThat(readStream())
        .containsExactly("canceled", "later activity", "earlier activity", "end:completed");
  }

  @Test
  void activityIsNotFencedByARejectedAttemptOfItsSchedulingTask() {
    CountDownLatch running = new CountDownLatch(1);
    CountDownLatch signaled = new CountDownLatch(1);
    worker.addScript("child", () -> Workflow.await(() -> false));
    worker.addScript("signal", () -> {});
    worker.addScript("activity", () -> EpochStream.write("activity"));
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              startChild().run();
              EpochStream.write("canceled");
              // Temporal rejects the first execution, which ends the run despite a new signal.
              if (running.getCount() > 0) {
                running.countDown();
                awaitLatch(signaled);
              } else {
                runActivityOnce("activity");
              }
            });
    awaitLatch(running);
    workflow.signal("runInSignal", "signal");
    signaled.countDown();

    assertThat(readStream()).containsExactly("canceled", "activity", "end:completed");
  }

  /**
   * The SDK reports replay for all events before the timeout of a sticky task, even for those that
   * no task has completed.
   */
  @Test
  void outputAppearsOnceIfItsStickyTaskTimesOut() {
    assertThat(runWithStickyTimeout(createPluginBuilder()))
        .containsExactly("before", "canceled", "activity", "after", "end:completed");
  }

  /** Simulates an SDK that still has the expected class, but resumes workflows from another one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskFailsIfTheSdkResumesFromAnotherClass(boolean hasStickyTimeout) {
    startWorker(
        createPluginBuilder().earlyResumption(new EarlyResumption(Void.class)), hasStickyTimeout);
    submitWorkflow(options -> options.setWorkflowTaskTimeout(Duration.ofSeconds(8)));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                worker
                    .getClient()
                    .streamHistory(workflowId)
                    .dropWhile(
                        event ->
                            !event.hasExternalWorkflowExecutionCancelRequestedEventAttributes())
                    .anyMatch(
                        event ->
                            event.hasWorkflowExecutionCompletedEventAttributes()
                                || event.getWorkflowTaskTimedOutEventAttributes().getTimeoutType()
                                    == TimeoutType.TIMEOUT_TYPE_START_TO_CLOSE));

    startWorker(createPluginBuilder(), /* hasStickyTimeout= */ false);

    assertThat(readStream())
        .containsExactly("before", "canceled", "activity", "after", "end:completed");
  }

  private List<String> runWithStickyTimeout(EpochStreamPlugin.PluginBuilder plugin) {
    startWorker(plugin, /* hasStickyTimeout= */ true);
    submitWorkflow(options -> options);

    List<String> items = readStream();
    assertThat(worker.getClient().streamHistory(workflowId))
        .anyMatch(HistoryEvent::hasWorkflowTaskTimedOutEventAttributes);
    return items;
  }

  private void startWorker(EpochStreamPlugin.PluginBuilder plugin, boolean hasStickyTimeout) {
    replaceWorker(
        plugin,
        TestInterceptors.rewriteRequests(
            RespondWorkflowTaskCompletedRequest.class,
            completion -> hasStickyTimeout ? replaceStickyQueue(completion) : completion));
    worker.addScript("child", () -> Workflow.await(() -> false));
    worker.addScript("activity", () -> EpochStream.write("activity"));
    worker.addScript(
        "main",
        () -> {
          Runnable cancelChild = startChild();
          EpochStream.write("before");
          cancelChild.run();
          EpochStream.write("canceled");
          runActivityOnce("activity");
          EpochStream.write("after");
        });
    worker.start();
  }

  /** Returns an action that cancels the child and waits until the request is recorded. */
  private static Runnable startChild() {
    var options =
        ChildWorkflowOptions.newBuilder()
            .setCancellationType(ChildWorkflowCancellationType.WAIT_CANCELLATION_REQUESTED)
            .build();
    var child = Workflow.newChildWorkflowStub(TestWorker.ScriptedWorkflow.class, options);
    CompletablePromise<Void> result = Workflow.newPromise();
    CancellationScope scope =
        Workflow.newCancellationScope(
            () -> result.completeFrom(Async.procedure(child::runScript, "child")));
    scope.run();
    Workflow.getWorkflowExecution(child).get();
    return () -> {
      scope.cancel();
      result.exceptionally(failure -> null).get();
    };
  }

  private static void runActivityOnce(String name) {
    var options =
        ActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofMinutes(1))
            .setRetryOptions(RetryOptions.newBuilder().setMaximumAttempts(1).build())
            .build();
    Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options).runScript(name);
  }

  /**
   * Names a sticky queue that no worker polls, so that each task replays the history. The task
   * after the cancellation request also times out on that queue.
   */
  private RespondWorkflowTaskCompletedRequest replaceStickyQueue(
      RespondWorkflowTaskCompletedRequest completion) {
    var copy = completion.toBuilder();
    var queue =
        copy.getStickyAttributesBuilder()
            .getWorkerTaskQueueBuilder()
            .setName(UUID.randomUUID().toString());
    if (completion.getCommandsList().stream()
        .anyMatch(Command::hasRequestCancelExternalWorkflowExecutionCommandAttributes)) {
      // Temporal bypasses a sticky queue that has had no recent poll.
      var unused =
          worker
              .getClient()
              .getWorkflowServiceStubs()
              .blockingStub()
              .withDeadlineAfter(3, TimeUnit.SECONDS)
              .pollWorkflowTaskQueue(
                  PollWorkflowTaskQueueRequest.newBuilder()
                      .setNamespace(completion.getNamespace())
                      .setIdentity("stopped worker")
                      .setTaskQueue(queue)
                      .build());
    }
    return copy.build();
  }
}
