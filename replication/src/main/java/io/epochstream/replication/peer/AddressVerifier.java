package io.epochstream.replication.peer;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether other nodes can connect to this node's advertised address. The sessions that it
 * dials itself suffice to replicate, but gateways and clients must connect to a leader.
 */
public final class AddressVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(AddressVerifier.class);
  private static final long REQUEST_INTERVAL_NANOS = 500_000_000;
  private static final long TIMEOUT_NANOS = 6 * REQUEST_INTERVAL_NANOS;

  private final Runnable dialBackRequester;
  private boolean verified;

  /** The time with a live peer but no inbound connection, counted in ticks that the loop ran. */
  private long unverifiedNanos;

  /** {@code dialBackRequester} asks the connected peers to connect to this node. */
  AddressVerifier(Runnable dialBackRequester) {
    this.dialBackRequester = dialBackRequester;
  }

  void recordInboundConnection() {
    if (hasFailed()) {
      LOG.info("A peer has connected to this node's advertised address");
    }
    verified = true;
  }

  /** Counts a tick in which a peer is alive. Must not be called once the address is verified. */
  void runTick() {
    if (unverifiedNanos % REQUEST_INTERVAL_NANOS == 0) {
      dialBackRequester.run();
    }
    unverifiedNanos += FailureDetector.TICK_NANOS;
    if (unverifiedNanos == TIMEOUT_NANOS) {
      LOG.warn(
          "No peer can connect to this node's advertised address, so it hands over its leaderships. Check --advertise, --host and the host names in its certificate");
    }
  }

  public boolean isVerified() {
    return verified;
  }

  public boolean hasFailed() {
    return !verified && unverifiedNanos >= TIMEOUT_NANOS;
  }
}
