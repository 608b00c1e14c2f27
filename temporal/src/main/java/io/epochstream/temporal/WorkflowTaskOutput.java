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

  private final long instanceNumber;
  private final List<Segment> segments = new ArrayList<>();

  /**
   * The activities pending at the task's start or scheduled by it, except the completed ones. The
   * task may cancel an activity and then fail, and must not have fenced it.
   */
  private final RangeSet<Long> writableActivities;

  private @Nullable RecordBuffer lastBuffer;
  private boolean sealed;

  WorkflowTaskOutput(long instanceNumber, RangeSet<Long> pendingActivities) {
    this.instanceNumber = instanceNumber;
    this.writableActivities = TreeRangeSet.create(pendingActivities);
  }

  long getInstanceNumber() {
    return instanceNumber;
  }

  /**
   * Takes {@code startedEventId} from the polled task, because workflow code can run before that
   * event: the SDK resumes it as soon as it sees that a child's cancellation was requested.
   */
  synchronized TaskPosition getPosition(long startedEventId) {
    long task = TaskPosition.getWorkflowTask(startedEventId);
    return new TaskPosition(
        task, ImmutableRangeSet.copyOf(writableActivities.subRangeSet(Range.lessThan(task))));
  }

  synchronized void addScheduledActivity(Range<Long> activityTask) {
    writableActivities.add(activityTask);
  }

  /** Orders this task's records after those of an activity whose completion the task received. */
  synchronized void addPredecessor(Range<Long> activityTask) {
    writableActivities.remove(activityTask);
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
   * Ends the task, and returns its records. Each local activity contributes its attempt in {@code
   * recordedAttempts}.
   */
  synchronized List<byte[]> sealRecords(Set<LocalActivityRecords.Attempt> recordedAttempts) {
    sealed = true;
    return segments.stream()
        .flatMap(segment -> segment.getRecords(recordedAttempts).stream())
        .toList();
  }
}
