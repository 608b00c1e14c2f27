package io.epochstream.resolver.temporal.history;

import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Optional;
import java.util.stream.Stream;

/** Interprets the end of a run. */
public final class RunEnd {
  private RunEnd() {}

  /** Returns the end marker's reason for a last run with {@code status}, unless it is running. */
  public static Optional<String> toEndReason(WorkflowExecutionStatus status) {
    return switch (status) {
      case WORKFLOW_EXECUTION_STATUS_COMPLETED -> Optional.of("completed");
      case WORKFLOW_EXECUTION_STATUS_FAILED -> Optional.of("failed");
      case WORKFLOW_EXECUTION_STATUS_CANCELED -> Optional.of("canceled");
      case WORKFLOW_EXECUTION_STATUS_TERMINATED -> Optional.of("terminated");
      case WORKFLOW_EXECUTION_STATUS_TIMED_OUT -> Optional.of("timed-out");
      default -> Optional.empty();
    };
  }

  /** Returns the run that {@code event} starts by continue-as-new, a retry or a cron schedule. */
  public static Optional<String> findNextRunId(HistoryEvent event) {
    return Stream.of(
            event.getWorkflowExecutionContinuedAsNewEventAttributes().getNewExecutionRunId(),
            event.getWorkflowExecutionCompletedEventAttributes().getNewExecutionRunId(),
            event.getWorkflowExecutionFailedEventAttributes().getNewExecutionRunId(),
            event.getWorkflowExecutionTimedOutEventAttributes().getNewExecutionRunId())
        .filter(runId -> !runId.isEmpty())
        .findFirst();
  }
}
