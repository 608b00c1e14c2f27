package io.epochstream.temporal;

import com.google.protobuf.util.Timestamps;
import io.epochstream.client.AttemptWriter;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.RecordMarkerCommandAttributes;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.common.converter.DefaultDataConverter;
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

  private final WorkflowExecution execution;
  private final long previousStartedEventId;
  private final long startedEventId;
  private final long startedAtMicros;
  private final boolean hasMessages;
  private final Set<Payloads> completedLocalActivityIds = new HashSet<>();
  private @Nullable WorkflowTaskOutput output;
  private @Nullable AttemptWriter writer;
  private boolean hasCommands;
  private boolean recordsMarkers;
  private boolean recordsFailure;
  private boolean closesRun;

  PolledWorkflowTask(PollWorkflowTaskQueueResponse task) {
    execution = task.getWorkflowExecution();
    previousStartedEventId = task.getPreviousStartedEventId();
    startedEventId = task.getStartedEventId();
    startedAtMicros = Timestamps.toMicros(task.getStartedTime());
    hasMessages = task.getMessagesCount() > 0;
  }

  /** Prepares the task's output, if it has any, and returns the request to send. */
  synchronized RespondWorkflowTaskCompletedRequest prepareCompletion(
      RespondWorkflowTaskCompletedRequest request,
      OutputRegistry outputs,
      WorkflowStreams streams) {
    request.getCommandsList().forEach(this::inspectCommand);
    InstanceOutput registered = outputs.removeOutput(execution.getRunId());
    if (output == null && registered != null) {
      checkNoUndetectedResumption(registered, getRun(request.getNamespace()), streams);
      output = registered.sealTask(previousStartedEventId, startedEventId);
    }
    if (output == null) {
      return request;
    }
    RespondWorkflowTaskCompletedRequest.Builder completion = request.toBuilder();
    addActivityHeaders(completion, output);
    if (!request.getIntermediatePage()) {
      prepareOutput(completion, output, streams);
    }
    return completion.build();
  }

  /** Throws if workflow code ran before this task's started event, and its output was not kept. */
  private void checkNoUndetectedResumption(
      InstanceOutput registered, RunReference run, WorkflowStreams streams) {
    var acknowledgment = registered.undetected();
    if (acknowledgment != null
        && acknowledgment.lastStartedEventId() == previousStartedEventId
        && streams.isCancellationAcknowledgedAfter(
            run, acknowledgment.childWorkflowId(), previousStartedEventId)) {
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
  private static void addActivityHeaders(
      RespondWorkflowTaskCompletedRequest.Builder completion, WorkflowTaskOutput output) {
    for (Command.Builder command : completion.getCommandsBuilderList()) {
      if (command.hasScheduleActivityTaskCommandAttributes()) {
        var activity = command.getScheduleActivityTaskCommandAttributesBuilder();
        TaskPosition position = output.findScheduledActivity(activity.getActivityId());
        if (position != null) {
          activity.getHeaderBuilder().putFields(TaskPosition.HEADER_NAME, position.toPayload());
        }
      }
    }
  }

  private void prepareOutput(
      RespondWorkflowTaskCompletedRequest.Builder completion,
      WorkflowTaskOutput output,
      WorkflowStreams streams) {
    if (writer == null) {
      // When an exception outside the workflow method fails the run, the SDK drops all markers.
      List<byte[]> records = output.getRecords(recordsMarkers, this::hasFailureMarker);
      if (records.isEmpty()) {
        return;
      }
      // Attempt counters repeat under one started event id, so the start time orders attempts.
      writer =
          streams.openWorkflowTaskAttempt(
              getRun(completion.getNamespace()),
              output.getPosition(startedEventId),
              startedAtMicros,
              TimeUnit.MICROSECONDS.toMillis(startedAtMicros));
      records.forEach(writer::append);
    }
    writer.prepare();
    completion.setIdentity(CompletionStamp.stampIdentity(completion.getIdentity(), writer.getId()));
  }

  private RunReference getRun(String namespace) {
    return new RunReference(namespace, execution);
  }

  private void inspectCommand(Command command) {
    hasCommands = true;
    switch (command.getCommandType()) {
      case COMMAND_TYPE_RECORD_MARKER -> inspectMarker(command.getRecordMarkerCommandAttributes());
      case COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION,
          COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION,
          COMMAND_TYPE_CANCEL_WORKFLOW_EXECUTION ->
          closesRun = true;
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

  /**
   * Delivers the outcome, after Temporal accepted the completion.
   *
   * @return whether the workflow instance must be evicted, because it produced output in a task
   *     that may be missing from the history
   */
  synchronized boolean deliverOutcome(
      String namespace, RespondWorkflowTaskCompletedResponse response, WorkflowStreams streams) {
    boolean isDiscarded = response.getResetHistoryEventId() != 0;
    // That id is the previous task's, so it is also 0 if Temporal discards a run's first task.
    boolean mayBeDiscarded = previousStartedEventId == 0 && hasMessages && !hasCommands;
    if (writer != null) {
      if (isDiscarded) {
        streams.abortAttempt(writer.getId());
      } else if (mayBeDiscarded) {
        streams.settleWorkflowTask(getRun(namespace), writer.getId());
      } else {
        streams.commitAttempt(writer.getId());
      }
    }
    if (closesRun) {
      streams.closeIfChainEnded(getRun(namespace));
    }
    // Temporal returns a next task only after a task that it has recorded.
    return output != null && (isDiscarded || mayBeDiscarded) && !response.hasWorkflowTask();
  }
}
