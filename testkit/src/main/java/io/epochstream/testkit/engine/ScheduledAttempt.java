package io.epochstream.testkit.engine;

import org.jspecify.annotations.Nullable;

/** Advances one attempt along its {@link AttemptSchedule}, up to its completion or its fault. */
final class ScheduledAttempt implements TimerWheel.PrefetchingAction {
  final AttemptScript script;
  final AttemptSchedule schedule;
  final WorkerPool.Worker worker;

  /** Null while the step is blocked. An unscheduled retry replaces it. */
  @Nullable AttemptExecution execution;

  private final TimerQueue timers;
  private final ScheduledStep step;

  /** The number of records that are due before the attempt ends. */
  private final int endSequence;

  /** Reading it through {@link #schedule} would cost a cache miss per record. */
  private final long[] recordNanos;

  private int dueRecordCount;
  private boolean prepareDue;
  private boolean resumed;
  private boolean stopped;

  ScheduledAttempt(
      TimerQueue timers,
      ScheduledStep step,
      AttemptScript script,
      AttemptSchedule schedule,
      WorkerPool.Worker worker) {
    this.timers = timers;
    this.step = step;
    this.script = script;
    this.schedule = schedule;
    this.worker = worker;
    recordNanos = schedule.recordNanos;
    int recordCount = schedule.getRecordCount();
    endSequence =
        script.fault().isCompleting()
            ? recordCount
            : Math.min(recordCount, (int) (script.progress() * (recordCount + 1)));
  }

  /** Returns false for a zombie that is paused before its first message. */
  boolean isOpenDue() {
    return endSequence > 0 || resumed || script.fault() != AttemptFault.ZOMBIE;
  }

  int getDueRecordCount() {
    return dueRecordCount;
  }

  boolean isPrepareDue() {
    return prepareDue;
  }

  boolean isResumed() {
    return resumed;
  }

  void stop() {
    stopped = true;
  }

  /** Makes all remaining writes of a stopped attempt due. */
  void resume() {
    resumed = true;
    dueRecordCount = schedule.getRecordCount();
    prepareDue = true;
  }

  void scheduleNextAction() {
    timers.schedule(getNextActionNanos(), this);
  }

  private long getNextActionNanos() {
    return dueRecordCount < recordNanos.length
        ? recordNanos[dueRecordCount]
        : schedule.getCompletionNanos();
  }

  @Override
  public long prefetchState() {
    return getNextActionNanos() + (execution == null ? 0 : execution.prefetchState());
  }

  @Override
  public void run() {
    if (stopped) {
      return;
    }
    boolean ending = dueRecordCount == endSequence;
    if (ending) {
      prepareDue = endSequence == schedule.getRecordCount();
    } else {
      dueRecordCount++;
    }
    if (execution != null) {
      execution.sendDueWrites();
    }
    if (ending) {
      step.endAttempt(script.fault(), getNextActionNanos());
    } else {
      scheduleNextAction();
    }
  }
}
