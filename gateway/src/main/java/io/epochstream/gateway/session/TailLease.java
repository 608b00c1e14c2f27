package io.epochstream.gateway.session;

import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.TailReader;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Holds the lease of one tail that this node serves, while the tail's stream has a TTL. It follows
 * the stream through {@link #onChange}. Owned by the I/O loop.
 */
final class TailLease implements ClusterChannel.Subscriber {
  private static final long MIN_INTERVAL_MS = Command.RenewTtl.MAX_LEASE_MS / 4;
  private static final long MIN_BACKOFF_MS = 100;
  private static final long MAX_BACKOFF_MS = MIN_INTERVAL_MS;

  private enum State {
    HELD,
    /** The tail has ended, and so must the lease. */
    RELEASED,
    /** The tail may continue on another node, which then renews the lease. */
    ABANDONED
  }

  private final SessionGroup group;
  private final String stream;
  private final TailReader reader;
  private final LongSupplier silenceNanos;
  private State state = State.HELD;
  private Cancellable timer = () -> {};

  /** The subscription of {@link #followStream}, or the timer that starts it. */
  private Cancellable subscription = () -> {};

  private long ttlMs = Expiry.UNSET;
  private long backoffMs = MIN_BACKOFF_MS;

  /** A release must not overtake these renewals. */
  private int unansweredCount;

  /** {@code silenceNanos} gives the time since the reader was last known to be connected. */
  TailLease(SessionGroup group, String stream, TailReader reader, LongSupplier silenceNanos) {
    this.group = group;
    this.stream = stream;
    this.reader = reader;
    this.silenceNanos = silenceNanos;
  }

  @Override
  public void onChange(StreamChange change) {
    if (change instanceof StreamChange.Snapshot snapshot && state == State.HELD) {
      timer.cancel();
      ttlMs = snapshot.getTtlMs();
      renewLease();
    }
  }

  @Override
  public void onFailure(Response.Refused refusal) {
    followStream();
  }

  /** Subscribes for a reader whose subscription has ended, which it may not know for long. */
  void followStream() {
    ClusterChannel channel = group.relayChannel;
    if (channel != null) {
      subscription =
          group.ioLoop.schedule(
              TimeUnit.MILLISECONDS.toNanos(MIN_BACKOFF_MS),
              () ->
                  subscription =
                      group
                          .createTailChannel(channel)
                          .subscribe(stream, /* provisional= */ false, this));
    }
  }

  /** Stops the renewals. Without {@code releases}, the lease lasts until its timeout. */
  void stopRenewals(boolean releases) {
    if (state == State.HELD) {
      state = releases ? State.RELEASED : State.ABANDONED;
      timer.cancel();
      subscription.cancel();
      releaseIfDue();
    }
  }

  private void releaseIfDue() {
    if (state == State.RELEASED && unansweredCount == 0 && ttlMs != Expiry.UNSET) {
      boolean unused = trySend(/* leaseMs= */ 0, response -> {});
    }
  }

  private void renewLease() {
    if (ttlMs == Expiry.UNSET) {
      return;
    }
    long startNanos = group.ioLoop.nanoTime();
    long leaseMs =
        Command.RenewTtl.MAX_LEASE_MS
            - TimeUnit.NANOSECONDS.toMillis(Math.max(0, silenceNanos.getAsLong()));
    if (leaseMs > 0
        && trySend(leaseMs, response -> handleResponse(response, startNanos, leaseMs))) {
      unansweredCount++;
    } else {
      scheduleRetry();
    }
  }

  private boolean trySend(long leaseMs, Consumer<Response> callback) {
    ClusterChannel channel = group.relayChannel;
    int sizeBytes = ReplicaSubscription.estimateBytes(stream);
    if (channel == null || !group.budget.tryAcquireRenewalBytes(sizeBytes)) {
      return false;
    }
    channel.send(
        new Command.RenewTtl(stream, reader.id(), leaseMs),
        Caller.issuedAt(reader.startNanos()),
        response -> {
          group.budget.releaseRenewalBytes(sizeBytes);
          callback.accept(response);
        });
    return true;
  }

  /** After a permanent refusal, such as for a deleted stream, only a snapshot starts a renewal. */
  private void handleResponse(Response response, long startNanos, long leaseMs) {
    unansweredCount--;
    if (state != State.HELD) {
      releaseIfDue();
    } else if (!(response instanceof Response.Refused refusal)) {
      backoffMs = MIN_BACKOFF_MS;
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(group.ioLoop.nanoTime() - startNanos);
      // The TTL starts no later than the lease's end, so the lease must not lapse under its reader.
      scheduleRenewal(Math.max(MIN_INTERVAL_MS, Math.min(ttlMs, leaseMs) / 2) - elapsedMs);
    } else if (refusal.code().isRetryable()) {
      scheduleRetry();
    }
  }

  private void scheduleRetry() {
    scheduleRenewal(group.ioLoop.getRandom().nextLong(backoffMs / 2, backoffMs));
    backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
  }

  private void scheduleRenewal(long delayMs) {
    timer.cancel();
    timer =
        group.ioLoop.schedule(
            TimeUnit.MILLISECONDS.toNanos(Math.max(0, delayMs)), this::renewLease);
  }
}
