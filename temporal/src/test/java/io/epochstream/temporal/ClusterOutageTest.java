package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class ClusterOutageTest extends TemporalTestBase {
  private static final int SLOT_COUNT = 24;

  /** Longer than {@link WaitLimiter} takes to detect an outage. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(8);

  private final AtomicInteger writeAttemptCount = new AtomicInteger();
  private final CountDownLatch writingActivities = new CountDownLatch(SLOT_COUNT);

  @AutoClose private EpochStreamPlugin plugin;

  @AutoClose("shutdownNow")
  private WorkflowServiceStubs service;

  @AutoClose("shutdownNow")
  private WorkerFactory factory;

  @AutoClose private ServerSocket silentNode;

  @BeforeEach
  void startWorkerOnUnavailableCluster() throws IOException {
    silentNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    // No request times out within a test, so none frees its slot by itself.
    var clientBuilder =
        EpochStreamClient.builder()
            .url("http://127.0.0.1:" + silentNode.getLocalPort())
            .requestTimeout(Duration.ofHours(1));
    plugin = EpochStreamPlugin.builder(clientBuilder).runResolver(false).build();
    worker.addScript("silent", () -> {});
    worker.addScript("writing activity", () -> TestWorker.runActivity("write"));
    worker.addScript("silent activity", () -> TestWorker.runActivity("silent"));
    startWorkerWithFewSlots();
  }

  @Test
  void writingWorkflowsLeaveTaskSlotsToOneThatWritesNothing() {
    CountDownLatch writes = new CountDownLatch(SLOT_COUNT);
    worker.addScript(
        "write",
        () -> {
          EpochStream.write("record");
          writes.countDown();
        });
    for (int index = 0; index < SLOT_COUNT; index++) {
      startScript("write", index);
    }
    awaitLatch(writes);

    WorkflowStub silent = startScript("silent", 0);

    assertThat(silent.getResultAsync(Void.class)).succeedsWithin(Duration.ofSeconds(45));
  }

  @Test
  void writingActivitiesKeepTheirAttemptsUntilTheRequestTimeout() throws Exception {
    fillActivitySlots();

    var silentResult = startScript("silent activity", 0).getResultAsync(Void.class);

    await()
        .during(OBSERVATION_TIME)
        .atMost(Duration.ofMinutes(1))
        .failFast(() -> assertThat(writeAttemptCount).hasValue(SLOT_COUNT))
        .until(() -> true);
    KnownIssues.expectFailure(
        "Activities that wait for the cluster can fill a worker's slots",
        "to be done",
        () -> assertThat(silentResult).isDone());
  }

  @Test
  void getStreamNameWaitsUntilTheRequestTimeout() {
    WorkflowStub workflow = startScript("silent", 0);
    workflow.getResult(Void.class);

    CompletableFuture<?>[] calls = new CompletableFuture<?>[SLOT_COUNT];
    Arrays.setAll(
        calls,
        index ->
            CompletableFuture.supplyAsync(
                () -> plugin.getStreamName(factory.getWorkflowClient(), workflow.getExecution()),
                call -> new Thread(call, "getStreamName").start()));

    assertThat(CompletableFuture.anyOf(calls))
        .failsWithin(OBSERVATION_TIME)
        .withThrowableOfType(TimeoutException.class);
  }

  private void fillActivitySlots() {
    for (int index = 0; index < SLOT_COUNT; index++) {
      startScript("writing activity", index);
    }
    awaitLatch(writingActivities);
  }

  private void runActivityScript(String script) {
    if (script.equals("write")) {
      writeAttemptCount.incrementAndGet();
      writingActivities.countDown();
      EpochStream.write("record");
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
            .setMaxConcurrentWorkflowTaskExecutionSize(SLOT_COUNT)
            .setMaxConcurrentActivityExecutionSize(SLOT_COUNT)
            .setDefaultDeadlockDetectionTimeout(60_000)
            // A poll of the sticky queue would reserve a slot without receiving a task.
            .setStickyQueueScheduleToStartTimeout(Duration.ZERO);
    Worker limitedWorker = factory.newWorker(workflowId, options.build());
    limitedWorker.registerActivitiesImplementations(
        (TestWorker.ScriptedActivity) this::runActivityScript);
    limitedWorker.registerWorkflowImplementationFactory(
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
