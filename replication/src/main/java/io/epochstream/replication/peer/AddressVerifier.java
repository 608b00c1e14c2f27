package io.epochstream.replication.peer;

import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether other nodes can connect to this node's advertised address. The sessions that it
 * dials itself suffice to replicate, but gateways and clients must connect to a leader. An address
 * can break at any time, so the check repeats.
 */
public final class AddressVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(AddressVerifier.class);
  private static final long REQUEST_INTERVAL_NANOS = 500_000_000;
  private static final long TIMEOUT_NANOS = 6 * REQUEST_INTERVAL_NANOS;

  /** The watchdogs of busy peers connect more often, so they need no request. */
  private static final long CHECK_INTERVAL_NANOS =
      LoopWatchdog.CONNECTION_LIFETIME_NANOS + TIMEOUT_NANOS;

  private final IntConsumer dialBackRequester;
  private boolean verified;
  private long lastInboundNanos;
  private boolean hasRedialed;

  /** The time of the current check with a live peer, counted in ticks that the loop ran. */
  private long unverifiedNanos;

  /** {@code dialBackRequester} asks at most that many live peers to connect to this node. */
  AddressVerifier(IntConsumer dialBackRequester) {
    this.dialBackRequester = dialBackRequester;
  }

  void recordInboundConnection(long nowNanos) {
    if (hasFailed()) {
      LOG.info("A peer has connected to this node's advertised address");
    }
    verified = true;
    unverifiedNanos = 0;
    lastInboundNanos = nowNanos;
    hasRedialed = false;
  }

  /** A new address ends all connections, and only this node can replace them. */
  void recordOutboundSession(long nowNanos) {
    hasRedialed |= nowNanos - lastInboundNanos > TIMEOUT_NANOS;
  }

  boolean isCheckDue(long nowNanos) {
    return !verified || hasRedialed || nowNanos - lastInboundNanos > CHECK_INTERVAL_NANOS;
  }

  /** Counts a tick in which a peer is alive and a check is due. */
  void runTick() {
    if (unverifiedNanos % REQUEST_INTERVAL_NANOS == 0) {
      dialBackRequester.accept(verified && unverifiedNanos == 0 ? 1 : Integer.MAX_VALUE);
    }
    unverifiedNanos += FailureDetector.TICK_NANOS;
    if (unverifiedNanos == TIMEOUT_NANOS) {
      verified = false;
      LOG.warn(
          "No peer can connect to this node's advertised address, so it hands over its leaderships. Check --advertise, --host and the host names in its certificate");
    }
  }

  public boolean isVerified() {
    return verified;
  }

  public boolean hasFailed() {
    return unverifiedNanos >= TIMEOUT_NANOS;
  }
}
