package io.epochstream.temporal;

import static io.epochstream.temporal.OwnershipTestBase.WriterKind.ACTIVITY;
import static io.epochstream.temporal.TestWorker.IDLE_RESOLVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.client.FencedException;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.epochstream.testsupport.KnownIssues;
import io.grpc.ClientInterceptor;
import io.grpc.Status;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.workflow.Workflow;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The number of requests to Temporal does not grow with the number of runs without output. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class LongRunChainTest extends OwnershipTestBase {
  private static final int RUN_COUNT = 60;

  @AutoClose private static TestServers unthrottledServers;

  private final AtomicInteger requestCount = new AtomicInteger();

  @BeforeAll
  static void startServers() throws IOException {
    // By default, Temporal starts at most one run of a workflow id per second.
    unthrottledServers = new TestServers("history.workflowIdReuseMinimalInterval=\"0s\"");
  }

  @BeforeEach
  @Override
  void connectClients(TestServers servers) {
    super.connectClients(unthrottledServers);
    startWorker(IDLE_RESOLVER);
    startExecution();
    writeRecord(ACTIVITY, "first run");
  }

  @Test
  void writeDoesNotReadEveryRun() {
    addRuns(RUN_COUNT);

    assertThat(locateStream(worker, currentRun)).isEqualTo(baseName);
    assertThat(requestCount).hasValueLessThan(RUN_COUNT);
  }

  @Test
  void lookupOfADeletedStreamDoesNotReadEveryRun() throws Exception {
    endRun("terminated");
    startExecution();
    String name = worker.getStreamName(currentRun);
    addRuns(RUN_COUNT);
    endRun("terminated");
    worker.getStreamName(currentRun);
    readStream(name);
    deleteStream(name);

    assertThatThrownBy(this::locateStreamForReader).isInstanceOf(FencedException.class);
    KnownIssues.expectFailure(
        "After a delete, the lookup of an ended execution without a stream reads each of its runs",
        () -> assertThat(requestCount).hasValueLessThan(RUN_COUNT));
  }

  @Test
  void lookupAfterTheDeleteOfAnotherStreamDoesNotReadEveryRun() throws Exception {
    endRun("terminated");
    startExecution();
    addRuns(RUN_COUNT);
    deleteStream(baseName);
    Thread.sleep(FENCE_DURATION_MS);
    endRun("terminated");

    assertThat(locateStreamForReader()).isEqualTo(baseName);
    KnownIssues.expectFailure(
        "After a delete, the lookup of an ended execution without a stream reads each of its runs",
        () -> assertThat(requestCount).hasValueLessThan(RUN_COUNT));
  }

  @Test
  void searchForOutputResumesAfterEachTimeout() {
    endRun("terminated");
    startExecution();
    addRuns(20);
    endRun("terminated");
    var history =
        new HistoryReader(
            () -> {
              if (requestCount.incrementAndGet() % 15 == 0) {
                throw new CancellationException("injected timeout");
              }
              return worker.getClient().getWorkflowServiceStubs();
            });
    var run = new RunReference("default", currentRun);

    poll()
        .ignoreException(CancellationException.class)
        .until(() -> history.findEndWithoutOutput(run, /* skipsExpiredRuns= */ true).isPresent());
  }

  @Test
  void pausedRunHasNotClosed() {
    ClientInterceptor interceptor =
        TestInterceptors.rewriteResponses(
            DescribeWorkflowExecutionResponse.class,
            description -> {
              var paused = description.toBuilder();
              paused
                  .getWorkflowExecutionInfoBuilder()
                  .setStatus(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED);
              return paused.build();
            });

    try (var reader = createReader(interceptor)) {
      var history = new HistoryReader(reader.getClient()::getWorkflowServiceStubs);
      assertThat(history.isRunning(new RunReference("default", currentRun))).isTrue();
    }
  }

  @Test
  void closeAfterAReuseOfTheIdDoesNotReadEveryRun() {
    WorkflowExecution lastRun = endChainAndReuseId();

    assertThat(createLocator(worker).prepareClose(baseName, getReference())).contains("terminated");
    assertThat(getReference()).contains(lastRun.getRunId());
    assertThat(requestCount).hasValueLessThan(RUN_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeFindsTheLastRunIfTheListLagsOrFails(boolean isDenied) {
    WorkflowExecution lastRun = endChainAndReuseId();
    ClientInterceptor interceptor =
        isDenied
            ? TestInterceptors.rewriteRequests(
                ListWorkflowExecutionsRequest.class,
                request -> {
                  throw Status.PERMISSION_DENIED.asRuntimeException();
                })
            : TestInterceptors.rewriteResponses(
                ListWorkflowExecutionsResponse.class,
                page ->
                    ListWorkflowExecutionsResponse.newBuilder()
                        .addAllExecutions(page.getExecutionsList().stream().skip(5).toList())
                        .build());

    try (var reader = createReader(interceptor)) {
      assertThat(createLocator(reader).prepareClose(baseName, getReference()))
          .contains("terminated");
    }
    assertThat(getReference()).contains(lastRun.getRunId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetAfterADistantEndGetsAnotherStream(boolean resetsFirstRun) {
    WorkflowExecution firstRun = currentRun;
    addRuns(20);
    endRun("terminated");
    currentRun = resetsFirstRun ? firstRun : currentRun;
    resetCurrentRun();

    assertThat(locateStream(worker, currentRun)).isNotEqualTo(baseName);
    assertThat(readStream(baseName)).containsExactly("first run", "end:terminated");
  }

  /** The lookup of the reset run finds the end. That of the last run, which interleaves, cannot. */
  @Test
  void lookupOfAResetRunDoesNotCloseTheStreamOfItsSuccessor() throws Exception {
    addRuns(20);
    endRun("terminated");
    WorkflowExecution resetRun = resetCurrentRun();
    addRuns(20);
    AtomicBoolean hasInterleaved = new AtomicBoolean();
    CompletableFuture<String> name = new CompletableFuture<>();
    ClientInterceptor interceptor =
        TestInterceptors.rewriteRequests(
            GetWorkflowExecutionHistoryReverseRequest.class,
            request -> {
              if (!hasInterleaved.getAndSet(true)) {
                name.complete(locateStream(worker, currentRun));
              }
              return request;
            });

    try (var reader = createReader(interceptor)) {
      assertThat(locateStream(reader, resetRun)).isEqualTo(name.getNow(""));
    }
    assertThat(findStream(name.join()).orElseThrow().closed()).isFalse();
    KnownIssues.expectFailure(
        "A reset between many runs without output continues a stream that was not yet closed",
        () -> assertThat(name.join()).isNotEqualTo(baseName));
  }

  /** Continues as new {@code runCount} times. The last run waits until it is terminated. */
  private void addRuns(int runCount) {
    String prefix = currentRun.getRunId() + "/";
    CompletableFuture<String> lastRunId = new CompletableFuture<>();
    for (int index = 0; index < runCount; index++) {
      String nextScript = prefix + (index + 1);
      worker.addScript(prefix + index, () -> Workflow.continueAsNew(nextScript));
    }
    worker.addScript(
        prefix + runCount,
        () -> {
          lastRunId.complete(Workflow.getInfo().getRunId());
          Workflow.await(() -> false);
        });
    worker.getClient().newUntypedWorkflowStub(workflowId).signal("runInSignal", prefix + 0);
    poll().until(lastRunId::isDone);
    currentRun = currentRun.toBuilder().setRunId(lastRunId.join()).build();
    poll()
        .until(
            () ->
                worker
                    .getClient()
                    .fetchHistory(workflowId)
                    .getLastEvent()
                    .hasWorkflowTaskCompletedEventAttributes());
  }

  /** Returns the last run of the ended chain, once Temporal lists all of its runs as closed. */
  private WorkflowExecution endChainAndReuseId() {
    addRuns(RUN_COUNT);
    endRun("terminated");
    WorkflowExecution lastRun = currentRun;
    startExecution();
    addRuns(2);
    String query = "WorkflowId = '%s' AND ExecutionStatus != 'Running'".formatted(workflowId);
    poll().until(() -> worker.getClient().listExecutions(query).count() == RUN_COUNT + 3);
    return lastRun;
  }

  private String getReference() {
    return findStream(baseName).orElseThrow().reference();
  }

  private String locateStream(TestWorker reader, WorkflowExecution run) {
    return createLocator(reader)
        .locateStream(new RunReference("default", run), System.currentTimeMillis());
  }

  private String locateStreamForReader() {
    return createLocator(worker)
        .locateStreamForReader(
            new RunReference("default", currentRun),
            System.currentTimeMillis(),
            /* skipsExpiredRuns= */ false);
  }

  private TestWorker createReader(ClientInterceptor interceptor) {
    return new TestWorker(
        servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, interceptor);
  }

  /** The result has empty caches, and adds its requests to {@link #requestCount}. */
  private StreamLocator createLocator(TestWorker reader) {
    var history =
        new HistoryReader(
            () -> {
              requestCount.incrementAndGet();
              return reader.getClient().getWorkflowServiceStubs();
            });
    return new StreamLocator(client, history, streamNamer);
  }
}
