package io.epochstream.replication.peer;

import com.google.common.primitives.Longs;
import io.epochstream.runtime.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * An estimate of one peer's wall clock. It advances with the local monotonic clock, so it stays
 * valid while the peer is silent and when the local wall clock steps.
 */
public final class PeerClock {
  private final EventLoop loop;
  private boolean measured;
  private long sampleMs;
  private long sampledAtNanos;

  PeerClock(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Records the wall clock of a frame that was in transit for at most {@code roundTripNanos}. Takes
   * the possible time that is nearest to the local one, so that a delay never appears as skew.
   */
  void recordSample(long sentAtMs, long roundTripNanos) {
    long maxDelayMs = Math.max(0, TimeUnit.NANOSECONDS.toMillis(roundTripNanos)) + 1;
    sampleMs =
        sentAtMs + Longs.constrainToRange(loop.currentTimeMillis() - sentAtMs, 0, maxDelayMs);
    sampledAtNanos = loop.nanoTime();
    measured = true;
  }

  /** Records another node's estimate, unless this node has measured the clock itself. */
  public void recordReport(long timeMs) {
    if (!measured) {
      sampleMs = timeMs;
      sampledAtNanos = loop.nanoTime();
    }
  }

  boolean isMeasured() {
    return measured;
  }

  OptionalLong estimateTimeMs() {
    return measured || sampleMs != 0
        ? OptionalLong.of(
            sampleMs + TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - sampledAtNanos))
        : OptionalLong.empty();
  }
}
