package io.epochstream.testkit.engine;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs actions in the order of their scheduled times, however late the loop is, on one loop timer.
 * That order is what makes a seed's schedule reproducible on a real clock.
 */
final class TimerQueue {
  /** The shortest sleep. It bounds the loop's wake-ups when actions are microseconds apart. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  private record Entry(long timeNanos, long order, Runnable action) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(order, other.order);
    }
  }

  private final EventLoop loop;
  private final LongConsumer lagListener;
  private final PriorityQueue<Entry> entries = new PriorityQueue<>();
  private long nextOrder;
  private Cancellable timer = () -> {};
  private long timerNanos = AttemptSchedule.NEVER;
  private @Nullable Entry runningEntry;
  private boolean closed;

  TimerQueue(EventLoop loop, LongConsumer lagListener) {
    this.loop = loop;
    this.lagListener = lagListener;
  }

  void schedule(long timeNanos, Runnable action) {
    if (!closed) {
      entries.add(new Entry(timeNanos, nextOrder++, action));
      if (runningEntry == null && timeNanos < timerNanos) {
        setTimer(timeNanos);
      }
    }
  }

  /** Returns the scheduled time of the running action, or the current time outside an action. */
  long getScheduledNanos() {
    return runningEntry == null ? loop.nanoTime() : runningEntry.timeNanos();
  }

  void close() {
    closed = true;
    entries.clear();
    timer.cancel();
  }

  private void setTimer(long timeNanos) {
    long nowNanos = loop.nanoTime();
    long wakeNanos = Math.max(timeNanos, nowNanos + MIN_DELAY_NANOS);
    if (wakeNanos < timerNanos) {
      timer.cancel();
      timerNanos = wakeNanos;
      timer = loop.schedule(wakeNanos - nowNanos, this::runDueActions);
    }
  }

  private void runDueActions() {
    timerNanos = AttemptSchedule.NEVER;
    long deadlineNanos = loop.nanoTime();
    while (!entries.isEmpty() && entries.element().timeNanos() <= deadlineNanos) {
      Entry entry = entries.remove();
      runningEntry = entry;
      lagListener.accept(loop.nanoTime() - entry.timeNanos());
      entry.action().run();
    }
    runningEntry = null;
    if (!entries.isEmpty()) {
      setTimer(entries.element().timeNanos());
    }
  }
}
