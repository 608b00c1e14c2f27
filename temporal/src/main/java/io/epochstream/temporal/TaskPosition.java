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
 * <p>The high bits of a number are the id of a WorkflowTaskStarted event. The low bits are 0 for
 * that workflow task, and count from 1 for the activities that it schedules. An activity receives
 * its position in a header. Ranges keep the headers of a wide fan-out constant in size.
 */
record TaskPosition(long task, ImmutableRangeSet<Long> concurrentTasks) {
  static final String HEADER_NAME = "epochstream";

  private static final int INDEX_BITS = 20;
  private static final byte FORMAT_VERSION = 1;

  static long getWorkflowTask(long startedEventId) {
    return startedEventId << INDEX_BITS;
  }

  static long getNextActivityTask(long startedEventId, long previousActivityTask) {
    long task = Math.max(getWorkflowTask(startedEventId), previousActivityTask) + 1;
    checkArgument(
        getStartedEventId(task) == startedEventId,
        "startedEventId %s has no number after task %s",
        startedEventId,
        previousActivityTask);
    return task;
  }

  static long getStartedEventId(long task) {
    return task >> INDEX_BITS;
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
    Set<Range<Long>> ranges = concurrentTasks.asRanges();
    ByteBuffer buffer = ByteBuffer.allocate(1 + Long.BYTES * (1 + 2 * ranges.size()));
    buffer.put(FORMAT_VERSION).putLong(task);
    ranges.forEach(range -> buffer.putLong(range.lowerEndpoint()).putLong(range.upperEndpoint()));
    return Payload.newBuilder()
        .putMetadata("encoding", ByteString.copyFromUtf8("binary/plain"))
        .setData(ByteString.copyFrom(buffer.flip()))
        .build();
  }

  List<Long> listConcurrentTasks() {
    return List.copyOf(concurrentTasks.asSet(DiscreteDomain.longs()));
  }
}
