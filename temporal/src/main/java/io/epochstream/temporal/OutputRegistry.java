package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import io.epochstream.resolver.temporal.format.HeaderValues;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.common.v1.Payload;
import io.temporal.common.interceptors.Header;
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
 * result. So at a completion call, the run's newest workflow instance is the one that executed the
 * task.
 */
final class OutputRegistry {
  /** Exceeds the retention of polled tasks, so a task that can still complete has its output. */
  private static final Duration RETENTION =
      CompletionInterceptor.WORKFLOW_TASK_RETENTION.plusMinutes(1);

  static final String LOCAL_HEADER_NAME = "epochstream-local";

  private final AtomicLong instanceCount = new AtomicLong();
  private final ConcurrentMap<String, InstanceOutput> outputsByRunId =
      CacheBuilder.newBuilder().expireAfterWrite(RETENTION).<String, InstanceOutput>build().asMap();

  /** The workflow instance that awaits a local activity holds the strong reference. */
  private final Map<String, LocalActivityRecords> localActivities =
      new MapMaker().weakValues().makeMap();

  /** Workflow instances, their outputs and polled tasks hold the strong references. */
  private final ConcurrentMap<String, WorkflowRun> runsById = new MapMaker().weakValues().makeMap();

  /** Returns the object that all instances of the run share. */
  WorkflowRun internRun(WorkflowRun run) {
    return runsById.computeIfAbsent(run.scope().runId(), runId -> run);
  }

  @Nullable WorkflowRun findRun(String runId) {
    return runsById.get(runId);
  }

  long allocateInstanceNumber() {
    return instanceCount.incrementAndGet();
  }

  /** Ignores an evicted instance, whose threads may still run. */
  void setOutput(String runId, InstanceOutput output) {
    outputsByRunId.merge(
        runId,
        output,
        (current, added) -> added.instanceNumber() >= current.instanceNumber() ? added : current);
  }

  @Nullable InstanceOutput removeOutput(String runId) {
    return outputsByRunId.remove(runId);
  }

  /**
   * Returns a copy of {@code header}, which may be shared or immutable, with the entry by which the
   * local activity finds {@code records}. That entry never enters the history.
   */
  Header registerLocalActivity(
      String runId, @Nullable Header header, LocalActivityRecords records) {
    String key = runId + "/" + UUID.randomUUID();
    localActivities.put(key, records);
    Header copy = header == null ? Header.empty() : new HeaderCopy(header);
    copy.getValues().put(LOCAL_HEADER_NAME, HeaderValues.encodeValue(key));
    return copy;
  }

  private static String decodeLocalKey(Map<String, Payload> header) {
    return Optional.ofNullable(header.get(LOCAL_HEADER_NAME))
        .flatMap(HeaderValues::decodeValue)
        .orElse("");
  }

  /**
   * Discards {@code output} if the workflow instance was evicted, in which case the result is
   * discarded too.
   */
  void addLocalAttempt(
      String runId, Map<String, Payload> header, ActivityInfo attempt, RecordBuffer output) {
    String key = decodeLocalKey(header);
    checkState(
        key.startsWith(runId) || output.isEmpty(),
        "a local activity cannot write because its header %s was replaced;"
            + " exclude that header in each context propagator and interceptor",
        LOCAL_HEADER_NAME);
    Optional.ofNullable(localActivities.get(key))
        .ifPresent(
            records -> records.addAttempt(attempt.getAttempt(), attempt.getActivityId(), output));
  }
}
