package io.epochstream.temporal;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.temporal.workflow.WorkflowLocal;
import io.temporal.workflow.unsafe.WorkflowUnsafe;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes to the current workflow's stream, on a worker that has the {@link EpochStreamPlugin}. */
public final class EpochStream {
  private static final ThreadLocal<Consumer<Object>> THREAD_WRITER = new ThreadLocal<>();
  private static final WorkflowLocal<Consumer<Object>> WORKFLOW_WRITER = new WorkflowLocal<>();

  private EpochStream() {}

  /**
   * Writes {@code record} as one JSON value, from workflow code or an activity. It is committed if
   * and only if Temporal records the completion of the calling attempt. In replay, queries and
   * update validators the call writes nothing.
   *
   * @throws IllegalArgumentException if {@code record} is not serializable as JSON
   * @throws IllegalStateException outside a workflow or activity, and after the activity returned
   */
  public static void write(Object record) {
    getCurrentWriter().accept(record);
  }

  /**
   * Returns {@link #write} bound to the caller. An activity's writer is thread-safe, so it can be
   * passed to a model client's callback. A workflow's writer is for its workflow threads only.
   */
  public static Consumer<Object> getWriter() {
    Consumer<Object> writer = getCurrentWriter();
    // A workflow may store its writer and call it from a query or an update validator.
    return WorkflowUnsafe.isWorkflowThread() ? EpochStream::write : writer;
  }

  /**
   * Runs {@code body} in an activity, and withdraws only its records if it throws. Those include
   * the records of nested savepoints and of the writers that {@code body} gets, but not of other
   * threads. A savepoint that is still running when the activity returns is rolled back.
   */
  public static void runInSavepoint(Runnable body) {
    var unused =
        callInSavepoint(
            () -> {
              body.run();
              return body;
            });
  }

  /** Like {@link #runInSavepoint}, and returns the result of {@code body}. */
  public static <T> T callInSavepoint(Supplier<T> body) {
    return getActivityScope("a savepoint").callInSavepoint(body);
  }

  /**
   * Writes the records of an earlier attempt's last checkpoint again, and returns its progress.
   * Call it in an activity, before the first write.
   */
  public static <T> Optional<T> restoreCheckpoint(Class<T> progressType) {
    ActivityRecords.Scope scope = getActivityScope("restoreCheckpoint");
    return scope.getCheckpoints().restoreCheckpoint(scope, progressType);
  }

  /**
   * Sends a heartbeat with {@code progress}, as JSON, and with the attempt's records so far.
   *
   * @throws IllegalStateException without an earlier {@link #restoreCheckpoint}, in a savepoint, or
   *     if the records exceed 1 MiB
   */
  public static void saveCheckpoint(Object progress) {
    ActivityRecords.Scope scope = getActivityScope("saveCheckpoint");
    scope.getCheckpoints().saveCheckpoint(scope, progress);
  }

  static ActivityRecords.@Nullable Scope findActivityScope() {
    return THREAD_WRITER.get() instanceof ActivityRecords.Scope scope ? scope : null;
  }

  private static ActivityRecords.Scope getActivityScope(String operation) {
    ActivityRecords.Scope scope = findActivityScope();
    if (scope == null) {
      throw new IllegalStateException(
          operation
              + " requires an activity thread of a worker with EpochStreamPlugin. In a test, use InMemoryOutput");
    }
    return scope;
  }

  private static Consumer<Object> getCurrentWriter() {
    Consumer<Object> writer = THREAD_WRITER.get();
    if (writer == null && WorkflowUnsafe.isWorkflowThread()) {
      writer = WORKFLOW_WRITER.get();
    }
    if (writer == null) {
      throw new IllegalStateException(
          "EpochStream requires a workflow or activity thread of a worker with EpochStreamPlugin."
              + " On another thread, use the result of getWriter. In a test, use InMemoryOutput");
    }
    return writer;
  }

  static byte[] serializeRecord(ObjectMapper objectMapper, Object record) {
    try {
      return objectMapper.writeValueAsBytes(record);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "record is not serializable as JSON: " + record.getClass(), e);
    }
  }

  static void setWorkflowWriter(Consumer<Object> writer) {
    WORKFLOW_WRITER.set(writer);
  }

  /** Runs {@code body} with the calling thread's writes directed to {@code writer}. */
  static <T> T callWithWriter(Consumer<Object> writer, Supplier<T> body) {
    Consumer<Object> previous = THREAD_WRITER.get();
    THREAD_WRITER.set(writer);
    try {
      return body.get();
    } finally {
      THREAD_WRITER.set(previous);
    }
  }
}
