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
  static final long MAX_DURATION_MS = 30_000;

  /** A response, a timer, a socket and a send queue can each add the delay between two restarts. */
  private static final int DELAY_FACTOR = 4;

  /** Peers stop waiting for a paused node after this long, and its readers move to other nodes. */
  private static final long MAX_COUNTED_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * An isolated pause delays a restart once, so {@link #DELAY_FACTOR} applies only to this part.
   */
  private static final long MULTIPLIED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);

  /** Half of a longer TTL covers the 1.1 s for which slow heartbeats can hide a peer's pause. */
  private static final long MAX_SHORT_TTL_MS = 3_000;

  /** Fast heartbeats start this long before a deadline, so that an earlier pause is reported. */
  static final long PROBE_LEAD_MS = 1_500;

  private final EventLoop loop;
  private final List<LongSupplier> delaySources = new ArrayList<>();
  private LongSupplier peerStallSource = () -> 0;
  private LongSupplier endedSessionStallSource = () -> 0;
  private long shortTtlEndNanos;
  private long probeEndNanos;

  // The end of this node's last isolated pause, and its duration above MULTIPLIED_PAUSE_NANOS.
  private long pauseEndNanos;
  private long excessPauseNanos;

  private long localEndNanos;
  private long peerEndNanos;
  private long peerStallEndNanos;
  private long lastSampleNanos;
  private long earliestDelayStartNanos;

  public TtlGracePeriod(EventLoop loop) {
    this.loop = loop;
    localEndNanos = loop.nanoTime();
    peerEndNanos = localEndNanos;
    peerStallEndNanos = localEndNanos;
    probeEndNanos = localEndNanos;
    lastSampleNanos = localEndNanos;
    shortTtlEndNanos = localEndNanos;
    pauseEndNanos = localEndNanos;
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

  /** Sets the source of the longest stall, in nanoseconds, among the sessions that just ended. */
  public void setEndedSessionStallSource(LongSupplier source) {
    endedSessionStallSource = source;
  }

  /** Records that a leader on this node may have restarted a TTL of {@code ttlMs}. */
  void recordTtlRestart(long ttlMs) {
    if (ttlMs <= MAX_SHORT_TTL_MS) {
      shortTtlEndNanos = extendEnd(shortTtlEndNanos, ttlMs);
    }
  }

  /** Records that a leader on this node may end a TTL within {@link #PROBE_LEAD_MS}. */
  void recordUpcomingDeadline() {
    probeEndNanos = extendEnd(probeEndNanos, PROBE_LEAD_MS);
  }

  /** Returns whether a TTL could end before slow heartbeats reveal the pause of a peer. */
  public boolean requiresFastHeartbeats() {
    return shortTtlEndNanos - loop.nanoTime() > 0 || probeEndNanos - loop.nanoTime() > 0;
  }

  /** Records the {@code durationMs} that another node has published. */
  public void recordPeerReport(long durationMs) {
    peerEndNanos = extendEnd(peerEndNanos, durationMs);
  }

  public long measureDurationMs() {
    return Math.max(measureLocalDurationMs(), getRemainingMs(peerEndNanos));
  }

  /**
   * Returns the duration that this node's own delays and the stalls of its peers require. Must be
   * called on every tick.
   */
  public long measureLocalDurationMs() {
    sampleDelays();
    return Math.max(getRemainingMs(localEndNanos), getRemainingMs(peerStallEndNanos));
  }

  private void sampleDelays() {
    long nowNanos = loop.nanoTime();
    long pauseNanos = nowNanos - lastSampleNanos;
    if (pauseNanos > MAX_COUNTED_PAUSE_NANOS) {
      earliestDelayStartNanos = nowNanos - MAX_COUNTED_PAUSE_NANOS;
    } else if (pauseNanos > MULTIPLIED_PAUSE_NANOS && localEndNanos - lastSampleNanos <= 0) {
      pauseEndNanos = nowNanos;
      excessPauseNanos = pauseNanos - MULTIPLIED_PAUSE_NANOS;
    }
    lastSampleNanos = nowNanos;
    for (LongSupplier source : delaySources) {
      long delayNanos = Math.min(source.getAsLong(), nowNanos - earliestDelayStartNanos);
      long delayAtPauseEndNanos = delayNanos - (nowNanos - pauseEndNanos);
      long excessNanos = Math.min(excessPauseNanos, delayAtPauseEndNanos - MULTIPLIED_PAUSE_NANOS);
      localEndNanos = extendEnd(localEndNanos, computeDurationMs(delayNanos, excessNanos));
    }
    // A peer that resumes reports its own delay. Without a session, its readers must move first.
    long stallNanos = peerStallSource.getAsLong();
    peerStallEndNanos =
        extendEnd(
            peerStallEndNanos, computeDurationMs(stallNanos, stallNanos - MULTIPLIED_PAUSE_NANOS));
    peerStallEndNanos =
        extendEnd(peerStallEndNanos, computeDurationMs(endedSessionStallSource.getAsLong(), 0));
  }

  /** A positive {@code excessNanos} is the part of {@code delayNanos} that counts only once. */
  private static long computeDurationMs(long delayNanos, long excessNanos) {
    long excessMs = TimeUnit.NANOSECONDS.toMillis(Math.max(0, excessNanos));
    long delayMs = TimeUnit.NANOSECONDS.toMillis(delayNanos - IGNORED_DELAY_NANOS);
    return DELAY_FACTOR * (delayMs - excessMs) + excessMs;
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
