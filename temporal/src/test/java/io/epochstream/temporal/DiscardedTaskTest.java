package io.epochstream.temporal;

import static io.epochstream.temporal.TestWorker.runActivity;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_FAIL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.UpdateOptions;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.client.WorkflowUpdateException;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowLocal;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Temporal discards a speculative task that only rejects an update. Each test expects the records
 * that a replay of the final history writes.
 */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class DiscardedTaskTest extends TemporalTestBase {
  private final WorkflowLocal<Boolean> signaled = WorkflowLocal.withCachedInitial(() -> false);

  @BeforeEach
  void addSignalScript() {
    worker.addScript(
        "signal",
        () -> {
          signaled.set(true);
          EpochStream.write("signal");
        });
  }

  /** The SDK runs a task's signal handlers before its main thread. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void codeThatResumedInADiscardedTaskWritesInTheNextTask(int updateCount) {
    worker.addScript("activity", () -> EpochStream.write("activity"));
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              writeAndAwaitNextTask();
              EpochStream.write("resumed");
              Workflow.await(signaled::get);
              runActivity("activity");
            });
    waitForCommit("first task");
    for (int index = 0; index < updateCount; index++) {
      sendInvalidUpdate(workflow);
    }
    workflow.signal("runInSignal", "signal");

    assertThat(readStream())
        .containsExactly("first task", "signal", "resumed", "activity", "end:completed");
    assertThat(worker.getClient().streamHistory(workflowId))
        .noneMatch(HistoryEvent::hasWorkflowTaskFailedEventAttributes)
        .filteredOn(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
        .hasSize(3);
  }

  @Test
  void branchThatOnlyADiscardedTaskTookWritesNothing() {
    WorkflowStub workflow =
        startWorkflow(
            () -> {
              writeAndAwaitNextTask();
              EpochStream.write(signaled.get() ? "resumed by the signal" : "resumed by the update");
              Workflow.await(signaled::get);
            });
    waitForCommit("first task");
    sendInvalidUpdate(workflow);
    workflow.signal("runInSignal", "signal");

    assertThat(readStream())
        .containsExactly("first task", "signal", "resumed by the signal", "end:completed");
  }

  /** An update starts the first task of a workflow that is still in its start delay. */
  @Test
  void discardedFirstTaskCommitsNothing() {
    WorkflowStub workflow =
        startWorkflow(
            options -> options.setStartDelay(Duration.ofHours(1)),
            () -> {
              EpochStream.write(signaled.get() ? "started by the signal" : "started by the update");
              Workflow.await(signaled::get);
            });
    sendInvalidUpdate(workflow);
    assertThat(worker.getClient().streamHistory(workflowId)).hasSize(1);
    workflow.signal("runInSignal", "signal");
    workflow.update("writeInUpdate", Void.class, true);

    assertThat(readStream())
        .contains("started by the signal", "end:completed")
        .doesNotContain("started by the update");
  }

  @Test
  void recordedFirstTaskCommitsAlthoughItRejectsAnUpdate() {
    worker.addScript(
        "main",
        () -> {
          EpochStream.write("first task");
          Workflow.await(signaled::get);
        });
    WorkflowStub workflow =
        worker
            .getClient()
            .newUntypedWorkflowStub(
                "ScriptedWorkflow",
                WorkflowOptions.newBuilder()
                    .setWorkflowId(workflowId)
                    .setTaskQueue(workflowId)
                    .setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_FAIL)
                    .build());
    worker.start();
    var update = UpdateOptions.newBuilder(Void.class).setUpdateName("writeInUpdate").build();

    assertThatThrownBy(
            () ->
                workflow.executeUpdateWithStart(
                    update, new Object[] {false}, new Object[] {"main"}))
        .isInstanceOf(WorkflowUpdateException.class);
    waitForCommit("first task");
    workflow.signal("runInSignal", "signal");

    assertThat(readStream()).containsExactly("first task", "signal", "end:completed");
  }

  private static void writeAndAwaitNextTask() {
    EpochStream.write("first task");
    long historyLength = Workflow.getInfo().getHistoryLength();
    Workflow.await(() -> Workflow.getInfo().getHistoryLength() > historyLength);
  }

  private static void sendInvalidUpdate(WorkflowStub workflow) {
    assertThatThrownBy(() -> workflow.update("writeInUpdate", Void.class, false))
        .isInstanceOf(WorkflowUpdateException.class);
  }
}
