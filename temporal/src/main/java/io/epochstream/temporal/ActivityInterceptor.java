package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamException;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.temporal.activity.ActivityExecutionContext;
import io.temporal.activity.ActivityInfo;
import io.temporal.api.common.v1.Payload;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptorBase;
import io.temporal.common.interceptors.Header;
import io.temporal.failure.ApplicationFailure;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the output of one activity attempt, and prepares it before the SDK reports completion. */
final class ActivityInterceptor extends ActivityInboundCallsInterceptorBase {
  private static final int ATTEMPTS_PER_MILLISECOND = 1000;

  private final WorkflowStreams streams;
  private final OutputRegistry outputs;
  private final PreparedActivities activities;
  private final Function<Object, byte[]> serializer;
  private @Nullable ActivityExecutionContext context;

  /** The header of a local activity, before other interceptors have changed it. */
  private volatile @Nullable Header localHeader;

  // Guarded by this.
  private @Nullable AttemptWriter writer;
  private @Nullable RuntimeException writeFailure;
  private boolean hasTimedOut;
  private final CompletableFuture<Void> returned = new CompletableFuture<>();

  ActivityInterceptor(
      ActivityInboundCallsInterceptor next,
      WorkflowStreams streams,
      OutputRegistry outputs,
      PreparedActivities activities,
      Function<Object, byte[]> serializer) {
    super(next);
    this.streams = streams;
    this.outputs = outputs;
    this.activities = activities;
    this.serializer = serializer;
  }

  @Override
  public void init(ActivityExecutionContext context) {
    this.context = context;
    LocalHeaderInterceptor.setHeaderListener(header -> localHeader = header);
    super.init(context);
  }

  @Override
  public ActivityOutput execute(ActivityInput input) {
    ActivityInfo info = requireNonNull(context).getInfo();
    Map<String, Payload> header = requireNonNullElse(localHeader, input.getHeader()).getValues();
    if (info.isLocal()) {
      // Displaces the output of a timed-out attempt, even if this attempt throws.
      outputs.addLocalAttempt(getRun(info).runId(), header, info, new RecordBuffer());
      RecordBuffer buffer = new RecordBuffer();
      ActivityOutput output = executeWithSink(input, buffer::addRecord);
      outputs.addLocalAttempt(getRun(info).runId(), header, info, buffer);
      return output;
    }
    try {
      ActivityOutput output =
          executeWithSink(input, record -> getOrOpenWriter(info, header).append(record));
      prepareOutput(info);
      return output;
    } catch (RuntimeException | Error e) {
      abortOutput();
      throw e;
    }
  }

  private ActivityOutput executeWithSink(ActivityInput input, Consumer<byte[]> sink) {
    try {
      return EpochStream.callWithWriter(
          record -> writeRecord(sink, serializer.apply(record)), () -> super.execute(input));
    } finally {
      synchronized (this) {
        returned.complete(null);
      }
    }
  }

  private synchronized void writeRecord(Consumer<byte[]> sink, byte[] record) {
    checkState(!returned.isDone(), "write after the activity method returned");
    // The abort may not have reached the cluster yet.
    if (hasTimedOut) {
      throw createTimeoutException();
    }
    try {
      sink.accept(record);
    } catch (RuntimeException e) {
      writeFailure = e;
      throw e;
    }
  }

  /** Opens at the first write, so an activity without output does not depend on the cluster. */
  private synchronized AttemptWriter getOrOpenWriter(
      ActivityInfo info, Map<String, Payload> header) {
    if (writer == null) {
      checkState(
          info.isInWorkflow(), "the standalone activity %s has no stream", info.getActivityType());
      // An activity reset restarts the attempt counter, so the counter only breaks ties.
      long attemptNumber =
          info.getCurrentAttemptScheduledTimestamp() * ATTEMPTS_PER_MILLISECOND
              + info.getAttempt() % ATTEMPTS_PER_MILLISECOND;

      writer = streams.openActivityAttempt(getRun(info), info, header, attemptNumber);
      streams.scheduleActivityTimeout(getRun(info), info, returned, this::abortAfterTimeout);
    }
    return writer;
  }

  /** Sets {@link #writeFailure}, so that no {@code prepare} can overtake the abort. */
  private synchronized void abortAfterTimeout() {
    if (!returned.isDone()) {
      hasTimedOut = true;
      writeFailure = createTimeoutException();
      streams.abortWithRetries(requireNonNull(writer).getId());
    }
  }

  private static EpochStreamException createTimeoutException() {
    return EpochStreamException.fromRefusal(
        new Response.Refused(ErrorCode.FENCED, "the attempt exceeded its start-to-close timeout"));
  }

  /** Throws if a record was lost, even if the activity caught the exception from its write. */
  private synchronized void prepareOutput(ActivityInfo info) {
    if (writeFailure != null) {
      throw writeFailure;
    }
    if (writer == null) {
      return;
    }
    if (requireNonNull(context).isDoNotCompleteOnReturn()) {
      throw ApplicationFailure.newNonRetryableFailure(
          "an activity that writes to a stream cannot complete asynchronously",
          "EpochStreamAsyncCompletion");
    }
    writer.prepare();
    activities.addActivity(
        ByteString.copyFrom(info.getTaskToken()),
        getRun(info),
        writer.getId(),
        info.getStartToCloseTimeout());
  }

  private synchronized void abortOutput() {
    if (writer != null) {
      streams.abortWithRetries(writer.getId());
    }
  }

  private static RunReference getRun(ActivityInfo info) {
    return new RunReference(
        info.getNamespace(),
        requireNonNull(info.getWorkflowId()),
        requireNonNull(info.getWorkflowRunId()));
  }
}
