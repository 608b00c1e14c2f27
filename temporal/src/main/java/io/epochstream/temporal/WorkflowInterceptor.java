package io.epochstream.temporal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.LocalActivityInput;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.LocalActivityOutput;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.failure.ActivityFailure;
import io.temporal.failure.CanceledFailure;
import io.temporal.internal.sync.DestroyWorkflowThreadError;
import io.temporal.internal.sync.ReadOnlyException;
import io.temporal.workflow.CancellationScope;
import io.temporal.workflow.ChildWorkflowCancellationType;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInfo;
import io.temporal.workflow.WorkflowLocal;
import io.temporal.workflow.unsafe.WorkflowUnsafe;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the writes of one workflow instance and numbers its activities. It adds no commands, so
 * it does not affect determinism. The SDK runs one thread of an instance at a time.
 */
final class WorkflowInterceptor extends WorkflowInboundCallsInterceptorBase {
  /**
   * Ends the names of the SDK's threads that deliver the failure of an activity or a local
   * activity. With other names, a failure counts as an undecodable result, which is safe: the
   * activity is closed, and a local activity's marker decides its records.
   */
  private static final String FAILURE_CALLBACK_SUFFIX = "activity failure callback";

  private static final WorkflowLocal<WorkflowInterceptor> CURRENT_INSTANCE = new WorkflowLocal<>();

  private final EarlyResumption earlyResumption;
  private final OutputRegistry outputs;
  private final Function<Object, byte[]> serializer;
  private final long instanceNumber;

  /** Activity numbers. Replay rebuilds this set. */
  private final RangeSet<Long> pendingActivities = TreeRangeSet.create();

  /** The subset of {@link #pendingActivities} whose end the SDK will not report. */
  private final RangeSet<Long> abandonedActivities = TreeRangeSet.create();

  private @Nullable WorkflowTaskOutput taskOutput;
  private @Nullable WorkflowTaskOutput earlyOutput;
  private InstanceOutput.@Nullable CancellationAcknowledgment undetectedAcknowledgment;
  private @Nullable WorkflowInfo info;
  private long activityCount;
  private boolean mayResumeEarly;
  private long callbackCount;
  private Callback currentCallback = new Callback(0, /* isActivityFailure= */ false);

  /** A thread on which the SDK completes a promise. Numbers follow the order of creation. */
  private record Callback(long number, boolean isActivityFailure) {}

  WorkflowInterceptor(
      WorkflowInboundCallsInterceptor next,
      EarlyResumption earlyResumption,
      OutputRegistry outputs,
      Function<Object, byte[]> serializer) {
    super(next);
    this.earlyResumption = earlyResumption;
    this.outputs = outputs;
    this.serializer = serializer;
    this.instanceNumber = outputs.allocateInstanceNumber();
  }

  /** Returns the interceptor of the calling workflow, or null before its {@link #init}. */
  static @Nullable WorkflowInterceptor getCurrentInstance() {
    return CURRENT_INSTANCE.get();
  }

