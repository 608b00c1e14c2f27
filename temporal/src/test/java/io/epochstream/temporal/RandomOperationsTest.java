package io.epochstream.temporal;

import static io.epochstream.temporal.TestWorker.runActivity;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowStub;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowLocal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random signals, updates, queries, evictions, worker restarts and resets to a workflow,
 * and compares its stream with the records that the history of its last run implies.
 */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class RandomOperationsTest extends TemporalTestBase {
  private static final int OPERATION_COUNT = 40;
  private static final Duration TASK_TIMEOUT = Duration.ofSeconds(2);
  private static final String ACTIVITY_PREFIX = "activity of ";

  private final Map<String, Runnable> scripts = new ConcurrentHashMap<>();
  private final List<WorkflowExecution> runs = new ArrayList<>();
  private final WorkflowLocal<Boolean> finished = WorkflowLocal.withCachedInitial(() -> false);

  /** Runs queries and updates, which a restart or a reset may leave without an answer. */
  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @AutoClose("shutdownNow")
  private WorkflowServiceStubs service;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("audit.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("audit.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void streamMatchesTheHistory(long seed) throws InterruptedException {
    service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(servers.getTemporalTarget())
                .build());
    addScript("finish", () -> finished.set(true));
    addScript(
        "main",
        () -> {
          Workflow.await(() -> finished.get() && Workflow.isEveryHandlerFinished());
          EpochStream.write("finished");
        });
    worker.start();
    runs.add(
        submitWorkflow(options -> options.setWorkflowTaskTimeout(TASK_TIMEOUT)).getExecution());

    Random random = new Random(seed);
    for (int index = 0; index < OPERATION_COUNT; index++) {
      applyOperation(random, "signal " + index);
      Thread.sleep(random.nextInt(60));
    }
    createStub().signal("runInSignal", "finish");

    List<String> actual = readStream();
    List<String> expected = new ArrayList<>();
    expected.addAll(listExpectedRecords(Iterables.getLast(runs)));
    expected.addAll(List.of("finished", "end:completed"));
    // Parallel activities have no order with the workflow tasks.
    assertThat(actual)
        .as("seed %d", seed)
        .containsExactlyInAnyOrderElementsOf(expected)
        .containsSubsequence(
            expected.stream().filter(record -> !record.startsWith(ACTIVITY_PREFIX)).toList());
  }

  private void applyOperation(Random random, String record) throws InterruptedException {
    boolean valid = random.nextBoolean();
    switch (random.nextInt(20)) {
      case 0 -> resetLatestRun(random.nextDouble());
      case 1, 2 -> {
        replaceWorker(createPluginBuilder());
        scripts.forEach(worker::addScript);
        submitQuery();
        Thread.sleep(random.nextInt(60));
        sendSignal(record, () -> {});
        worker.start();
      }
      case 3, 4, 5 -> worker.evictWorkflows();
      case 6, 7, 8 -> submitQuery();
      case 9, 10, 11 -> {
        var unused = executor.submit(() -> createStub().update("writeInUpdate", Void.class, valid));
      }
      case 12, 13 -> {
        addScript(ACTIVITY_PREFIX + record, () -> EpochStream.write(ACTIVITY_PREFIX + record));
        sendSignal(record, () -> runActivity(ACTIVITY_PREFIX + record, TASK_TIMEOUT));
      }
      default -> sendSignal(record, () -> {});
    }
  }

  private void addScript(String name, Runnable script) {
    scripts.put(name, script);
    worker.addScript(name, script);
  }

  private WorkflowStub createStub() {
    return WorkflowClient.newInstance(service).newUntypedWorkflowStub(workflowId);
  }

  private void sendSignal(String record, Runnable continuation) {
    addScript(
        record,
        () -> {
          EpochStream.write(record);
          continuation.run();
        });
    createStub().signal("runInSignal", record);
  }

  private void submitQuery() {
    var unused = executor.submit(() -> createStub().query("writeInQuery", String.class));
  }

  /** Resets to the completed task at {@code fraction} of the history. */
  private void resetLatestRun(double fraction) {
    WorkflowExecution run = Iterables.getLast(runs);
    List<HistoryEvent> tasks =
        fetchEvents(run).stream()
            .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
            .toList();
    if (!tasks.isEmpty()) {
      runs.add(resetRun(run, tasks.get((int) (fraction * tasks.size())).getEventId()));
    }
  }

  private List<HistoryEvent> fetchEvents(WorkflowExecution run) {
    return worker.getClient().fetchHistory(workflowId, run.getRunId()).getEvents();
  }

  private List<String> listExpectedRecords(WorkflowExecution run) {
    List<HistoryEvent> events = fetchEvents(run);
    List<String> records = new ArrayList<>();
    List<String> pendingRecords = new ArrayList<>();
    for (HistoryEvent event : events) {
      switch (event.getEventType()) {
        case EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED ->
            pendingRecords.add(
                decodeInput(event.getWorkflowExecutionSignaledEventAttributes().getInput()));
        // A reset reapplies an update as an admitted event.
        case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED -> pendingRecords.add("update");
        case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED -> {
          if (event.getWorkflowExecutionUpdateAcceptedEventAttributes().hasAcceptedRequest()) {
            records.add("update");
          }
        }
        case EVENT_TYPE_WORKFLOW_TASK_COMPLETED -> {
          records.addAll(pendingRecords);
          pendingRecords.clear();
        }
        case EVENT_TYPE_ACTIVITY_TASK_COMPLETED -> {
          HistoryEvent scheduled =
              events.get(
                  (int) event.getActivityTaskCompletedEventAttributes().getScheduledEventId() - 1);
          records.add(decodeInput(scheduled.getActivityTaskScheduledEventAttributes().getInput()));
        }
        default -> {}
      }
    }
    records.remove("finish");
    return records;
  }

  private static String decodeInput(Payloads input) {
    return DefaultDataConverter.STANDARD_INSTANCE.fromPayload(
        input.getPayloads(0), String.class, String.class);
  }
}
