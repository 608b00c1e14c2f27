package io.epochstream.storage.wal;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A loop and an executor that share one FIFO queue, which the test steps through. */
final class ManualLoop implements EventLoop, BlockingExecutor {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(1);

  private final TreeMap<Long, Runnable> timers = new TreeMap<>();
  private long nowNanos;

  void advanceTime(long nanos) {
    nowNanos += nanos;
    while (!timers.isEmpty() && timers.firstKey() <= nowNanos) {
      tasks.add(timers.pollFirstEntry().getValue());
    }
    runUntilIdle();
  }

  void runTasks(int maxCount) {
    for (int i = 0; i < maxCount && !tasks.isEmpty(); i++) {
      tasks.remove().run();
    }
  }

  void runUntilIdle() {
    runTasks(Integer.MAX_VALUE);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public <T> void submit(Callable<T> operation, Consumer<T> callback) {
    execute(
        () -> {
          try {
            T result = operation.call();
            execute(() -> callback.accept(result));
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        });
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    long deadlineNanos = nowNanos + delayNanos;
    timers.put(deadlineNanos, task);
    return () -> timers.remove(deadlineNanos);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long currentTimeMillis() {
    return 0;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}
