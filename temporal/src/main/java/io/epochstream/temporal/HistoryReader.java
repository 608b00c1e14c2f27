package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.util.Iterator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from Temporal. Thread-safe. Calls block, and throw {@link io.grpc.StatusRuntimeException}.
 */
final class HistoryReader {
  private static final int MAX_CACHED_RUNS = 20_000;
  private static final int PAGE_SIZE = 32;

  private final Supplier<WorkflowServiceStubs> service;
  private final Cache<RunReference, RunInfo> runs =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RUNS).build();

  /**
   * The immutable properties of a run.
   *
   * @param runNumber increases from run to run of one workflow id
   * @param root the top-level ancestor of a child workflow, or null
   */
  record RunInfo(long runNumber, String firstRunId, @Nullable RunReference root) {}

  private record Page(History history, ByteString nextPageToken) {}

  HistoryReader(Supplier<WorkflowServiceStubs> service) {
    this.service = service;
  }

  RunInfo getRunInfo(RunReference run) {
    RunInfo info = runs.getIfPresent(run);
    if (info == null) {
      info = readRunInfo(run);
      runs.put(run, info);
    }
    return info;
  }

  /**
   * Temporal has no run ordinal, but the task ids of events increase across runs. A reset run
   * shares a prefix with its base run, so its first own event is the one that names it.
   */
  private RunInfo readRunInfo(RunReference run) {
    Iterator<HistoryEvent> events = readEvents(run);
    HistoryEvent firstOwnEvent = events.next();
    WorkflowExecutionStartedEventAttributes started =
        firstOwnEvent.getWorkflowExecutionStartedEventAttributes();
    if (!started.getOriginalExecutionRunId().equals(run.runId())) {
      firstOwnEvent =
          Iterators.tryFind(
                  events,
                  event ->
                      event
                          .getWorkflowTaskFailedEventAttributes()
                          .getNewRunId()
                          .equals(run.runId()))
              .or(firstOwnEvent);
    }
    checkState(firstOwnEvent.getTaskId() > 0, "the first event of %s has no task id", run);
    RunReference root =
        started.hasRootWorkflowExecution() && started.hasParentWorkflowExecution()
            ? new RunReference(run.namespace(), started.getRootWorkflowExecution())
            : null;
    return new RunInfo(firstOwnEvent.getTaskId(), started.getFirstExecutionRunId(), root);
  }

  private Iterator<HistoryEvent> readEvents(RunReference run) {
    var request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(run.namespace())
            .setExecution(run.toExecution())
            .setMaximumPageSize(PAGE_SIZE);
    return readPages(
        token -> {
          var response =
              service
                  .get()
                  .blockingStub()
                  .getWorkflowExecutionHistory(request.setNextPageToken(token).build());
          return new Page(response.getHistory(), response.getNextPageToken());
        });
  }

  /**
   * Iterates from the newest event, so the cost of finding a recent event is independent of the
   * history's length.
   */
  Iterator<HistoryEvent> readEventsInReverse(RunReference run) {
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(run.namespace())
            .setExecution(run.toExecution())
            .setMaximumPageSize(PAGE_SIZE);
    return readPages(
        token -> {
          var response =
              service
                  .get()
                  .blockingStub()
                  .getWorkflowExecutionHistoryReverse(request.setNextPageToken(token).build());
          return new Page(response.getHistory(), response.getNextPageToken());
        });
  }

  private static Iterator<HistoryEvent> readPages(Function<ByteString, Page> readPage) {
    Iterator<Page> pages =
        Stream.iterate(
                readPage.apply(ByteString.EMPTY),
                page -> page != null,
                page ->
                    page.nextPageToken().isEmpty() ? null : readPage.apply(page.nextPageToken()))
            .iterator();
    return Iterators.concat(
        Iterators.transform(pages, page -> page.history().getEventsList().iterator()));
  }

  /** Returns the status of the newest run that has the workflow id of {@code run}. */
  WorkflowExecutionStatus getLatestStatus(RunReference run) {
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(run.namespace())
            .setExecution(run.toExecution().toBuilder().clearRunId())
            .build();
    return service
        .get()
        .blockingStub()
        .describeWorkflowExecution(request)
        .getWorkflowExecutionInfo()
        .getStatus();
  }
}
