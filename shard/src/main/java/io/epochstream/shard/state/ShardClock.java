package io.epochstream.shard.state;

import io.epochstream.runtime.EventLoop;

/**
 * A replica's estimate of shard time: the time of the latest entry plus the monotonic time since.
 *
 * <p>Between any two entries, shard time advances by at most the time that really elapsed, so no
 * deadline passes early. It reads no wall clock, and therefore misses the time that no replica
 * measured.
 */
public final class ShardClock {
  private final EventLoop loop;

  /** Shard time minus the monotonic clock. */
  private long offsetMs;

  private boolean leading;

  ShardClock(EventLoop loop, long timeMs) {
    this.loop = loop;
    setTimeMs(timeMs);
  }

  public long getTimeMs() {
    return getMonotonicMs() + offsetMs;
  }

  /** Sets whether the entries that are applied from now on got their time from this clock. */
  public void setLeading(boolean leading) {
    this.leading = leading;
  }

  /**
   * Adopts the time of another leader's entry, even if it is earlier. A replica that kept a later
   * time would shorten the entry's deadlines once it is elected. An empty entry has the time 0.
   */
  void followEntry(long timeMs) {
    if (!leading && timeMs != 0) {
      setTimeMs(timeMs);
    }
  }

  public void setTimeMs(long timeMs) {
    offsetMs = timeMs - getMonotonicMs();
  }

  private long getMonotonicMs() {
    return Math.floorDiv(loop.nanoTime(), 1_000_000);
  }

  boolean isLeading() {
    return leading;
  }
}
