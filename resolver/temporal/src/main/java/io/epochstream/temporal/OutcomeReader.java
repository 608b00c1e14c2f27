package io.epochstream.temporal;

import com.google.protobuf.util.Timestamps;
import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.PendingWorkflowTaskInfo;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides attempts from the state of their own run. Thread-safe. Calls block.
 *
 * <p>The absence of an event proves nothing, because Temporal buffers an activity's completion
 * while a workflow task runs. A later attempt proves the failure of a workflow task, but not of an
 * activity: an activity reset makes an old attempt's token valid again. See
 * journal/activity-resets.md.
 */
record OutcomeReader(HistoryReader history) {
  static final String ACTIVITY_PRODUCER_PREFIX = "activity/";

  /** {@code activityId} is set if the attempt belongs to an activity without a closing event. */
  private record HistoryResult(Outcome outcome, String activityId) {}

  Outcome findOutcome(RunReference run, AttemptInfo attempt) {
    if (StreamLocator.isEmptyAttempt(attempt.id().epoch())) {
      return Outcome.FAILED;
    }
    return decideAttempt(
        run,
        attempt.id(),
        activityId ->
            activityId.isEmpty() && attempt.prepared() && hasLaterWorkflowTask(run, attempt.id()));
  }

  /**
   * Returns the outcome of an activity attempt whose worker sends no more completions and has none
   * in flight.
   */
  Outcome findReportedOutcome(RunReference run, AttemptId attempt) {
    return decideAttempt(run, attempt, activityId -> isActivityPending(run, activityId));
  }

  /**
   * Returns the outcome of a workflow task whose completion Temporal has accepted, and has either
   * recorded or discarded.
   */
  Outcome findAcceptedOutcome(RunReference run, AttemptId attempt) {
    Outcome outcome = readHistory(run, attempt).outcome();
    return outcome == Outcome.RUNNING ? Outcome.FAILED : outcome;
  }

  /** Returns whether Temporal may still accept a completion of {@code attempt}. */
  boolean isTaskOpen(RunReference run, AttemptId attempt) {
    return HistoryReader.findRetained(() -> readHistory(run, attempt).outcome() == Outcome.RUNNING)
        .orElse(false);
  }

  private Outcome decideAttempt(
      RunReference run, AttemptId attempt, Predicate<String> cannotComplete) {
    HistoryResult result = readHistory(run, attempt);
    if (result.outcome() != Outcome.RUNNING || !cannotComplete.test(result.activityId())) {
      return result.outcome();
    }
    // If the attempt completed after the first read, the pending task was a later task.
    Outcome outcome = readHistory(run, attempt).outcome();
    return outcome == Outcome.RUNNING ? Outcome.FAILED : outcome;
  }

  private boolean hasLaterWorkflowTask(RunReference run, AttemptId attempt) {
    long startedAtMicros = attempt.epoch().attempt();
    PendingWorkflowTaskInfo pending = history.describeRun(run).getPendingWorkflowTask();
    return Timestamps.toMicros(pending.getScheduledTime()) > startedAtMicros
        && Timestamps.toMicros(pending.getStartedTime()) > startedAtMicros;
  }

  private boolean isActivityPending(RunReference run, String activityId) {
    return history.describeRun(run).getPendingActivitiesList().stream()
        .anyMatch(pending -> pending.getActivityId().equals(activityId));
  }

  private HistoryResult readHistory(RunReference run, AttemptId attempt) {
    long task = attempt.epoch().task();
    long startedEventId = isUnnumberedActivity(attempt) ? 0 : TaskPosition.getStartedEventId(task);
    boolean isWorkflowTask = startedEventId > 0;
    Set<Long> closedActivities = new HashSet<>();
    Set<Long> unstampedActivities = new HashSet<>();
    boolean taskClosed = false;
    for (Iterator<HistoryEvent> events = history.readOutcomeEvents(run); events.hasNext(); ) {
      HistoryEvent event = events.next();
      if (CompletionStamp.isCompletionOf(event, attempt)) {
        return new HistoryResult(Outcome.COMPLETED, "");
      }
      if (CompletionStamp.isStampMissing(event)) {
        unstampedActivities.add(
            event.getActivityTaskCompletedEventAttributes().getScheduledEventId());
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
        default -> closedActivities.add(getClosedActivityEventId(event));
      }
      if (isWorkflowTask ? event.getEventId() <= startedEventId : isScheduleOf(event, attempt)) {
        if (!isWorkflowTask && unstampedActivities.contains(event.getEventId())) {
          return new HistoryResult(Outcome.UNKNOWN, "");
        }
        return taskClosed || closedActivities.contains(event.getEventId())
            ? new HistoryResult(Outcome.FAILED, "")
            : new HistoryResult(
                Outcome.RUNNING,
                isWorkflowTask
                    ? ""
                    : event.getActivityTaskScheduledEventAttributes().getActivityId());
      }
    }
    // The history is incomplete, so the stamp may be in the missing part.
    return new HistoryResult(Outcome.UNKNOWN, "");
  }

  /** Returns the id of the Scheduled event of the activity that {@code event} closes, or 0. */
  static long getClosedActivityEventId(HistoryEvent event) {
    return switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED ->
          event.getActivityTaskCompletedEventAttributes().getScheduledEventId();
      case EVENT_TYPE_ACTIVITY_TASK_FAILED ->
          event.getActivityTaskFailedEventAttributes().getScheduledEventId();
      case EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT ->
          event.getActivityTaskTimedOutEventAttributes().getScheduledEventId();
      case EVENT_TYPE_ACTIVITY_TASK_CANCELED ->
          event.getActivityTaskCanceledEventAttributes().getScheduledEventId();
      default -> 0;
    };
  }

  private static boolean isUnnumberedActivity(AttemptId attempt) {
    return attempt.producer().startsWith(ACTIVITY_PRODUCER_PREFIX);
  }

  private static boolean isScheduleOf(HistoryEvent event, AttemptId attempt) {
    long task = attempt.epoch().task();
    if (isUnnumberedActivity(attempt)) {
      return event.getEventId() == task;
    }
    return TaskPosition.fromHeader(
            event.getActivityTaskScheduledEventAttributes().getHeader().getFieldsMap())
        .filter(position -> position.task() == task)
        .isPresent();
  }
}
