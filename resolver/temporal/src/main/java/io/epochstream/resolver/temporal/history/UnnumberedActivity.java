package io.epochstream.resolver.temporal.history;

import com.google.protobuf.util.Timestamps;
import io.epochstream.resolver.temporal.format.RunScope;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Matches the attempts of an activity without a position header with its Scheduled event. Their
 * producer ends with a hash of the activity id, and their task is the event's time. Up to release
 * 0.3.0, both were the event's id.
 */
final class UnnumberedActivity {
  private static final Pattern PRODUCER =
      Pattern.compile("(?:.*/)?" + RunScope.ACTIVITY_PREFIX + "[^/]*/([^/]+)");

  private UnnumberedActivity() {}

  /** Returns empty if {@code producer} is not that of such an activity. */
  static Optional<String> findKey(String producer, long task) {
    Matcher fields = PRODUCER.matcher(producer);
    return fields.matches() ? Optional.of(fields.group(1) + "/" + task) : Optional.empty();
  }

  static List<String> computeKeys(HistoryEvent scheduled) {
    String producer =
        RunScope.getUnnumberedProducer(
            "", scheduled.getActivityTaskScheduledEventAttributes().getActivityId());
    return List.of(
        findKey(producer, Timestamps.toMillis(scheduled.getEventTime())).orElseThrow(),
        scheduled.getEventId() + "/" + scheduled.getEventId());
  }
}
