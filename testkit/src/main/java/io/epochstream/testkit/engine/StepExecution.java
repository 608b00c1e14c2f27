package io.epochstream.testkit.engine;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Epoch;
import io.epochstream.testkit.engine.RunHistory.EventType;
import io.epochstream.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The engine's side of one step: numbers its attempts, and writes their outcomes to the run's
 * history. Actions that become due while the step is blocked are queued, and run in order later.
 */
final class StepExecution {
  private final EngineContext context;
  private final ScheduledStep step;
  private final Runnable onCommitted;
  private @Nullable List<Runnable> blockedActions = new ArrayList<>(1);
  private long task;
  private int attemptNumber;
  private List<Long> concurrentTasks = List.of();
  private int predecessorCount;
  private int unscheduledRetryCount;
  private @Nullable Epoch runningEpoch;

  StepExecution(EngineContext context, ScheduledStep step, Runnable onCommitted) {
    this.context = context;
    this.step = step;
    this.onCommitted = onCommitted;
  }

  boolean isBlocked() {
    return blockedActions != null;
  }

  void unblock() {
    List<Runnable> actions = requireNonNull(blockedActions);
    blockedActions = null;
    Workflow workflow = step.workflow;
    if (workflow.run.getRunNumber() < step.runNumber) {
      workflow.run = workflow.run.continueAsNew();
      context.counters.increment(EngineCounter.RUNS_CONTINUED);
    }
    if (drawFault(context.options.faults().replayRate())) {
      context.extraWrites.replayRun(workflow);
    }
    scheduleTask();
    actions.forEach(Runnable::run);
  }

  void startAttempt(ScheduledAttempt attempt) {
    runInOrder(() -> dispatchAttempt(attempt, attempt.worker));
  }

  void completeAttempt(ScheduledAttempt attempt) {
    runInOrder(() -> awaitPrepare(attempt));
  }

  void failAttempt(ScheduledAttempt attempt) {
    runInOrder(() -> reportFailure(attempt));
  }

  void timeOutAttempt() {
    runInOrder(() -> endAttempt(EventType.ATTEMPT_TIMED_OUT, EngineCounter.ATTEMPTS_TIMED_OUT));
  }

  void resumeZombie(ScheduledAttempt attempt) {
    runInOrder(
        () -> {
          context.counters.increment(EngineCounter.ZOMBIES_RESUMED);
          attempt.resume();
          // The engine has already ended the attempt, so it rejects the completion. That reply does
          // not
          // tell a zombie from a resent success, so the worker sends no outcome.
          requireNonNull(attempt.execution).sendDueWrites();
        });
  }

  /** Leaves the attempt running in the history, until the run's termination event ends it. */
  void abandonTask() {
    runInOrder(
        () -> {
          clearRunningEpoch();
          step.workflow.steps.finishExecutedStep(step);
        });
  }

  void cancelTask() {
    runInOrder(
        () -> {
          if (runningEpoch != null) {
            endAttempt(EventType.ATTEMPT_TIMED_OUT, EngineCounter.ATTEMPTS_TIMED_OUT);
          }
          step.workflow.run.cancelTask(task);
          step.workflow.steps.finishExecutedStep(step);
        });
  }

  private void runInOrder(Runnable action) {
    if (blockedActions != null) {
      blockedActions.add(action);
    } else {
      action.run();
    }
  }

  private boolean drawFault(double rate) {
    return !step.isScripted() && context.drawBoolean(rate);
  }

  private void scheduleTask() {
    concurrentTasks = step.workflow.run.getPendingTasks();
    task = step.workflow.run.scheduleTask();
    attemptNumber = 0;
    predecessorCount = step.workflow.steps.completedAttemptCount;
    if (!concurrentTasks.isEmpty()) {
      context.counters.increment(EngineCounter.PARALLEL_TASKS);
    }
  }

