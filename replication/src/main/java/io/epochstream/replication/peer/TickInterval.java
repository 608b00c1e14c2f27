package io.epochstream.replication.peer;

import java.time.Duration;

/**
 * Lengthens the replication tick of an idle node, whose CPU use is mostly ticks and heartbeats.
 *
 * <p>Timeouts count every tick as {@link FailureDetector#TICK_NANOS}, so a long tick only delays
 * them. A leader still sends a heartbeat on each tick, which is within the failure timeout of a
 * peer that is not idle. See journal/idle-cpu.md. Owned by the shard loop.
 */
final class TickInterval {
  private static final long IDLE_DELAY_NANOS = 30_000_000_000L;
  private static final long ACTIVE_NANOS = 1_000_000_000L;

  private final long idleIntervalNanos;
  private long intervalNanos = FailureDetector.TICK_NANOS;
  private long inactiveNanos;
  private long sinceOperationNanos = ACTIVE_NANOS;

  TickInterval(Duration failureTimeout) {
    idleIntervalNanos = Math.max(FailureDetector.TICK_NANOS, failureTimeout.toNanos() * 2 / 3);
  }

  /**
   * Records a sent or received message. One that an idle cluster does not send ends the idle
   * period.
   */
  void recordMessage(PeerMessage message) {
    if (inactiveNanos > 0 && !isSentWhenIdle(message)) {
      inactiveNanos = 0;
    }
  }

  /** Ends the idle period, because a replica has applied an operation. */
  void recordOperation() {
    sinceOperationNanos = 0;
    inactiveNanos = 0;
  }

  /** An idle leader appends too: it sends keepalives, and logs its clock once a minute. */
  private static boolean isSentWhenIdle(PeerMessage message) {
    return message instanceof PeerMessage.Append
        || message instanceof PeerMessage.AppendReply
        || message instanceof PeerMessage.CommitNotice
        || message instanceof PeerMessage.FollowerReport
        || message instanceof PeerMessage.DialBackRequest;
  }

  /** Chooses the interval until the next tick. It is long only if {@code peersResponsive}. */
  void recordTick(boolean peersResponsive) {
    inactiveNanos += intervalNanos;
    sinceOperationNanos += intervalNanos;
    intervalNanos =
        peersResponsive && inactiveNanos > IDLE_DELAY_NANOS
            ? idleIntervalNanos
            : FailureDetector.TICK_NANOS;
  }

  /** Returns whether a replica has applied an operation recently, so that ticks stay short. */
  boolean isActive() {
    return sinceOperationNanos < ACTIVE_NANOS;
  }

  long getIdleNanos() {
    return idleIntervalNanos;
  }

  long getNanos() {
    return intervalNanos;
  }
}
