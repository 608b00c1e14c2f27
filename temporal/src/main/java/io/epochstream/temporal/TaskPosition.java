package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.temporal.api.common.v1.Payload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A task's number within its run, and the lower tasks that may still write.
 *
 * <p>Activities are numbered from 1, in the order in which their run schedules them. The high bits
 * of a task number are the latest activity number. The low bits are 0 for that activity, and the id
 * of the WorkflowTaskStarted event for a later workflow task. An activity's number cannot contain
 * such an id, because workflow code may run before that event.
 *
 * <p>An activity receives its position in a header. Ranges keep the headers of a wide fan-out
 * constant in size.
 *
 * @param concurrentActivities the numbers of the earlier activities that may still write
 */
record TaskPosition(long task, ImmutableRangeSet<Long> concurrentActivities) {
  static final String HEADER_NAME = "epochstream";

  private static final int EVENT_ID_BITS = 27;
  private static final long MAX_EVENT_ID = (1L << EVENT_ID_BITS) - 1;
  private static final byte FORMAT_VERSION = 2;

  /** {@code activityCount} is the number of activities that earlier workflow tasks scheduled. */
  static long getWorkflowTask(long activityCount, long startedEventId) {
    checkArgument(
        startedEventId > 0 && startedEventId <= MAX_EVENT_ID,
        "startedEventId must be 1 to %s: %s",
        MAX_EVENT_ID,
        startedEventId);
    return getActivityTask(activityCount) + startedEventId;
  }

  static long getActivityTask(long activityNumber) {
    return activityNumber << EVENT_ID_BITS;
  }

  /** Returns 0 for an activity. */
  static long getStartedEventId(long task) {
    return task & MAX_EVENT_ID;
  }

  static Optional<TaskPosition> fromHeader(Map<String, Payload> header) {
    Payload payload = header.get(HEADER_NAME);
    if (payload == null) {
      return Optional.empty();
    }
    ByteBuffer buffer = payload.getData().asReadOnlyByteBuffer();
    int version = buffer.get();
    checkArgument(
        version == FORMAT_VERSION, "unsupported %s header version: %s", HEADER_NAME, version);
    long task = buffer.getLong();
    ImmutableRangeSet.Builder<Long> ranges = ImmutableRangeSet.builder();
    while (buffer.hasRemaining()) {
      ranges.add(Range.closedOpen(buffer.getLong(), buffer.getLong()));
    }
    return Optional.of(new TaskPosition(task, ranges.build()));
  }

  Payload toPayload() {
    Set<Range<Long>> ranges = concurrentActivities.asRanges();
    ByteBuffer buffer = ByteBuffer.allocate(1 + Long.BYTES * (1 + 2 * ranges.size()));
    buffer.put(FORMAT_VERSION).putLong(task);
    ranges.forEach(range -> buffer.putLong(range.lowerEndpoint()).putLong(range.upperEndpoint()));
    return Payload.newBuilder()
        .putMetadata("encoding", ByteString.copyFromUtf8("binary/plain"))
        .setData(ByteString.copyFrom(buffer.flip()))
        .build();
  }

  List<Long> listConcurrentTasks() {
    return concurrentActivities.asSet(DiscreteDomain.longs()).stream()
        .map(TaskPosition::getActivityTask)
        .toList();
  }
}
