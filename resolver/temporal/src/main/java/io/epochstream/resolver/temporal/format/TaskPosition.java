package io.epochstream.resolver.temporal.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.temporal.api.common.v1.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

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
public record TaskPosition(long task, ImmutableRangeSet<Long> concurrentActivities) {
  public static final String HEADER_NAME = "epochstream";

  private static final int EVENT_ID_BITS = 27;
  private static final long MAX_EVENT_ID = (1L << EVENT_ID_BITS) - 1;
  private static final String TEXT_VERSION = "3";
  private static final String ABANDONED_RANGE_VERSION = "4";
  private static final String PACKED_VERSION = "5";
  private static final byte BINARY_VERSION = 2;

  /** Above this count, a header packs its ranges. Temporal limits all of a task's to 4 MiB. */
  private static final int MAX_UNPACKED_RANGES = 128;

  private static final int PACKED_RADIX = 26;

  /** Bounds what is kept of the range in which release 0.3.0 merged the abandoned activities. */
  private static final int MAX_ABANDONED_ACTIVITIES = 2000;

  public static TaskPosition createForActivity(long activityNumber, RangeSet<Long> concurrent) {
    return new TaskPosition(getActivityTask(activityNumber), ImmutableRangeSet.copyOf(concurrent));
  }

  /** {@code activityCount} is the number of activities that earlier workflow tasks scheduled. */
  public static long getWorkflowTask(long activityCount, long startedEventId) {
    checkArgument(
        startedEventId > 0 && startedEventId <= MAX_EVENT_ID,
        "startedEventId must be 1 to %s: %s",
        MAX_EVENT_ID,
        startedEventId);
    return getActivityTask(activityCount) + startedEventId;
  }

  public static long getActivityTask(long activityNumber) {
    return activityNumber << EVENT_ID_BITS;
  }

  /** Returns 0 for an activity. */
  public static long getStartedEventId(long task) {
    return task & MAX_EVENT_ID;
  }

  public static Optional<TaskPosition> fromHeader(Map<String, Payload> header) {
    Payload payload = header.get(HEADER_NAME);
    if (payload == null) {
      return Optional.empty();
    }
    ByteBuffer buffer = payload.getData().asReadOnlyByteBuffer();
    return buffer.hasRemaining() && buffer.get() == BINARY_VERSION
        ? Optional.of(parseBinary(buffer))
        : HeaderValues.decodeValue(payload).map(TaskPosition::parseText);
  }

  private static TaskPosition parseText(String text) {
    List<String> fields = Splitter.on(':').splitToList(text);
    boolean isPacked = fields.get(0).equals(PACKED_VERSION);
    checkArgument(
        (fields.size() == 3 && fields.get(0).equals(TEXT_VERSION))
            || (fields.size() == 4 && (isPacked || fields.get(0).equals(ABANDONED_RANGE_VERSION))),
        "the %s header '%s' does not have version %s to %s; upgrade this worker",
        HEADER_NAME,
        text,
        TEXT_VERSION,
        PACKED_VERSION);
    ImmutableRangeSet<Long> concurrent =
        isPacked ? unpackRanges(fields.get(2)) : parseRanges(fields.get(2));
    for (Range<Long> abandoned : parseRanges(fields.size() == 4 ? fields.get(3) : "").asRanges()) {
      Range<Long> newest = Range.atLeast(abandoned.upperEndpoint() - MAX_ABANDONED_ACTIVITIES);
      concurrent = concurrent.union(ImmutableRangeSet.of(abandoned.intersection(newest)));
    }
    return createForActivity(Long.parseLong(fields.get(1)), concurrent);
  }

  private static ImmutableRangeSet<Long> parseRanges(String text) {
    ImmutableRangeSet.Builder<Long> ranges = ImmutableRangeSet.builder();
    Splitter.on(',')
        .omitEmptyStrings()
        .withKeyValueSeparator('-')
        .split(text)
        .forEach(
            (first, end) -> ranges.add(Range.closedOpen(Long.valueOf(first), Long.valueOf(end))));
    return ranges.build();
  }

  /** Reads the headers that version 0.1.0 stored in histories. */
  private static TaskPosition parseBinary(ByteBuffer buffer) {
    long task = buffer.getLong();
    ImmutableRangeSet.Builder<Long> ranges = ImmutableRangeSet.builder();
    while (buffer.hasRemaining()) {
      ranges.add(Range.closedOpen(buffer.getLong(), buffer.getLong()));
    }
    return new TaskPosition(task, ranges.build());
  }

  /** Returns an activity's header value, such as {@code 3:7:2-4,6-7} for activity number 7. */
  public Payload toPayload() {
    String number = Long.toString(getActivityNumber());
    return HeaderValues.encodeValue(
        concurrentActivities.asRanges().size() > MAX_UNPACKED_RANGES
            ? String.join(":", PACKED_VERSION, number, packRanges(concurrentActivities), "")
            : String.join(":", TEXT_VERSION, number, formatRanges(concurrentActivities)));
  }

  private static String formatRanges(RangeSet<Long> ranges) {
    return ranges.asRanges().stream()
        .map(range -> range.lowerEndpoint() + "-" + range.upperEndpoint())
        .collect(Collectors.joining(","));
  }

  /** Writes the differences between the endpoints. A lowercase letter is a number's last digit. */
  private static String packRanges(RangeSet<Long> ranges) {
    StringBuilder text = new StringBuilder();
    long previousEnd = 0;
    for (Range<Long> range : ranges.asRanges()) {
      appendDigits(text, range.lowerEndpoint() - previousEnd, 'a');
      appendDigits(text, range.upperEndpoint() - range.lowerEndpoint(), 'a');
      previousEnd = range.upperEndpoint();
    }
    return text.toString();
  }

  private static void appendDigits(StringBuilder text, long value, char zeroDigit) {
    if (value >= PACKED_RADIX) {
      appendDigits(text, value / PACKED_RADIX, 'A');
    }
    text.append((char) (zeroDigit + value % PACKED_RADIX));
  }

  private static ImmutableRangeSet<Long> unpackRanges(String text) {
    List<Long> endpoints = new ArrayList<>();
    long endpoint = 0;
    long difference = 0;
    for (int index = 0; index < text.length(); index++) {
      char digit = text.charAt(index);
      difference = difference * PACKED_RADIX + digit - (digit < 'a' ? 'A' : 'a');
      if (digit >= 'a') {
        endpoint += difference;
        endpoints.add(endpoint);
        difference = 0;
      }
    }
    ImmutableRangeSet.Builder<Long> ranges = ImmutableRangeSet.builder();
    for (int index = 0; index < endpoints.size(); index += 2) {
      ranges.add(Range.closedOpen(endpoints.get(index), endpoints.get(index + 1)));
    }
    return ranges.build();
  }

  public long getActivityNumber() {
    return task >> EVENT_ID_BITS;
  }

  public List<Long> listConcurrentTasks() {
    return concurrentActivities.asSet(DiscreteDomain.longs()).stream()
        .map(TaskPosition::getActivityTask)
        .toList();
  }
}
