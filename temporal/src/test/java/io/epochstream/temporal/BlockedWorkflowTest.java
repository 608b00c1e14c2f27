package io.epochstream.temporal;

import static io.epochstream.temporal.OwnershipTestBase.poll;
import static io.epochstream.temporal.TestWorker.runActivity;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.Outcome;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.grpc.Status;
import io.temporal.activity.ActivityOptions;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The cases in which a workflow or its readers wait for an operator or for a timeout. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class BlockedWorkflowTest extends TemporalTestBase {
  private final WorkflowLocal<Boolean> signaled = WorkflowLocal.withCachedInitial(() -> false);
  private final CompletableFuture<String> writeResult = new CompletableFuture<>();

  @Test
  void workflowWhoseStreamIsClosedContinuesOnceThatStreamIsDeleted() throws Exception {
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              EpochStream.write("before the close");
              Workflow.await(signaled::get);
              tryWritingActivity();
              var options =
                  ActivityOptions.newBuilder()
                      .setStartToCloseTimeout(Duration.ofMinutes(2))
                      .build();
              Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options)
                  .runScript("retried");
            });
    CountDownLatch deleted = new CountDownLatch(1);
    worker.addScript(
        "retried",
        () -> {
          awaitLatch(deleted);
          EpochStream.write("after the delete");
        });
    waitForCommit("before the close");
    client.getAdmin().closeStream(workflowId, 0, "closed").join();
    sendSignal(workflow);
    String result = writeResult.get(1, TimeUnit.MINUTES);

    KnownIssues.expectFailure(
        "A workflow cannot write while its stream is closed",
        () -> assertThat(result).isEqualTo("completed"));
    assertThat(result).contains("STREAM_CLOSED");
    client.getAdmin().deleteStream(workflowId, StreamAdmin.ANY_INCARNATION).join();
    deleted.countDown();
    workflow.getResult(Void.class);
    assertThat(readStream()).containsExactly("after the delete", "end:completed");
  }

  @Test
  void canceledActivityOfADeadWorkerBlocksItsSuccessors() throws Exception {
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

    KnownIssues.expectFailure(
        "A dead worker's prepared attempt blocks others until its activity closes",
        () -> assertThat(result).isEqualTo("completed"));
    assertThat(result).contains("IN_DOUBT");
  }

  @Test
  void abandonedChildOfADeadWorkerDelaysTheEndMarkerOfItsRoot() throws Exception {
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
              Workflow.await(signaled::get);
            });
    awaitLatch(prepared);
    sendSignal(workflow);
    StreamInfo stream =
        poll().until(() -> client.getAdmin().describeStream(workflowId).join(), StreamInfo::closed);

    KnownIssues.expectFailure(
        "A dead worker's prepared attempt blocks others until its activity closes",
        () -> assertThat(stream.hasEnded()).isTrue());
    client.getAdmin().abortAttempt(findPreparedAttempt().orElseThrow().id(), 0).join();
    assertThat(readStream()).containsExactly("end:completed");
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void attemptWhoseHistoryIsDeletedNeedsAnOperator() throws Exception {
    replaceWorker(createPluginBuilder(), TestInterceptors.dropActivityCompletionResponses());
    worker.addScript("model", () -> EpochStream.write("record"));
    WorkflowStub workflow = startWorkflow(() -> runActivity("model"));
    workflow.getResult(Void.class);
    poll().until(() -> client.getAdmin().describeStream(workflowId).join().closed());
    AttemptInfo attempt = findPreparedAttempt().orElseThrow();
    var history = new HistoryReader(worker.getClient()::getWorkflowServiceStubs);
    var source = new TemporalOutcomeSource(history);
    assertThat(source.getOutcome(attempt)).isEqualTo(Outcome.COMPLETED);

    var request =
        DeleteWorkflowExecutionRequest.newBuilder()
            .setNamespace("default")
            .setWorkflowExecution(workflow.getExecution())
            .build();
    history.callService(stub -> stub.deleteWorkflowExecution(request));
    RunReference run = new RunReference("default", workflow.getExecution());
    poll()
        .atMost(Duration.ofSeconds(100))
        .until(() -> HistoryReader.findRetained(() -> history.describeRun(run)).isEmpty());
    Outcome outcome = source.getOutcome(attempt);

    KnownIssues.expectFailure(
        "An attempt whose history or stamp is gone stays undecided",
        () -> assertThat(outcome).isEqualTo(Outcome.COMPLETED));
    assertThat(outcome).isEqualTo(Outcome.UNKNOWN);
    client.getAdmin().commitAttempt(attempt.id()).join();
    assertThat(readStream()).containsExactly("record", "end:completed");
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

  private Optional<AttemptInfo> findPreparedAttempt() {
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      var page = client.getAdmin().listAttempts(Duration.ZERO, cursor).join();
      Optional<AttemptInfo> found =
          page.attempts().stream()
              .filter(attempt -> attempt.prepared() && attempt.id().stream().equals(workflowId))
              .findFirst();
      if (found.isPresent()) {
        return found;
      }
      cursor = page.next();
    }
    return Optional.empty();
  }
}