  @Override
  public void init(WorkflowOutboundCallsInterceptor outboundCalls) {
    info = Workflow.getInfo();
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

  @Override
  public QueryOutput handleQuery(QueryInput input) {
    return EpochStream.callWithWriter(record -> {}, () -> super.handleQuery(input));
  }

  @Override
  public void validateUpdate(UpdateInput input) {
    EpochStream.callWithWriter(
        record -> {},
        () -> {
          super.validateUpdate(input);
          return input;
        });
  }

  private void writeRecord(Object record) {
    // Replay serializes too, so that an unserializable record throws deterministically.
    byte[] bytes = serializer.apply(record);
    if (!isThreadDestroyed()) {
      updateTaskOutput(output -> output.addRecord(bytes));
    }
  }

  /**
   * Returns whether the SDK is unwinding this thread, which runs its {@code finally} blocks. An
   * eviction can do that before the current task's completion call, and a later instance runs those
   * blocks again.
   */
  private static boolean isThreadDestroyed() {
    try {
      Workflow.await(() -> true); // Does not yield.
      return false;
    } catch (DestroyWorkflowThreadError e) {
      return true;
    } catch (CanceledFailure | ReadOnlyException e) {
      return false;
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
        new InstanceOutput(instanceNumber, earlyOutput, taskOutput, undetectedAcknowledgment));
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
      TaskPosition position =
          TaskPosition.createForActivity(activityNumber, pendingActivities, abandonedActivities);
      ActivityOutput<R> output = super.executeActivity(input);
      // The scheduling task's position excludes this activity, even if the task writes only later.
      updateTaskOutput(
          schedulingTask -> schedulingTask.addScheduledActivity(output.getActivityId(), position));
      activityCount = activityNumber;
      Range<Long> activity = Range.closedOpen(activityNumber, activityNumber + 1);
      pendingActivities.add(activity);
      // The SDK creates the callbacks for a task's events before it runs any of them, so only a
      // callback that is created after the scope's cancellation can deliver that cancellation.
      AtomicLong callbackCountAtCancellation = new AtomicLong(Long.MAX_VALUE);
      CancellationScope.current()
          .getCancellationRequest()
          .thenApply(reason -> callbackCountAtCancellation.getAndSet(callbackCount));
      output
          .getResult()
          .handle(
              (result, failure) -> {
                // The cause covers an inner interceptor that cancels its own scope.
                boolean mayBeCanceled =
                    failure != null
                        && input.getOptions().getCancellationType()
                            != ActivityCancellationType.WAIT_CANCELLATION_COMPLETED
                        && (currentCallback.number() > callbackCountAtCancellation.get()
                            || failure.getCause() instanceof CanceledFailure);
                // An inner interceptor can delay a failure until after an unrelated callback.
                boolean hasResult = isCompleted(failure) && !(failure instanceof ActivityFailure);
                updateTaskOutput(
                    receivingTask -> {
                      if (hasResult && !mayBeCanceled) {
                        receivingTask.addPredecessor(activity);
                      }
                    });
                if (isAbandoned(input.getOptions(), mayBeCanceled)) {
                  abandonedActivities.add(activity);
                } else {
                  pendingActivities.remove(activity);
                }
                return result;
              });
      return output;
    }

    /** An abandoned activity continues and is retried after its promise has failed. */
    private static boolean isAbandoned(ActivityOptions options, boolean mayBeCanceled) {
      return options.getCancellationType() == ActivityCancellationType.ABANDON && mayBeCanceled;
    }

    @Override
    public <R> LocalActivityOutput<R> executeLocalActivity(LocalActivityInput<R> input) {
      LocalActivityRecords records = new LocalActivityRecords();
      LocalActivityOutput<R> output =
          super.executeLocalActivity(registerLocalActivity(input, records));
      output
          .getResult()
          .handle(
              (result, failure) -> {
                // observeLocalActivity cannot find records if an inner interceptor encodes the
                // header.
                if (!records.isObserved() && !(failure instanceof ActivityFailure)) {
                  addLocalRecords(records, failure);
                }
                return result;
              });
      return output;
    }
  }

  /**
   * A promise also fails if its result cannot be decoded, which is still a completion. The
   * application's converters and codecs choose the exception in both cases.
   */
  private boolean isCompleted(@Nullable RuntimeException failure) {
    return failure == null || !currentCallback.isActivityFailure();
  }

  /** Runs at the position of {@link LocalActivityInterceptor}, which supplies {@code next}. */
  <R> LocalActivityOutput<R> observeLocalActivity(
      LocalActivityInput<R> input, WorkflowOutboundCallsInterceptor next) {
    LocalActivityRecords registered = outputs.findLocalActivity(input.getHeader());
    if (registered == null) {
      return next.executeLocalActivity(input);
    }
    // An interceptor can pass one header to several invocations, and each needs its own records.
    boolean isHeaderReused = registered.isObserved();
    registered.markObserved();
    LocalActivityRecords records = isHeaderReused ? new LocalActivityRecords() : registered;
    LocalActivityOutput<R> output =
        next.executeLocalActivity(isHeaderReused ? registerLocalActivity(input, records) : input);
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
    return new LocalActivityInput<>(
        input.getActivityName(),
        input.getActivityId(),
        input.getResultClass(),
        input.getResultType(),
        input.getArgs(),
        input.getOptions(),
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
