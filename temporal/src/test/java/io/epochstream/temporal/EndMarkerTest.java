package io.epochstream.temporal;

import static io.epochstream.temporal.OwnershipTestBase.poll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.StreamReader;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.resolver.temporal.TemporalResolverSource;
import io.epochstream.resolver.temporal.format.WorkflowReference;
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
import java.util.UUID;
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

    List<StoredStream> streams = listStoredStreams(production.getExecution());
    for (StoredStream stream : streams) {
      assertThat(getEndReason(stagingWorker, stream)).isEmpty();
    }
    production.terminate("test");
    for (StoredStream stream : streams) {
      assertThat(getEndReason(worker, stream)).contains("terminated");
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
    String name = worker.getStreamName(first.getExecution());
    resetToFirstTask(first);
    // A signal in the first task would continue as new before the workflow method writes.
    poll()
        .until(
            () ->
                worker.getClient().fetchHistory(workflowId).getEvents().stream()
                    .anyMatch(event -> event.hasWorkflowTaskCompletedEventAttributes()));
    WorkflowStub latest = worker.getClient().newUntypedWorkflowStub(workflowId);
    latest.signal("runInSignal", "continue");
    latest.getResult(Void.class);
    submitWorkflow(options -> options);

    assertThat(readStream(name)).containsExactly("start", "end:completed");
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
    try (StreamReader reader =
        client.openReader(StreamNames.pinGeneration(stagingPrefix + workflowId, firstRunId))) {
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
        .noneMatch(
            workflow -> workflow.streams().stream().anyMatch(name -> name.startsWith(workflowId)));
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
    // Temporal deletes a workflow only after a delay, so the test names one that it never had.
    String absentId = workflowId + "/deleted";
    String runId = UUID.randomUUID().toString();
    var stream =
        new StoredStream(
            StreamNames.pinGeneration(absentId, runId),
            new WorkflowReference(getNamespaceId(stagingWorker), "default", false, runId, absentId)
                .toText(),
            "");

    assertThat(getEndReason(stagingWorker, stream)).contains("unknown");
    assertThat(getEndReason(worker, stream)).isEmpty();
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

  private record StoredStream(String name, String reference, String prefix) {}

  /** Returns the stream of {@code run}, and stores another one as release 0.1.0 would have. */
  private List<StoredStream> listStoredStreams(WorkflowExecution run) {
    var stream = client.getAdmin().describeStream(workflowId).join();
    var released =
        new StoredStream(
            "released/" + workflowId,
            "temporal1/default/" + run.getRunId() + "/" + workflowId,
            "released/");
    client
        .openAttempt(
            AttemptSpec.builder(released.name(), new Epoch(1, 3, 1), System.currentTimeMillis())
                .reference(released.reference())
                .build())
        .flush();
    return List.of(new StoredStream(stream.name(), stream.reference(), ""), released);
  }

  private Optional<String> getEndReason(TestWorker caller, StoredStream stream) {
    return createResolverSource(caller, id -> stream.prefix() + id)
        .getEndReason(stream.name(), stream.reference());
  }
}
