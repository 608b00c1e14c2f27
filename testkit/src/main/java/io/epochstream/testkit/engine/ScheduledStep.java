package io.epochstream.testkit.engine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The schedule of one step: its attempts, their faults and the retries. It depends only on the seed
 * and on scheduled times, and passes each due action to its {@link StepExecution}.
 */
final class ScheduledStep {
  /** Only regular steps are reported to the {@link EngineListener}. */
  enum Kind {
    REGULAR,
    PRELOAD,
    CLOSE
  }

  private static final StepProfile CLOSE_PROFILE =
      StepProfile.ofFixed(0, 0, (writer, sequence) -> new byte[0]);
  private static final long WORKER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final Workflow workflow;
  final Kind kind;
  final StepExecution execution;
  int runNumber;
  int startIndex;

  /** The start index of the last step that started before this one finished. */
  int lastOverlappingStartIndex = Integer.MAX_VALUE;

  private final EngineContext context;
  private final StepProfile profile;
  private final List<AttemptScript> scripts;
  private final SplittableRandom random;
  private @Nullable ScheduledAttempt runningAttempt;
  private int attemptCount;
  private boolean finished;

  /**
   * Creates a step whose attempts follow {@code scripts}, and then succeed. With no scripts, they
   * draw their faults from the engine's rates.
   */
  ScheduledStep(
      EngineContext context,
      Workflow workflow,
      Kind kind,
      StepProfile profile,
      List<AttemptScript> scripts,
      Runnable onCommitted) {
    this.context = context;
    this.workflow = workflow;
    this.kind = kind;
    this.profile = profile;
    this.scripts = scripts;
    // The order of preloads follows the store's responses.
    random = (kind == Kind.PRELOAD ? context.executionRandom : context.scheduleRandom).split();
    execution = new StepExecution(context, this, onCommitted);
  }

  static ScheduledStep createClose(EngineContext context, Workflow workflow) {
    boolean outcomeLost =
        context.scheduleRandom.nextDouble() < context.options.faults().lostOutcomeRate();
    AttemptScript script =
        new AttemptScript(
            CLOSE_PROFILE, outcomeLost ? AttemptFault.LOST_OUTCOME : AttemptFault.NONE, 1);
    return new ScheduledStep(
        context,
        workflow,
        Kind.CLOSE,
        CLOSE_PROFILE,
        List.of(script),
        () -> context.extraWrites.maybeWriteAfterClose(workflow));
  }

  void start(long timeNanos, int startIndex) {
    this.startIndex = startIndex;
    runNumber = workflow.scheduledRunNumber;
    context.scheduledSteps.add(this);
    startAttempt(timeNanos);
  }

  private void startAttempt(long timeNanos) {
    if (finished) {
      return;
    }
    if (!context.workers.hasAvailableWorker()) {
      scheduleAttempt(timeNanos + WORKER_POLL_NANOS);
      return;
    }
    AttemptScript script = drawScript();
    attemptCount++;
    AttemptSchedule schedule = new AttemptSchedule(workflow, script, timeNanos, random);
    WorkerPool.Worker worker =
        kind == Kind.PRELOAD
            ? context.workers.pickPreloadWorker()
            : context.workers.pickWorker(random);
    ScheduledAttempt attempt = new ScheduledAttempt(context.timers, this, script, schedule, worker);
    runningAttempt = attempt;
    getListener().onAttemptStarted(schedule);
    execution.startAttempt(attempt);
    attempt.scheduleNextAction();
  }

  private void scheduleAttempt(long timeNanos) {
    context.timers.schedule(timeNanos, () -> startAttempt(timeNanos));
  }

  private AttemptScript drawScript() {
    if (scripts.isEmpty()) {
      AttemptFault fault = context.options.faults().drawFault(random, context.attemptFailureRate);
      // A profile whose streams never close does not terminate them either.
      boolean skipped = fault == AttemptFault.TERMINATION && profile.closeRate() == 0;
      return new AttemptScript(profile, skipped ? AttemptFault.NONE : fault, random.nextDouble());
    }
    return attemptCount < scripts.size()
        ? scripts.get(attemptCount)
        : AttemptScript.ofSuccess(profile);
  }

  boolean isFinished() {
    return finished;
  }

  boolean isScripted() {
    return !scripts.isEmpty();
  }

