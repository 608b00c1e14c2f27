package io.epochstream.replication.load;

import io.epochstream.runtime.EventLoop;

/** Measures how long another loop takes to reach its next poll. Owned by the shard loop. */
public final class LoopDelayProbe {
  private final EventLoop loop;
  private volatile boolean pending;
  private volatile long delayNanos;
  private long startNanos;

  public LoopDelayProbe(EventLoop loop) {
    this.loop = loop;
  }

  /** Starts a probe unless one is pending. The loop must have the clock of {@code nowNanos}. */
  public void startProbe(long nowNanos) {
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
  public long takeDelayNanos(long nowNanos) {
    if (pending) {
      return nowNanos - startNanos;
    }
    long result = delayNanos;
    delayNanos = 0;
    return result;
  }
}
