package io.epochstream.temporal;

import com.google.protobuf.util.Timestamps;
import io.epochstream.client.AttemptSpec;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.grpc.Status;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.RecordMarkerCommandAttributes;
import io.temporal.api.command.v1.StartChildWorkflowExecutionCommandAttributesOrBuilder;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.failure.ApplicationFailure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A workflow task that this worker received. The SDK may resend its completion, or split it into
 * pages.
 */
final class PolledWorkflowTask {
  private static final String MARKER_ACTIVITY_ID_KEY = "activityId";

  private final OutputRegistry outputs;
  private final WorkflowStreams streams;
  private final WorkflowExecution execution;
  private final long previousStartedEventId;
  private final long startedEventId;
  private final long startedAtMicros;
  private final boolean hasMessages;
  private final Set<Payloads> completedLocalActivityIds = new HashSet<>();

  /** Null if a later plugin has removed the plugin's workflow interceptor. */
  private @Nullable WorkflowRun run;

  private @Nullable WorkflowTaskOutput output;
  private @Nullable PreparedAttempt attempt;
  private boolean hasCommands;
  private boolean hasReplacedCommands;
  private boolean recordsMarkers;
  private boolean recordsFailure;
  private @Nullable String endReason;

  PolledWorkflowTask(
      PollWorkflowTaskQueueResponse task, OutputRegistry outputs, WorkflowStreams streams) {
    this.outputs = outputs;
    this.streams = streams;
    execution = task.getWorkflowExecution();
    // The SDK may evict a cached instance between this task and its completion call.
    run = outputs.findRun(execution.getRunId());
    previousStartedEventId = task.getPreviousStartedEventId();
    startedEventId = task.getStartedEventId();
    startedAtMicros = Timestamps.toMicros(task.getStartedTime());
    hasMessages = task.getMessagesCount() > 0;
  }

  /** Prepares the task's output, if it has any, and returns the request to send. */
  synchronized RespondWorkflowTaskCompletedRequest prepareCompletion(
      RespondWorkflowTaskCompletedRequest request, AcknowledgmentIndex acknowledgments) {
    request.getCommandsList().forEach(this::inspectCommand);
    if (run == null) {
      run = outputs.findRun(execution.getRunId());
    }
    InstanceOutput registered = outputs.removeOutput(execution.getRunId());
    if (output == null && registered != null) {
      checkNoUndetectedResumption(registered, acknowledgments);
      output = registered.sealTask(previousStartedEventId, startedEventId);
    }
    if (run == null) {
      return request;
    }
    RespondWorkflowTaskCompletedRequest.Builder completion = request.toBuilder();
    for (Command.Builder command : completion.getCommandsBuilderList()) {
      addHeaders(command, run.scope());
    }
    if (output != null && !request.getIntermediatePage()) {
      try {
        prepareOutput(createTask(request, run), output);
      } catch (ApplicationFailure e) {
        return failWorkflow(completion, e);
      }
      if (attempt != null) {
        completion.setIdentity(attempt.stampIdentity(completion.getIdentity()));
      }
    }
    return completion.build();
  }

