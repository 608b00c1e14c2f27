package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class ClusterOutageTest extends TemporalTestBase {
  private static final int WORKFLOW_TASK_SLOT_COUNT = 24;

  @AutoClose private EpochStreamPlugin plugin;

  @AutoClose("shutdownNow")
  private WorkflowServiceStubs service;

  @AutoClose("shutdownNow")
  private WorkerFactory factory;

  @Test
  void writingWorkflowsLeaveTaskSlotsToOneThatWritesNothing() throws IOException {
    try (var silentNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      // No request times out within the test, so none frees its slot by itself.
      var clientBuilder =
          EpochStreamClient.builder()
              .url("http://127.0.0.1:" + silentNode.getLocalPort())
              .requestTimeout(Duration.ofHours(1));
      plugin = EpochStreamPlugin.builder(clientBuilder).runResolver(false).build();
      CountDownLatch writes = new CountDownLatch(WORKFLOW_TASK_SLOT_COUNT);
      worker.addScript(
          "write",
          () -> {
            EpochStream.write("record");
            writes.countDown();
          });
      worker.addScript("silent", () -> {});
      startWorkerWithFewSlots();
      for (int index = 0; index < WORKFLOW_TASK_SLOT_COUNT; index++) {
        startScript("write", index);
      }
      awaitLatch(writes);

      WorkflowStub silent = startScript("silent", 0);

      assertThat(silent.getResultAsync(Void.class)).succeedsWithin(Duration.ofSeconds(45));
    }
  }

  private void startWorkerWithFewSlots() {
    service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(servers.getTemporalTarget())
                .setPlugins(plugin)
                .build());
    factory = WorkerFactory.newInstance(WorkflowClient.newInstance(service));
    var options =
        WorkerOptions.newBuilder()
            .setMaxConcurrentWorkflowTaskExecutionSize(WORKFLOW_TASK_SLOT_COUNT)
            .setDefaultDeadlockDetectionTimeout(60_000)
            // A poll of the sticky queue would reserve a slot without receiving a task.
            .setStickyQueueScheduleToStartTimeout(Duration.ZERO);
    factory
        .newWorker(workflowId, options.build())
        .registerWorkflowImplementationFactory(
            TestWorker.ScriptedWorkflow.class, () -> worker.new WorkflowImplementation());
    factory.start();
  }

  private WorkflowStub startScript(String script, int index) {
    var options =
        WorkflowOptions.newBuilder()
            .setWorkflowId(workflowId + "/" + script + index)
            .setTaskQueue(workflowId)
            .setWorkflowTaskTimeout(Duration.ofMinutes(2));
    WorkflowStub workflow =
        worker.getClient().newUntypedWorkflowStub("ScriptedWorkflow", options.build());
    workflow.start(script);
    return workflow;
  }
}
