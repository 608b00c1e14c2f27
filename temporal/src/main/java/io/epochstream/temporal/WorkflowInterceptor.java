package io.epochstream.temporal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.ActivityInput;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.ActivityOutput;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.LocalActivityInput;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.LocalActivityOutput;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.failure.ActivityFailure;
import io.temporal.failure.CanceledFailure;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.ChildWorkflowCancellationType;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInfo;
import io.temporal.workflow.WorkflowLocal;
import io.temporal.workflow.unsafe.WorkflowUnsafe;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the writes of one workflow instance and numbers its activities. It adds no commands, so
 * it does not affect determinism. The SDK runs one thread of an instance at a time.
 */
final class WorkflowInterceptor extends SilentQueryInterceptor {
  /**
   * Ends the names of the SDK's threads that deliver the failure of an activity or a local
   * activity. With other names, a failure counts as an undecodable result, which is safe: the
   * activity is closed, and a local activity's marker decides its records.
   */
  private static final String FAILURE_CALLBACK_SUFFIX = "activity failure callback";

  private static final WorkflowLocal<WorkflowInterceptor> CURRENT_INSTANCE = new WorkflowLocal<>();

  private final EarlyResumption earlyResumption;
  private final WorkflowInternals internals;
  private final OutputRegistry outputs;
  private final Function<Object, byte[]> serializer;
  private final boolean separateChildStreams;
  private final long instanceNumber;

  /** Activity numbers. Replay rebuilds this set. */
  private final RangeSet<Long> pendingActivities = TreeRangeSet.create();

  /** The activities whose promise the SDK has not completed. */
  private final Map<String, Promise<ActivityOutcome>> outcomesByActivityId = new HashMap<>();

  private @Nullable WorkflowTaskOutput taskOutput;
  private @Nullable WorkflowTaskOutput earlyOutput;
  private InstanceOutput.@Nullable CancellationAcknowledgment undetectedAcknowledgment;
  private @Nullable WorkflowInfo info;
  private @Nullable WorkflowRun run;
  private long activityCount;

  /** The undetached activities of the cancellation type ABANDON that are pending or abandoned. */
  private int abandonableCount;

  private boolean mayResumeEarly;
  private long callbackCount;
  private Callback currentCallback = new Callback(0, /* isActivityFailure= */ false);

  /** A thread on which the SDK completes a promise. Numbers follow the order of creation. */
  private record Callback(long number, boolean isActivityFailure) {}

  private enum ActivityOutcome {
    COMPLETED,
    FAILED,
    /** The activity continues and is retried after its promise has failed. */
    ABANDONED
  }

  WorkflowInterceptor(
      WorkflowInboundCallsInterceptor next,
      EarlyResumption earlyResumption,
      WorkflowInternals internals,
      OutputRegistry outputs,
      Function<Object, byte[]> serializer,
      boolean separateChildStreams) {
    super(next);
    this.earlyResumption = earlyResumption;
    this.internals = internals;
    this.outputs = outputs;
    this.serializer = serializer;
    this.separateChildStreams = separateChildStreams;
    this.instanceNumber = outputs.allocateInstanceNumber();
  }

  /** Returns the interceptor of the calling workflow, or null before its {@link #init}. */
  static @Nullable WorkflowInterceptor getCurrentInstance() {
    return CURRENT_INSTANCE.get();
  }

  @Override
  public void init(WorkflowOutboundCallsInterceptor outboundCalls) {
    info = Workflow.getInfo();
    run =
        outputs.internRun(
            WorkflowRun.fromInfo(info, internals.getStartHeader(), separateChildStreams));
    CURRENT_INSTANCE.set(this);
    // Displaces the output of a failed execution, even if this instance writes nothing.
    registerOutput();
    EpochStream.setWorkflowWriter(this::writeRecord);
    super.init(new OutboundInterceptor(outboundCalls));
  }

