package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.StreamClosedException;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.temporal.activity.ActivityExecutionContext;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.common.v1.Payload;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptorBase;
import io.temporal.common.interceptors.Header;
import io.temporal.failure.ApplicationFailure;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the output of one activity attempt, and prepares it before the SDK reports completion. */
final class ActivityInterceptor extends ActivityInboundCallsInterceptorBase {
  private static final int ATTEMPTS_PER_MILLISECOND = 1000;

  /** An operator can extend an activity's timeout, so the resolver applies it, not the cluster. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofDays(3650);

  private final WorkflowStreams streams;
  private final OutputRegistry outputs;
  private final PreparedActivities activities;
  private final Function<Object, byte[]> serializer;
  private final ObjectMapper objectMapper;
  private @Nullable WritingActivityContext context;

  /** The header of a local activity, before other interceptors have changed it. */
  private volatile @Nullable Header localHeader;

  // Guarded by this.
  private @Nullable AttemptWriter writer;
  private @Nullable RuntimeException writeFailure;
  private final CompletableFuture<Void> returned = new CompletableFuture<>();

  ActivityInterceptor(
      ActivityInboundCallsInterceptor next,
      WorkflowStreams streams,
      OutputRegistry outputs,
      PreparedActivities activities,
      Function<Object, byte[]> serializer,
      ObjectMapper objectMapper) {
    super(next);
    this.streams = streams;
    this.outputs = outputs;
    this.activities = activities;
    this.serializer = serializer;
    this.objectMapper = objectMapper;
  }

  @Override
  public void init(ActivityExecutionContext context) {
    this.context = new WritingActivityContext(context);
    LocalHeaderInterceptor.setHeaderListener(header -> localHeader = header);
    super.init(this.context);
  }

  @Override
  public ActivityOutput execute(ActivityInput input) {
    ActivityInfo info = requireNonNull(context).getInfo();
    Map<String, Payload> header = requireNonNullElse(localHeader, input.getHeader()).getValues();
    if (info.isLocal()) {
      // Displaces the output of a timed-out attempt, even if this attempt throws.
      outputs.addLocalAttempt(getRunId(info), header, info, new RecordBuffer());
      RecordBuffer buffer = new RecordBuffer();
      ActivityOutput output = executeWithSink(input, buffer);
      outputs.addLocalAttempt(getRunId(info), header, info, buffer);
      return output;
    }
    streams.prefetchNamespaceId(info);
    try {
      ActivityOutput output = executeWithSink(input, createClusterSink(info, header));
      prepareOutput(info);
      return output;
    } catch (RuntimeException | Error e) {
      abortOutput();
      throwIfStreamIsClosed();
      throw e;
    }
  }

  private ActivityOutput executeWithSink(ActivityInput input, ActivityRecords.Sink sink) {
    try {
      return new ActivityRecords(
              sink,
              serializer,
              new HeartbeatCheckpoints(objectMapper, input.getHeader().getValues()))
          .callActivity(() -> super.execute(input));
    } finally {
      synchronized (this) {
        returned.complete(null);
      }
    }
  }

  private ActivityRecords.Sink createClusterSink(ActivityInfo info, Map<String, Payload> header) {
    return new ActivityRecords.Sink() {
      @Override
      public void addRecord(byte[] record) {
        runWrite(() -> getOrOpenWriter(info, header).append(record));
      }

      @Override
      public void rollBack(SequenceRanges sequences) {
        runWrite(() -> getOrOpenWriter(info, header).rollBack(sequences));
      }
    };
  }

  private synchronized void runWrite(Runnable write) {
    try {
      write.run();
    } catch (RuntimeException e) {
      writeFailure = e;
      throw e;
    }
  }

