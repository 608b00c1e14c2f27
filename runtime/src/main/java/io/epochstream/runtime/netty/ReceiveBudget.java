package io.epochstream.runtime.netty;

import io.epochstream.runtime.RoundRobinQueue;

/**
 * Bounds the memory of the messages that many connections are receiving. Thread-safe.
 *
 * <p>A connection reserves a whole message at once and holds one reservation at a time, so a holder
 * never waits for the budget. Each size class has its own pool, so large messages neither delay
 * small ones nor starve behind them. A pool serves the tokens in turn, and each one's claims in
 * arrival order. See journal/receive-budget.md.
 */
public final class ReceiveBudget {
  /** A connection may buffer this much of a message without a reservation. */
  public static final int UNRESERVED_BYTES = 16 << 10;

  /** Covers a full frame of small requests. */
  static final int MAX_SMALL_MESSAGE_BYTES = 512 << 10;

  private final Pool smallMessages;
  private final Pool largeMessages;

  /**
   * Allows {@code capacityBytes} for large messages, and half as much again for small ones. A
   * message that exceeds its pool is received alone.
   */
  public ReceiveBudget(long capacityBytes) {
    smallMessages = new Pool(capacityBytes / 2);
    largeMessages = new Pool(capacityBytes);
  }

  Pool getPool(int messageBytes) {
    return messageBytes <= MAX_SMALL_MESSAGE_BYTES ? smallMessages : largeMessages;
  }

  /** A request for bytes of a pool. Compared by identity. */
  interface Claim {
    int getByteCount();

    long getCredentialHash();

    /** Reports the grant of a queued claim, on any thread and under the pool's lock. */
    void onGranted();
  }

  static final class Pool {
    private final long capacityBytes;

    /** Holds at most one claim per connection. */
    private final RoundRobinQueue<Claim> queuedClaims = new RoundRobinQueue<>();

    private long reservedBytes;

    private Pool(long capacityBytes) {
      this.capacityBytes = capacityBytes;
    }

    /** Grants {@code claim} and returns true, or queues it. */
    synchronized boolean addClaim(Claim claim) {
      if (queuedClaims.isEmpty() && tryReserve(claim)) {
        return true;
      }
      queuedClaims.add(claim.getCredentialHash(), claim);
      return false;
    }

    /** Ends a queued or granted claim. */
    synchronized void removeClaim(Claim claim) {
      if (!queuedClaims.remove(claim.getCredentialHash(), claim)) {
        reservedBytes -= claim.getByteCount();
      }
      while (!queuedClaims.isEmpty() && tryReserve(queuedClaims.getNext())) {
        queuedClaims.removeNext().onGranted();
      }
    }

    synchronized boolean hasQueuedClaims() {
      return !queuedClaims.isEmpty();
    }

    private boolean tryReserve(Claim claim) {
      if (reservedBytes > 0 && reservedBytes + claim.getByteCount() > capacityBytes) {
        return false;
      }
      reservedBytes += claim.getByteCount();
      return true;
    }
  }
}
