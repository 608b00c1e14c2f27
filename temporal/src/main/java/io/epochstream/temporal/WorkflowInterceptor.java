package io.epochstream.temporal;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.temporal.activity.ActivityCancellationType;
import io.temporal.activity.ActivityOptions;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.failure.CanceledFailure;
import io.temporal.internal.sync.DestroyWorkflowThreadError;
import io.temporal.internal.sync.ReadOnlyException;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.unsafe.WorkflowUnsafe;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the writes of one workflow instance and numbers its activities. It adds no commands, so
 * it does not affect determinism. The SDK runs one thread of an instance at a time.
 */
final class WorkflowInterceptor extends WorkflowInboundCallsInterceptorBase {
  private final OutputRegistry outputs;
  private final Function<Object, byte[]> serializer;
  private final long instanceNumber;

  /** Replay rebuilds this set. */
  private final RangeSet<Long> pendingActivities = TreeRangeSet.create();

  private @Nullable WorkflowTaskOutput taskOutput;
  private long lastActivityTask;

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
    // Displaces the output of a failed execution, even if this instance writes nothing.
    registerTaskOutput();
    EpochStream.setWorkflowWriter(this::writeRecord);
    super.init(new OutboundInterceptor(outboundCalls));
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

  /** Does nothing in replay. Call it before changing {@link #pendingActivities}. */
  private void updateTaskOutput(Consumer<WorkflowTaskOutput> update) {
    if (WorkflowUnsafe.isReplaying()) {
      return;
    }
    if (taskOutput == null || taskOutput.isSealed()) {
      taskOutput = registerTaskOutput();
    }
    update.accept(taskOutput);
  }

  private WorkflowTaskOutput registerTaskOutput() {
    WorkflowTaskOutput output = new WorkflowTaskOutput(instanceNumber, pendingActivities);
    outputs.setTaskOutput(Workflow.getInfo().getRunId(), output);
    return output;
  }

  /** Returns the same increasing numbers in every replay. */
  private long allocateActivityTask() {
    lastActivityTask =
        TaskPosition.getNextActivityTask(Workflow.getInfo().getHistoryLength(), lastActivityTask);
    return lastActivityTask;
  }

  private final class OutboundInterceptor extends WorkflowOutboundCallsInterceptorBase {
    OutboundInterceptor(WorkflowOutboundCallsInterceptor next) {
      super(next);
    }

    @Override
    public <R> ActivityOutput<R> executeActivity(ActivityInput<R> input) {
      TaskPosition position =
          new TaskPosition(allocateActivityTask(), ImmutableRangeSet.copyOf(pendingActivities));
      input.getHeader().getValues().put(TaskPosition.HEADER_NAME, position.toPayload());
      ActivityOutput<R> output = super.executeActivity(input);
      Range<Long> task = Range.closedOpen(position.task(), position.task() + 1);
      updateTaskOutput(schedulingTask -> schedulingTask.addScheduledActivity(task));
      pendingActivities.add(task);
      output
          .getResult()
          .handle(
              (result, failure) -> {
                updateTaskOutput(
                    receivingTask -> {
                      if (failure == null) {
                        receivingTask.addPredecessor(task);
                      }
                    });
                if (!isAbandoned(input.getOptions(), failure)) {
                  pendingActivities.remove(task);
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
