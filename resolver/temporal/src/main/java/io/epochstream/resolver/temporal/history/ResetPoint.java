package io.epochstream.resolver.temporal.history;

import com.google.protobuf.util.Timestamps;
import io.epochstream.resolver.temporal.format.CompletionStamp;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The work that a reset run has kept of its base run: a summary of the events before the one that
 * names the reset run. It is complete, and then immutable, once {@link #addEvent} returns false.
 */
public final class ResetPoint {
  private final String runId;
  private final Map<Long, List<String>> taskKeysByScheduledId = new HashMap<>();
  private final Set<String> completedTaskKeys = new HashSet<>();
  private final Map<Long, Child> childrenByInitiatedId = new HashMap<>();
  private long lastWorkflowTaskStartedId;
  private boolean hasOutput;
  private String baseRunId = "";
  private String earlierResetRunId = "";
  private long resetAtMs;
  private long taskId;
  private long eventId;

  /** The state of a child at the reset point. */
  public enum ChildState {
    INITIATED,
    RUNNING,
    CLOSED
  }

  /** The id of {@code run} is empty while the child is only initiated. */
  public record Child(long initiatedEventId, Run run, ChildState state, boolean hasScopeHeader) {}

  ResetPoint(String runId) {
    this.runId = runId;
  }

  /** Returns whether further events are needed. */
  boolean addEvent(HistoryEvent event) {
    hasOutput |= CompletionStamp.findWriter(event).isPresent();
    switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED ->
          taskKeysByScheduledId.put(event.getEventId(), computeTaskKeys(event));
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED ->
          completedTaskKeys.addAll(
              taskKeysByScheduledId.getOrDefault(
                  event.getActivityTaskCompletedEventAttributes().getScheduledEventId(),
                  List.of()));
      case EVENT_TYPE_WORKFLOW_TASK_COMPLETED ->
          lastWorkflowTaskStartedId =
              event.getWorkflowTaskCompletedEventAttributes().getStartedEventId();
      case EVENT_TYPE_WORKFLOW_TASK_FAILED -> {
        var failed = event.getWorkflowTaskFailedEventAttributes();
        if (failed.getNewRunId().equals(runId)) {
          baseRunId = failed.getBaseRunId();
          resetAtMs = Timestamps.toMillis(event.getEventTime());
          taskId = event.getTaskId();
          eventId = event.getEventId();
          taskKeysByScheduledId.clear();
          return false;
        }
        if (!failed.getNewRunId().isEmpty()) {
          earlierResetRunId = failed.getNewRunId();
        }
      }
      default -> addChildEvent(event);
    }
    return true;
  }

  private static List<String> computeTaskKeys(HistoryEvent event) {
    return TaskPosition.fromHeader(
            event.getActivityTaskScheduledEventAttributes().getHeader().getFieldsMap())
        .map(position -> List.of(Long.toString(position.task())))
        .orElseGet(() -> UnnumberedActivity.computeKeys(event));
  }

  private void addChildEvent(HistoryEvent event) {
    switch (event.getEventType()) {
      case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED -> {
        var initiated = event.getStartChildWorkflowExecutionInitiatedEventAttributes();
        childrenByInitiatedId.put(
            event.getEventId(),
            new Child(
                event.getEventId(),
                new Run(initiated.getWorkflowId(), ""),
                ChildState.INITIATED,
                initiated.getHeader().containsFields(RunScope.HEADER_NAME)));
      }
      case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED ->
          childrenByInitiatedId.remove(
              event.getStartChildWorkflowExecutionFailedEventAttributes().getInitiatedEventId());
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED -> {
        var started = event.getChildWorkflowExecutionStartedEventAttributes();
        Run run = Run.fromExecution(started.getWorkflowExecution());
        childrenByInitiatedId.computeIfPresent(
            started.getInitiatedEventId(),
            (id, child) -> new Child(id, run, ChildState.RUNNING, child.hasScopeHeader()));
      }
      default ->
          childrenByInitiatedId.computeIfPresent(
              getClosedChildInitiatedId(event),
              (id, child) -> new Child(id, child.run(), ChildState.CLOSED, child.hasScopeHeader()));
    }
  }

  /** Returns 0 unless {@code event} closes a child. Absent attributes have the id 0. */
  private static long getClosedChildInitiatedId(HistoryEvent event) {
    return event.getChildWorkflowExecutionCompletedEventAttributes().getInitiatedEventId()
        + event.getChildWorkflowExecutionFailedEventAttributes().getInitiatedEventId()
        + event.getChildWorkflowExecutionCanceledEventAttributes().getInitiatedEventId()
        + event.getChildWorkflowExecutionTimedOutEventAttributes().getInitiatedEventId()
        + event.getChildWorkflowExecutionTerminatedEventAttributes().getInitiatedEventId();
  }

  /** Returns whether the task that {@code producer} wrote as {@code task} had completed. */
  public boolean hasCompletedTask(String producer, long task) {
    return UnnumberedActivity.findKey(producer, task)
        .map(completedTaskKeys::contains)
        .orElseGet(
            () -> {
              long startedEventId = TaskPosition.getStartedEventId(task);
              return startedEventId > 0
                  ? startedEventId <= lastWorkflowTaskStartedId
                  : completedTaskKeys.contains(Long.toString(task));
            });
  }

  /** Returns whether a workflow task had completed, without which a run has no output. */
  public boolean hasCompletedWork() {
    return lastWorkflowTaskStartedId > 0;
  }

  /** Returns whether a task that had opened an attempt had completed. */
  public boolean hasOutput() {
    return hasOutput;
  }

  public Collection<Child> getChildren() {
    return childrenByInitiatedId.values();
  }

  /** Returns an empty id if the history has no reset point. */
  public String getBaseRunId() {
    return baseRunId;
  }

  /** Returns the run that the last reset before this point started, or an empty id. */
  public String getEarlierResetRunId() {
    return earlierResetRunId;
  }

  public long getResetAtMs() {
    return resetAtMs;
  }

  /** Returns the task id of the run's first own event. */
  public long getTaskId() {
    return taskId;
  }

  /** Returns the id of the run's first own event. */
  public long getEventId() {
    return eventId;
  }

  int countEntries() {
    return 1 + completedTaskKeys.size() + childrenByInitiatedId.size();
  }
}
