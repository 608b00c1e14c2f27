package io.epochstream.temporal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.ForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Stamps task completions and commits after them. It intercepts gRPC calls because the SDK has no
 * hook around a task's completion. Thread-safe.
 */
final class CompletionInterceptor implements ClientInterceptor {
  /** Temporal limits a workflow task's timeout to 2 minutes. */
  static final Duration WORKFLOW_TASK_RETENTION = Duration.ofMinutes(5);

  /**
   * After a discarded task the SDK keeps the workflow instance, whose code has already executed the
   * task's writes. This status makes it evict the instance, so the next task replays the history.
   */
  private static final Status DISCARDED_TASK_STATUS =
      Status.FAILED_PRECONDITION.withDescription(
          "a workflow task with stream output only rejected updates, or found its stream closed;"
              + " EpochStreamPlugin evicts the workflow instance. No action is needed");

  private final WorkflowStreams streams;
  private final OutputRegistry outputs;
  private final PreparedActivities activities;

  private final AcknowledgmentIndex acknowledgments = new AcknowledgmentIndex();

  /** Keyed by task token. */
  private final Cache<ByteString, PolledWorkflowTask> workflowTasks =
      CacheBuilder.newBuilder().expireAfterWrite(WORKFLOW_TASK_RETENTION).build();

  private volatile boolean hasInterceptedCall;

  CompletionInterceptor(
      WorkflowStreams streams, OutputRegistry outputs, PreparedActivities activities) {
    this.streams = streams;
    this.outputs = outputs;
    this.activities = activities;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    hasInterceptedCall = true;
    return new InterceptedCall<>(next.newCall(method, options));
  }

  boolean hasInterceptedCall() {
    return hasInterceptedCall;
  }

  private Object stampRequest(Object request) {
    if (request instanceof RespondWorkflowTaskCompletedRequest completion) {
      return prepareWorkflowTask(completion);
    }
    if (request instanceof RespondActivityTaskCompletedRequest completion) {
      return activities.stampCompletion(completion);
    }
    return request;
  }

  private RespondWorkflowTaskCompletedRequest prepareWorkflowTask(
      RespondWorkflowTaskCompletedRequest completion) {
    PolledWorkflowTask task = workflowTasks.getIfPresent(completion.getTaskToken());
    if (task == null) {
      throw Status.NOT_FOUND
          .withDescription("the workflow task was not polled within " + WORKFLOW_TASK_RETENTION)
          .asRuntimeException();
    }
    try {
      return task.prepareCompletion(completion, acknowledgments);
    } catch (RuntimeException e) {
      // The SDK does not retry this status. It evicts the workflow, and the task times out.
      workflowTasks.invalidate(completion.getTaskToken());
      throw Status.FAILED_PRECONDITION
          .withDescription("the workflow task's stream output was not prepared: " + e.getMessage())
          .withCause(e)
          .asRuntimeException();
    }
  }

  /** Returns whether the call must fail, so that the SDK evicts the workflow instance. */
  private boolean handleResponse(@Nullable Object request, Object response) {
    if (response instanceof PollWorkflowTaskQueueResponse task) {
      registerWorkflowTask(task);
    } else if (response instanceof StartWorkflowExecutionResponse started) {
      registerWorkflowTask(started.getEagerWorkflowTask());
    } else if (request instanceof RespondWorkflowTaskCompletedRequest completion
        && !completion.getIntermediatePage()) {
      var completed = (RespondWorkflowTaskCompletedResponse) response;
      PolledWorkflowTask task = workflowTasks.asMap().remove(completion.getTaskToken());
      registerWorkflowTask(completed.getWorkflowTask());
      return task != null && task.deliverOutcome(completion, completed);
    } else if (request instanceof RespondActivityTaskCompletedRequest completion) {
      activities.onCompletionAccepted(completion);
    } else if (request instanceof GetWorkflowExecutionHistoryRequest read) {
      acknowledgments.addEvents(
          read.getExecution(), ((GetWorkflowExecutionHistoryResponse) response).getHistory());
    }
    return false;
  }

  private void handleClose(@Nullable Object request, Status status) {
    if (request instanceof RespondActivityTaskCompletedRequest completion && !status.isOk()) {
      activities.onCompletionFailed(completion.getTaskToken(), status.getCode());
    } else if (request instanceof RespondActivityTaskFailedRequest failure
        && (status.isOk() || status.getCode() == Status.Code.NOT_FOUND)) {
      activities.onFailureReported(failure.getTaskToken());
    } else if (request instanceof RespondWorkflowTaskCompletedRequest completion
        && !completion.getIntermediatePage()
        && !status.isOk()) {
      PolledWorkflowTask task = workflowTasks.getIfPresent(completion.getTaskToken());
      if (task != null) {
        task.onCompletionFailed(status.getCode());
      }
    }
  }

  private void registerWorkflowTask(PollWorkflowTaskQueueResponse task) {
    if (!task.getTaskToken().isEmpty() && !task.hasQuery()) {
      acknowledgments.addEvents(task.getWorkflowExecution(), task.getHistory());
      workflowTasks.put(task.getTaskToken(), new PolledWorkflowTask(task, outputs, streams));
    }
  }

  private final class InterceptedCall<Q, R>
      extends ForwardingClientCall.SimpleForwardingClientCall<Q, R> {
    private volatile @Nullable Object request;
    private volatile boolean evictsInstance;

    InterceptedCall(ClientCall<Q, R> delegate) {
      super(delegate);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      super.start(
          new ForwardingClientCallListener.SimpleForwardingClientCallListener<R>(listener) {
            @Override
            public void onMessage(R response) {
              evictsInstance = handleResponse(request, response);
              super.onMessage(response);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              handleClose(request, status);
              super.onClose(evictsInstance ? DISCARDED_TASK_STATUS : status, trailers);
            }
          },
          headers);
    }

    /** Blocks the SDK's task thread while a workflow task's output is prepared. */
    @Override
    @SuppressWarnings("unchecked") // stampRequest returns a message of its argument's type.
    public void sendMessage(Q message) {
      request = message;
      Q stamped = (Q) stampRequest(message);
      try {
        super.sendMessage(stamped);
      } catch (RuntimeException e) {
        // A blocking stub does not deliver the close of a call whose request throws.
        request = null;
        handleClose(message, Status.UNKNOWN);
        throw e;
      }
    }
  }
}
