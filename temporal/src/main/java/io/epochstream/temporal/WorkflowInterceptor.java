package io.epochstream.temporal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.temporal.WorkflowTaskOutput.EarlyOutput;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.failure.CanceledFailure;
import io.temporal.failure.TemporalFailure;
import io.temporal.internal.sync.DestroyWorkflowThreadError;
import io.temporal.internal.sync.ReadOnlyException;
import io.temporal.workflow.ChildWorkflowCancellationType;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInfo;
import io.temporal.workflow.unsafe.WorkflowUnsafe;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the writes of one workflow instance and numbers its activities. It adds no commands, so
 * it does not affect determinism. The SDK runs one thread of an instance at a time.
 */
final class WorkflowInterceptor extends WorkflowInboundCallsInterceptorBase {
  /** The only SDK class that runs workflow code before a task's started event. */
  private static final String EARLY_RESUMPTION_CLASS =
      "io.temporal.internal.statemachines.CancelExternalStateMachine";

  private final OutputRegistry outputs;
  private final Function<Object, byte[]> serializer;
  private final long instanceNumber;

  /** Activity numbers. Replay rebuilds this set. */
  private final RangeSet<Long> pendingActivities = TreeRangeSet.create();

  private @Nullable WorkflowTaskOutput taskOutput;
  private @Nullable EarlyOutput earlyOutput;
  private @Nullable WorkflowInfo info;
  private long activityCount;
  private boolean mayResumeEarly;

  WorkflowInterceptor(
      WorkflowInboundCallsInterceptor next,
      OutputRegistry outputs,
      Function<Object, byte[]> serializer) {
    super(next);
    this.outputs = outputs;
    this.serializer = serializer;
    this.instanceNumber = outputs.allocateInstanceNumber();
  }

  @Override
  public void init(WorkflowOutboundCallsInterceptor outboundCalls) {
    info = Workflow.getInfo();
    // Displaces the output of a failed execution, even if this instance writes nothing.
    registerTaskOutput();
    EpochStream.setWorkflowWriter(this::writeRecord);
    super.init(new OutboundInterceptor(outboundCalls));
  }

  /**
   * Detects that the SDK resumes the workflow before a task's started event, as it does when a
   * child's cancellation is acknowledged under {@code WAIT_CANCELLATION_REQUESTED}. If a sticky
   * task times out after that, the SDK reports replay although the code runs for the first time.
   * Only the call stack shows such a resumption, which creates a callback thread before it runs any
   * code.
   */
  @Override
  public Object newCallbackThread(Runnable runnable, @Nullable String name) {
    if (mayResumeEarly
        && !isResumedEarly()
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(
                        frame -> frame.getClassName().equals(EARLY_RESUMPTION_CLASS)))) {
      earlyOutput =
          new EarlyOutput(
              requireNonNull(info).getHistoryLength(),
              new WorkflowTaskOutput(instanceNumber, activityCount, pendingActivities, null));
      registerTaskOutput();
    }
    return super.newCallbackThread(runnable, name);
  }

  private boolean isResumedEarly() {
    return earlyOutput != null
        && earlyOutput.previousStartedEventId() == requireNonNull(info).getHistoryLength();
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
    if (taskOutput != null && !taskOutput.isSealed()) {
      update.accept(taskOutput);
    } else if (!WorkflowUnsafe.isReplaying()) {
      taskOutput = registerTaskOutput();
      update.accept(taskOutput);
    } else if (isResumedEarly()) {
      update.accept(requireNonNull(earlyOutput).output());
    }
  }

  private WorkflowTaskOutput registerTaskOutput() {
    var output =
        new WorkflowTaskOutput(instanceNumber, activityCount, pendingActivities, earlyOutput);
    outputs.setTaskOutput(requireNonNull(info).getRunId(), output);
    return output;
  }

  private final class OutboundInterceptor extends WorkflowOutboundCallsInterceptorBase {
    OutboundInterceptor(WorkflowOutboundCallsInterceptor next) {
      super(next);
    }

    @Override
    public <R> ChildWorkflowOutput<R> executeChildWorkflow(ChildWorkflowInput<R> input) {
      mayResumeEarly |=
          input.getOptions().getCancellationType()
              == ChildWorkflowCancellationType.WAIT_CANCELLATION_REQUESTED;
      return super.executeChildWorkflow(input);
    }

    @Override
    public <R> ActivityOutput<R> executeActivity(ActivityInput<R> input) {
      long activityNumber = activityCount + 1;
      TaskPosition position =
          new TaskPosition(
              TaskPosition.getActivityTask(activityNumber),
              ImmutableRangeSet.copyOf(pendingActivities));
      input.getHeader().getValues().put(TaskPosition.HEADER_NAME, position.toPayload());
      ActivityOutput<R> output = super.executeActivity(input);
      // The scheduling task's position excludes this activity, even if the task writes only later.
      updateTaskOutput(schedulingTask -> {});
      activityCount = activityNumber;
      Range<Long> activity = Range.closedOpen(activityNumber, activityNumber + 1);
      pendingActivities.add(activity);
      output
          .getResult()
          .handle(
              (result, failure) -> {
                updateTaskOutput(
                    receivingTask -> {
                      // A result that cannot be decoded is still a completion.
                      if (!(failure instanceof TemporalFailure)) {
                        receivingTask.addPredecessor(activity);
                      }
                    });
                if (!isAbandoned(input.getOptions(), failure)) {
                  pendingActivities.remove(activity);
                }
                return result;
              });
      return output;
    }

    /** An abandoned activity continues and is retried after its promise has failed. */
    private static boolean isAbandoned(
        ActivityOptions options, @Nullable RuntimeException failure) {
      return options.getCancellationType() == ActivityCancellationType.ABANDON
          && failure != null
          && failure.getCause() instanceof CanceledFailure;
    }

    @Override
    public <R> LocalActivityOutput<R> executeLocalActivity(LocalActivityInput<R> input) {
      LocalActivityRecords records = new LocalActivityRecords();
      input
          .getHeader()
          .getValues()
          .put(TaskPosition.HEADER_NAME, outputs.registerLocalActivity(records));
      LocalActivityOutput<R> output = super.executeLocalActivity(input);
      // The promise completes in the workflow task that records the marker. The marker decides,
      // because the promise also fails if a recorded result cannot be decoded.
      output
          .getResult()
          .handle(
              (result, failure) -> {
                updateTaskOutput(receivingTask -> receivingTask.addLocalActivity(records));
                return result;
              });
      return output;
    }
  }
}
