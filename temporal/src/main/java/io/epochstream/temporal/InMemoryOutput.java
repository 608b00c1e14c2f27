package io.epochstream.temporal;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.workflow.unsafe.WorkflowUnsafe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * Collects what {@link EpochStream#write} would send, for tests without a cluster. Register it as a
 * worker interceptor of a {@code TestActivityEnvironment} or {@code TestWorkflowEnvironment},
 * instead of the plugin, or pass the code under test to {@link #runAttempt}. Thread-safe.
 *
 * <p>An activity's records are committed when its method returns, and withdrawn when it throws.
 * Those of workflow code are committed at once. Timeouts and failed workflow tasks withdraw
 * nothing, and all workflows share the one list.
 */
public final class InMemoryOutput extends WorkerInterceptorBase {
  private final ObjectMapper objectMapper;
  private final WorkflowInternals internals = new WorkflowInternals();
  private final List<byte[]> committedRecords = new CopyOnWriteArrayList<>();
  private final List<byte[]> withdrawnRecords = new CopyOnWriteArrayList<>();

  public InMemoryOutput() {
    this(new ObjectMapper());
  }

  /** {@code objectMapper} should be the one that the plugin gets in production. */
  public InMemoryOutput(ObjectMapper objectMapper) {
    this.objectMapper = requireNonNull(objectMapper, "objectMapper");
  }

  /** Returns the committed records, parsed from their JSON as {@code type}. */
  public <T> List<T> getRecords(Class<T> type) {
    return parseRecords(committedRecords, type);
  }

  /**
   * Returns the records of the savepoints and attempts that threw, parsed from their JSON as {@code
   * type}.
   */
  public <T> List<T> getWithdrawnRecords(Class<T> type) {
    return parseRecords(withdrawnRecords, type);
  }

  /** Runs {@code body} on the calling thread as one activity attempt. */
  public void runAttempt(Runnable body) {
    var unused =
        callAttempt(
            () -> {
              body.run();
              return body;
            });
  }

  /** Like {@link #runAttempt}, and returns the result of {@code body}. */
  public <T> T callAttempt(Supplier<T> body) {
    RecordBuffer buffer = new RecordBuffer();
    List<byte[]> destination = withdrawnRecords;
    try {
      T result =
          new ActivityRecords(
                  buffer,
                  record -> EpochStream.serializeRecord(objectMapper, record),
                  new HeartbeatCheckpoints(objectMapper, Map.of()))
              .callActivity(body);
      destination = committedRecords;
      return result;
    } finally {
      withdrawnRecords.addAll(buffer.getWithdrawnRecords());
      destination.addAll(buffer.getRecords());
    }
  }

  @Override
  public ActivityInboundCallsInterceptor interceptActivity(ActivityInboundCallsInterceptor next) {
    return new ActivityInboundCallsInterceptorBase(next) {
      @Override
      public ActivityOutput execute(ActivityInput input) {
        return callAttempt(() -> next.execute(input));
      }
    };
  }

  @Override
  public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
    return new SilentQueryInterceptor(next) {
      @Override
      public void init(WorkflowOutboundCallsInterceptor outboundCalls) {
        EpochStream.setWorkflowWriter(InMemoryOutput.this::addWorkflowRecord);
        super.init(outboundCalls);
      }
    };
  }

  private void addWorkflowRecord(Object record) {
    byte[] json = EpochStream.serializeRecord(objectMapper, record);
    if (!WorkflowUnsafe.isReplaying() && !internals.isCurrentThreadDestroyed()) {
      committedRecords.add(json);
    }
  }

  private <T> List<T> parseRecords(List<byte[]> records, Class<T> type) {
    List<T> values = new ArrayList<>();
    for (byte[] record : records) {
      try {
        values.add(objectMapper.readValue(record, type));
      } catch (IOException e) {
        throw new UncheckedIOException("record " + values.size() + " is no " + type.getName(), e);
      }
    }
    return values;
  }
}
