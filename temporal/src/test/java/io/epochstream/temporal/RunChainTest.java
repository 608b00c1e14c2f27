package io.epochstream.temporal;

import static io.epochstream.temporal.TestWorker.runActivity;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.StreamAdmin;
import io.epochstream.client.StreamReader;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.temporal.client.WorkflowStub;
import io.temporal.failure.ApplicationFailure;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.ContinueAsNewOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.ResourceLock;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class RunChainTest extends TemporalTestBase {
  private final AtomicInteger executionCount = new AtomicInteger();
  private final CountDownLatch resumed = new CountDownLatch(1);

  @Test
  void retryOfAChildThatGainedARetryPolicyReplacesItsFailedRun() throws Exception {
    String childId = workflowId + "/child";
    worker.addScript(
        "child",
        () -> {
          EpochStream.write("shared");
          Workflow.continueAsNew(
              ContinueAsNewOptions.newBuilder().setRetryOptions(TestWorker.FAST_RETRY).build(),
              "retried");
        });
    worker.addScript(
        "retried",
        () -> {
          EpochStream.write("attempt " + Workflow.getInfo().getAttempt());
          if (Workflow.getInfo().getAttempt() == 1) {
            throw ApplicationFailure.newFailure("injected failure", "Test");
          }
        });
    var options = ChildWorkflowOptions.newBuilder().setWorkflowId(childId).build();

    startWorkflow(
        () ->
            Workflow.newChildWorkflowStub(TestWorker.ScriptedWorkflow.class, options)
                .runScript("child"));

    List<String> items = readStream();
    KnownIssues.expectFailure(
        "A reset or a retry of a child does not fork its root's stream",
        "Expecting actual: [\"shared\", \"attempt 1\", \"end:completed\"]",
        () -> assertThat(items).containsExactly("shared", "attempt 2", "end:completed"));
  }

  @Test
  void continueAsNewKeepsTheStreamAndWithdrawsAnOrphanedActivity() {
    worker.addScript("orphan", this::writeAndBlock);
    worker.addScript("continue", () -> Workflow.continueAsNew("second run"));
    worker.addScript("second run", () -> EpochStream.write("run 2"));
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              EpochStream.write("run 1");
              runActivity("orphan");
            });
    try (StreamReader reader = openProvisionalReader()) {
      readUntil(reader, "unfinished");
      workflow.signal("runInSignal", "continue");
      assertThat(readUntil(reader, "run 2")).endsWith("withdraw", "run 2");
    }
    resumed.countDown();
    assertThat(readStream()).containsExactly("run 1", "run 2", "end:completed");
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void workflowRetryReplacesTheFailedRunAndOnlyTheLastFailureCloses() {
    enableResolver();
    startWorkflow(
        options ->
            options.setRetryOptions(
                TestWorker.FAST_RETRY.toBuilder().setMaximumAttempts(2).build()),
        () -> {
          EpochStream.write("run " + Workflow.getInfo().getAttempt());
          throw ApplicationFailure.newFailure("injected failure", "Test");
        });
    assertThat(readStream()).containsExactly("run 2", "end:failed");
  }

  @Test
  void resetRunSupersedesLaterTasksOfItsBaseRun() {
    worker.addScript("first", () -> EpochStream.write("run " + executionCount.incrementAndGet()));
    worker.addScript(
        "second",
        () -> {
          if (executionCount.get() == 1) {
            writeAndBlock();
          }
        });
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              runActivity("first");
              runActivity("second");
            });
    waitForUnfinishedRecord();
    resetToFirstTask(workflow);
    resumed.countDown();
    assertThat(readStream()).containsExactly("run 2", "end:completed");
  }

  @Test
  void resetOfAnEndedWorkflowProceedsOnceItsStreamIsDeleted() {
    WorkflowStub workflow =
        startWorkflow(
            options -> options.setWorkflowTaskTimeout(Duration.ofSeconds(3)),
            () -> EpochStream.write("reset count " + executionCount.get()));
    assertThat(readStream()).containsExactly("reset count 0", "end:completed");
    client.getAdmin().deleteStream(workflowId, StreamAdmin.ANY_INCARNATION).join();
    executionCount.incrementAndGet();
    resetToFirstTask(workflow);
    assertThat(readStream()).containsExactly("reset count 1", "end:completed");
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void terminationWithdrawsTheRunningActivityAndCloses() {
    enableResolver();
    worker.addScript("model", this::writeAndBlock);
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              EpochStream.write("start");
              runActivity("model");
            });
    waitForUnfinishedRecord();
    workflow.terminate("test");
    assertThat(readStream()).containsExactly("start", "end:terminated");
    resumed.countDown();
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void executionTimeoutClosesAnIdleStream() {
    enableResolver();
    startWorkflow(
        options -> options.setWorkflowExecutionTimeout(Duration.ofSeconds(12)),
        () -> {
          EpochStream.write("start");
          Workflow.await(() -> false);
        });
    assertThat(readStream()).containsExactly("start", "end:timed-out");
  }

  private void writeAndBlock() {
    EpochStream.write("unfinished");
    awaitLatch(resumed);
  }

  private void waitForUnfinishedRecord() {
    try (StreamReader reader = openProvisionalReader()) {
      readUntil(reader, "unfinished");
    }
  }
}
