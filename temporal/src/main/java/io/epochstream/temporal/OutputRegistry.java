package io.epochstream.temporal;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import io.temporal.api.common.v1.Payload;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Passes buffered output from workflow code to the task's completion call. Thread-safe.
 *
 * <p>Workflow code cannot see its task token, and the latest polled task may already be a retry.
 * But the SDK holds a per-run lock from before it executes a task until after it reports the
 * result. So at a completion call, the output of the run's newest workflow instance belongs to that
 * call.
 */
final class OutputRegistry {
  /** Exceeds the retention of polled tasks, so a task that can still complete has its output. */
  private static final Duration RETENTION =
      CompletionInterceptor.WORKFLOW_TASK_RETENTION.plusMinutes(1);

  private final AtomicLong instanceCount = new AtomicLong();
  private final ConcurrentMap<String, WorkflowTaskOutput> outputsByRunId =
      CacheBuilder.newBuilder()
          .expireAfterWrite(RETENTION)
          .<String, WorkflowTaskOutput>build()
          .asMap();

  /** The workflow instance that awaits a local activity holds the strong reference. */
  private final Map<String, LocalActivityRecords> localActivities =
      new MapMaker().weakValues().makeMap();

  long allocateInstanceNumber() {
    return instanceCount.incrementAndGet();
  }

  /** Ignores an evicted instance, whose threads may still run. */
  void setTaskOutput(String runId, WorkflowTaskOutput output) {
    outputsByRunId.merge(
        runId,
        output,
        (current, added) ->
            added.getInstanceNumber() >= current.getInstanceNumber() ? added : current);
  }

  @Nullable WorkflowTaskOutput removeTaskOutput(String runId) {
    return outputsByRunId.remove(runId);
  }

  /**
   * Returns the header value with which the local activity finds {@code records}. It never enters
   * the history.
   */
  Payload registerLocalActivity(LocalActivityRecords records) {
    String key = UUID.randomUUID().toString();
    localActivities.put(key, records);
    return Payload.newBuilder().setData(ByteString.copyFromUtf8(key)).build();
  }

  /**
   * Returns empty if the workflow instance was evicted, in which case the result is discarded too.
   */
  Optional<LocalActivityRecords> findLocalActivity(Map<String, Payload> header) {
    return Optional.ofNullable(header.get(TaskPosition.HEADER_NAME))
        .map(key -> localActivities.get(key.getData().toStringUtf8()));
  }
}
