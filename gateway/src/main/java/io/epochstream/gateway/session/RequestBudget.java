package io.epochstream.gateway.session;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of one I/O loop's unanswered requests. A read does not count with its {@code
 * maxBytes}: it holds no records while it is queued, and {@link ResponseBudget} bounds its result.
 * Owned by the I/O loop.
 */
final class RequestBudget {
  static final int REQUEST_OVERHEAD_BYTES = 256;
  private static final long MAX_COST_BYTES = 256L << 20;
  private static final int MAX_SMALL_PAYLOAD_BYTES = 16 << 10;

  /** Serves small payloads first: large ones cannot starve them, and no other thread contends. */
  private static final int RESERVE_BYTES = 8 << 20;

  /** Commits and aborts have their own bound, so that other requests cannot get them refused. */
  private static final long MAX_OUTCOME_BYTES = 32 << 20;

  /** The node's own TTL renewals have their own bound, so that they get no request refused. */
  private static final long MAX_RENEWAL_BYTES = 2 << 20;

  /** For the clients' TTL renewals that the other bounds would refuse. */
  private static final long MAX_RENEWAL_RESERVE_BYTES = 2 << 20;

  private static final long MAX_QUEUED_SUBSCRIPTION_BYTES = 32 << 20;

  /** The subscriptions that the shard loop has not yet registered. Cancelling one frees nothing. */
  private final AtomicLong queuedSubscriptionBytes = new AtomicLong();

  private long outcomeBytes;
  private long renewalBytes;
  private long renewalReserveBytes;
  private Semaphore sharedPayloadBytes = new Semaphore(Integer.MAX_VALUE);
  private long costBytes;

  /** The part above {@link #RESERVE_BYTES} holds shared permits. */
  private long smallPayloadBytes;

  void setSharedPayloadBudget(Semaphore budget) {
    sharedPayloadBytes = budget;
  }

  boolean isFull() {
    return costBytes >= MAX_COST_BYTES;
  }

  /** Accounts for a request, or returns false if its payload does not fit. */
  boolean tryAcquireBytes(int payloadBytes) {
    boolean small = payloadBytes <= MAX_SMALL_PAYLOAD_BYTES;
    int permits =
        small ? countSharedBytes(smallPayloadBytes + payloadBytes, payloadBytes) : payloadBytes;
    if (permits > 0 && !sharedPayloadBytes.tryAcquire(permits)) {
      return false;
    }
    smallPayloadBytes += small ? payloadBytes : 0;
    costBytes += REQUEST_OVERHEAD_BYTES + payloadBytes;
    return true;
  }

  void releaseBytes(int payloadBytes) {
    boolean small = payloadBytes <= MAX_SMALL_PAYLOAD_BYTES;
    int permits = small ? countSharedBytes(smallPayloadBytes, payloadBytes) : payloadBytes;
    if (permits > 0) {
      sharedPayloadBytes.release(permits);
    }
    smallPayloadBytes -= small ? payloadBytes : 0;
    costBytes -= REQUEST_OVERHEAD_BYTES + payloadBytes;
  }

  boolean tryAcquireOutcomeBytes(int sizeBytes) {
    if (outcomeBytes >= MAX_OUTCOME_BYTES) {
      return false;
    }
    outcomeBytes += sizeBytes;
    return true;
  }

  void releaseOutcomeBytes(int sizeBytes) {
    outcomeBytes -= sizeBytes;
  }

  boolean tryAcquireRenewalBytes(int sizeBytes) {
    if (renewalBytes >= MAX_RENEWAL_BYTES) {
      return false;
    }
    renewalBytes += sizeBytes;
    return true;
  }

  void releaseRenewalBytes(int sizeBytes) {
    renewalBytes -= sizeBytes;
  }

  boolean tryAcquireRenewalReserve(int sizeBytes) {
    if (renewalReserveBytes >= MAX_RENEWAL_RESERVE_BYTES) {
      return false;
    }
    renewalReserveBytes += sizeBytes;
    return true;
  }

  void releaseRenewalReserve(int sizeBytes) {
    renewalReserveBytes -= sizeBytes;
  }

  boolean isSubscriptionQueueFull() {
    return queuedSubscriptionBytes.get() >= MAX_QUEUED_SUBSCRIPTION_BYTES;
  }

  /** May be called on any thread. A negative {@code sizeBytes} releases memory. */
  void addQueuedSubscriptionBytes(int sizeBytes) {
    queuedSubscriptionBytes.addAndGet(sizeBytes);
  }

  /** Returns how many of the last {@code payloadBytes} of {@code totalBytes} exceed the reserve. */
  private static int countSharedBytes(long totalBytes, int payloadBytes) {
    return (int) Math.max(0, Math.min(payloadBytes, totalBytes - RESERVE_BYTES));
  }
}
