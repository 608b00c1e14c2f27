package io.epochstream.server.node;

import com.google.common.primitives.Longs;

/**
 * Sizes the heap as the retained data plus headroom for new objects. A collection costs the same
 * however little it frees, so the headroom covers the allocation of a long interval between
 * collections. See journal/heap-size.md.
 */
final class HeapSizePolicy {
  /** A running collector delays the event loops. Below 1% of the time, it stays out of the p99. */
  private static final int INTERVAL_PER_DURATION = 100;

  private static final int MIN_INTERVAL_SECONDS = 15;
  private static final int MAX_INTERVAL_SECONDS = 60;

  /** With less, ZGC samples single pages, overestimates the rate and collects back to back. */
  private static final long MIN_HEADROOM_BYTES = 384L << 20;

  private static final long MIN_GARBAGE_BYTES = 32L << 20;

  /** Streams and buffers also become garbage without allocation, when they expire. */
  private static final int IDLE_INTERVAL_SECONDS = 120;

  private static final int MAX_LIMIT_PER_STREAM_MEMORY = 4;

  /** Connections and the log need heap however small the stream memory is. */
  private static final long MIN_STREAM_MEMORY_BYTES = 256L << 20;

  private static final double DECAY_PER_SECOND = 0.95;

  private final long maxLimitBytes;
  private long headroomBytes = MIN_HEADROOM_BYTES;
  private long bytesSinceFullCollection;
  private long secondsSinceFullCollection;
  private long retainedBytes;
  private long intervalSeconds = MIN_INTERVAL_SECONDS;

  HeapSizePolicy(long streamMemoryBytes, long maxHeapBytes) {
    maxLimitBytes =
        Math.min(
            maxHeapBytes / 4 * 3,
            MAX_LIMIT_PER_STREAM_MEMORY * Math.max(MIN_STREAM_MEMORY_BYTES, streamMemoryBytes));
  }

  /** Takes one sample per second. The headroom rises at once, and falls gradually. */
  void recordAllocationRate(long bytesPerSecond) {
    long decayedBytes = (long) (headroomBytes * DECAY_PER_SECOND);
    long neededBytes = Math.min(maxLimitBytes, bytesPerSecond * intervalSeconds);
    headroomBytes = Longs.max(MIN_HEADROOM_BYTES, decayedBytes, neededBytes);
    bytesSinceFullCollection += Math.max(0, bytesPerSecond);
    secondsSinceFullCollection++;
  }

  void recordCollection(long retainedBytes, long durationMs) {
    this.retainedBytes = retainedBytes;
    intervalSeconds =
        Longs.constrainToRange(
            durationMs * INTERVAL_PER_DURATION / 1000, MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS);
  }

  long getLimitBytes() {
    return Math.min(maxLimitBytes, retainedBytes + headroomBytes);
  }

  /**
   * Returns true if the caller must start a full collection now. That happens only under a light
   * load, when ZGC would fill the minimum headroom and keep the old garbage of an earlier burst.
   */
  boolean pollFullCollection() {
    long dueSeconds =
        bytesSinceFullCollection < MIN_GARBAGE_BYTES ? IDLE_INTERVAL_SECONDS : intervalSeconds;
    if (headroomBytes > MIN_HEADROOM_BYTES || secondsSinceFullCollection < dueSeconds) {
      return false;
    }
    bytesSinceFullCollection = 0;
    secondsSinceFullCollection = 0;
    return true;
  }
}
