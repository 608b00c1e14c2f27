package io.epochstream.temporal;

import com.google.common.cache.CacheBuilder;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.concurrent.ConcurrentMap;

/**
 * Remembers the answers to cancellation requests in the events that the SDK has recently received,
 * to check {@link EarlyResumption} against them. Thread-safe.
 */
final class AcknowledgmentIndex {
  private record Key(String runId, String childWorkflowId) {}

  private final ConcurrentMap<Key, Long> lastEventIds =
      CacheBuilder.newBuilder()
          .expireAfterWrite(CompletionInterceptor.WORKFLOW_TASK_RETENTION)
          .<Key, Long>build()
          .asMap();

  void addEvents(WorkflowExecution run, History events) {
    for (HistoryEvent event : events.getEventsList()) {
      WorkflowExecution child =
          event.hasRequestCancelExternalWorkflowExecutionFailedEventAttributes()
              ? event
                  .getRequestCancelExternalWorkflowExecutionFailedEventAttributes()
                  .getWorkflowExecution()
              : event
                  .getExternalWorkflowExecutionCancelRequestedEventAttributes()
                  .getWorkflowExecution();
      if (!child.getWorkflowId().isEmpty()) {
        lastEventIds.merge(
            new Key(run.getRunId(), child.getWorkflowId()), event.getEventId(), Math::max);
      }
    }
  }

  /** Returns whether an event after {@code eventId} answers a request to cancel the child. */
  boolean hasEventAfter(String runId, String childWorkflowId, long eventId) {
    return lastEventIds.getOrDefault(new Key(runId, childWorkflowId), 0L) > eventId;
  }
}
