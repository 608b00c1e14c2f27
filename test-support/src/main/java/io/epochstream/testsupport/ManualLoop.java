package io.epochstream.testsupport;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An event loop whose tasks and clock a test advances, on its own thread. */
public class ManualLoop implements EventLoop {
  private record Timer(long dueNanos, Runnable task) {}

  protected final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final RandomGenerator random;
  private long nowNanos;
  private long wallClockNanos;
  private long busyNanos;

  public ManualLoop() {
    this(new SplittableRandom(1), 0);
  }

  public ManualLoop(RandomGenerator random, long startNanos) {
    this.random = random;
    nowNanos = startNanos;
  }

  /** Returns an executor whose operations go to {@code operationQueue}, which may be this loop. */
  public BlockingExecutor createExecutor(Executor operationQueue) {
    return new BlockingExecutor() {
      @Override
      public <T> void submit(Callable<T> operation, Consumer<T> callback) {
        operationQueue.execute(
            () -> {
              try {
                T result = operation.call();
                execute(() -> callback.accept(result));
              } catch (Exception e) {
                throw new IllegalStateException("a blocking operation failed", e);
              }
            });
      }
    };
  }

  public boolean hasTasks() {
    return !tasks.isEmpty();
  }

  public void runTasks(int maxCount) {
    for (int i = 0; i < maxCount && hasTasks(); i++) {
      tasks.remove().run();
    }
  }

  /** Runs the queued tasks and those that they queue, but no timer. */
  public void runUntilIdle() {
    runTasks(Integer.MAX_VALUE);
  }

  /** Moves both clocks in one step, and runs what is then due. */
  public void advanceTime(Duration duration) {
    advanceClocks(duration.toNanos());
    for (queueDueTimers(); hasTasks(); queueDueTimers()) {
      runUntilIdle();
    }
  }

  /**
   * Runs all tasks and timers, and moves the clocks to the next timer whenever the loop is idle.
   */
  public void runAllTimers() {
    for (runUntilIdle(); !timers.isEmpty(); runUntilIdle()) {
      advanceClocks(Math.max(0, timers.element().dueNanos() - nowNanos));
      queueDueTimers();
    }
  }

  /** Moves both clocks and runs nothing, as if the current task took that long. */
  public void advanceClocks(long nanos) {
    nowNanos += nanos;
    wallClockNanos += nanos;
  }

  /** Moves both clocks, and counts the share {@code utilization} of that time as busy. */
  public void simulateLoad(long nanos, double utilization) {
    advanceClocks(nanos);
    busyNanos += (long) (nanos * utilization);
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  public void queueDueTimers() {
    while (!timers.isEmpty() && timers.element().dueNanos() <= nowNanos) {
      tasks.add(timers.remove().task());
    }
  }

  public void stepWallClock(long millis) {
    wallClockNanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(nowNanos + delayNanos, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long currentTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(wallClockNanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}