  /** Opens at the first write, so an activity without output does not depend on the cluster. */
  private synchronized AttemptWriter getOrOpenWriter(
      ActivityInfo info, Map<String, Payload> header) {
    if (writer == null) {
      requireNonNull(context).markWritten();
      streams.markWritten(info.getActivityType());
      checkState(
          info.isInWorkflow(), "the standalone activity %s has no stream", info.getActivityType());
      writer = streams.openAttempt(createAttemptSpec(info, header).timeout(ATTEMPT_TIMEOUT));
      streams.watchTimeout(writer, info.getStartToCloseTimeout(), returned);
    }
    return writer;
  }

  private AttemptSpec.Builder createAttemptSpec(ActivityInfo info, Map<String, Payload> header) {
    String workflowId = requireNonNull(info.getWorkflowId());
    RunScope scope = RunScope.computeForActivity(workflowId, getRunId(info), header);
    var task = new WorkflowStreams.Task(info.getNamespace(), workflowId, getToken(info), scope);
    // An activity reset restarts the attempt counter, so the counter only breaks ties.
    long attemptNumber =
        info.getCurrentAttemptScheduledTimestamp() * ATTEMPTS_PER_MILLISECOND
            + info.getAttempt() % ATTEMPTS_PER_MILLISECOND;

    TaskPosition position = TaskPosition.fromHeader(header).orElse(null);
    String producer;
    if (position == null) {
      // A worker without the plugin scheduled it. The run's other tasks must not fence it.
      producer = RunScope.getUnnumberedProducer(scope.runId(), info.getActivityId());
      position = new TaskPosition(info.getScheduledTimestamp(), ImmutableRangeSet.of());
    } else {
      producer = scope.getActivityProducer(position);
      if (scope.detached()) {
        position = new TaskPosition(position.task(), ImmutableRangeSet.of());
      }
    }
    return streams
        .createAttemptSpec(task, position, attemptNumber, info.getStartedTimestamp())
        .producer(producer);
  }

  /** Throws if a record was lost, even if the activity caught the exception from its write. */
  private synchronized void prepareOutput(ActivityInfo info) {
    if (writeFailure != null) {
      throw writeFailure;
    }
    // An attempt that was interrupted before its first write would complete with an empty answer.
    // Its type may also be one that never writes, which must not lose its last attempt.
    if (streams.hasWritten(info.getActivityType()) || (info.isInWorkflow() && hasRetry(info))) {
      requireNonNull(context).checkNotInterrupted();
    }
    if (writer == null) {
      return;
    }
    if (requireNonNull(context).isDoNotCompleteOnReturn()) {
      throw ApplicationFailure.newNonRetryableFailure(
          "an activity that writes to a stream cannot complete asynchronously",
          "EpochStreamAsyncCompletion");
    }
    try {
      PreparedAttempt attempt = streams.prepareAttempt(writer);
      activities.addAttempt(getToken(info), attempt, () -> streams.commitIfRecorded(info, attempt));
    } catch (RuntimeException e) {
      writeFailure = e;
      throw e;
    }
  }

  private static boolean hasRetry(ActivityInfo info) {
    int maxAttempts = info.getRetryOptions().getMaximumAttempts();
    return maxAttempts == 0 || info.getAttempt() < maxAttempts;
  }

  private synchronized void abortOutput() {
    if (writer != null) {
      streams.abortAttempt(writer);
    }
  }

  /** Every retry would repeat the activity's work and then be refused. */
  private synchronized void throwIfStreamIsClosed() {
    if (writeFailure instanceof StreamClosedException
        && streams.isPermanentlyClosed(requireNonNull(writer).getId().stream())) {
      throw ApplicationFailure.newNonRetryableFailureWithCause(
          "the activity cannot write, because its stream is closed",
          WorkflowStreams.CLOSED_FAILURE_TYPE,
          writeFailure);
    }
  }

  private static String getRunId(ActivityInfo info) {
    return requireNonNull(info.getWorkflowRunId());
  }

  private static ByteString getToken(ActivityInfo info) {
    return ByteString.copyFrom(info.getTaskToken());
  }
}
