package io.epochstream.replication;

import java.time.Duration;

/**
 * Decides whether one peer has been silent for too long.
 *
 * <p>Silence is counted in ticks that the local loop ran, not in elapsed time. A paused or starved
 * loop has not read its sockets either, so its own delay is no evidence against the peer. The
 * timeout grows with the round-trip time, and for a few seconds after the peer itself was late.
 */
final class FailureDetector {
  static final long TICK_NANOS = 25_000_000;

  /** A longer silence was an outage, and predicts nothing about scheduling delay. */
  private static final long MAX_DELAY_SAMPLE_NANOS = 1_000_000_000;

  /** Halves the delay allowance in about 3.5 s. */
  private static final double DELAY_DECAY_PER_TICK = 0.995;

  private final long baseTimeoutNanos;
  private long silenceNanos;
  private long roundTripNanos;
  private long delayAllowanceNanos;

  FailureDetector(Duration baseTimeout) {
    baseTimeoutNanos = baseTimeout.toNanos();
  }

  void tick() {
    silenceNanos += TICK_NANOS;
    delayAllowanceNanos = (long) ((double) delayAllowanceNanos * DELAY_DECAY_PER_TICK);
  }

  void recordFrame() {
    long latenessNanos = silenceNanos - PeerLink.HEARTBEAT_NANOS - TICK_NANOS;
    if (silenceNanos < MAX_DELAY_SAMPLE_NANOS) {
      delayAllowanceNanos =
          Math.max(delayAllowanceNanos, Math.min(2 * latenessNanos, baseTimeoutNanos));
    }
    silenceNanos = 0;
  }

  /** Restarts the silence without a lateness sample, for a new connection. */
  void resetSilence() {
    silenceNanos = 0;
  }

  void recordRoundTrip(long sampleNanos) {
    // The limit keeps one heartbeat that was queued during an outage from dominating the average.
    long limitedNanos = Math.min(Math.max(sampleNanos, 0), 2 * roundTripNanos + 2 * TICK_NANOS);
    roundTripNanos += (limitedNanos - roundTripNanos) / 8;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  long getSilenceNanos() {
    return silenceNanos;
  }

  boolean isTimedOut() {
    return silenceNanos > baseTimeoutNanos + roundTripNanos + delayAllowanceNanos;
  }
}
