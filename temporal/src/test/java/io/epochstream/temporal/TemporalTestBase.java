package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.temporal.TemporalResolverSource;
import io.grpc.ClientInterceptor;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Gives each test a workflow id, which is also its task queue and its stream. */
@ExtendWith(TestServers.Extension.class)
@Timeout(120)
abstract class TemporalTestBase {
  /**
   * Tests run in parallel on one cluster, and a resolver decides the attempts of all of them. A
   * test holds this lock if it enables a resolver or needs a completed attempt to stay undecided.
   */
  static final String RESOLVER_LOCK = "resolver";

  final String workflowId = "test/" + UUID.randomUUID();
  TestServers servers;
  @AutoClose EpochStreamClient client;
  @AutoClose TestWorker worker;

  /**
   * The default worker's resolver only answers requests, so that it cannot hide a missing commit,
   * abort or close.
   */
  @BeforeEach
  void connectClients(TestServers servers) {
    this.servers = servers;
    client = EpochStreamClient.builder().url(servers.getClusterUrl()).build();
    replaceWorker(createPluginBuilder());
  }

  EpochStreamPlugin.PluginBuilder createPluginBuilder() {
    return EpochStreamPlugin.builder(servers.getClusterUrl())
        .resolverOptions(TestWorker.IDLE_RESOLVER);
  }

  void enableResolver() {
    replaceWorker(createPluginBuilder().resolverOptions(TestWorker.FAST_RESOLVER));
  }

  void replaceWorker(EpochStreamPlugin.PluginBuilder plugin, ClientInterceptor... interceptors) {
    if (worker != null) {
      worker.close();
    }
    worker = new TestWorker(servers.getTemporalTarget(), plugin.build(), workflowId, interceptors);
  }

  WorkflowStub startWorkflow(Runnable script) {
    return startWorkflow(options -> options, script);
  }

  WorkflowStub startWorkflow(UnaryOperator<WorkflowOptions.Builder> customizer, Runnable script) {
    worker.addScript("main", script);
    worker.start();
    return submitWorkflow(customizer);
  }

  WorkflowStub submitWorkflow(UnaryOperator<WorkflowOptions.Builder> customizer) {
    var options = WorkflowOptions.newBuilder().setWorkflowId(workflowId).setTaskQueue(workflowId);
    WorkflowStub workflow =
        worker
            .getClient()
            .newUntypedWorkflowStub("ScriptedWorkflow", customizer.apply(options).build());
    workflow.start("main");
    return workflow;
  }

  /** Returns the new run. */
  WorkflowExecution resetToFirstTask(WorkflowStub workflow) {
    long eventId =
        worker
            .getClient()
            .streamHistory(workflowId, workflow.getExecution().getRunId())
            .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
            .findFirst()
            .orElseThrow()
            .getEventId();
    return resetRun(workflow.getExecution(), eventId);
  }

  WorkflowExecution resetRun(WorkflowExecution run, long taskCompletedEventId) {
    var request =
        ResetWorkflowExecutionRequest.newBuilder()
            .setNamespace("default")
            .setWorkflowExecution(run)
            .setWorkflowTaskFinishEventId(taskCompletedEventId)
            .setRequestId(UUID.randomUUID().toString());
    var service = worker.getClient().getWorkflowServiceStubs().blockingStub();
    return run.toBuilder()
        .setRunId(service.resetWorkflowExecution(request.build()).getRunId())
        .build();
  }

  /**
   * Returns the committed records of the last fork, then {@code end:} and the end marker's reason.
   */
  List<String> readStream() {
    return readStream(workflowId);
  }

  List<String> readStream(String stream) {
    List<String> items = new ArrayList<>();
    try (StreamReader reader = client.openReader(stream)) {
      reader.forEachRemaining(
          event -> {
            if (event instanceof TailEvent.Superseded) {
              items.clear();
            }
            items.addAll(describeEvent(event));
          });
    }
    return items;
  }

  StreamReader openProvisionalReader() {
    return client.openReader(workflowId, TailView.PROVISIONAL, TailPosition.START);
  }

  void waitForCommit(String record) {
    try (StreamReader reader = client.openReader(workflowId)) {
      readUntil(reader, record);
    }
  }

  static List<String> readUntil(StreamReader reader, String expectedItem) {
    List<String> items = new ArrayList<>();
    while (!items.contains(expectedItem)) {
      items.addAll(describeEvent(reader.next()));
    }
    return items;
  }

  private static List<String> describeEvent(TailEvent event) {
    if (event instanceof TailEvent.Records committed) {
      return decodeRecords(committed.records());
    } else if (event instanceof TailEvent.Provisional provisional) {
      return decodeRecords(provisional.records());
    } else if (event instanceof TailEvent.End end) {
      return List.of("end:" + end.reason());
    }
    return event instanceof TailEvent.Withdraw ? List.of("withdraw") : List.of();
  }

  private static List<String> decodeRecords(RecordBatch batch) {
    return batch.toList().stream()
        .map(record -> new String(record, UTF_8).replace("\"", ""))
        .toList();
  }

  static String getNamespaceId(TestWorker caller) {
    return new TemporalLookups()
        .getNamespaceId(caller.getClient().getWorkflowServiceStubs(), "default", ByteString.EMPTY);
  }

  /** Returns a source that has read its namespace's id, as the start of a resolver does. */
  TemporalResolverSource createResolverSource(TestWorker caller, UnaryOperator<String> namer) {
    var service = caller.getClient().getWorkflowServiceStubs();
    var source = new TemporalResolverSource(client, service, "default", namer);
    source.getGroup();
    return source;
  }

  /** Lists the undecided attempts of all generations of {@code name}. */
  List<AttemptInfo> listAttempts(String name) {
    List<AttemptInfo> attempts = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      var page = client.getAdmin().listAttempts(Duration.ZERO, cursor).join();
      page.attempts().stream()
          .filter(attempt -> StreamNames.getPlainName(attempt.id().stream()).equals(name))
          .forEach(attempts::add);
      cursor = page.next();
    }
    return attempts;
  }

  static void awaitLatch(CountDownLatch latch) {
    checkState(
        Uninterruptibles.awaitUninterruptibly(latch, Duration.ofMinutes(1)), "the latch timed out");
  }
}
