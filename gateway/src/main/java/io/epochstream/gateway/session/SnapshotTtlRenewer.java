package io.epochstream.gateway.session;

import com.google.common.primitives.Longs;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import java.util.concurrent.TimeUnit;

/**
 * Renews a stream's TTL for a remote reader until it acknowledges the snapshot with that TTL, which
 * can wait behind a backlog. Owned by the I/O loop.
 */
final class SnapshotTtlRenewer {
  /** The delay before the first renewal and before a retry. Most acknowledgements arrive sooner. */
  private static final long INITIAL_DELAY_MS = 100;

  private static final long MIN_DELAY_MS = 10;

  /** Bounds the time for which a paused or unreachable reader postpones the expiry. */
  private static final long MAX_DURATION_MS = TimeUnit.HOURS.toMillis(1);

  private final SessionGroup group;
  private final String stream;
  private Cancellable timer = () -> {};

  /** {@link Expiry#UNSET} while no renewal is needed. */
  private long ttlMs = Expiry.UNSET;

  private long deadlineNanos;
  private int unacknowledgedCount;
  private boolean renewalInFlight;

  SnapshotTtlRenewer(SessionGroup group, String stream) {
    this.group = group;
    this.stream = stream;
  }

  void onSnapshotSent(long snapshotTtlMs) {
    stopRenewals();
    if (snapshotTtlMs != Expiry.UNSET) {
      ttlMs = snapshotTtlMs;
      unacknowledgedCount++;
      deadlineNanos = group.ioLoop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_DURATION_MS);
      scheduleRenewal(INITIAL_DELAY_MS);
    }
  }

  void onSnapshotAck() {
    if (unacknowledgedCount > 0 && --unacknowledgedCount == 0) {
      stopRenewals();
    }
  }

  void stopRenewals() {
    ttlMs = Expiry.UNSET;
    timer.cancel();
  }

  private void scheduleRenewal(long maxDelayMs) {
    if (ttlMs != Expiry.UNSET && !renewalInFlight) {
      long delayMs = Longs.constrainToRange(ttlMs / 3, MIN_DELAY_MS, maxDelayMs);
      timer = group.ioLoop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), this::renewTtl);
    }
  }

  private void renewTtl() {
    ClusterChannel channel = group.relayChannel;
    if (channel == null || group.ioLoop.nanoTime() - deadlineNanos >= 0) {
      return;
    }
    int sizeBytes = ReplicaSubscription.estimateBytes(stream);
    if (group.budget.isFull() || !group.budget.tryAcquireBytes(sizeBytes)) {
      scheduleRenewal(INITIAL_DELAY_MS);
      return;
    }
    renewalInFlight = true;
    channel.send(
        new Command.RenewTtl(stream),
        response -> {
          group.budget.releaseBytes(sizeBytes);
          renewalInFlight = false;
          scheduleRenewal(response instanceof Response.Done ? MAX_DURATION_MS : INITIAL_DELAY_MS);
        });
  }
}
