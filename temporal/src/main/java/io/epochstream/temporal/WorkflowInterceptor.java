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
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInfo;
import io.temporal.workflow.unsafe.WorkflowUnsafe;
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
  private int taskActivityCount;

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
    getOrCreateTaskOutput();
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
    if (!WorkflowUnsafe.isReplaying()) {
      getOrCreateTaskOutput().addRecord(bytes);
    }
  }

  /**
   * Call it before changing {@link #pendingActivities}. A workflow task's concurrent tasks are
   * those pending at its start, except the completed ones: it may cancel an activity and then fail,
   * and must not have fenced it.
   */
  private WorkflowTaskOutput getOrCreateTaskOutput() {
    WorkflowInfo info = Workflow.getInfo();
    long startedEventId = info.getHistoryLength();
    // The task after a discarded speculative task can have the same started event id.
    if (taskOutput == null
        || taskOutput.isSealed()
        || taskOutput.getStartedEventId() != startedEventId) {
      taskActivityCount = 0;
      taskOutput = new WorkflowTaskOutput(instanceNumber, createPosition(startedEventId, 0));
      outputs.setTaskOutput(info.getRunId(), taskOutput);
    }
    return taskOutput;
  }

  private TaskPosition createPosition(long startedEventId, int activityIndex) {
    return new TaskPosition(
        TaskPosition.getTaskNumber(startedEventId, activityIndex),
        ImmutableRangeSet.copyOf(pendingActivities));
  }

  private final class OutboundInterceptor extends WorkflowOutboundCallsInterceptorBase {
    OutboundInterceptor(WorkflowOutboundCallsInterceptor next) {
      super(next);
    }

    @Override
    public <R> ActivityOutput<R> executeActivity(ActivityInput<R> input) {
      long startedEventId = getOrCreateTaskOutput().getStartedEventId();
      TaskPosition position = createPosition(startedEventId, ++taskActivityCount);
      input.getHeader().getValues().put(TaskPosition.HEADER_NAME, position.toPayload());
      ActivityOutput<R> output = super.executeActivity(input);
      Range<Long> task = Range.closedOpen(position.task(), position.task() + 1);
      pendingActivities.add(task);
      output
          .getResult()
          .handle(
              (result, failure) -> {
                WorkflowTaskOutput receivingTask = getOrCreateTaskOutput();
                if (failure == null) {
                  receivingTask.addPredecessor(task);
                }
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
      // The promise completes in the workflow task that records the marker.
      output
          .getResult()
          .handle(
              (result, failure) -> {
                if (failure == null) {
                  getOrCreateTaskOutput().addLocalActivity(records);
                }
                return result;
              });
      return output;
    }
  }
}
