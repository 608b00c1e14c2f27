package io.epochstream.shard.overload;

import io.epochstream.runtime.EventLoop;

/**
 * Measures how long a task waits on one event loop. It sets timers only while it is asked, so an
 * idle loop pays nothing. Owned by that loop.
 */
public final class LoopDelayProbe {
  private static final long CONGESTED_DELAY_NANOS = 75_000_000;
  private static final long PROBE_INTERVAL_NANOS = 20_000_000;
  private static final long SAMPLE_LIFETIME_NANOS = 500_000_000;

  private final EventLoop loop;
  private long dueNanos;
  private long sampledDelayNanos;
  private boolean probing;

  public LoopDelayProbe(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether the latest probe ran late, or the current one is overdue. */
  public boolean isCongested(long nowNanos) {
    if (!probing) {
      if (nowNanos - dueNanos > sampledDelayNanos + SAMPLE_LIFETIME_NANOS) {
        sampledDelayNanos = 0;
      }
      probing = true;
      dueNanos = nowNanos + PROBE_INTERVAL_NANOS;
      loop.schedule(PROBE_INTERVAL_NANOS, this::recordSample);
    }
    return Math.max(sampledDelayNanos, nowNanos - dueNanos) > CONGESTED_DELAY_NANOS;
  }

  private void recordSample() {
    probing = false;
    sampledDelayNanos = loop.nanoTime() - dueNanos;
  }
}
