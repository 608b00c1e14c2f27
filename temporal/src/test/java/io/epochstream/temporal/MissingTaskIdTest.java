package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.workflow.Workflow;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/**
 * History events have no task ids, as on the in-memory server of {@code TestWorkflowEnvironment}.
 */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class MissingTaskIdTest extends TemporalTestBase {
  @Test
  void activityWritesWithoutTaskIds() throws Exception {
    replaceWorker(
        createPluginBuilder(),
        TestInterceptors.rewriteResponses(
            GetWorkflowExecutionHistoryResponse.class,
            response -> {
              var builder = response.toBuilder();
              builder
                  .getHistoryBuilder()
                  .getEventsBuilderList()
                  .forEach(HistoryEvent.Builder::clearTaskId);
              return builder.build();
            }));
    var writeFailure = new CompletableFuture<Throwable>();
    worker.addScript(
        "activity",
        () -> writeFailure.complete(catchThrowable(() -> EpochStream.write("activity"))));

    var workflow =
        startWorkflow(
            () -> {
              TestWorker.runActivity("activity");
              Workflow.await(() -> false);
            });
    Throwable failure = writeFailure.get();
    workflow.terminate("the test has finished");

    KnownIssues.expectFailure(
        "A workflow cannot write on Temporal's in-memory test server",
        () -> assertThat(failure).isNull());
  }
}
