package io.epochstream.shard;

import io.epochstream.runtime.EventLoop;

/**
 * A replica's estimate of shard time: the time of the latest entry plus the monotonic time since.
 *
 * <p>That estimate misses the time for which the node was down, so it catches up with the wall
 * clock, but only as far as a second source agrees. One stepped clock therefore expires nothing.
 */
final class ShardClock {
  private final EventLoop loop;

  /** The wall clock minus the monotonic clock, when the node started. */
  private final long startOffsetMs;

  /** Shard time minus the monotonic clock. It only rises. */
  private long offsetMs;

  /** {@code startOffsetMs} is {@link #readWallOffsetMs} at the start of the node. */
  ShardClock(EventLoop loop, long startOffsetMs) {
    this.loop = loop;
    offsetMs = -getMonotonicMs();
    this.startOffsetMs = startOffsetMs;
  }

  /** Returns the wall clock minus the monotonic clock. */
  static long readWallOffsetMs(EventLoop loop) {
    return loop.currentTimeMillis() - Math.floorDiv(loop.nanoTime(), 1_000_000);
  }

  long getTimeMs() {
    return getMonotonicMs() + offsetMs;
  }

  void advanceTo(long timeMs) {
    offsetMs = Math.max(offsetMs, timeMs - getMonotonicMs());
  }

  /**
   * Catches up with the wall clock, up to {@code majorityWallClockMs} and ignoring forward steps
   * since the node started.
   */
  void catchUpAfterDowntime(long majorityWallClockMs) {
    catchUpWith(Math.min(majorityWallClockMs, getMonotonicMs() + startOffsetMs));
  }

  /** Catches up with the earlier of the wall clock and {@code otherTimeMs}. */
  void catchUpWith(long otherTimeMs) {
    advanceTo(Math.min(loop.currentTimeMillis(), otherTimeMs));
  }

  private long getMonotonicMs() {
    return Math.floorDiv(loop.nanoTime(), 1_000_000);
  }
}
