package io.epochstream.testkit.engine;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Runs actions in the order of their scheduled times, however late the loop is, on one loop timer.
 * That order is what makes a seed's schedule reproducible on a real clock.
 */
final class TimerQueue {
  /** The shortest interval between wake-ups, which cost more than the actions that they run. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /**
   * These actions cause less input than the next poll reads. A backlog thus forms here, where it is
   * measured and a commit passes it once, and not in the sockets.
   */
  private static final int MAX_ACTIONS_PER_TASK = 48;

  private final EventLoop loop;
  private final EngineListener listener;
  private final TimerWheel wheel;
  private Cancellable timer = () -> {};
  private long timerNanos = AttemptSchedule.NEVER;
  private long runningActionNanos = AttemptSchedule.NEVER;
  private boolean closed;

  TimerQueue(EventLoop loop, EngineListener listener) {
    this.loop = loop;
    this.listener = listener;
    wheel = new TimerWheel(loop.nanoTime());
  }

  void schedule(long timeNanos, Runnable action) {
    if (!closed) {
      wheel.addAction(timeNanos, action);
      if (runningActionNanos == AttemptSchedule.NEVER && timeNanos < timerNanos) {
        setTimer(Math.max(timeNanos, loop.nanoTime() + MIN_INTERVAL_NANOS));
      }
    }
  }

  /** Returns the scheduled time of the running action, or the current time outside an action. */
  long getScheduledNanos() {
    return runningActionNanos == AttemptSchedule.NEVER ? loop.nanoTime() : runningActionNanos;
  }

  void close() {
    closed = true;
    timer.cancel();
  }

  private void setTimer(long wakeNanos) {
    if (wakeNanos < timerNanos && !closed) {
      timer.cancel();
      timerNanos = wakeNanos;
      timer = loop.schedule(Math.max(0, wakeNanos - loop.nanoTime()), this::runDueActions);
    }
  }

  private void runDueActions() {
    timerNanos = AttemptSchedule.NEVER;
    long startNanos = loop.nanoTime();
    long nextNanos = wheel.advanceTo(startNanos);
    for (int i = 0; i < MAX_ACTIONS_PER_TASK && nextNanos <= startNanos && !closed; i++) {
      runningActionNanos = nextNanos;
      listener.onTimerLag(nextNanos, loop.nanoTime() - nextNanos);
      wheel.removeDueAction().run();
      nextNanos = wheel.advanceTo(startNanos);
    }
    runningActionNanos = AttemptSchedule.NEVER;
    setTimer(
        nextNanos <= startNanos ? nextNanos : Math.max(nextNanos, startNanos + MIN_INTERVAL_NANOS));
  }
}