  /** Replaces all that the task has done, because it must not complete without its records. */
  private RespondWorkflowTaskCompletedRequest failWorkflow(
      RespondWorkflowTaskCompletedRequest.Builder completion, ApplicationFailure failure) {
    hasReplacedCommands = true;
    endReason = null;
    completion
        .clearCommands()
        .clearMessages()
        .clearQueryResults()
        .setForceCreateNewWorkflowTask(false)
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION)
        .getFailWorkflowExecutionCommandAttributesBuilder()
        .setFailure(DefaultDataConverter.STANDARD_INSTANCE.exceptionToFailure(failure));
    return completion.build();
  }

  /** Throws if workflow code ran before this task's started event, and its output was not kept. */
  private void checkNoUndetectedResumption(
      InstanceOutput registered, AcknowledgmentIndex acknowledgments) {
    var acknowledgment = registered.undetected();
    if (acknowledgment != null
        && acknowledgment.lastStartedEventId() == previousStartedEventId
        && acknowledgments.hasEventAfter(
            execution.getRunId(), acknowledgment.childWorkflowId(), previousStartedEventId)) {
      throw new IllegalStateException(
          "EpochStreamPlugin cannot tell new writes from replayed ones after the cancellation of child "
              + acknowledgment.childWorkflowId()
              + " with WAIT_CANCELLATION_REQUESTED in this version of the Temporal SDK."
              + " Use io.temporal:temporal-sdk:1.42.0");
    }
  }

  /**
   * Headers are added after the SDK has built the commands, so that no context propagator replaces
   * them and no external storage removes them from the history.
   */
  private void addHeaders(Command.Builder command, RunScope scope) {
    if (command.hasScheduleActivityTaskCommandAttributes()) {
      var activity = command.getScheduleActivityTaskCommandAttributesBuilder();
      var scheduled =
          output == null ? null : output.findScheduledActivity(activity.getActivityId());
      activity
          .getHeaderBuilder()
          .putFields(
              RunScope.HEADER_NAME,
              scope.toActivityHeader(scheduled != null && scheduled.isDetached()));
      if (scheduled != null) {
        activity
            .getHeaderBuilder()
            .putFields(TaskPosition.HEADER_NAME, scheduled.position().toPayload());
      }
    } else if (command.hasContinueAsNewWorkflowExecutionCommandAttributes()) {
      command
          .getContinueAsNewWorkflowExecutionCommandAttributesBuilder()
          .getHeaderBuilder()
          .putFields(RunScope.HEADER_NAME, scope.toContinueAsNewHeader());
    } else if (command.hasStartChildWorkflowExecutionCommandAttributes()) {
      var child = command.getStartChildWorkflowExecutionCommandAttributesBuilder();
      child
          .getHeaderBuilder()
          .putFields(RunScope.HEADER_NAME, scope.toChildHeader(sharesStream(child)));
    }
  }

  /** A child that can outlive its parent or repeat its steps has a stream of its own. */
  private boolean sharesStream(StartChildWorkflowExecutionCommandAttributesOrBuilder child) {
    ParentClosePolicy policy = child.getParentClosePolicy();
    return !streams.separatesChildStreams()
        && (policy == ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE
            || policy == ParentClosePolicy.PARENT_CLOSE_POLICY_UNSPECIFIED)
        && !child.hasRetryPolicy()
        && child.getCronSchedule().isEmpty();
  }

  /** Has no effect for a resent completion. */
  private void prepareOutput(WorkflowStreams.Task task, WorkflowTaskOutput output) {
    if (attempt != null) {
      return;
    }
    // When an exception outside the workflow method fails the run, the SDK drops all markers.
    List<byte[]> records = output.getRecords(recordsMarkers, this::hasFailureMarker);
    if (!records.isEmpty()) {
      // Attempt counters repeat under one started event id, so the start time orders attempts.
      AttemptSpec.Builder spec =
          streams.createAttemptSpec(
              task,
              output.getPosition(startedEventId),
              startedAtMicros,
              TimeUnit.MICROSECONDS.toMillis(startedAtMicros));
      attempt = streams.prepareWorkflowTask(spec, records);
    }
  }

  private WorkflowStreams.Task createTask(
      RespondWorkflowTaskCompletedRequest completion, WorkflowRun run) {
    return new WorkflowStreams.Task(
        completion.getNamespace(),
        execution.getWorkflowId(),
        completion.getTaskToken(),
        run.scope());
  }

  private void inspectCommand(Command command) {
    hasCommands = true;
    switch (command.getCommandType()) {
      case COMMAND_TYPE_RECORD_MARKER -> inspectMarker(command.getRecordMarkerCommandAttributes());
      case COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION -> endReason = "completed";
      case COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION -> endReason = "failed";
      case COMMAND_TYPE_CANCEL_WORKFLOW_EXECUTION -> endReason = "canceled";
      default -> {}
    }
  }

  private void inspectMarker(RecordMarkerCommandAttributes marker) {
    recordsMarkers = true;
    if (marker.hasFailure()) {
      recordsFailure = true;
    } else if (marker.containsDetails(MARKER_ACTIVITY_ID_KEY)) {
      completedLocalActivityIds.add(marker.getDetailsOrThrow(MARKER_ACTIVITY_ID_KEY));
    }
  }

  /** That marker has another id if the SDK failed a retry without starting it. */
  private boolean hasFailureMarker(String activityId) {
    // The SDK encodes the id without the application's converter and codecs.
    return recordsFailure
        && !completedLocalActivityIds.contains(
            DefaultDataConverter.STANDARD_INSTANCE.toPayloads(activityId).orElseThrow());
  }

  synchronized void onCompletionFailed(Status.Code code) {
    if (attempt != null) {
      attempt.resolveFailedCall(code);
    }
  }

  /**
   * Delivers the outcome, after Temporal accepted the completion.
   *
   * @return whether the workflow instance must be evicted, because it produced output in a task
   *     that may be missing from the history
   */
  synchronized boolean deliverOutcome(
      RespondWorkflowTaskCompletedRequest completion,
      RespondWorkflowTaskCompletedResponse response) {
    boolean isDiscarded = response.getResetHistoryEventId() != 0;
    // That id is the previous task's, so it is also 0 if Temporal discards a run's first task.
    boolean mayBeDiscarded = previousStartedEventId == 0 && hasMessages && !hasCommands;
    if (attempt != null) {
      if (isDiscarded) {
        attempt.abort();
      } else if (mayBeDiscarded) {
        attempt.resolveAcceptedCall();
      } else {
        attempt.commit();
      }
    }
    if (endReason != null && run != null) {
      streams.closeStream(createTask(completion, run), run, endReason);
    }
    // Temporal returns a next task only after a task that it has recorded.
    return output != null
        && (isDiscarded || mayBeDiscarded || hasReplacedCommands)
        && !response.hasWorkflowTask();
  }
}