  private void dispatchAttempt(ScheduledAttempt attempt, WorkerPool.Worker worker) {
    Workflow workflow = step.workflow;
    if (attemptNumber > 0 && drawFault(context.options.faults().rescheduleRate())) {
      workflow.run.cancelTask(task);
      scheduleTask();
      context.counters.increment(EngineCounter.TASKS_RESCHEDULED);
    }
    Epoch epoch = new Epoch(workflow.run.getRunNumber(), task, ++attemptNumber);
    runningEpoch = epoch;
    workflow.run.addAttemptEvent(EventType.ATTEMPT_STARTED, epoch);
    context.counters.increment(EngineCounter.ATTEMPTS_STARTED);
    if (step.kind == ScheduledStep.Kind.REGULAR) {
      workflow.addAttempt(epoch, attempt.schedule);
    }
    HistoryEvent.AttemptStarted start =
        new HistoryEvent.AttemptStarted(
            context.createWriterId(),
            workflow.getStream(),
            workflow.getProducer(),
            epoch,
            concurrentTasks,
            predecessorCount,
            false);

    attempt.execution = new AttemptExecution(context, step, attempt, start, worker);
    attempt.execution.sendDueWrites();
    if (drawFault(context.options.faults().secondWriterRate())) {
      context.extraWrites.writeAsSecondWriter(start, attempt.script.profile().records());
    }
  }

  private void awaitPrepare(ScheduledAttempt attempt) {
    AttemptExecution execution = requireNonNull(attempt.execution);
    execution.awaitPrepare(
        prepared -> {
          if (context.readBackStarted) {
            // The engine has not drained. A completion now would have no time to become visible.
            return;
          }
          if (prepared) {
            acceptCompletion(attempt, execution);
          } else {
            retryRefusedAttempt(attempt);
          }
        });
  }

  private void acceptCompletion(ScheduledAttempt attempt, AttemptExecution execution) {
    Epoch epoch = requireNonNull(runningEpoch);
    int recordCount = attempt.schedule.getRecordCount();
    step.workflow.run.completeAttempt(
        epoch, execution.getWriterId(), recordCount, attempt.script.profile().records());
    // The schedule expires after the acknowledgement of the commit.
    runningEpoch = null;
    step.workflow.steps.completedAttemptCount++;
    context.history.add(
        new HistoryEvent.AttemptCompleted(
            execution.getWriterId(),
            recordCount,
            step.kind == ScheduledStep.Kind.CLOSE,
            attempt.schedule.isOutcomeLost()));
    context.counters.increment(EngineCounter.ATTEMPTS_COMPLETED);
    context.counters.add(EngineCounter.RECORDS_COMPLETED, recordCount);
    if (attempt.schedule.isOutcomeLost()) {
      context.counters.increment(EngineCounter.OUTCOMES_LOST);
    } else {
      execution.sendCommit(onCommitted);
    }
    step.workflow.steps.finishExecutedStep(step);
  }

  /**
   * Retries under a new epoch. The retry keeps the scheduled times, so all its writes are already
   * due.
   */
  private void retryRefusedAttempt(ScheduledAttempt attempt) {
    reportFailure(attempt);
    context.counters.increment(EngineCounter.UNSCHEDULED_RETRIES);
    long backoffNanos =
        Math.min(
            context.options.getBackoffNanos(++unscheduledRetryCount),
            context.options.getTaskTimeoutNanos());
    context.timers.schedule(
        context.loop.nanoTime() + backoffNanos,
        () -> {
          dispatchAttempt(attempt, context.workers.pickWorker(context.executionRandom));
          awaitPrepare(attempt);
        });
  }

  private void reportFailure(ScheduledAttempt attempt) {
    endAttempt(EventType.ATTEMPT_FAILED, EngineCounter.ATTEMPTS_FAILED);
    requireNonNull(attempt.execution).sendAbort();
  }

  private void endAttempt(EventType type, EngineCounter counter) {
    step.workflow.run.addAttemptEvent(type, requireNonNull(runningEpoch));
    context.counters.increment(counter);
    clearRunningEpoch();
  }

  private void clearRunningEpoch() {
    if (runningEpoch != null && step.kind == ScheduledStep.Kind.REGULAR) {
      context.expireScheduleLater(step.workflow, runningEpoch);
    }
    runningEpoch = null;
  }
}
