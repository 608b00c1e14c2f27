package io.epochstream.temporal;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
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
  private TaskPosition position;
  private @Nullable RecordBuffer lastBuffer;
  private boolean sealed;

  WorkflowTaskOutput(long instanceNumber, TaskPosition position) {
    this.instanceNumber = instanceNumber;
    this.position = position;
  }

  long getInstanceNumber() {
    return instanceNumber;
  }

  synchronized TaskPosition getPosition() {
    return position;
  }

  /** Orders this task's records after those of an activity whose completion the task received. */
  synchronized void addPredecessor(Range<Long> activityTask) {
    position =
        new TaskPosition(
            position.task(),
            position.concurrentTasks().difference(ImmutableRangeSet.of(activityTask)));
  }

  synchronized long getStartedEventId() {
    return TaskPosition.getStartedEventId(position.task());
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