  /** Returns the worker of the running attempt, or null between attempts. */
  WorkerPool.@Nullable Worker getWorker() {
    return runningAttempt == null ? null : runningAttempt.worker;
  }

  /**
   * Ends the running attempt, which has reached its completion or the point of its {@code fault}.
   */
  void endAttempt(AttemptFault fault, long timeNanos) {
    switch (fault) {
      case NONE, LOST_OUTCOME -> completeAttempt(timeNanos);
      case REPORTED_FAILURE -> failAttempt(timeNanos);
      case TIMEOUT -> silenceAttempt(timeNanos, AttemptSchedule.NEVER);
      case ZOMBIE ->
          silenceAttempt(
              timeNanos,
              timeNanos + context.options.faults().zombiePauseMs().sampleMillisAsNanos(random));
      case TERMINATION -> workflow.steps.terminateWorkflows(timeNanos);
    }
  }

  private void completeAttempt(long timeNanos) {
    ScheduledAttempt attempt = stopAttempt();
    getListener().onCompletionDue(attempt.schedule);
    finishStep(
        timeNanos,
        random.nextDouble() < profile.continueAsNewRate(),
        random.nextDouble() < profile.closeRate());
    execution.completeAttempt(attempt);
  }

  void failAttempt(long timeNanos) {
    ScheduledAttempt attempt = interruptAttempt();
    markWithdrawalDue(attempt, timeNanos);
    execution.failAttempt(attempt);
    scheduleAttempt(timeNanos + context.options.getBackoffNanos(attemptCount));
  }

  /**
   * Stops the running attempt without a message, and retries it one task timeout after {@code
   * timeNanos}. Unless {@code resumeNanos} is {@link AttemptSchedule#NEVER}, it later resumes as a
   * zombie.
   */
  void silenceAttempt(long timeNanos, long resumeNanos) {
    ScheduledAttempt attempt = interruptAttempt();
    long retryNanos = timeNanos + context.options.getTaskTimeoutNanos();
    context.timers.schedule(
        retryNanos,
        () -> {
          if (!finished) {
            markWithdrawalDue(attempt, retryNanos);
            execution.timeOutAttempt();
            startAttempt(retryNanos);
          }
        });
    if (resumeNanos != AttemptSchedule.NEVER) {
      context.timers.schedule(
          Math.max(retryNanos, resumeNanos), () -> execution.resumeZombie(attempt));
    }
  }

  /** Ends the step without a message from its worker, because its workflow is terminated. */
  void abandon(long timeNanos) {
    if (!finished) {
      if (runningAttempt != null) {
        interruptAttempt();
      }
      finishStep(timeNanos, false, false);
      execution.abandonTask();
    }
  }

  /** Ends the step with no retry. Its workflow goes on. */
  void cancel(long timeNanos) {
    workflow.steps.dropNextRunSteps(workflow, timeNanos);
    if (runningAttempt != null) {
      execution.failAttempt(interruptAttempt());
    }
    finishStep(timeNanos, false, false);
    execution.cancelTask();
  }

  private ScheduledAttempt interruptAttempt() {
    ScheduledAttempt attempt = requireNonNull(runningAttempt);
    attempt.schedule.markInterrupted(attempt.getDueRecordCount());
    return stopAttempt();
  }

  private ScheduledAttempt stopAttempt() {
    ScheduledAttempt attempt = requireNonNull(runningAttempt);
    attempt.stop();
    runningAttempt = null;
    getListener().onAttemptEnded(attempt.schedule);
    return attempt;
  }

  private void markWithdrawalDue(ScheduledAttempt attempt, long timeNanos) {
    attempt.schedule.setWithdrawalNanos(timeNanos);
    getListener().onWithdrawalDue(attempt.schedule);
  }

  private void finishStep(long timeNanos, boolean continueAsNew, boolean close) {
    finished = true;
    context.scheduledSteps.remove(this);
    workflow.steps.finishScheduledStep(this, timeNanos, continueAsNew, close);
    notifyFinished(timeNanos);
  }

  void notifyFinished(long timeNanos) {
    getListener().onStepFinished(workflow, profile, timeNanos);
  }

  EngineListener getListener() {
    return kind == Kind.REGULAR ? context.listener : EngineListener.NONE;
  }
}
