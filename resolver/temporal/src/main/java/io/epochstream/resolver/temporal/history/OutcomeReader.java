package io.epochstream.resolver.temporal.history;

import com.google.protobuf.util.Timestamps;
import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.resolver.temporal.format.CompletionStamp;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.temporal.api.enums.v1.PendingActivityState;
import io.temporal.api.enums.v1.PendingWorkflowTaskState;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.PendingActivityInfo;
import io.temporal.api.workflow.v1.PendingWorkflowTaskInfo;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;

/**
 * Decides attempts from the state of their own run. Thread-safe. Calls block.
 *
 * <p>The absence of an event proves nothing, because Temporal buffers an activity's completion
 * while a workflow task runs. A later attempt proves the failure of a workflow task, but not of an
 * activity: an activity reset makes an old attempt's token valid again. See
 * journal/activity-resets.md.
 */
public record OutcomeReader(RunHistories histories) {
  /** An activity's attempt number ends with its attempt counter, modulo this. */
  private static final int ATTEMPT_COUNTER_MODULUS = 1000;

  /** A worker completes right after its prepare. The fork's writers wait for twice this time. */
  public static final long MAX_FORK_WAIT_MS = 15_000;

  /** The attempt's situation, which decides what is done about one that may still complete. */
  public enum Situation {
    IDLE,
    /** Its worker has an answer to every completion call, and sends no more. */
    REPORTED,
    /** It blocks a later task, so an activity that has a cancel request is canceled. */
    BLOCKS_SUCCESSOR,
    /** Another producer waits until it is certain that no completion was recorded. */
    BLOCKS_OTHER_PRODUCER,
    /**
     * Its retry cannot write until it is decided, so a later attempt counts as its failure. An
     * activity's attempt whose worker seems dead is failed if it can be retried, instead of
     * awaiting its timeout.
     */
    BLOCKS_FORK
  }

  /** {@code activityId} is set if the attempt belongs to an activity without a closing event. */
  private record HistoryResult(Outcome outcome, String activityId) {}

  /** Throws {@code NOT_FOUND} if Temporal no longer retains {@code run}. */
  public Outcome findOutcome(Run run, AttemptInfo attempt, Situation situation) {
    HistoryResult result = readHistory(run, attempt.id());
    if (result.outcome() != Outcome.RUNNING) {
      return result.outcome();
    }
    Outcome unlessRecorded =
        result.activityId().isEmpty()
            ? checkWorkflowTask(run, attempt, situation)
            : checkActivity(run, attempt, result.activityId(), situation);
    if (unlessRecorded == Outcome.RUNNING) {
      return Outcome.RUNNING;
    }
    // If the attempt completed after the first read, the pending task was a later task.
    Outcome outcome = readHistory(run, attempt.id()).outcome();
    return outcome == Outcome.RUNNING ? unlessRecorded : outcome;
  }

  private Outcome checkWorkflowTask(Run run, AttemptInfo attempt, Situation situation) {
    if (situation == Situation.REPORTED) {
      return Outcome.FAILED;
    }
    if (!attempt.prepared()) {
      return Outcome.RUNNING;
    }
    long startedAtMicros = attempt.id().epoch().attempt();
    PendingWorkflowTaskInfo pending =
        histories.getNamespace().describeRun(run).getPendingWorkflowTask();
    // The attempt's own task has started, so one that waits for a worker is another.
    boolean isOtherTask =
        pending.getState() == PendingWorkflowTaskState.PENDING_WORKFLOW_TASK_STATE_SCHEDULED
            || Timestamps.toMicros(pending.getStartedTime()) > startedAtMicros;
    return isOtherTask && Timestamps.toMicros(pending.getScheduledTime()) > startedAtMicros
        ? Outcome.FAILED
        : Outcome.RUNNING;
  }

  private Outcome checkActivity(
      Run run, AttemptInfo attempt, String activityId, Situation situation) {
    if (situation == Situation.IDLE && attempt.prepared()) {
      return Outcome.RUNNING;
    }
    PendingActivityInfo pending = findPendingActivity(run, activityId).orElse(null);
    if (pending == null) {
      // The closing event is buffered.
      return situation == Situation.BLOCKS_OTHER_PRODUCER ? Outcome.UNKNOWN : Outcome.RUNNING;
    }
    boolean hasOtherAttempt =
        (pending.getAttempt() - attempt.id().epoch().attempt()) % ATTEMPT_COUNTER_MODULUS != 0;
    boolean hasFailed =
        switch (situation) {
          case REPORTED -> true;
          case IDLE -> hasOtherAttempt;
          case BLOCKS_FORK ->
              hasOtherAttempt
                  || (attempt.idleMs() > MAX_FORK_WAIT_MS
                      && pending.getAttempt() != pending.getMaximumAttempts()
                      && pending.getState() != PendingActivityState.PENDING_ACTIVITY_STATE_SCHEDULED
                      && histories.getNamespace().failActivityAttempt(run, activityId));
          case BLOCKS_OTHER_PRODUCER -> false;
          case BLOCKS_SUCCESSOR ->
              pending.getState() == PendingActivityState.PENDING_ACTIVITY_STATE_CANCEL_REQUESTED
                  && histories.getNamespace().cancelActivity(run, activityId);
        };
    return hasFailed ? Outcome.FAILED : Outcome.RUNNING;
  }

  private Optional<PendingActivityInfo> findPendingActivity(Run run, String activityId) {
    return histories.getNamespace().describeRun(run).getPendingActivitiesList().stream()
        .filter(pending -> pending.getActivityId().equals(activityId))
        .findFirst();
  }

  private HistoryResult readHistory(Run run, AttemptId attempt) {
    long task = attempt.epoch().task();
    long startedEventId =
        UnnumberedActivity.findKey(attempt.producer(), task).isPresent()
            ? 0
            : TaskPosition.getStartedEventId(task);
    boolean isWorkflowTask = startedEventId > 0;
    Set<Long> closedActivities = new HashSet<>();
    Set<Long> unstampedActivities = new HashSet<>();
    boolean taskClosed = false;
    for (Iterator<HistoryEvent> events = histories.readEventsInReverse(run); events.hasNext(); ) {
      HistoryEvent event = events.next();
      if (CompletionStamp.findWriter(event).filter(attempt.writer()::equals).isPresent()) {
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
          return new HistoryResult(Outcome.LOST, "");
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

  private static boolean isScheduleOf(HistoryEvent event, AttemptId attempt) {
    if (!event.hasActivityTaskScheduledEventAttributes()) {
      return false;
    }
    long task = attempt.epoch().task();
    return UnnumberedActivity.findKey(attempt.producer(), task)
        .map(key -> UnnumberedActivity.computeKeys(event).contains(key))
        .orElseGet(
            () ->
                TaskPosition.fromHeader(
                        event.getActivityTaskScheduledEventAttributes().getHeader().getFieldsMap())
                    .filter(position -> position.task() == task)
                    .isPresent());
  }
}
