package io.epochstream.client.cluster;

import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The appends of one connection that wait outside its send queue, for more records of their
 * attempts. A held append is the last request of its pipeline, which releases it before any other.
 */
final class HeldAppends {
  /** A timer also releases the appends in the last quarter of their wait, to save timers. */
  private static final double MIN_HOLD_SHARE = 0.75;

  private final EventLoop loop;
  private final NodeConnection connection;

  /** In the order of their start times. Includes requests that have since been released. */
  private final ArrayDeque<PendingRequest> requests = new ArrayDeque<>(0);

  private long holdNanos;
  private boolean timerScheduled;

  HeldAppends(EventLoop loop, NodeConnection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void setAdvice(BatchingAdvice advice) {
    holdNanos = TimeUnit.MILLISECONDS.toNanos((long) advice.mergeWindowMs() - advice.lingerMs());
  }

  /** Returns false if the node advises no merging beyond its linger. */
  boolean tryHold(PendingRequest append) {
    if (holdNanos <= 0) {
      return false;
    }
    append.connection = connection;
    append.held = true;
    requests.add(append);
    scheduleRelease(holdNanos);
    return true;
  }

  /** Moves {@code request} to the send queue, if it is held. Its timeouts start now. */
  void releaseRequest(PendingRequest request) {
    if (request.held) {
      request.held = false;
      request.restartTimeouts(loop.nanoTime());
      connection.enqueueRequest(request, /* mayLinger= */ true);
    }
  }

  void releaseAll() {
    while (!requests.isEmpty()) {
      releaseRequest(requests.remove());
    }
  }

  private void scheduleRelease(long delayNanos) {
    if (!timerScheduled) {
      timerScheduled = true;
      loop.schedule(delayNanos, this::releaseDueRequests);
    }
  }

  private void releaseDueRequests() {
    timerScheduled = false;
    long nowNanos = loop.nanoTime();
    for (PendingRequest oldest = requests.peek(); oldest != null; oldest = requests.peek()) {
      long ageNanos = nowNanos - oldest.startNanos;
      if (oldest.held && ageNanos < MIN_HOLD_SHARE * holdNanos) {
        scheduleRelease(holdNanos - ageNanos);
        return;
      }
      releaseRequest(requests.remove());
    }
  }
}
