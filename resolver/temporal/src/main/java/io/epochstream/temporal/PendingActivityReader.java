package io.epochstream.temporal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;

/**
 * Reads from a run's history which of its activities can still complete. Workflow code cannot tell,
 * because the SDK does not report the end of an abandoned activity. Thread-safe. Calls block.
 */
final class PendingActivityReader {
  /** Exceeds Temporal's default limit of 2,000 pending activities, so a fan-out costs no read. */
  private static final int MAX_UNCHECKED_ACTIVITIES = 2048;

  private static final int MAX_CACHED_RUNS = 1000;

  private final HistoryReader history;
  private final Cache<RunReference, RunActivities> runs =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_RUNS)
          .expireAfterAccess(Duration.ofHours(1))
          .build();

  PendingActivityReader(HistoryReader history) {
    this.history = history;
  }

  /**
   * Returns {@code position} without the activities that cannot complete, if it has many. They were
   * all requested before its task started, so one without a Scheduled event was never sent. Adds
   * the pending activities of its abandoned range.
   */
  TaskPosition removeClosedActivities(RunReference run, TaskPosition position) {
    ImmutableRangeSet<Long> concurrent = position.concurrentActivities();
    if (position.abandonedRange().isEmpty()
        && concurrent.asSet(DiscreteDomain.longs()).size() <= MAX_UNCHECKED_ACTIVITIES) {
      return position;
    }
    return new TaskPosition(
        position.task(),
        runs.asMap().computeIfAbsent(run, RunActivities::new).readPending(position));
  }

  /** The activities that were pending at {@link #lastEventId}. */
  private final class RunActivities {
    private final RunReference run;
    private final Map<Long, Long> numbersByScheduledEventId = new HashMap<>();
    private final Set<Long> cancelRequestedEventIds = new HashSet<>();
    private long lastEventId;

    RunActivities(RunReference run) {
      this.run = run;
    }

    synchronized ImmutableRangeSet<Long> readPending(TaskPosition position) {
      Map<Long, Long> scheduled = new HashMap<>();
      Set<Long> closedEventIds = new HashSet<>();
      long newestEventId = lastEventId;
      for (Iterator<HistoryEvent> events = history.readEventsInReverse(run); events.hasNext(); ) {
        HistoryEvent event = events.next();
        if (event.getEventId() <= lastEventId) {
          break;
        }
        // Temporal reuses the ids of a discarded workflow task's events.
        if (!event.hasWorkflowTaskScheduledEventAttributes()
            && !event.hasWorkflowTaskStartedEventAttributes()) {
          newestEventId = Math.max(newestEventId, event.getEventId());
        }
        closedEventIds.add(OutcomeReader.getClosedActivityEventId(event));
        cancelRequestedEventIds.add(
            event.getActivityTaskCancelRequestedEventAttributes().getScheduledEventId());
        TaskPosition.fromHeader(
                event.getActivityTaskScheduledEventAttributes().getHeader().getFieldsMap())
            .ifPresent(header -> scheduled.put(event.getEventId(), header.getActivityNumber()));
      }
      numbersByScheduledEventId.putAll(scheduled);
      numbersByScheduledEventId.keySet().removeAll(closedEventIds);
      cancelRequestedEventIds.retainAll(numbersByScheduledEventId.keySet());
      lastEventId = newestEventId;
      RangeSet<Long> pending = TreeRangeSet.create();
      numbersByScheduledEventId.forEach(
          (eventId, number) -> {
            // Abandoning an activity sends no cancellation request, whereas TRY_CANCEL does.
            if (position.concurrentActivities().contains(number)
                || (position.abandonedRange().contains(number)
                    && !cancelRequestedEventIds.contains(eventId))) {
              pending.add(Range.closedOpen(number, number + 1));
            }
          });
      return ImmutableRangeSet.copyOf(pending);
    }
  }
}
