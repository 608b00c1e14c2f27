package io.epochstream.temporal;

import com.google.protobuf.util.Timestamps;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The closing event of a run.
 *
 * @param nextRunId the successor by continue-as-new, retry or cron schedule, or empty
 * @param reason the end marker's reason, if {@code nextRunId} is empty
 * @param isCausedByReset whether a reset terminated the run
 * @param taskId exceeds the number of this run, and is below that of any run that starts later
 */
record RunEnd(
    String runId,
    String nextRunId,
    String reason,
    boolean isCausedByReset,
    long endedAtMs,
    long taskId) {
  /** Temporal's other terminations, such as by a parent's close, have other identities. */
  private static final String RESETTER_IDENTITY = "history-resetter";

  /** Returns empty unless {@code event} closes its run. */
  static Optional<RunEnd> fromLastEvent(String runId, HistoryEvent event) {
    String reason =
        switch (event.getEventType()) {
          case EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED -> "completed";
          case EVENT_TYPE_WORKFLOW_EXECUTION_FAILED -> "failed";
          case EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED -> "canceled";
          case EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED -> "terminated";
          case EVENT_TYPE_WORKFLOW_EXECUTION_TIMED_OUT -> "timed-out";
          default -> "";
        };
    String nextRunId =
        Stream.of(
                event.getWorkflowExecutionContinuedAsNewEventAttributes().getNewExecutionRunId(),
                event.getWorkflowExecutionCompletedEventAttributes().getNewExecutionRunId(),
                event.getWorkflowExecutionFailedEventAttributes().getNewExecutionRunId(),
                event.getWorkflowExecutionTimedOutEventAttributes().getNewExecutionRunId())
            .filter(id -> !id.isEmpty())
            .findFirst()
            .orElse("");
    if (reason.isEmpty() && nextRunId.isEmpty()) {
      return Optional.empty();
    }
    String identity = event.getWorkflowExecutionTerminatedEventAttributes().getIdentity();
    return Optional.of(
        new RunEnd(
            runId,
            nextRunId,
            reason,
            identity.equals(RESETTER_IDENTITY),
            Timestamps.toMillis(event.getEventTime()),
            event.getTaskId()));
  }
}
