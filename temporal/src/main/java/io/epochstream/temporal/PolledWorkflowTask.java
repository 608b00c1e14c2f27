package io.epochstream.temporal;

import com.google.protobuf.util.Timestamps;
import io.epochstream.client.AttemptWriter;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import java.time.Duration;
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
  private final WorkflowExecution execution;
  private final long previousStartedEventId;
  private final long startedEventId;
  private final long startedAtMicros;
  private final Set<LocalActivityRecords.Attempt> recordedLocalActivities = new HashSet<>();
  private @Nullable WorkflowTaskOutput output;
  private @Nullable AttemptWriter writer;
  private boolean closesRun;

  PolledWorkflowTask(PollWorkflowTaskQueueResponse task) {
    execution = task.getWorkflowExecution();
    previousStartedEventId = task.getPreviousStartedEventId();
    startedEventId = task.getStartedEventId();
    startedAtMicros = Timestamps.toMicros(task.getStartedTime());
  }

  /** Prepares the task's output, if it has any, and returns the request to send. */
  synchronized RespondWorkflowTaskCompletedRequest prepareCompletion(
      RespondWorkflowTaskCompletedRequest request,
      OutputRegistry outputs,
      WorkflowStreams streams) {
    request.getCommandsList().forEach(this::inspectCommand);
    if (request.getIntermediatePage()) {
      return request;
    }
    if (output == null) {
      WorkflowTaskOutput registered = outputs.removeTaskOutput(execution.getRunId());
      if (registered == null) {
        return request;
      }
      output = registered.seal(previousStartedEventId);
    }
    if (writer == null) {
      List<byte[]> records = output.getRecords(recordedLocalActivities);
      if (records.isEmpty()) {
        return request;
      }
      // Attempt counters repeat under one started event id, so the start time orders attempts.
      writer =
          streams.openAttempt(
              new RunReference(request.getNamespace(), execution),
              output.getPosition(startedEventId),
              startedAtMicros,
              TimeUnit.MICROSECONDS.toMillis(startedAtMicros),
              Duration.ZERO);
      records.forEach(writer::append);
    }
    writer.prepare();
    return request.toBuilder()
        .setIdentity(CompletionStamp.stampIdentity(request.getIdentity(), writer.getId()))
        .build();
  }

  private void inspectCommand(Command command) {
    switch (command.getCommandType()) {
      case COMMAND_TYPE_RECORD_MARKER ->
          LocalActivityRecords.Attempt.fromMarker(command.getRecordMarkerCommandAttributes())
              .ifPresent(recordedLocalActivities::add);
      case COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION,
          COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION,
          COMMAND_TYPE_CANCEL_WORKFLOW_EXECUTION ->
          closesRun = true;
      default -> {}
    }
  }

  /** Delivers the outcome, after Temporal accepted the completion. */
  synchronized void deliverOutcome(
      String namespace, RespondWorkflowTaskCompletedResponse response, WorkflowStreams streams) {
    if (writer != null) {
      boolean speculativeTaskDiscarded = response.getResetHistoryEventId() != 0;
      if (speculativeTaskDiscarded) {
        streams.abortAttempt(writer.getId());
      } else {
        streams.commitAttempt(writer.getId());
      }
    }
    if (closesRun) {
      streams.closeIfChainEnded(new RunReference(namespace, execution));
    }
  }
}
