package io.epochstream.gateway.session;

import com.google.common.primitives.Longs;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TtlRenewer;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Renews a stream's TTL for a remote reader until it acknowledges the snapshot with that TTL, which
 * can wait behind a backlog. So can the subscription's end, after which the renewals continue until
 * the reader unsubscribes. It also renews while the reader's own renewals wait behind a slow frame
 * from its client. Owned by the I/O loop.
 */
final class SnapshotTtlRenewer {
  /** The delay before the first renewal and before a retry. Most acknowledgements arrive sooner. */
  private static final long INITIAL_DELAY_MS = 100;

  private static final long MIN_DELAY_MS = 10;

  /**
   * The interval of the checks for a new stream after the end, and for a silent client's return.
   */
  private static final long POLL_INTERVAL_MS = 1_000;

  /** Bounds the time for which a client that never acknowledges postpones the expiry. */
  private static final long MAX_DURATION_MS = TimeUnit.HOURS.toMillis(1);

  private final SessionGroup group;
  private final String stream;
  private final BooleanSupplier isClientSilent;
  private Cancellable timer = () -> {};

  /** {@link Expiry#UNSET} while no renewal is known to be needed. */
  private long ttlMs = Expiry.UNSET;

  private long lastSnapshotTtlMs = Expiry.UNSET;
  private long deadlineNanos;
  private int unacknowledgedCount;
  private boolean renewalInFlight;
  private boolean slowFrameInTransit;

  /** No snapshot follows the end, so each renewal must query the current TTL. */
  private boolean endInTransit;

  SnapshotTtlRenewer(SessionGroup group, String stream, BooleanSupplier isClientSilent) {
    this.group = group;
    this.stream = stream;
    this.isClientSilent = isClientSilent;
  }

  void onSnapshotSent(long snapshotTtlMs) {
    stopRenewals();
    lastSnapshotTtlMs = snapshotTtlMs;
    if (snapshotTtlMs != Expiry.UNSET) {
      ttlMs = snapshotTtlMs;
      unacknowledgedCount++;
      startRenewals(INITIAL_DELAY_MS);
    }
  }

  void onEndSent() {
    endInTransit = true;
    timer.cancel();
    startRenewals(POLL_INTERVAL_MS);
  }

  private void startRenewals(long maxDelayMs) {
    deadlineNanos = group.ioLoop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAX_DURATION_MS);
    scheduleRenewal(maxDelayMs);
  }

  void onSnapshotAck() {
    if (unacknowledgedCount > 0) {
      unacknowledgedCount--;
      stopRenewalsIfUnneeded();
    }
  }

  void setSlowFrameInTransit(boolean inTransit) {
    slowFrameInTransit = inTransit;
    if (!inTransit) {
      stopRenewalsIfUnneeded();
    } else if (ttlMs == Expiry.UNSET && !endInTransit) {
      ttlMs = lastSnapshotTtlMs;
      startRenewals(INITIAL_DELAY_MS);
    }
  }

  private void stopRenewalsIfUnneeded() {
    if (unacknowledgedCount == 0 && !endInTransit && !slowFrameInTransit) {
      stopRenewals();
    }
  }

  void stopRenewals() {
    endInTransit = false;
    ttlMs = Expiry.UNSET;
    timer.cancel();
  }

  private void scheduleRenewal(long maxDelayMs) {
    if ((ttlMs != Expiry.UNSET || endInTransit) && !renewalInFlight) {
      long delayMs =
          ttlMs == Expiry.UNSET
              ? maxDelayMs
              : Longs.constrainToRange(ttlMs / 3, MIN_DELAY_MS, maxDelayMs);
      timer = group.ioLoop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), this::renewTtl);
    }
  }

  private void renewTtl() {
    ClusterChannel channel = group.relayChannel;
    if (channel == null || group.ioLoop.nanoTime() - deadlineNanos >= 0) {
      return;
    }
    if (isClientSilent.getAsBoolean()) {
      scheduleRenewal(POLL_INTERVAL_MS);
      return;
    }
    int sizeBytes = ReplicaSubscription.estimateBytes(stream);
    if (group.budget.isFull() || !group.budget.tryAcquireBytes(sizeBytes)) {
      scheduleRenewal(INITIAL_DELAY_MS);
      return;
    }
    renewalInFlight = true;
    Consumer<Response> callback =
        response -> {
          group.budget.releaseBytes(sizeBytes);
          renewalInFlight = false;
          handleResponse(response);
        };
    if (endInTransit) {
      channel.send(
          new Query.Describe(stream),
          response -> TtlRenewer.deliverAfterRenewal(channel::send, response, callback));
    } else {
      channel.send(new Command.RenewTtl(stream), callback);
    }
  }

  private void handleResponse(Response response) {
    if (!endInTransit) {
      scheduleRenewal(response instanceof Response.Done ? MAX_DURATION_MS : INITIAL_DELAY_MS);
      return;
    }
    if (response instanceof Response.Described described) {
      ttlMs = described.stream().expiry().ttlMs();
    }
    scheduleRenewal(POLL_INTERVAL_MS);
  }
}
