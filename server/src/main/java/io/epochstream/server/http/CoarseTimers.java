package io.epochstream.server.http;

import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Timers that share one wake-up per 32 ms, for the keep-alives of many connections. A task runs up
 * to that much early. All calls are on the loop.
 */
final class CoarseTimers {
  static final long SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(32);

  private final EventLoop loop;
  private final Map<Long, List<Timer>> timersBySlot = new HashMap<>();

  private static final class Timer implements Cancellable {
    Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = () -> {};
    }
  }

  CoarseTimers(EventLoop loop) {
    this.loop = loop;
  }

  Cancellable scheduleAt(long deadlineNanos, Runnable task) {
    Timer timer = new Timer(task);
    timersBySlot
        .computeIfAbsent(Math.floorDiv(deadlineNanos, SLOT_NANOS), this::createSlot)
        .add(timer);
    return timer;
  }

  private List<Timer> createSlot(long slot) {
    loop.schedule(
        Math.max(0, slot * SLOT_NANOS - loop.nanoTime()),
        () -> requireNonNull(timersBySlot.remove(slot)).forEach(timer -> timer.task.run()));
    return new ArrayList<>();
  }
}
