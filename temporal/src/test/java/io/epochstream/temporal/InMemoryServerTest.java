package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.failure.ApplicationFailure;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.testserver.TestServer;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** The server of {@code TestWorkflowEnvironment} has no task ids and lists no workflows. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class InMemoryServerTest extends TemporalTestBase {
  @Test
  void workflowActivityChildAndSuccessorWrite() {
    try (var server = TestServer.createServer()) {
      worker.close();
      worker =
          new TestWorker(
              WorkflowServiceStubsOptions.newBuilder().setChannel(server.getChannel()),
              createPluginBuilder().build(),
              workflowId,
              WorkflowClientOptions.getDefaultInstance());
      worker.addScript(
          "activity",
          () -> {
            EpochStream.write("attempt " + TestWorker.getActivityAttempt());
            if (TestWorker.getActivityAttempt() == 1) {
              throw ApplicationFailure.newFailure("injected failure", "Test");
            }
          });
      worker.addScript("child", () -> EpochStream.write("child"));
      worker.addScript("successor", () -> EpochStream.write("successor"));

      WorkflowStub workflow =
          startWorkflow(
              () -> {
                EpochStream.write("workflow");
                TestWorker.runActivity("activity");
                TestWorker.runChild("child");
                Workflow.continueAsNew("successor");
              });

      assertThat(readStream(worker.getStreamName(workflow.getExecution())))
          .containsExactly("workflow", "attempt 2", "child", "successor", "end:completed");
      worker.close();
    }
  }

  @Test
  void workflowAndItsRetryWriteAfterTheServerHasSkippedHours() {
    try (var server = TestServer.createServer(/* lockTimeSkipping= */ false)) {
      worker.close();
      worker =
          new TestWorker(
              WorkflowServiceStubsOptions.newBuilder().setChannel(server.getChannel()),
              createPluginBuilder().build(),
              workflowId,
              WorkflowClientOptions.getDefaultInstance());
      worker.addScript("activity", () -> EpochStream.write("activity"));

      WorkflowStub workflow =
          startWorkflow(
              options -> options.setRetryOptions(TestWorker.FAST_RETRY),
              () -> {
                EpochStream.write("attempt " + Workflow.getInfo().getAttempt());
                Workflow.sleep(Duration.ofHours(2));
                TestWorker.runActivity("activity");
                if (Workflow.getInfo().getAttempt() == 1) {
                  throw ApplicationFailure.newFailure("injected failure", "Test");
                }
              });
      workflow.getResult(Void.class);

      assertThat(readStream()).containsExactly("attempt 2", "activity", "end:completed");
      worker.close();
    }
  }
}
