package io.epochstream.shard.state;

import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.storage.KeyValueStore;

/**
 * Runs {@link KeyValueStore#reclaimSpace} in the background. After each step it pauses for as long
 * as the step took, so that it uses at most half of a thread. Owned by the shard loop.
 */
final class SpaceReclaimer {
  private final EventLoop loop;
  private final KeyValueStore store;
  private final BlockingExecutor executor;
  private boolean running;

  SpaceReclaimer(EventLoop loop, KeyValueStore store, BlockingExecutor executor) {
    this.loop = loop;
    this.store = store;
    this.executor = executor;
  }

  /** Runs steps until the store has no more work. */
  void ensureRunning() {
    if (!running) {
      running = true;
      runStep();
    }
  }

  private void runStep() {
    long startNanos = loop.nanoTime();
    executor.submit(
        store::reclaimSpace,
        hasMoreWork -> {
          running = hasMoreWork;
          if (hasMoreWork) {
            loop.schedule(loop.nanoTime() - startNanos, this::runStep);
          }
        });
  }
}
