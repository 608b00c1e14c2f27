package io.epochstream.bench.backend.epochstream;

import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks up to 50 ms late. Thousands of timeouts then take few entries in the event loop's
 * timer heap, which every lingering append has to traverse. Owned by its event loop.
 */
final class CoarseTimer {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final Map<Long, List<Runnable>> tasksByTick = new HashMap<>();

  CoarseTimer(EventLoop loop) {
    this.loop = loop;
  }

  void scheduleAt(long nanos, Runnable task) {
    tasksByTick.computeIfAbsent(Math.floorDiv(nanos, TICK_NANOS) + 1, this::startTick).add(task);
  }

  private List<Runnable> startTick(long tick) {
    loop.schedule(
        tick * TICK_NANOS - loop.nanoTime(),
        () -> requireNonNull(tasksByTick.remove(tick)).forEach(Runnable::run));
    return new ArrayList<>();
  }
}
