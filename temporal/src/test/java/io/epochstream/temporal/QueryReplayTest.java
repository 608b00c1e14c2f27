package io.epochstream.temporal;

import static io.epochstream.temporal.TestInterceptors.rewriteResponses;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.history.v1.History;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.client.WorkflowStub;
import io.temporal.workflow.Workflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class QueryReplayTest extends TemporalTestBase {
  /** Temporal sends such a history if it dispatches the query while a workflow task runs. */
  @Test
  void queryWhoseHistoryEndsInAnotherTasksStartedEventWritesNothing() {
    replaceWorker(
        createPluginBuilder(),
        rewriteResponses(
            PollWorkflowTaskQueueResponse.class,
            task ->
                task.hasQuery()
                    ? task.toBuilder().setHistory(fetchHistoryBeforeCompletion()).build()
                    : task));
    List.of("r2", "r3")
        .forEach(record -> worker.addScript(record, () -> EpochStream.write(record)));
    WorkflowStub workflow = startWorkflow(() -> Workflow.await(() -> false));
    workflow.signal("runInSignal", "r2");
    waitForCommit("r2");

    workflow.query("writeInQuery", String.class);
    workflow.signal("runInSignal", "r3");
    waitForCommit("r3");
    workflow.cancel();

    assertThat(readStream()).containsExactly("r2", "r3", "end:canceled");
  }

  private History fetchHistoryBeforeCompletion() {
    History history = worker.getClient().fetchHistory(workflowId).getHistory();
    return history.toBuilder().removeEvents(history.getEventsCount() - 1).build();
  }
}
