package io.epochstream.temporal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.epochstream.protocol.AttemptId;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.ForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stamps task completions and commits after them. It intercepts gRPC calls because the SDK has no
 * hook around a task's completion. Thread-safe.
 *
 * <p>A failed completion call decides nothing: even NOT_FOUND can answer the resend of a call that
 * succeeded. The outcome is then read from Temporal.
 */
final class CompletionInterceptor implements ClientInterceptor {
  /** Temporal limits a workflow task's timeout to 2 minutes. */
  static final Duration WORKFLOW_TASK_RETENTION = Duration.ofMinutes(5);

  private static final Duration ACTIVITY_RETENTION_AFTER_TIMEOUT = Duration.ofHours(1);

  /**
   * Temporal answers OK to a result above its size limit, but records a failure. The limit is
   * configurable, and 2 MiB by default, so the history decides for any result above this size.
   */
  private static final int MAX_TRUSTED_RESULT_BYTES = 64 << 10;

  private final WorkflowStreams streams;
  private final OutputRegistry outputs;

  // Both are keyed by task token.
  private final Cache<ByteString, PolledWorkflowTask> workflowTasks =
      CacheBuilder.newBuilder().expireAfterWrite(WORKFLOW_TASK_RETENTION).build();
  private final Map<ByteString, PreparedActivity> activities = new ConcurrentHashMap<>();

  private record PreparedActivity(
      RunReference run, AttemptId attempt, CompletableFuture<Void> released) {}

  CompletionInterceptor(WorkflowStreams streams, OutputRegistry outputs) {
    this.streams = streams;
    this.outputs = outputs;
  }

  /**
   * Stamps the completion of {@code taskToken}, which Temporal accepts for at most {@code timeout}.
   */
  void registerActivity(
      ByteString taskToken, RunReference run, AttemptId attempt, Duration timeout) {
    PreparedActivity activity = new PreparedActivity(run, attempt, new CompletableFuture<>());
    activities.put(taskToken, activity);
    activity
        .released()
        .orTimeout(timeout.plus(ACTIVITY_RETENTION_AFTER_TIMEOUT).toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((result, error) -> activities.remove(taskToken, activity));
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new InterceptedCall<>(next.newCall(method, options));
  }

  private Object stampRequest(Object request) {
    if (request instanceof RespondWorkflowTaskCompletedRequest completion) {
      return prepareWorkflowTask(completion);
    }
    if (request instanceof RespondActivityTaskCompletedRequest completion) {
      PreparedActivity activity = activities.get(completion.getTaskToken());
      if (activity != null) {
        return completion.toBuilder()
            .setIdentity(
                CompletionStamp.stampIdentity(completion.getIdentity(), activity.attempt()))
            .build();
      }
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
      return task.prepareCompletion(completion, outputs, streams);
    } catch (RuntimeException e) {
      // The SDK does not retry this status. It evicts the workflow, and the task times out.
      workflowTasks.invalidate(completion.getTaskToken());
      streams.invalidateName(task.getRun(completion.getNamespace()));
      throw Status.FAILED_PRECONDITION
          .withDescription("the workflow task's stream output was not prepared: " + e.getMessage())
          .withCause(e)
          .asRuntimeException();
    }
  }

  private void handleResponse(@Nullable Object request, Object response) {
    if (response instanceof PollWorkflowTaskQueueResponse task) {
      registerWorkflowTask(task);
    } else if (response instanceof StartWorkflowExecutionResponse started) {
      registerWorkflowTask(started.getEagerWorkflowTask());
    } else if (request instanceof RespondWorkflowTaskCompletedRequest completion
        && !completion.getIntermediatePage()) {
      var completed = (RespondWorkflowTaskCompletedResponse) response;
      PolledWorkflowTask task = workflowTasks.asMap().remove(completion.getTaskToken());
      if (task != null) {
        task.deliverOutcome(completion.getNamespace(), completed, streams);
      }
      registerWorkflowTask(completed.getWorkflowTask());
    } else if (request instanceof RespondActivityTaskCompletedRequest completion) {
      PreparedActivity activity = activities.get(completion.getTaskToken());
      if (activity != null) {
        activity.released().complete(null);
        if (completion.getResult().getSerializedSize() <= MAX_TRUSTED_RESULT_BYTES) {
          streams.commitAttempt(activity.attempt());
        } else {
          streams.settleActivity(activity.run(), activity.attempt());
        }
      }
    }
  }

  /** The SDK never resends a completion that was answered with NOT_FOUND. */
  private void handleNotFound(@Nullable Object request) {
    if (request instanceof RespondActivityTaskCompletedRequest completion) {
      PreparedActivity activity = activities.get(completion.getTaskToken());
      if (activity != null) {
        activity.released().complete(null);
        streams.settleActivity(activity.run(), activity.attempt());
      }
    }
  }

  private void registerWorkflowTask(PollWorkflowTaskQueueResponse task) {
    if (!task.getTaskToken().isEmpty() && !task.hasQuery()) {
      workflowTasks.put(task.getTaskToken(), new PolledWorkflowTask(task));
    }
  }

  private final class InterceptedCall<Q, R>
      extends ForwardingClientCall.SimpleForwardingClientCall<Q, R> {
    private volatile @Nullable Object request;

    InterceptedCall(ClientCall<Q, R> delegate) {
      super(delegate);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
      super.start(
          new ForwardingClientCallListener.SimpleForwardingClientCallListener<R>(listener) {
            @Override
            public void onMessage(R response) {
              handleResponse(request, response);
              super.onMessage(response);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              if (status.getCode() == Status.Code.NOT_FOUND) {
                handleNotFound(request);
              }
              super.onClose(status, trailers);
            }
          },
          headers);
    }

    /** Blocks the SDK's task thread while a workflow task's output is prepared. */
    @Override
    @SuppressWarnings("unchecked") // stampRequest returns a message of its argument's type.
    public void sendMessage(Q message) {
      request = message;
      super.sendMessage((Q) stampRequest(message));
    }
  }
}
