package io.epochstream.testkit.engine;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.protocol.AttemptId;
import io.epochstream.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Orders the steps of the workflows that write to one stream, and ends those workflows.
 *
 * <p>The schedule never waits for the store, but execution must: a step cannot complete before its
 * {@code prepare} is acknowledged. A step therefore executes only once every step that the schedule
 * finished before its start has really finished. A slow store delays steps, but never turns
 * sequential steps into parallel ones.
 */
final class StreamSteps {
  private enum State {
    ACCEPTING,
    CLOSE_PENDING,
    CLOSING,
    TERMINATING,
    COMPLETED,
    TERMINATED
  }

  final String stream;
  final Workflow owner = new Workflow(this, AttemptId.DEFAULT_PRODUCER);
  int completedAttemptCount;

  private final EngineContext context;

  /** The steps that have started on schedule and have not finished executing, in start order. */
  private final ArrayList<ScheduledStep> steps = new ArrayList<>(0);

  private @Nullable Map<String, Workflow> children;
  private State state = State.ACCEPTING;
  private int scheduledStepCount;

  /** Counts step starts, so that a start can be compared with the end of another step. */
  private int startCount;

  private long endNanos;

  StreamSteps(EngineContext context, String stream) {
    this.context = context;
    this.stream = stream;
  }

  boolean isAcceptingSteps() {
    return state == State.ACCEPTING;
  }

  boolean hasChildren() {
    return children != null;
  }

  Workflow addChild(String producer) {
    checkArgument(
        findWorkflow(producer) == null, "stream %s already has producer %s", stream, producer);
    if (children == null) {
      children = new LinkedHashMap<>();
    }
    Workflow child = new Workflow(this, producer);
    children.put(producer, child);
    return child;
  }

  @Nullable Workflow findWorkflow(String producer) {
    if (producer.equals(owner.getProducer())) {
      return owner;
    }
    return children == null ? null : children.get(producer);
  }

  Optional<String> getEndReason() {
    boolean ended = state == State.COMPLETED || state == State.TERMINATED;
    return ended ? Optional.of(state.name().toLowerCase(Locale.ROOT)) : Optional.empty();
  }

  boolean isRetentionExpired() {
    return getEndReason().isPresent()
        && context.loop.nanoTime() - endNanos
            >= TimeUnit.MILLISECONDS.toNanos(context.options.retentionMs());
  }

  /** Starts {@code step}, or holds it back until its workflow has continued as new. */
  void submitStep(ScheduledStep step, long timeNanos) {
    scheduledStepCount++;
    context.addUnfinishedSteps(1);
    if (step.workflow.nextRunSteps != null) {
      step.workflow.nextRunSteps.add(step);
    } else {
      startStep(step, timeNanos);
    }
  }

  private void startStep(ScheduledStep step, long timeNanos) {
    step.workflow.scheduledStepCount++;
    steps.add(step);
    step.start(timeNanos, ++startCount);
    unblockSteps();
  }

  /** Applies the scheduled end of {@code step}, and what the workflow does after it. */
  void finishScheduledStep(
      ScheduledStep step, long timeNanos, boolean continueAsNew, boolean close) {
    Workflow workflow = step.workflow;
    step.lastOverlappingStartIndex = startCount;
    scheduledStepCount--;
    workflow.scheduledStepCount--;
    if (continueAsNew && workflow.nextRunSteps == null) {
      workflow.nextRunSteps = new ArrayList<>();
    }
    List<ScheduledStep> nextRunSteps = workflow.nextRunSteps;
    if (nextRunSteps != null && workflow.scheduledStepCount == 0) {
      workflow.nextRunSteps = null;
      workflow.scheduledRunNumber++;
      nextRunSteps.forEach(next -> startStep(next, timeNanos));
    }
    if (close || state == State.CLOSE_PENDING) {
      closeAfterSteps(timeNanos);
    }
  }