  /** An early resumption creates a callback thread before it runs any workflow code. */
  @Override
  public Object newCallbackThread(Runnable runnable, @Nullable String name) {
    if (mayResumeEarly && !isOpen(earlyOutput) && earlyResumption.isInProgress()) {
      earlyOutput = createOutput();
      registerOutput();
    }
    Callback callback =
        new Callback(++callbackCount, name != null && name.endsWith(FAILURE_CALLBACK_SUFFIX));
    return super.newCallbackThread(
        () -> {
          currentCallback = callback;
          runnable.run();
        },
        name);
  }

  private void writeRecord(Object record) {
    // Replay serializes too, so that an unserializable record throws deterministically.
    byte[] bytes = serializer.apply(record);
    if (!internals.isCurrentThreadDestroyed()) {
      updateTaskOutput(output -> output.addRecord(bytes));
    }
  }

  /** Call it before changing {@link #pendingActivities} or {@link #activityCount}. */
  private void updateTaskOutput(Consumer<WorkflowTaskOutput> update) {
    if (isOpen(earlyOutput)) {
      update.accept(requireNonNull(earlyOutput));
    } else if (isOpen(taskOutput)) {
      update.accept(requireNonNull(taskOutput));
    } else if (!WorkflowUnsafe.isReplaying()) {
      taskOutput = createOutput();
      update.accept(taskOutput);
      registerOutput();
    }
  }

  private boolean isOpen(@Nullable WorkflowTaskOutput output) {
    return output != null && output.isOpenAt(getLastStartedEventId());
  }

  private WorkflowTaskOutput createOutput() {
    return new WorkflowTaskOutput(getLastStartedEventId(), activityCount, pendingActivities);
  }

  private long getLastStartedEventId() {
    return requireNonNull(info).getHistoryLength();
  }

  private void registerOutput() {
    outputs.setOutput(
        requireNonNull(info).getRunId(),
        new InstanceOutput(
            instanceNumber,
            requireNonNull(run),
            earlyOutput,
            taskOutput,
            undetectedAcknowledgment));
  }

  private final class OutboundInterceptor extends WorkflowOutboundCallsInterceptorBase {
    OutboundInterceptor(WorkflowOutboundCallsInterceptor next) {
      super(next);
    }

    @Override
    public <R> ChildWorkflowOutput<R> executeChildWorkflow(ChildWorkflowInput<R> input) {
      if (input.getOptions().getCancellationType()
          != ChildWorkflowCancellationType.WAIT_CANCELLATION_REQUESTED) {
        return super.executeChildWorkflow(input);
      }
      mayResumeEarly = true;
      ChildWorkflowOutput<R> output = super.executeChildWorkflow(input);
      // The child of a canceled scope has failed already, without a request.
      if (!output.getResult().isCompleted()) {
        output
            .getResult()
            .handle(
                (result, failure) -> {
                  if (failure instanceof CanceledFailure && !isOpen(earlyOutput)) {
                    undetectedAcknowledgment =
                        new InstanceOutput.CancellationAcknowledgment(
                            getLastStartedEventId(), input.getWorkflowId());
                    registerOutput();
                  }
                  return result;
                });
      }
      return output;
    }

    @Override
    public <R> ActivityOutput<R> executeActivity(ActivityInput<R> input) {
      long activityNumber = activityCount + 1;
      // The SDK never reports an abandoned activity's end, so it would stay pending forever.
      boolean isAbandonable =
          input.getOptions().getCancellationType() == ActivityCancellationType.ABANDON;
      var scheduled =
          new WorkflowTaskOutput.ScheduledActivity(
              TaskPosition.createForActivity(activityNumber, pendingActivities),
              isAbandonable && abandonableCount >= RunScope.MAX_UNDETACHED_ACTIVITIES);
      int countIncrement = isAbandonable && !scheduled.isDetached() ? 1 : 0;
      ActivityOutput<R> output = super.executeActivity(input);
      // The scheduling task's position excludes this activity, even if the task writes only later.
      updateTaskOutput(
          schedulingTask -> schedulingTask.addScheduledActivity(output.getActivityId(), scheduled));
      activityCount = activityNumber;
      Range<Long> activity = Range.closedOpen(activityNumber, activityNumber + 1);
      pendingActivities.add(activity);
      abandonableCount += countIncrement;
      Promise<ActivityOutcome> outcome = outcomesByActivityId.get(output.getActivityId());
      if (outcome == null) {
        // An inner interceptor has awaited the activity, or has not scheduled it.
        outcome = observeOutcome(input, output);
      }
      outcome.thenApply(
          value -> {
            updateTaskOutput(
                receivingTask -> {
                  if (value == ActivityOutcome.COMPLETED) {
                    receivingTask.addPredecessor(activity);
                  }
                });
            if (value != ActivityOutcome.ABANDONED || scheduled.isDetached()) {
              pendingActivities.remove(activity);
              abandonableCount -= countIncrement;
            }
            return value;
          });
      return output;
    }
  }

