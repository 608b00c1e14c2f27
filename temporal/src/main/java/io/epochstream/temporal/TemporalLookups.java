package io.epochstream.temporal;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.util.Timestamps;
import io.epochstream.resolver.temporal.format.RunScope;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import io.temporal.internal.retryer.GrpcRetryer;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** The plugin's only calls to Temporal. They block, and retry as the SDK's do. Thread-safe. */
final class TemporalLookups {
  private static final int MAX_CACHED_NAMESPACES = 256;
  private static final int TOKEN_NAMESPACE_FIELD = 1;
  private static final int UUID_LENGTH = 36;
  private static final int REVERSE_PAGE_SIZE = 16;

  private record NamespaceKey(WorkflowServiceStubs service, String namespace, Object version) {}

  private final Cache<NamespaceKey, String> namespaceIds =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_NAMESPACES).build();

  /** Returns the id of the namespace that issued {@code taskToken}, which may be empty. */
  String getNamespaceId(WorkflowServiceStubs service, String namespace, ByteString taskToken) {
    var request = DescribeNamespaceRequest.newBuilder().setNamespace(namespace).build();
    try {
      return namespaceIds.get(
          new NamespaceKey(service, namespace, getNamespaceVersion(taskToken)),
          () ->
              callService(service, stub -> stub.describeNamespace(request))
                  .getNamespaceInfo()
                  .getId());
    } catch (ExecutionException | UncheckedExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }

  /**
   * Returns a value that changes when a namespace is created again, as by the restart of a
   * development server. A token's first field does. That is not documented, so it only serves as a
   * cache key, and the current minute replaces it in a token of another form.
   */
  private static Object getNamespaceVersion(ByteString taskToken) {
    List<ByteString> values;
    try {
      values =
          UnknownFieldSet.parseFrom(taskToken)
              .getField(TOKEN_NAMESPACE_FIELD)
              .getLengthDelimitedList();
    } catch (InvalidProtocolBufferException e) {
      values = List.of();
    }
    return values.size() == 1 && values.get(0).size() == UUID_LENGTH
        ? values.get(0).toStringUtf8()
        : (Object) TimeUnit.NANOSECONDS.toMinutes(System.nanoTime());
  }

  /** Reads the first event of {@code execution}, or of its latest run if it has no run id. */
  static RunScope.RunStart readRunStart(
      WorkflowServiceStubs service, String namespace, WorkflowExecution execution) {
    WorkflowExecution run =
        execution.getRunId().isEmpty() ? findLatestRun(service, namespace, execution) : execution;
    var request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(namespace)
            .setExecution(run)
            .setMaximumPageSize(1)
            .setSkipArchival(true)
            .build();
    var history = callService(service, stub -> stub.getWorkflowExecutionHistory(request));
    return RunScope.RunStart.fromEvent(
        run.getWorkflowId(), run.getRunId(), history.getHistory().getEvents(0));
  }

  /** Returns whether an event since the scheduling of the attempt {@code activity} matches. */
  static boolean hasRecentEvent(
      WorkflowServiceStubs service, ActivityInfo activity, Predicate<HistoryEvent> condition) {
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(activity.getNamespace())
            .setMaximumPageSize(REVERSE_PAGE_SIZE);
    request
        .getExecutionBuilder()
        .setWorkflowId(activity.getWorkflowId())
        .setRunId(activity.getWorkflowRunId());
    do {
      var page =
          callService(service, stub -> stub.getWorkflowExecutionHistoryReverse(request.build()));
      for (HistoryEvent event : page.getHistory().getEventsList()) {
        if (condition.test(event)) {
          return true;
        }
        if (event.hasWorkflowTaskStartedEventAttributes()
            && Timestamps.toMillis(event.getEventTime())
                < activity.getCurrentAttemptScheduledTimestamp()) {
          return false;
        }
      }
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return false;
  }

  private static WorkflowExecution findLatestRun(
      WorkflowServiceStubs service, String namespace, WorkflowExecution execution) {
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(namespace)
            .setExecution(execution)
            .build();
    return callService(service, stub -> stub.describeWorkflowExecution(request))
        .getWorkflowExecutionInfo()
        .getExecution();
  }

  private static <T> T callService(
      WorkflowServiceStubs service, Function<WorkflowServiceBlockingStub, T> call) {
    return new GrpcRetryer(service.getServerCapabilities())
        .retryWithResult(
            () -> call.apply(service.blockingStub()),
            new GrpcRetryer.GrpcRetryerOptions(service.getOptions().getRpcRetryOptions(), null));
  }
}
