package io.epochstream.replication.peer;

import java.time.Duration;

/**
 * Decides whether one peer has been silent for too long.
 *
 * <p>Silence is counted in ticks that the local loop ran, not in elapsed time. A paused or starved
 * loop has not read its sockets either, so its own delay is no evidence against the peer. The
 * timeout grows with the round-trip time, and for a few seconds after the peer or the local loop
 * was late: load that starves one node usually starves its peers too.
 *
 * <p>A peer that has announced slow heartbeats may be silent for longer, until this node sends it a
 * message. A leader whose {@link LoopWatchdog} has promised a shorter silence times out after that.
 * Its heartbeats do not depend on a loop, so the delays of the local loop then predict nothing.
 */
public final class FailureDetector {
  public static final long TICK_NANOS = 25_000_000;

  /** A longer silence was an outage, and predicts nothing about scheduling delay. */
  private static final long MAX_DELAY_SAMPLE_NANOS = 1_000_000_000;

  /** Halves the delay allowance in about 3.5 s. */
  private static final double DELAY_DECAY_PER_TICK = 0.995;

  private static final int DELAY_FACTOR = 6;

  private final long baseTimeoutNanos;
  private long silenceNanos;

  /** The part of the current silence that the peer has announced. */
  private long expectedSilenceNanos;

  /** The time since the last frame of the peer's loop, as of its watchdog's latest frame. */
  private long stallNanos;

  /**
   * How much longer than counted the ticks of the unannounced silence were. It uses up the
   * allowance.
   */
  private long uncountedNanos;

  private boolean hasFastHeartbeats;
  private long promisedSilenceNanos;
  private long roundTripNanos;
  private long delayAllowanceNanos;

  FailureDetector(Duration baseTimeout) {
    baseTimeoutNanos = baseTimeout.toNanos();
  }

  /**
   * Counts one tick of {@code intervalNanos}, which the local loop ran {@code localDelayNanos}
   * late.
   */
  void runTick(long intervalNanos, long localDelayNanos) {
    silenceNanos += TICK_NANOS;
    if (silenceNanos > expectedSilenceNanos) {
      uncountedNanos += intervalNanos - TICK_NANOS;
    }
    delayAllowanceNanos = (long) ((double) delayAllowanceNanos * DELAY_DECAY_PER_TICK);
    if (promisedSilenceNanos == 0) {
      recordDelay(localDelayNanos);
    }
  }

  void recordFrame() {
    recordWatchdogFrame();
    stallNanos = 0;
  }

  /** The watchdog divides a stall into several silences. One that is an outage yields no sample. */
  void recordWatchdogFrame() {
    long delayNanos = silenceNanos - expectedSilenceNanos - PeerLink.HEARTBEAT_NANOS - TICK_NANOS;
    if (stallNanos + delayNanos < MAX_DELAY_SAMPLE_NANOS) {
      recordDelay(delayNanos);
    }
    stallNanos += silenceNanos;
    uncountedNanos = 0;
    silenceNanos = 0;
  }

  /** Ends the silence without a delay sample, because heartbeats queue behind a large frame. */
  void recordFrameProgress() {
    uncountedNanos = 0;
    stallNanos = 0;
    silenceNanos = 0;
  }

  /** Sets the interval within which the peer has promised its next frame. */
  void setHeartbeatInterval(long intervalNanos) {
    expectedSilenceNanos = intervalNanos - PeerLink.HEARTBEAT_NANOS;
    hasFastHeartbeats = expectedSilenceNanos == 0;
  }

  /** Sets the timeout that the peer's latest frame has promised, or 0. */
  void setPromisedSilence(long silenceNanos) {
    promisedSilenceNanos = silenceNanos;
  }

  /** Ends the announced silence, because the peer must answer a message that is being sent. */
  void expectReply() {
    expectedSilenceNanos = Math.min(expectedSilenceNanos, silenceNanos);
  }

  /** Restarts the silence without a lateness sample, for a new connection. */
  void resetSilence() {
    promisedSilenceNanos = 0;
    expectedSilenceNanos = 0;
    uncountedNanos = 0;
    stallNanos = 0;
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

  /**
   * Returns for how long the loop of a leading peer has sent no frame, even if its watchdog has.
   * The result is 0 for any other peer, whose silence proves nothing.
   */
  long getLeaderStallNanos() {
    return hasFastHeartbeats ? stallNanos + silenceNanos : 0;
  }

  /** Returns whether the announced heartbeat interval has passed without a frame. */
  boolean isFrameOverdue() {
    return silenceNanos - expectedSilenceNanos >= PeerLink.HEARTBEAT_NANOS;
  }

  /** The limit on the allowance keeps a failover below 500 ms with the default timeout. */
  boolean isTimedOut() {
    long allowanceNanos =
        Math.max(0, Math.min(delayAllowanceNanos, baseTimeoutNanos * 3 / 2) - uncountedNanos);
    long timeoutNanos =
        promisedSilenceNanos == 0
            ? baseTimeoutNanos + allowanceNanos
            : Math.max(promisedSilenceNanos, baseTimeoutNanos / 2 + allowanceNanos);
    return silenceNanos - expectedSilenceNanos > timeoutNanos + roundTripNanos;
  }

  /** Records up to twice the limit, so that the allowance stays at the limit between two delays. */
  private void recordDelay(long delayNanos) {
    if (delayNanos < MAX_DELAY_SAMPLE_NANOS) {
      long allowanceNanos = Math.min(DELAY_FACTOR * delayNanos, baseTimeoutNanos * 3);
      delayAllowanceNanos = Math.max(delayAllowanceNanos, allowanceNanos);
    }
  }
}
