package io.epochstream.server.session;

import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the sessions of one I/O loop write their buffered messages. A write costs far more
 * than the messages in it, so under load append acknowledgements are delayed and coalesced.
 * Everything else, and everything on a quiet loop, is written at the end of the loop iteration.
 */
final class FlushScheduler {
  static final long ACK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** The loop is under load from 2,000 append acknowledgements per second. */
  static final int LOADED_ACKS_PER_WINDOW = 200;

  private static final long LOAD_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long TIMER_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The flush state of one session. */
  static final class Target {
    private final Runnable flushAction;
    private boolean scheduled;
    private @Nullable DelayedFlush delayedFlush;

    Target(Runnable flushAction) {
      this.flushAction = flushAction;
    }
  }

  /** Obsolete once its target has been flushed for another reason. */
  private static final class DelayedFlush {
    final Target target;
    final long deadlineNanos;

    DelayedFlush(Target target, long deadlineNanos) {
      this.target = target;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final EventLoop loop;
  private final ArrayDeque<Target> scheduledTargets = new ArrayDeque<>();

  /**
   * In deadline order, served by one timer. A deadline per session spreads the writes, where a
   * common one would block the loop with a burst of them.
   */
  private final ArrayDeque<DelayedFlush> delayedFlushes = new ArrayDeque<>();

  private int ackCount;
  private long windowStartNanos;
  private boolean previousWindowLoaded;

  FlushScheduler(EventLoop loop) {
    this.loop = loop;
    this.windowStartNanos = loop.nanoTime();
  }

  void scheduleFlush(Target target) {
    if (!target.scheduled) {
      target.scheduled = true;
      if (scheduledTargets.isEmpty()) {
        loop.execute(this::flushTargets);
      }
      scheduledTargets.add(target);
    }
  }

  void scheduleAckFlush(Target target) {
    ackCount++;
    if (target.scheduled || target.delayedFlush != null) {
      return;
    }
    long nowNanos = loop.nanoTime();
    if (!sampleLoad(nowNanos)) {
      scheduleFlush(target);
      return;
    }
    if (delayedFlushes.isEmpty()) {
      loop.schedule(ACK_DELAY_NANOS, this::onTimer);
    }
    target.delayedFlush = new DelayedFlush(target, nowNanos + ACK_DELAY_NANOS);
    delayedFlushes.add(target.delayedFlush);
  }

  private boolean sampleLoad(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= LOAD_WINDOW_NANOS) {
      previousWindowLoaded = ackCount * LOAD_WINDOW_NANOS / elapsedNanos >= LOADED_ACKS_PER_WINDOW;
      windowStartNanos = nowNanos;
      ackCount = 0;
    }
    return previousWindowLoaded;
  }

  private void onTimer() {
    long nowNanos = loop.nanoTime();
    while (!delayedFlushes.isEmpty()) {
      DelayedFlush next = delayedFlushes.element();
      if (next.target.delayedFlush == next) {
        long remainingNanos = next.deadlineNanos - nowNanos;
        if (remainingNanos > TIMER_RESOLUTION_NANOS) {
          loop.schedule(remainingNanos, this::onTimer);
          return;
        }
        scheduleFlush(next.target);
      }
      delayedFlushes.remove();
    }
  }

  private void flushTargets() {
    while (!scheduledTargets.isEmpty()) {
      Target target = scheduledTargets.remove();
      target.scheduled = false;
      target.delayedFlush = null;
      target.flushAction.run();
    }
  }
}
