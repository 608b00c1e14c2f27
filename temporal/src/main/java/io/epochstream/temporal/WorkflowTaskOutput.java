package io.epochstream.temporal;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.resolver.temporal.format.TaskPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one execution of a workflow task wrote, with its local activities, in program order.
 * Thread-safe.
 */
final class WorkflowTaskOutput {
  /** A detached activity writes as a producer of its own. */
  record ScheduledActivity(TaskPosition position, boolean isDetached) {}

  private record Segment(
      RecordBuffer buffer, boolean isLocalActivity, @Nullable String unconfirmedActivityId) {}

  /** The newest WorkflowTaskStarted event that the workflow instance had handled. */
  private final long lastStartedEventId;

  private final long activityCount;
  private final List<Segment> segments = new ArrayList<>();

  /**
   * The activities pending at the task's start. The task may cancel an activity and then fail, and
   * must not have fenced it.
   */
  private final ImmutableRangeSet<Long> pendingActivities;

  private final RangeSet<Long> completedActivities = TreeRangeSet.create();
  private final Map<String, ScheduledActivity> activitiesById = new HashMap<>();
  private @Nullable RecordBuffer lastBuffer;
  private boolean sealed;

  WorkflowTaskOutput(
      long lastStartedEventId, long activityCount, RangeSet<Long> pendingActivities) {
    this.lastStartedEventId = lastStartedEventId;
    this.activityCount = activityCount;
    this.pendingActivities = ImmutableRangeSet.copyOf(pendingActivities);
  }

  synchronized TaskPosition getPosition(long startedEventId) {
    return new TaskPosition(
        TaskPosition.getWorkflowTask(activityCount, startedEventId),
        pendingActivities.difference(completedActivities));
  }

  /** Orders this task's records after those of an activity whose completion the task received. */
  synchronized void addPredecessor(Range<Long> activity) {
    completedActivities.add(activity);
  }

  synchronized void addScheduledActivity(String activityId, ScheduledActivity activity) {
    activitiesById.put(activityId, activity);
  }

  synchronized @Nullable ScheduledActivity findScheduledActivity(String activityId) {
    return activitiesById.get(activityId);
  }

  synchronized void addRecord(byte[] record) {
    if (lastBuffer == null) {
      lastBuffer = new RecordBuffer();
      segments.add(new Segment(lastBuffer, false, null));
    }
    lastBuffer.addRecord(record);
  }

  /** Unless {@code isConfirmed}, only the activity's marker shows whether it has completed. */
  synchronized void addLocalActivity(LocalActivityRecords records, boolean isConfirmed) {
    segments.add(
        new Segment(
            records.getLastAttemptOutput(),
            true,
            isConfirmed ? null : records.getLastActivityId()));
    lastBuffer = null;
  }

  /** A sealed output never matches, because a discarded speculative task's event id is reused. */
  synchronized boolean isOpenAt(long startedEventId) {
    return !sealed && lastStartedEventId == startedEventId;
  }

  synchronized void seal() {
    sealed = true;
  }

  /** Appends {@code later}, which must be sealed. */
  synchronized void addAll(WorkflowTaskOutput later) {
    segments.addAll(later.segments);
    completedActivities.addAll(later.completedActivities);
    activitiesById.putAll(later.activitiesById);
  }

  synchronized List<byte[]> getRecords(
      boolean includeLocalActivities, Predicate<String> hasFailureMarker) {
    return segments.stream()
        .filter(segment -> includeLocalActivities || !segment.isLocalActivity())
        .filter(
            segment ->
                segment.unconfirmedActivityId() == null
                    || !hasFailureMarker.test(segment.unconfirmedActivityId()))
        .flatMap(segment -> segment.buffer().getRecords().stream())
        .toList();
  }
}
