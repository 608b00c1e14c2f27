package io.epochstream.server.session;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the flushes of one I/O loop's sessions, with one task per batch of input and one timer. Each
 * session has its own deadline, because a common one would block the loop with a burst of writes.
 */
final class FlushScheduler {
  private static final int NOT_REQUESTED = Integer.MAX_VALUE;

  /** A flush may run this much early, to share a timer expiry. */
  private static final long TIMER_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The flush state of one session. */
  abstract static class Target {
    private int requestedDelayMs = NOT_REQUESTED;
    private @Nullable DelayedFlush delayedFlush;

    abstract void flushMessages();
  }

  /** Obsolete once its target has been flushed, or has an earlier deadline. */
  private static final class DelayedFlush {
    final Target target;
    final long deadlineNanos;

    DelayedFlush(Target target, long deadlineNanos) {
      this.target = target;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final EventLoop loop;
  private final ArrayDeque<Target> requestedTargets = new ArrayDeque<>();
  private final PriorityQueue<DelayedFlush> delayedFlushes =
      new PriorityQueue<>((left, right) -> Long.signum(left.deadlineNanos - right.deadlineNanos));
  private final Runnable requestTask = this::processRequests;
  private @Nullable Cancellable timer;
  private long timerDeadlineNanos;

  FlushScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Flushes {@code target} within {@code delayMs} after the loop's current tasks. */
  void scheduleFlush(Target target, int delayMs) {
    if (target.requestedDelayMs == NOT_REQUESTED) {
      if (requestedTargets.isEmpty()) {
        loop.execute(requestTask);
      }
      requestedTargets.add(target);
    }
    target.requestedDelayMs = Math.min(target.requestedDelayMs, delayMs);
  }

  private void processRequests() {
    long nowNanos = loop.nanoTime();
    while (!requestedTargets.isEmpty()) {
      Target target = requestedTargets.remove();
      long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(target.requestedDelayMs);
      target.requestedDelayMs = NOT_REQUESTED;
      if (deadlineNanos == nowNanos) {
        flushTarget(target);
      } else if (target.delayedFlush == null
          || deadlineNanos - target.delayedFlush.deadlineNanos < 0) {
        target.delayedFlush = new DelayedFlush(target, deadlineNanos);
        delayedFlushes.add(target.delayedFlush);
        scheduleTimer(deadlineNanos, nowNanos);
      }
    }
  }

  private void scheduleTimer(long deadlineNanos, long nowNanos) {
    if (timer != null) {
      if (deadlineNanos - timerDeadlineNanos >= 0) {
        return;
      }
      timer.cancel();
    }
    timerDeadlineNanos = deadlineNanos;
    timer = loop.schedule(deadlineNanos - nowNanos, this::onTimer);
  }

  private void onTimer() {
    timer = null;
    long nowNanos = loop.nanoTime();
    while (!delayedFlushes.isEmpty()) {
      DelayedFlush next = delayedFlushes.element();
      if (next.target.delayedFlush == next) {
        if (next.deadlineNanos - nowNanos > TIMER_RESOLUTION_NANOS) {
          scheduleTimer(next.deadlineNanos, nowNanos);
          return;
        }
        flushTarget(next.target);
      }
      delayedFlushes.remove();
    }
  }

  private static void flushTarget(Target target) {
    target.delayedFlush = null;
    target.flushMessages();
  }
}
