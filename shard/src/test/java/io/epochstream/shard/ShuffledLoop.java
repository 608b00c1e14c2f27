package io.epochstream.shard;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Cancellable;
import io.epochstream.testsupport.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** An event loop with a fake clock and two executors, interleaved at random on the test thread. */
final class ShuffledLoop extends ManualLoop {
  private final List<Runnable> writes = new ArrayList<>();
  private final List<Runnable> reads = new ArrayList<>();

  final BlockingExecutor writeExecutor = createExecutor(writes::add);
  final BlockingExecutor readExecutor = createExecutor(reads::add);
  boolean writesStalled;
  boolean readsStalled;

  ShuffledLoop(RandomGenerator random, long wallClockMs) {
    super(random, -123_456_789_000L);
    stepWallClock(wallClockMs);
  }

  /** Runs one task or blocking operation. Returns false if there is none. */
  boolean runStep() {
    boolean canWrite = !writesStalled && !writes.isEmpty();
    boolean canRead = !readsStalled && !reads.isEmpty();
    while (canWrite || canRead || !tasks.isEmpty()) {
      int choice = getRandom().nextInt(6);
      if (choice == 0 ? canWrite : choice == 1 ? canRead : !tasks.isEmpty()) {
        switch (choice) {
          case 0 -> writes.remove(0).run();
          case 1 -> reads.remove(getRandom().nextInt(reads.size())).run();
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

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    if (delayNanos == 0) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }
    return super.schedule(delayNanos, task);
  }
}