  /** Runs at the position of {@link SdkBoundaryInterceptor}, which supplies {@code next}. */
  <R> ActivityOutput<R> observeActivity(
      ActivityInput<R> input, WorkflowOutboundCallsInterceptor next) {
    ActivityOutput<R> output = next.executeActivity(input);
    Promise<ActivityOutcome> outcome = observeOutcome(input, output);
    outcomesByActivityId.put(output.getActivityId(), outcome);
    outcome.thenApply(value -> outcomesByActivityId.remove(output.getActivityId(), outcome));
    return output;
  }

  /** The returned promise completes before the handlers that are later added to {@code output}. */
  private Promise<ActivityOutcome> observeOutcome(
      ActivityInput<?> input, ActivityOutput<?> output) {
    ActivityCancellationType cancellationType = input.getOptions().getCancellationType();
    // The SDK creates the callbacks for a task's events before it runs any of them, so only a
    // callback that is created after the scope's cancellation can deliver that cancellation.
    AtomicLong callbackCountAtCancellation = new AtomicLong(Long.MAX_VALUE);
    CancellationScope.current()
        .getCancellationRequest()
        .thenApply(reason -> callbackCountAtCancellation.getAndSet(callbackCount));
    return output
        .getResult()
        .handle(
            (result, failure) -> {
              // The cause covers an inner interceptor that cancels its own scope.
              boolean mayBeCanceled =
                  failure != null
                      && cancellationType != ActivityCancellationType.WAIT_CANCELLATION_COMPLETED
                      && (currentCallback.number() > callbackCountAtCancellation.get()
                          || failure.getCause() instanceof CanceledFailure);
              if (mayBeCanceled) {
                return cancellationType == ActivityCancellationType.ABANDON
                    ? ActivityOutcome.ABANDONED
                    : ActivityOutcome.FAILED;
              }
              return isCompleted(failure) ? ActivityOutcome.COMPLETED : ActivityOutcome.FAILED;
            });
  }

  /**
   * A promise also fails if its result cannot be decoded, which is still a completion. The
   * application's converters and codecs choose the exception in both cases.
   */
  private boolean isCompleted(@Nullable RuntimeException failure) {
    // An inner interceptor can delay an ActivityFailure until after an unrelated callback.
    return failure == null
        || !(currentCallback.isActivityFailure() || failure instanceof ActivityFailure);
  }

  /** Runs at the position of {@link SdkBoundaryInterceptor}, which supplies {@code next}. */
  <R> LocalActivityOutput<R> observeLocalActivity(
      LocalActivityInput<R> input, WorkflowOutboundCallsInterceptor next) {
    LocalActivityRecords records = new LocalActivityRecords();
    LocalActivityOutput<R> output =
        next.executeLocalActivity(registerLocalActivity(input, records));
    // The promise completes in the workflow task that records the marker.
    output
        .getResult()
        .handle(
            (result, failure) -> {
              addLocalRecords(records, failure);
              return result;
            });
    return output;
  }

  private <R> LocalActivityInput<R> registerLocalActivity(
      LocalActivityInput<R> input, LocalActivityRecords records) {
    return LocalActivityInputs.replaceHeader(
        input,
        outputs.registerLocalActivity(requireNonNull(info).getRunId(), input.getHeader(), records));
  }

  private void addLocalRecords(LocalActivityRecords records, @Nullable RuntimeException failure) {
    if (isCompleted(failure)) {
      updateTaskOutput(
          receivingTask ->
              receivingTask.addLocalActivity(records, /* isConfirmed= */ failure == null));
    }
  }
}
