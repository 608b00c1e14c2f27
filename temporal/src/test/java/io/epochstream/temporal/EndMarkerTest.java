package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.epochstream.client.StreamReader;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.failure.ApplicationFailure;
import io.temporal.workflow.Workflow;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/**
 * Ends workflows on a second Temporal cluster, which shares the epochstream cluster and the
 * namespace's name with that of the other tests.
 */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class EndMarkerTest extends TemporalTestBase {
  /** Nothing becomes idle and no sweep runs, so only Temporal's list reveals an end. */
  private static final ResolverOptions LIST_ONLY_RESOLVER =
      TestWorker.IDLE_RESOLVER.withPollInterval(Duration.ofMillis(500));

  private static final String SWEEP_LOCK = "staging sweep";

  @AutoClose private static TemporalDevServer stagingServer;
  @AutoClose private TestWorker stagingWorker;
  private final String stagingPrefix = "staging/" + workflowId + "/";

  @BeforeAll
  static void startStagingServer(@TempDir Path directory) throws IOException {
    stagingServer = TemporalDevServer.start(directory.resolve("temporal.log"));
  }

  @Test
  void sameWorkflowIdInAnotherTemporalClusterDoesNotEndAStream() {
    WorkflowStub production = startWorkflow(EndMarkerTest::writeAndWait);
    waitForCommit("start");
    startStagingWorkflow(TestWorker.IDLE_RESOLVER, () -> {}).getResult(Void.class);

    for (String reference : listReferences(workflowId, production.getExecution())) {
      assertThat(getEndReason(stagingWorker, reference)).isEmpty();
    }
    production.terminate("test");
    for (String reference : listReferences(workflowId, production.getExecution())) {
      assertThat(getEndReason(worker, reference)).contains("terminated");
    }
  }

  @Test
  @ResourceLock(SWEEP_LOCK)
  void resolverClosesOnlyTheStreamsOfItsOwnTemporalCluster() {
    worker.addScript("write", () -> EpochStream.write("later"));
    WorkflowStub production = startWorkflow(EndMarkerTest::writeAndWait);
    waitForCommit("start");
    startStagingWorkflow(TestWorker.FAST_RESOLVER, () -> {}).getResult(Void.class);
    assertThat(readStream(stagingPrefix + workflowId)).containsExactly("end:completed");

    production.signal("runInSignal", "write");
    waitForCommit("later");
  }

  @Test
  void replacedExecutionEndsWithTheStatusOfItsLastRun() {
    worker.addScript("continue", () -> Workflow.continueAsNew("second run"));
    worker.addScript("second run", () -> {});
    WorkflowStub first = startWorkflow(EndMarkerTest::writeAndWait);
    waitForCommit("start");
    List<String> references = listReferences(workflowId, first.getExecution());
    resetToFirstTask(first);
    WorkflowStub latest = worker.getClient().newUntypedWorkflowStub(workflowId);
    latest.signal("runInSignal", "continue");
    latest.getResult(Void.class);
    submitWorkflow(options -> options);

    for (String reference : references) {
      assertThat(getEndReason(worker, reference)).contains("completed");
    }
  }

  @Test
  @ResourceLock(value = SWEEP_LOCK, mode = ResourceAccessMode.READ)
  void terminationEndsAnIdleStreamWithoutASweep() {
    WorkflowStub workflow = startStagingWorkflow(LIST_ONLY_RESOLVER, EndMarkerTest::writeAndWait);
    try (StreamReader reader = client.openReader(stagingPrefix + workflowId)) {
      readUntil(reader, "start");
      workflow.terminate("test");
      assertThat(readUntil(reader, "end:terminated")).hasSize(1);
    }
  }

  @Test
  @ResourceLock(value = SWEEP_LOCK, mode = ResourceAccessMode.READ)
  void terminationOfALaterRunEndsTheStreamOfASecondExecution() {
    startStagingWorkflow(LIST_ONLY_RESOLVER, () -> EpochStream.write("first"))
        .getResult(Void.class);
    stagingWorker.addScript("main", () -> Workflow.continueAsNew("second run"));
    stagingWorker.addScript("second run", EndMarkerTest::writeAndWait);
    String firstRunId = submitStagingWorkflow().getExecution().getRunId();
    try (StreamReader reader = client.openReader(stagingPrefix + workflowId + "~" + firstRunId)) {
      readUntil(reader, "start");
      stagingWorker.getClient().newUntypedWorkflowStub(workflowId).terminate("test");
      assertThat(readUntil(reader, "end:terminated")).hasSize(1);
    }
  }

  @Test
  void listOfEndedWorkflowsOmitsRunningOnes() throws InterruptedException {
    startStagingWorkflow(TestWorker.IDLE_RESOLVER, EndMarkerTest::writeAndWait);
    while (stagingWorker.getClient().countWorkflows("WorkflowId = '" + workflowId + "'").getCount()
        == 0) {
      Thread.sleep(50);
    }
    var source =
        new TemporalResolverSource(
            client, stagingWorker.getClient().getWorkflowServiceStubs(), "default", id -> id);

    assertThat(source.listEndedWorkflows(0, "").workflows())
        .noneMatch(workflow -> workflow.streams().contains(workflowId));
  }

  @Test
  void failureBeforeTheFirstWriteEndsAWaitingReaderWhateverTheStreamNamer() {
    UnaryOperator<String> namer = id -> Hashing.sha256().hashString(id, UTF_8).toString();
    try (StreamReader reader = client.openReader(namer.apply(workflowId))) {
      startStagingWorker(namer, LIST_ONLY_RESOLVER, EndMarkerTest::failWorkflow);
      submitStagingWorkflow();
      assertThat(readUntil(reader, "end:failed")).hasSize(1);
    }
  }

  @Test
  void deletedWorkflowHasEndedOnlyInItsOwnTemporalCluster() {
    startStagingWorkflow(TestWorker.IDLE_RESOLVER, EndMarkerTest::writeAndWait);
    try (StreamReader reader = client.openReader(stagingPrefix + workflowId)) {
      readUntil(reader, "start");
    }
    StoredReference stored =
        StoredReference.fromText(
                client.getAdmin().describeStream(stagingPrefix + workflowId).join().reference())
            .orElseThrow();
    // Temporal deletes a workflow only after a delay, so the test names one that it never had.
    RunReference absentRun = new RunReference("default", "deleted", stored.run().runId());
    String reference =
        new StoredReference(absentRun, stored.namespaceId(), stored.firstRunId()).toText();

    assertThat(getEndReason(stagingWorker, reference)).contains("unknown");
    assertThat(getEndReason(worker, reference)).isEmpty();
  }

  private static void writeAndWait() {
    EpochStream.write("start");
    Workflow.await(() -> false);
  }

  private static void failWorkflow() {
    throw ApplicationFailure.newNonRetryableFailure("injected failure", "Test");
  }

  private WorkflowStub startStagingWorkflow(ResolverOptions options, Runnable script) {
    startStagingWorker(id -> stagingPrefix + id, options, script);
    return submitStagingWorkflow();
  }

  private void startStagingWorker(
      UnaryOperator<String> namer, ResolverOptions options, Runnable script) {
    EpochStreamPlugin plugin =
        createPluginBuilder().streamNamer(namer).resolverOptions(options).build();
    stagingWorker = new TestWorker(stagingServer.getTarget(), plugin, workflowId);
    stagingWorker.addScript("main", script);
    stagingWorker.start();
  }

  private WorkflowStub submitStagingWorkflow() {
    var options =
        WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue(workflowId).build();
    WorkflowStub workflow =
        stagingWorker.getClient().newUntypedWorkflowStub("ScriptedWorkflow", options);
    workflow.start("main");
    return workflow;
  }

  /** Returns the reference of {@code stream}, and the one that release 0.1.0 would have stored. */
  private List<String> listReferences(String stream, WorkflowExecution run) {
    return List.of(
        client.getAdmin().describeStream(stream).join().reference(),
        "temporal1/default/" + run.getRunId() + "/" + workflowId);
  }

  private Optional<String> getEndReason(TestWorker caller, String reference) {
    HistoryReader history = new HistoryReader(caller.getClient()::getWorkflowServiceStubs);
    return new TemporalOutcomeSource(history).getEndReason(workflowId, reference);
  }
}
