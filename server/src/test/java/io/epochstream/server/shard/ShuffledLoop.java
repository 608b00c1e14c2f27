package io.epochstream.server.shard;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An event loop with a fake clock and two executors, interleaved at random on the test thread. */
final class ShuffledLoop implements EventLoop {
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> writes = new ArrayList<>();
  private final List<Runnable> reads = new ArrayList<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private long nowNanos = -123_456_789_000L;

  final BlockingExecutor writeExecutor = createExecutor(writes);
  final BlockingExecutor readExecutor = createExecutor(reads);
  long wallClockMs;
  boolean writesStalled;
  boolean readsStalled;

  private record Timer(long dueNanos, Runnable task) {}

  ShuffledLoop(RandomGenerator random, long wallClockMs) {
    this.random = random;
    this.wallClockMs = wallClockMs;
  }

  /** Runs one task or blocking operation. Returns false if there is none. */
  boolean runStep() {
    boolean canWrite = !writesStalled && !writes.isEmpty();
    boolean canRead = !readsStalled && !reads.isEmpty();
    while (canWrite || canRead || !tasks.isEmpty()) {
      int choice = random.nextInt(6);
      if (choice == 0 ? canWrite : choice == 1 ? canRead : !tasks.isEmpty()) {
        switch (choice) {
          case 0 -> writes.remove(0).run();
          case 1 -> reads.remove(random.nextInt(reads.size())).run();
          default -> tasks.remove().run();
        }
        return true;
      }
    }
    return false;
  }

  /** Runs the oldest read, and returns its callback instead of queueing it. */
  Runnable runReadAndHoldCallback() {
    reads.remove(0).run();
    return tasks.removeLast();
  }

  /** Moves both clocks at once, so a periodic timer fires only once. */
  void advanceTime(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    wallClockMs += millis;
    while (!timers.isEmpty() && timers.element().dueNanos() <= nowNanos) {
      tasks.add(timers.remove().task());
    }
  }

  private BlockingExecutor createExecutor(List<Runnable> queue) {
    return new BlockingExecutor() {
      @Override
      public <T> void submit(Callable<T> operation, Consumer<T> callback) {
        queue.add(
            () -> {
              T result = assertDoesNotThrow(operation::call);
              tasks.add(() -> callback.accept(result));
            });
      }
    };
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    if (delayNanos == 0) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }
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
    return wallClockMs;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}
