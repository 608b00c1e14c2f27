package io.epochstream.temporal;

import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Decides attempts from the history of their own run.
 *
 * <p>Only closing events are evidence. The absence of an event proves nothing, because Temporal
 * buffers an activity's completion while a workflow task runs. Neither does a higher attempt
 * number, because an older attempt can still complete after an activity reset.
 */
final class TemporalOutcomeSource implements OutcomeSource {
  private final HistoryReader history;

  TemporalOutcomeSource(HistoryReader history) {
    this.history = history;
  }

  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    return queryRun(attempt.reference(), run -> findOutcome(run, attempt.id()))
        .orElse(Outcome.UNKNOWN);
  }

  @Override
  public Optional<String> getEndReason(String stream, String reference) {
    // Temporal starts a retry or a cron run in the transaction that closes its predecessor.
    return queryRun(reference, history::getLatestStatus)
        .flatMap(
            status ->
                switch (status) {
                  case WORKFLOW_EXECUTION_STATUS_COMPLETED -> Optional.of("completed");
                  case WORKFLOW_EXECUTION_STATUS_FAILED -> Optional.of("failed");
                  case WORKFLOW_EXECUTION_STATUS_CANCELED -> Optional.of("canceled");
                  case WORKFLOW_EXECUTION_STATUS_TERMINATED -> Optional.of("terminated");
                  case WORKFLOW_EXECUTION_STATUS_TIMED_OUT -> Optional.of("timed-out");
                  default -> Optional.empty();
                });
  }

  /** Returns empty if {@code reference} does not name a run that Temporal retains. */
  private static <T> Optional<T> queryRun(String reference, Function<RunReference, T> query) {
    try {
      return RunReference.fromText(reference).map(query);
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  Outcome findOutcome(RunReference run, AttemptId attempt) {
    if (attempt.epoch().equals(WorkflowStreams.OWNER_REGISTRATION_EPOCH)) {
      return Outcome.FAILED;
    }
    long task = attempt.epoch().task();
    long startedEventId = TaskPosition.getStartedEventId(task);
    boolean isWorkflowTask = startedEventId > 0;
    Set<Long> closedActivities = new HashSet<>();
    boolean taskClosed = false;
    for (Iterator<HistoryEvent> events = history.readEventsInReverse(run); events.hasNext(); ) {
      HistoryEvent event = events.next();
      if (CompletionStamp.isCompletionOf(event, attempt)) {
        return Outcome.COMPLETED;
      }
      switch (event.getEventType()) {
        case EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED,
            EVENT_TYPE_WORKFLOW_EXECUTION_FAILED,
            EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED,
            EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED,
            EVENT_TYPE_WORKFLOW_EXECUTION_TIMED_OUT,
            EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW ->
            taskClosed = true;
        case EVENT_TYPE_WORKFLOW_TASK_COMPLETED,
            EVENT_TYPE_WORKFLOW_TASK_FAILED,
            EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT ->
            taskClosed |= isWorkflowTask && event.getEventId() > startedEventId;
        case EVENT_TYPE_ACTIVITY_TASK_COMPLETED ->
            closedActivities.add(
                event.getActivityTaskCompletedEventAttributes().getScheduledEventId());
        case EVENT_TYPE_ACTIVITY_TASK_FAILED ->
            closedActivities.add(
                event.getActivityTaskFailedEventAttributes().getScheduledEventId());
        case EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT ->
            closedActivities.add(
                event.getActivityTaskTimedOutEventAttributes().getScheduledEventId());
        case EVENT_TYPE_ACTIVITY_TASK_CANCELED ->
            closedActivities.add(
                event.getActivityTaskCanceledEventAttributes().getScheduledEventId());
        default -> {}
      }
      if (isWorkflowTask ? event.getEventId() <= startedEventId : isScheduleOf(event, task)) {
        return taskClosed || closedActivities.contains(event.getEventId())
            ? Outcome.FAILED
            : Outcome.RUNNING;
      }
    }
    // The history is incomplete, so the stamp may be in the missing part.
    return Outcome.UNKNOWN;
  }

  private static boolean isScheduleOf(HistoryEvent event, long task) {
    return TaskPosition.fromHeader(
            event.getActivityTaskScheduledEventAttributes().getHeader().getFieldsMap())
        .filter(position -> position.task() == task)
        .isPresent();
  }
}
