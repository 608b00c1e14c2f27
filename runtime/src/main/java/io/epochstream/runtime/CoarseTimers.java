package io.epochstream.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Timers that share one timer of the loop per time slot, so that each costs constant time. A task
 * runs up to one slot early. All calls are on the loop.
 */
public final class CoarseTimers {
  private final EventLoop loop;
  private final long slotNanos;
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

  public CoarseTimers(EventLoop loop, long slotNanos) {
    this.slotNanos = slotNanos;
    this.loop = loop;
  }

  public Cancellable scheduleAt(long deadlineNanos, Runnable task) {
    Timer timer = new Timer(task);
    timersBySlot
        .computeIfAbsent(Math.floorDiv(deadlineNanos, slotNanos), this::createSlot)
        .add(timer);
    return timer;
  }

  private List<Timer> createSlot(long slot) {
    loop.schedule(
        Math.max(0, slot * slotNanos - loop.nanoTime()),
        () -> requireNonNull(timersBySlot.remove(slot)).forEach(timer -> timer.task.run()));
    return new ArrayList<>();
  }
}
