package io.epochstream.temporal;

import static io.epochstream.temporal.OwnershipTestBase.poll;
import static io.epochstream.temporal.TestWorker.runActivity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.grpc.Status;
import io.temporal.activity.ActivityOptions;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.client.WorkflowStub;
import io.temporal.common.RetryOptions;
import io.temporal.failure.ActivityFailure;
import io.temporal.workflow.Async;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowLocal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** A closed stream or a dead worker leaves no workflow or reader waiting. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class BlockedWorkflowTest extends TemporalTestBase {
  private final WorkflowLocal<Boolean> signaled = WorkflowLocal.withCachedInitial(() -> false);
  private final CompletableFuture<String> writeResult = new CompletableFuture<>();

  @Test
  void activityWhoseStreamIsClosedFailsWithoutARetry() {
    AtomicInteger attemptCount = new AtomicInteger();
    worker.addScript(
        "retried",
        () -> {
          attemptCount.incrementAndGet();
          EpochStream.write("after the close");
        });
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              EpochStream.write("before the close");
              Workflow.await(signaled::get);
              runActivity("retried");
            });
    waitForCommit("before the close");
    client.getAdmin().closeStream(workflowId, 0, "closed").join();
    sendSignal(workflow);

    assertThatThrownBy(() -> workflow.getResult(Void.class))
        .hasStackTraceContaining("type='EpochStreamClosed', nonRetryable=true");
    assertThat(attemptCount).hasValue(1);
    assertThat(readStream()).containsExactly("before the close", "end:closed");
  }

  @Test
  void workflowWhoseStreamIsClosedFailsAtItsNextWrite() {
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              EpochStream.write("before the close");
              Workflow.await(signaled::get);
              EpochStream.write("after the close");
              runActivity("never scheduled");
            });
    waitForCommit("before the close");
    client.getAdmin().closeStream(workflowId, 0, "closed").join();
    sendSignal(workflow);

    assertThatThrownBy(() -> workflow.getResult(Void.class))
        .hasStackTraceContaining("type='EpochStreamClosed', nonRetryable=true");
    assertThat(worker.getClient().streamHistory(workflowId))
        .noneMatch(HistoryEvent::hasActivityTaskScheduledEventAttributes);
    assertThat(readStream()).containsExactly("before the close", "end:closed");
  }

  /** The stream stays closed without a reason until its prepared attempt is decided. */
  @Test
  void expiryBesideAPreparedAttemptDoesNotFailTheWorkflow() {
    CountDownLatch prepared = dropFirstActivityCompletion();
    var create =
        new Command.Create(
            workflowId,
            "application/json",
            new Expiry(2000, Expiry.UNSET),
            RecordBatch.EMPTY,
            false);
    client.getAdmin().sendRequest(create, Response.class).join();
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              Async.procedure(() -> runActivity("dead"));
              Workflow.await(signaled::get);
              EpochStream.write("after the expiry");
            });
    awaitLatch(prepared);
    poll().until(() -> client.getAdmin().describeStream(workflowId).join().closed());

    sendSignal(workflow);
    poll()
        .until(
            () ->
                worker
                    .getClient()
                    .streamHistory(workflowId)
                    .anyMatch(
                        event ->
                            event.hasWorkflowTaskFailedEventAttributes()
                                || event.hasWorkflowTaskTimedOutEventAttributes()
                                || event.hasWorkflowExecutionFailedEventAttributes()));

    assertThat(workflow.describe().getCloseTime()).isNull();
    workflow.terminate("the test has ended");
  }

  @Test
  void canceledActivityOfADeadWorkerBlocksNoSuccessor() throws Exception {
    CountDownLatch prepared = dropFirstActivityCompletion();
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              CancellationScope scope =
                  Workflow.newCancellationScope(() -> Async.procedure(() -> runActivity("dead")));
              scope.run();
              Workflow.await(signaled::get);
              scope.cancel();
              Workflow.sleep(1);
              tryWritingActivity();
            });
    awaitLatch(prepared);
    sendSignal(workflow);
    String result = writeResult.get(90, TimeUnit.SECONDS);

    assertThat(result).isEqualTo("completed");
  }

  @Test
  void abandonedChildOfADeadWorkerDoesNotDelayTheEndMarkerOfItsRoot() throws Exception {
    CountDownLatch prepared = dropFirstActivityCompletion();
    worker.addScript("child", () -> runActivity("dead"));
    var options =
        ChildWorkflowOptions.newBuilder()
            .setParentClosePolicy(ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON)
            .build();
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              var child = Workflow.newChildWorkflowStub(TestWorker.ScriptedWorkflow.class, options);
              Async.procedure(child::runScript, "child");
              EpochStream.write("root");
              Workflow.await(signaled::get);
            });
    awaitLatch(prepared);
    sendSignal(workflow);

    assertThat(readStream()).containsExactly("root", "end:completed");
  }

  /** Returns a latch that opens once the script {@code dead} has prepared its attempt. */
  private CountDownLatch dropFirstActivityCompletion() {
    CountDownLatch prepared = new CountDownLatch(1);
    replaceWorker(
        createPluginBuilder(),
        TestInterceptors.rewriteRequests(
            RespondActivityTaskCompletedRequest.class,
            request -> {
              if (prepared.getCount() == 0) {
                return request;
              }
              prepared.countDown();
              throw Status.FAILED_PRECONDITION.asRuntimeException();
            }));
    worker.addScript("dead", () -> EpochStream.write("dead"));
    return prepared;
  }

  /** Runs one attempt, and sets {@link #writeResult} to {@code completed} or to its failure. */
  private void tryWritingActivity() {
    worker.addScript("single attempt", () -> EpochStream.write("single attempt"));
    var options =
        ActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofMinutes(2))
            .setRetryOptions(RetryOptions.newBuilder().setMaximumAttempts(1).build())
            .build();
    try {
      Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options)
          .runScript("single attempt");
      writeResult.complete("completed");
    } catch (ActivityFailure e) {
      writeResult.complete(String.valueOf(e.getCause()));
    }
  }

  private void sendSignal(WorkflowStub workflow) {
    worker.addScript("signal", () -> signaled.set(true));
    workflow.signal("runInSignal", "signal");
  }
}
