package io.epochstream.resolver.temporal.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.temporal.api.common.v1.Header;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * Reads histories in reverse, and caches all pages but the newest. So a query that timed out loses
 * no progress, and the attempts of one run share their reads. Thread-safe.
 */
final class ReverseEventReader {
  private static final int MIN_PAGE_SIZE = 32;
  private static final long MAX_CACHE_BYTES = 64L << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final TemporalNamespace temporal;

  /** With more segments, each would limit a run to a fraction of the maximum weight. */
  private final Cache<BranchKey, RunPages> pagesByBranch =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHE_BYTES)
          .<BranchKey, RunPages>weigher((key, pages) -> Ints.saturatedCast(pages.sizeBytes.get()))
          .expireAfterAccess(Duration.ofHours(1))
          .build();

  /** A failover can replace events, and then changes the version of the newest one. */
  private record BranchKey(Run run, long failoverVersion) {}

  /** {@code events} has descending ids, and {@code nextEventId} is the id that follows them. */
  private record Page(List<HistoryEvent> events, long nextEventId, ByteString nextPageToken) {}

  private record CachedPage(long newestEventId, ByteString events, ByteString nextPageToken) {}

  private static final class RunPages {
    final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
    final NavigableMap<Long, CachedPage> byOldestEventId = new TreeMap<>();
    final AtomicLong sizeBytes = new AtomicLong(ENTRY_OVERHEAD_BYTES);
  }

  ReverseEventReader(TemporalNamespace temporal) {
    this.temporal = temporal;
  }

  /** An event may have only the fields that {@link #trimEvent} keeps. */
  Iterator<HistoryEvent> readEventsInReverse(Run run) {
    Page newest = fetchNextPage(run, new Page(List.of(), Long.MAX_VALUE, ByteString.EMPTY));
    var key =
        new BranchKey(run, newest.events().isEmpty() ? 0 : newest.events().get(0).getVersion());
    Iterator<Page> pages =
        Stream.iterate(
                newest,
                page -> page != null,
                page -> page.nextPageToken().isEmpty() ? null : readNextPage(key, page))
            .iterator();
    return Iterators.concat(Iterators.transform(pages, page -> page.events().iterator()));
  }

  private Page readNextPage(BranchKey key, Page previous) {
    RunPages pages = pagesByBranch.asMap().computeIfAbsent(key, absent -> new RunPages());
    try {
      pages.lock.lockInterruptibly();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while reading the history of " + key.run());
    }
    try {
      var cached = pages.byOldestEventId.floorEntry(previous.nextEventId());
      if (cached != null && cached.getValue().newestEventId() >= previous.nextEventId()) {
        return new Page(
            parseEvents(cached.getValue().events()).stream()
                .filter(event -> event.getEventId() <= previous.nextEventId())
                .toList(),
            cached.getKey() - 1,
            cached.getValue().nextPageToken());
      }
      Page page = fetchNextPage(key.run(), previous);
      if (!page.events().isEmpty()) {
        History.Builder trimmed = History.newBuilder();
        page.events().forEach(event -> trimmed.addEvents(trimEvent(event)));
        ByteString events = trimmed.build().toByteString();
        pages.byOldestEventId.put(
            page.nextEventId() + 1,
            new CachedPage(page.events().get(0).getEventId(), events, page.nextPageToken()));
        pages.sizeBytes.addAndGet(
            events.size() + page.nextPageToken().size() + ENTRY_OVERHEAD_BYTES);
        pagesByBranch.put(key, pages); // Updates the weight.
      }
      return page;
    } finally {
      pages.lock.unlock();
    }
  }

  private Page fetchNextPage(Run run, Page previous) {
    int pageSize =
        Ints.constrainToRange(
            2 * previous.events().size(), MIN_PAGE_SIZE, TemporalNamespace.MAX_PAGE_SIZE);
    var response = temporal.readReversePage(run, pageSize, previous.nextPageToken());
    List<HistoryEvent> events = response.events();
    return new Page(
        events,
        events.isEmpty() ? previous.nextEventId() : events.get(events.size() - 1).getEventId() - 1,
        response.nextPageToken());
  }

  private static List<HistoryEvent> parseEvents(ByteString events) {
    try {
      return History.parseFrom(events).getEventsList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a cached history page is invalid", e);
    }
  }

  /** Keeps the fields that decide an outcome or identify a child, and no application payload. */
  private static HistoryEvent trimEvent(HistoryEvent event) {
    var trimmed =
        HistoryEvent.newBuilder()
            .setEventId(event.getEventId())
            .setEventTypeValue(event.getEventTypeValue());
    long scheduledEventId = OutcomeReader.getClosedActivityEventId(event);
    switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED -> {
        var scheduled = event.getActivityTaskScheduledEventAttributes();
        var copy = trimmed.getActivityTaskScheduledEventAttributesBuilder();
        copy.setActivityId(scheduled.getActivityId());
        copy.setHeader(trimHeader(scheduled.getHeader()));
        trimmed.setEventTime(event.getEventTime());
      }
      case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED -> {
        var initiated = event.getStartChildWorkflowExecutionInitiatedEventAttributes();
        trimmed
            .getStartChildWorkflowExecutionInitiatedEventAttributesBuilder()
            .setParentClosePolicyValue(initiated.getParentClosePolicyValue())
            .setHeader(trimHeader(initiated.getHeader()));
      }
      case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED ->
          trimmed.setStartChildWorkflowExecutionFailedEventAttributes(
              event.getStartChildWorkflowExecutionFailedEventAttributes());
      case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED ->
          trimmed.setChildWorkflowExecutionStartedEventAttributes(
              event.getChildWorkflowExecutionStartedEventAttributes().toBuilder().clearHeader());
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED -> {
        var completed = event.getActivityTaskCompletedEventAttributes().toBuilder();
        completed.getResultBuilder().getPayloadsBuilderList().forEach(Payload.Builder::clearData);
        trimmed.setActivityTaskCompletedEventAttributes(completed);
      }
      case EVENT_TYPE_ACTIVITY_TASK_FAILED ->
          trimmed
              .getActivityTaskFailedEventAttributesBuilder()
              .setScheduledEventId(scheduledEventId);
      case EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT ->
          trimmed
              .getActivityTaskTimedOutEventAttributesBuilder()
              .setScheduledEventId(scheduledEventId);
      case EVENT_TYPE_ACTIVITY_TASK_CANCELED ->
          trimmed
              .getActivityTaskCanceledEventAttributesBuilder()
              .setScheduledEventId(scheduledEventId);
      case EVENT_TYPE_WORKFLOW_TASK_COMPLETED ->
          trimmed
              .getWorkflowTaskCompletedEventAttributesBuilder()
              .setIdentity(event.getWorkflowTaskCompletedEventAttributes().getIdentity());
      default -> {}
    }
    return trimmed.build();
  }

  private static Header trimHeader(Header header) {
    return Header.newBuilder()
        .putAllFields(
            Maps.filterKeys(
                header.getFieldsMap(),
                name -> name.equals(TaskPosition.HEADER_NAME) || name.equals(RunScope.HEADER_NAME)))
        .build();
  }
}
