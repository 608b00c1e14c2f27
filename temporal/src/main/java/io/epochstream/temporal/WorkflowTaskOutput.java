package io.epochstream.temporal;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one execution of a workflow task wrote, with its local activities, in program order.
 * Thread-safe.
 */
final class WorkflowTaskOutput {
  private interface Segment {
    List<byte[]> getRecords(Set<LocalActivityRecords.Attempt> recordedAttempts);
  }

  /**
   * What code wrote after the task of {@code previousStartedEventId} and before the next task's
   * started event, while the SDK reported replay. It is new if no later task has completed, which
   * only the polled task shows.
   */
  record EarlyOutput(long previousStartedEventId, WorkflowTaskOutput output) {}

  private final long instanceNumber;
  private final long activityCount;
  private final @Nullable EarlyOutput earlyOutput;
  private final List<Segment> segments = new ArrayList<>();

  /**
   * The activities pending at the task's start. The task may cancel an activity and then fail, and
   * must not have fenced it.
   */
  private final ImmutableRangeSet<Long> pendingActivities;

  private final RangeSet<Long> completedActivities = TreeRangeSet.create();
  private @Nullable RecordBuffer lastBuffer;
  private boolean sealed;

  WorkflowTaskOutput(
      long instanceNumber,
      long activityCount,
      RangeSet<Long> pendingActivities,
      @Nullable EarlyOutput earlyOutput) {
    this.instanceNumber = instanceNumber;
    this.activityCount = activityCount;
    this.pendingActivities = ImmutableRangeSet.copyOf(pendingActivities);
    this.earlyOutput = earlyOutput;
  }

  long getInstanceNumber() {
    return instanceNumber;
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

  synchronized void addRecord(byte[] record) {
    if (lastBuffer == null) {
      RecordBuffer buffer = new RecordBuffer();
      segments.add(recordedAttempts -> buffer.getRecords());
      lastBuffer = buffer;
    }
    lastBuffer.addRecord(record);
  }

  synchronized void addLocalActivity(LocalActivityRecords records) {
    segments.add(records::getRecords);
    lastBuffer = null;
  }

  synchronized boolean isSealed() {
    return sealed;
  }

  /**
   * Ends the task that follows that of {@code previousStartedEventId}, and returns its whole
   * output.
   */
  synchronized WorkflowTaskOutput seal(long previousStartedEventId) {
    sealed = true;
    if (earlyOutput == null || earlyOutput.previousStartedEventId() != previousStartedEventId) {
      return this;
    }
    earlyOutput.output().addAll(segments, completedActivities);
    return earlyOutput.output();
  }

  private synchronized void addAll(List<Segment> laterSegments, RangeSet<Long> predecessors) {
    segments.addAll(laterSegments);
    completedActivities.addAll(predecessors);
  }

  /** Each local activity contributes its attempt in {@code recordedAttempts}. */
  synchronized List<byte[]> getRecords(Set<LocalActivityRecords.Attempt> recordedAttempts) {
    return segments.stream()
        .flatMap(segment -> segment.getRecords(recordedAttempts).stream())
        .toList();
  }
}
