package io.epochstream.resolver.temporal.history;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.DescribeNamespaceResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedByIdRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import io.temporal.internal.retryer.GrpcRetryer;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends all of the resolver's requests to one Temporal namespace. Thread-safe. Calls block, retry
 * as the stubs' {@code RpcRetryOptions} specify, and throw {@link StatusRuntimeException}.
 */
public final class TemporalNamespace {
  static final int MAX_PAGE_SIZE = 256;

  private static final int LIST_PAGE_SIZE = 1000;
  private static final int MAX_RECENT_RUNS = 100;
  private static final String IDENTITY = "epochstream-resolver";

  private final WorkflowServiceStubs service;
  private final String name;
  private final LongAdder requestCount = new LongAdder();

  /** {@code nextPageToken} is empty on the last page. */
  record EventPage(List<HistoryEvent> events, ByteString nextPageToken) {}

  public TemporalNamespace(WorkflowServiceStubs service, String name) {
    this.service = service;
    this.name = name;
  }

  public String getName() {
    return name;
  }

  public long getRequestCount() {
    return requestCount.sum();
  }

  /** Returns empty if {@code query} fails with {@code NOT_FOUND}. */
  public static <T> Optional<T> findRetained(Supplier<T> query) {
    return catchStatus(Status.Code.NOT_FOUND, query);
  }

  private static <T> Optional<T> catchStatus(Status.Code code, Supplier<T> query) {
    try {
      return Optional.of(query.get());
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == code) {
        return Optional.empty();
      }
      throw e;
    }
  }

  public DescribeNamespaceResponse describeNamespace() {
    var request = DescribeNamespaceRequest.newBuilder().setNamespace(name).build();
    return callService(stub -> stub.describeNamespace(request));
  }

  /**
   * Returns whether a run that the namespace {@code id} lacks here can exist in no other cluster.
   */
  public boolean isOnlyCopyOf(String id) {
    return findRetained(this::describeNamespace)
        .filter(namespace -> namespace.getNamespaceInfo().getId().equals(id))
        .filter(namespace -> namespace.getReplicationConfig().getClustersCount() <= 1)
        .isPresent();
  }

  public DescribeWorkflowExecutionResponse describeRun(Run run) {
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(name)
            .setExecution(run.toExecution())
            .build();
    return callService(stub -> stub.describeWorkflowExecution(request));
  }

  public Optional<DescribeWorkflowExecutionResponse> findDescription(Run run) {
    return findRetained(() -> describeRun(run));
  }

  /** The SDK's in-memory server has no listing, and so an empty one. */
  public ListWorkflowExecutionsResponse listRuns(String query, ByteString pageToken) {
    var request =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(name)
            .setQuery(query)
            .setPageSize(LIST_PAGE_SIZE)
            .setNextPageToken(pageToken)
            .build();
    return catchStatus(
            Status.Code.UNIMPLEMENTED,
            () -> callService(stub -> stub.listWorkflowExecutions(request)))
        .orElse(ListWorkflowExecutionsResponse.getDefaultInstance());
  }

  /** Returns the latest runs of {@code workflowId}, or none if Temporal cannot search for it. */
  public List<WorkflowExecutionInfo> listRecentRuns(String workflowId) {
    String query = "WorkflowId = '" + workflowId.replace("\\", "\\\\").replace("'", "\\'") + "'";
    return catchStatus(Status.Code.INVALID_ARGUMENT, () -> listRuns(query, ByteString.EMPTY))
        .stream()
        .flatMap(page -> page.getExecutionsList().stream())
        .limit(MAX_RECENT_RUNS)
        .toList();
  }

  /** Returns false if the activity has closed. Temporal refuses it without a cancel request. */
  boolean cancelActivity(Run run, String activityId) {
    var request =
        RespondActivityTaskCanceledByIdRequest.newBuilder()
            .setNamespace(name)
            .setWorkflowId(run.workflowId())
            .setRunId(run.runId())
            .setActivityId(activityId)
            .setIdentity(IDENTITY)
            .build();
    return findRetained(() -> callService(stub -> stub.respondActivityTaskCanceledById(request)))
        .isPresent();
  }

  /** Fails the running attempt retryably. Returns false if the activity has none. */
  boolean failActivityAttempt(Run run, String activityId) {
    var request =
        RespondActivityTaskFailedByIdRequest.newBuilder()
            .setNamespace(name)
            .setWorkflowId(run.workflowId())
            .setRunId(run.runId())
            .setActivityId(activityId)
            .setIdentity(IDENTITY);
    request
        .getFailureBuilder()
        .setMessage(
            "the attempt has prepared its records but not completed, and blocks a fork of its stream")
        .getApplicationFailureInfoBuilder()
        .setType("EpochStreamAttemptInDoubt");
    // A resend could fail the next attempt.
    requestCount.increment();
    return findRetained(() -> service.blockingStub().respondActivityTaskFailedById(request.build()))
        .isPresent();
  }

  /**
   * Without {@code skip_archival}, a production server does not answer NOT_FOUND for an expired
   * run.
   */
  EventPage readPage(Run run, int pageSize, ByteString pageToken) {
    var request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(name)
            .setExecution(run.toExecution())
            .setMaximumPageSize(pageSize)
            .setNextPageToken(pageToken)
            .setSkipArchival(true)
            .build();
    var response = callService(stub -> stub.getWorkflowExecutionHistory(request));
    return new EventPage(response.getHistory().getEventsList(), response.getNextPageToken());
  }

  /** The SDK's in-memory server reads only forward, so its whole history is one page. */
  EventPage readReversePage(Run run, int pageSize, ByteString pageToken) {
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(name)
            .setExecution(run.toExecution())
            .setMaximumPageSize(pageSize)
            .setNextPageToken(pageToken)
            .build();
    return catchStatus(
            Status.Code.UNIMPLEMENTED,
            () -> callService(stub -> stub.getWorkflowExecutionHistoryReverse(request)))
        .map(page -> new EventPage(page.getHistory().getEventsList(), page.getNextPageToken()))
        .orElseGet(() -> new EventPage(Lists.reverse(readAllEvents(run)), ByteString.EMPTY));
  }

  private List<HistoryEvent> readAllEvents(Run run) {
    List<HistoryEvent> events = new ArrayList<>();
    ByteString pageToken = ByteString.EMPTY;
    do {
      EventPage page = readPage(run, MAX_PAGE_SIZE, pageToken);
      events.addAll(page.events());
      pageToken = page.nextPageToken();
    } while (!pageToken.isEmpty());
    return events;
  }

  private <T> T callService(Function<WorkflowServiceBlockingStub, T> call) {
    return new GrpcRetryer(service.getServerCapabilities())
        .retryWithResult(
            () -> {
              requestCount.increment();
              return call.apply(service.blockingStub());
            },
            new GrpcRetryer.GrpcRetryerOptions(service.getOptions().getRpcRetryOptions(), null));
  }
}
