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
  private static final long MIN_HEADROOM_BYTES = 128L << 20;
  private static final int MAX_LIMIT_PER_STREAM_MEMORY = 4;

  /** Connections and the log need heap however small the stream memory is. */
  private static final long MIN_STREAM_MEMORY_BYTES = 256L << 20;

  private static final double DECAY_PER_SECOND = 0.95;
  private static final int BURST_END_RATIO = 4;

  private final long maxLimitBytes;

  /** Starts above the minimum, with which a node collected 15 times in its first second. */
  private long headroomBytes = 3 * MIN_HEADROOM_BYTES;

  private long peakHeadroomBytes;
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
    peakHeadroomBytes = Math.max(peakHeadroomBytes, headroomBytes);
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
   * Returns true once each time that the headroom has fallen to a quarter. The caller then starts a
   * full collection: without allocation, ZGC would keep the garbage of the burst for five minutes.
   */
  boolean pollBurstEnd() {
    if (headroomBytes * BURST_END_RATIO > peakHeadroomBytes) {
      return false;
    }
    peakHeadroomBytes = headroomBytes;
    return true;
  }
}