  /** Stops accepting steps, and runs the closing step once no other is scheduled. */
  void closeAfterSteps(long timeNanos) {
    stopAcceptingSteps(State.CLOSE_PENDING, timeNanos);
    if (state == State.CLOSE_PENDING && scheduledStepCount == 0) {
      state = State.CLOSING;
      submitStep(ScheduledStep.createClose(context, owner), timeNanos);
    }
  }

  /** Cancels the running steps. Steps whose completion is already due still complete first. */
  void terminateWorkflows(long timeNanos) {
    stopAcceptingSteps(State.TERMINATING, timeNanos);
    state = State.TERMINATING;
    getWorkflows().forEach(workflow -> dropNextRunSteps(workflow, timeNanos));
    List.copyOf(steps).forEach(step -> step.abandon(timeNanos));
  }

  void dropNextRunSteps(Workflow workflow, long timeNanos) {
    List<ScheduledStep> dropped = workflow.nextRunSteps;
    if (dropped != null) {
      workflow.nextRunSteps = null;
      scheduledStepCount -= dropped.size();
      context.addUnfinishedSteps(-dropped.size());
      dropped.forEach(step -> step.notifyFinished(timeNanos));
    }
  }

  /** Drops the regular steps that have finished on schedule, and have not begun to execute. */
  void dropBlockedSteps() {
    if (state == State.TERMINATING) {
      // A workflow terminates during an attempt, so that attempt has to start.
      return;
    }
    int stepCount = steps.size();
    steps.removeIf(
        step ->
            step.kind == ScheduledStep.Kind.REGULAR
                && step.isFinished()
                && step.execution.isBlocked());
    context.addUnfinishedSteps(steps.size() - stepCount);
  }

  private void stopAcceptingSteps(State nextState, long timeNanos) {
    if (state == State.ACCEPTING) {
      state = nextState;
      context.listener.onWorkflowEnding(owner, timeNanos, nextState == State.TERMINATING);
    }
  }

  /** Applies the real end of {@code step}, which never precedes its scheduled end. */
  void finishExecutedStep(ScheduledStep step) {
    steps.remove(step);
    if (steps.isEmpty()) {
      steps.trimToSize();
    }
    unblockSteps();
    if (steps.isEmpty() && state == State.TERMINATING) {
      endWorkflows(
          State.TERMINATED,
          RunHistory.EventType.RUN_TERMINATED,
          EngineCounter.WORKFLOWS_TERMINATED);
      context.history.add(new HistoryEvent.WorkflowTerminated(stream));
    } else if (step.kind == ScheduledStep.Kind.CLOSE) {
      endWorkflows(
          State.COMPLETED, RunHistory.EventType.RUN_COMPLETED, EngineCounter.WORKFLOWS_COMPLETED);
    }
    context.addUnfinishedSteps(-1);
  }

  private void endWorkflows(State endState, RunHistory.EventType event, EngineCounter counter) {
    state = endState;
    endNanos = context.loop.nanoTime();
    getWorkflows().forEach(workflow -> workflow.run.endRun(event));
    context.counters.increment(counter);
    context.endedWorkflows.addWorkflow(stream, context.loop.currentTimeMillis());
  }

  private List<Workflow> getWorkflows() {
    List<Workflow> workflows = new ArrayList<>(List.of(owner));
    if (children != null) {
      workflows.addAll(children.values());
    }
    return workflows;
  }

  private void unblockSteps() {
    // An unblocked step may finish at once and change the list, so each round searches again.
    for (ScheduledStep step = findUnblockedStep(); step != null; step = findUnblockedStep()) {
      step.execution.unblock();
    }
  }

  private @Nullable ScheduledStep findUnblockedStep() {
    int maxStartIndex = Integer.MAX_VALUE;
    for (ScheduledStep step : steps) {
      if (step.execution.isBlocked()) {
        return step.startIndex <= maxStartIndex ? step : null;
      }
      maxStartIndex = Math.min(maxStartIndex, step.lastOverlappingStartIndex);
    }
    return null;
  }
}
