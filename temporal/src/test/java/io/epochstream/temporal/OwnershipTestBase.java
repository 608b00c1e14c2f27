package io.epochstream.temporal;

import static io.epochstream.temporal.TestWorker.runActivity;
import static io.epochstream.temporal.TestWorker.runChild;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.epochstream.client.StreamAdmin;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.ResolverOptions;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.ResetReapplyExcludeType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.client.WorkflowStub;
import io.temporal.failure.ApplicationFailure;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowLocal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import org.awaitility.core.ConditionFactory;

/**
 * Drives the executions of one workflow id by signals. Each method returns once Temporal has
 * recorded its effect. The stream prefix keeps the test's resolver away from other tests.
 */
abstract class OwnershipTestBase extends TemporalTestBase {
  enum WriterKind {
    WORKFLOW,
    ACTIVITY,
    CHILD
  }

  final UnaryOperator<String> streamNamer = id -> "ownership/" + workflowId + "/" + id;
  final String baseName = streamNamer.apply(workflowId);

  /** The latest run of the workflow id. */
  WorkflowExecution currentRun;

  private final WorkflowLocal<String> endReason = WorkflowLocal.withCachedInitial(() -> "");
  private final Set<String> finishedScripts = ConcurrentHashMap.newKeySet();

  void startWorker(ResolverOptions resolverOptions) {
    startWorker(createPluginBuilder().streamNamer(streamNamer).resolverOptions(resolverOptions));
  }

  void startWorker(EpochStreamPlugin.PluginBuilder plugin) {
    replaceWorker(plugin);
    worker.addScript("main", this::awaitEnd);
    worker.start();
  }

  private void awaitEnd() {
    Workflow.await(() -> !endReason.get().isEmpty());
    switch (endReason.get()) {
      case "failed" -> throw ApplicationFailure.newNonRetryableFailure("injected failure", "Test");
      case "continued" -> Workflow.continueAsNew("main");
      default -> {}
    }
  }

  WorkflowExecution startExecution() {
    currentRun =
        submitWorkflow(options -> options.setWorkflowTaskTimeout(Duration.ofSeconds(3)))
            .getExecution();
    return waitForIdleRun();
  }

  void writeRecord(WriterKind kind, String record) {
    worker.addScript("write " + record, () -> EpochStream.write(record));
    worker.addScript("child " + record, () -> runActivity("write " + record));
    sendSignal(
        record,
        () -> {
          switch (kind) {
            case WORKFLOW -> EpochStream.write(record);
            case ACTIVITY -> runActivity("write " + record);
            case CHILD -> runChild("child " + record);
          }
          finishedScripts.add(record);
        });
    poll().until(() -> finishedScripts.contains(record));
    waitForIdleRun();
  }

  void runChildWithoutOutput() {
    worker.addScript("no output", () -> {});
    sendSignal(
        "child without output",
        () -> {
          runChild("no output");
          finishedScripts.add("child without output");
        });
    poll().until(() -> finishedScripts.contains("child without output"));
    waitForIdleRun();
  }

  /** Starts an activity that blocks. The result lets it write, and waits until it has. */
  Runnable startZombie(WriterKind kind, String record) {
    CountDownLatch resumed = new CountDownLatch(1);
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch finished = new CountDownLatch(1);
    worker.addScript(
        "write " + record,
        () -> {
          started.countDown();
          try {
            resumed.await();
            EpochStream.write(record);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            finished.countDown();
          }
        });
    worker.addScript("child " + record, () -> runActivity("write " + record));
    sendSignal(
        record,
        () -> {
          if (kind == WriterKind.CHILD) {
            runChild("child " + record);
          } else {
            runActivity("write " + record);
          }
        });
    awaitLatch(started);
    return () -> {
      resumed.countDown();
      awaitLatch(finished);
    };
  }

  /**
   * {@code reason} is {@code completed}, {@code failed}, {@code terminated} or {@code continued}.
   */
  void endRun(String reason) {
    if (reason.equals("terminated")) {
      createStub().terminate("test");
    } else {
      sendSignal(reason, () -> endReason.set(reason));
    }
    poll().until(() -> describeRun(currentRun).getWorkflowExecutionInfo().hasCloseTime());
    if (reason.equals("continued")) {
      currentRun =
          describeRun(currentRun.toBuilder().clearRunId().build())
              .getWorkflowExecutionInfo()
              .getExecution();
      waitForIdleRun();
    }
  }

  /** Resets the current run to its first task, without its signals. */
  WorkflowExecution resetCurrentRun() {
    return resetCurrentRun(/* usesLastTask= */ false);
  }

  WorkflowExecution resetCurrentRun(boolean usesLastTask) {
    currentRun = resetRun(currentRun, usesLastTask);
    return waitForIdleRun();
  }

  WorkflowExecution resetRun(WorkflowExecution run, boolean usesLastTask) {
    long eventId =
        worker
            .getClient()
            .streamHistory(run.getWorkflowId(), run.getRunId())
            .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
            .reduce((earlier, later) -> usesLastTask ? later : earlier)
            .orElseThrow()
            .getEventId();
    var request =
        ResetWorkflowExecutionRequest.newBuilder()
            .setNamespace("default")
            .setWorkflowExecution(run)
            .setWorkflowTaskFinishEventId(eventId)
            .addResetReapplyExcludeTypes(ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL)
            .setRequestId(UUID.randomUUID().toString());
    var service = worker.getClient().getWorkflowServiceStubs().blockingStub();
    String runId = service.resetWorkflowExecution(request.build()).getRunId();
    return run.toBuilder().setRunId(runId).build();
  }

  void createStream(Expiry expiry) {
    var create = new Command.Create(baseName, "application/json", expiry, RecordBatch.EMPTY, false);
    client.getAdmin().sendRequest(create, Response.Written.class).join();
  }

  void deleteStream(String name) {
    client.getAdmin().deleteStream(name, StreamAdmin.ANY_INCARNATION).join();
  }

  Optional<StreamInfo> findStream(String name) {
    try {
      return Optional.of(client.readRecords(name, TailPosition.START, 1).stream());
    } catch (StreamNotFoundException e) {
      return Optional.empty();
    }
  }

  List<String> readCommittedRecords(String name) {
    return client.readRecords(name, TailPosition.START, 1000).records().toList().stream()
        .map(record -> new String(record, UTF_8).replace("\"", ""))
        .toList();
  }

  static ConditionFactory poll() {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(25))
        .atMost(Duration.ofMinutes(1));
  }

  private WorkflowExecution waitForIdleRun() {
    // A run that continues a short one has no task until a backoff has passed.
    poll()
        .until(
            () -> describeRun(currentRun),
            run ->
                run.getWorkflowExecutionInfo().getHistoryLength() > 1
                    && !run.hasPendingWorkflowTask());
    return currentRun;
  }

  private void sendSignal(String name, Runnable script) {
    worker.addScript(name, script);
    createStub().signal("runInSignal", name);
  }

  private WorkflowStub createStub() {
    return worker.getClient().newUntypedWorkflowStub(workflowId);
  }

  private DescribeWorkflowExecutionResponse describeRun(WorkflowExecution run) {
    return worker
        .getClient()
        .getWorkflowServiceStubs()
        .blockingStub()
        .describeWorkflowExecution(
            DescribeWorkflowExecutionRequest.newBuilder()
                .setNamespace("default")
                .setExecution(run)
                .build());
  }
}
