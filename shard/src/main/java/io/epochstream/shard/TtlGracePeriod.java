package io.epochstream.shard;

import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time by which this node's leaders postpone the end of a TTL, because a request that restarts
 * it may be waiting in an overloaded node. It is a multiple of the longest request delay on any
 * node, and then decreases in real time. Owned by the shard loop.
 */
public final class TtlGracePeriod {
  private static final long IGNORED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long MAX_DURATION_MS = 30_000;

  /** A response, a timer, a socket and a send queue can each add the delay between two restarts. */
  private static final int DELAY_FACTOR = 4;

  /** Peers stop waiting for a paused node after this long, and its readers move to other nodes. */
  private static final long MAX_COUNTED_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final EventLoop loop;
  private final List<LongSupplier> delaySources = new ArrayList<>();
  private LongSupplier peerStallSource = () -> 0;
  private long localEndNanos;
  private long peerEndNanos;
  private long lastSampleNanos;
  private long earliestDelayStartNanos;

  public TtlGracePeriod(EventLoop loop) {
    this.loop = loop;
    localEndNanos = loop.nanoTime();
    peerEndNanos = localEndNanos;
    lastSampleNanos = localEndNanos;
    earliestDelayStartNanos = localEndNanos;
  }

  /**
   * Adds a source of the time, in nanoseconds, for which a request may have waited in this node.
   */
  public void addDelaySource(LongSupplier source) {
    delaySources.add(source);
  }

  /** Sets the source of the time, in nanoseconds, for which a peer has been unable to report. */
  public void setPeerStallSource(LongSupplier source) {
    peerStallSource = source;
  }

  /** Records the {@code durationMs} that another node has published. */
  public void recordPeerReport(long durationMs) {
    peerEndNanos = extendEnd(peerEndNanos, durationMs);
  }

  public long measureDurationMs() {
    sampleDelays();
    return Math.max(getRemainingMs(localEndNanos), getRemainingMs(peerEndNanos));
  }

  /** Returns the duration that this node's own delays require. Must be called on every tick. */
  public long measureLocalDurationMs() {
    sampleDelays();
    return getRemainingMs(localEndNanos);
  }

  private void sampleDelays() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastSampleNanos > MAX_COUNTED_PAUSE_NANOS) {
      earliestDelayStartNanos = nowNanos - MAX_COUNTED_PAUSE_NANOS;
    }
    lastSampleNanos = nowNanos;
    for (LongSupplier source : delaySources) {
      long delayNanos = Math.min(source.getAsLong(), nowNanos - earliestDelayStartNanos);
      localEndNanos = extendEnd(localEndNanos, computeDurationMs(delayNanos));
    }
    peerEndNanos = extendEnd(peerEndNanos, computeDurationMs(peerStallSource.getAsLong()));
  }

  private static long computeDurationMs(long delayNanos) {
    return DELAY_FACTOR * TimeUnit.NANOSECONDS.toMillis(delayNanos - IGNORED_DELAY_NANOS);
  }

  private long extendEnd(long endNanos, long durationMs) {
    long candidateNanos =
        loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Math.min(durationMs, MAX_DURATION_MS));
    return candidateNanos - endNanos > 0 ? candidateNanos : endNanos;
  }

  private long getRemainingMs(long endNanos) {
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(endNanos - loop.nanoTime()));
  }
}
