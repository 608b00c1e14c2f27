package io.epochstream.shard.state;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Loads a node's resident streams one at a time. While the loaded ones take too much memory, the
 * next load waits for their eviction. That wait is limited, because a loaded stream may be pinned
 * by an entry that needs the next one. Owned by the shard loop.
 */
final class ResidentLoadQueue {
  /** Long enough for a commit, a write batch and an eviction. */
  private static final int MAX_WAIT_TICKS = 10;

  private final EventLoop loop;
  private final BlockingExecutor readExecutor;
  private final BooleanSupplier excessMemoryCheck;
  private final ArrayDeque<Load<?>> loads = new ArrayDeque<>();
  private boolean running;
  private int waitedTicks;

  private record Load<T>(
      BooleanSupplier cancellationCheck, Callable<T> read, Consumer<T> callback) {}

  ResidentLoadQueue(
      EventLoop loop, BlockingExecutor readExecutor, BooleanSupplier excessMemoryCheck) {
    this.loop = loop;
    this.readExecutor = readExecutor;
    this.excessMemoryCheck = excessMemoryCheck;
  }

  /** Once {@code cancellationCheck} is true, neither {@code read} nor {@code callback} starts. */
  <T> void addLoad(BooleanSupplier cancellationCheck, Callable<T> read, Consumer<T> callback) {
    loads.add(new Load<>(cancellationCheck, read, callback));
    if (!running) {
      startNextLoad();
    }
  }

  /** Returns whether a load waits for memory. */
  boolean isThrottled() {
    return waitedTicks > 0;
  }

  private void startNextLoad() {
    while (!loads.isEmpty() && loads.element().cancellationCheck().getAsBoolean()) {
      loads.remove();
    }
    running = !loads.isEmpty();
    if (running && waitedTicks < MAX_WAIT_TICKS && excessMemoryCheck.getAsBoolean()) {
      waitedTicks++;
      loop.schedule(TimeUnit.MILLISECONDS.toNanos(ShardContext.TICK_MS), this::startNextLoad);
      return;
    }
    waitedTicks = 0;
    if (running) {
      submitLoad(loads.remove());
    }
  }

  private <T> void submitLoad(Load<T> load) {
    readExecutor.submit(
        load.read(),
        result -> {
          if (!load.cancellationCheck().getAsBoolean()) {
            load.callback().accept(result);
          }
          startNextLoad();
        });
  }
}
