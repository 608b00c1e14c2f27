package io.epochstream.replication;

import io.epochstream.runtime.EventLoop;

/** Measures how long another loop takes to reach its next poll. Owned by the shard loop. */
final class LoopDelayProbe {
  private final EventLoop loop;
  private volatile boolean pending;
  private volatile long delayNanos;
  private long startNanos;

  LoopDelayProbe(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts a probe unless one is pending. The loop must have the clock of {@code nowNanos}. */
  void startProbe(long nowNanos) {
    if (!pending) {
      pending = true;
      startNanos = nowNanos;
      loop.execute(
          () ->
              loop.executeAfterPoll(
                  () -> {
                    delayNanos = loop.nanoTime() - nowNanos;
                    pending = false;
                  }));
    }
  }

  /** Returns the age of the pending probe, the delay of one that has just finished, or 0. */
  long takeDelayNanos(long nowNanos) {
    if (pending) {
      return nowNanos - startNanos;
    }
    long result = delayNanos;
    delayNanos = 0;
    return result;
  }
}
