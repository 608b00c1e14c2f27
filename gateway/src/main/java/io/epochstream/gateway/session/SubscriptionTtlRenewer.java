package io.epochstream.gateway.session;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.ShardService;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Renews a stream's TTL for a remote reader whenever 60% of it has passed on the local replica. The
 * reader renews at 50%, so the node writes only when a backlog in either direction, or the failure
 * of another node, delays that renewal. Owned by the I/O loop.
 */
final class SubscriptionTtlRenewer implements ClusterChannel.Subscriber, Cancellable {
  private static final long RETRY_DELAY_MS = 100;
  private static final long MAX_BACKOFF_MS = 5_000;
  private static final long MIN_DELAY_MS = 10;
  private static final long MAX_DELAY_MS = TimeUnit.HOURS.toMillis(1);

  /** The interval of the checks for a silent client's return. */
  private static final long POLL_INTERVAL_MS = 1_000;

  private final SessionGroup group;
  private final String stream;
  private final BooleanSupplier isClientSilent;
  private Cancellable timer = () -> {};

  /** The subscription of {@link #subscribe}, or the timer that starts it. */
  private Cancellable subscription = () -> {};

  private long ttlMs = Expiry.UNSET;
  private long backoffMs = RETRY_DELAY_MS;

  /** Increases with each snapshot and with {@link #cancel}, which ends the check in progress. */
  private int generation;

  SubscriptionTtlRenewer(SessionGroup group, String stream, BooleanSupplier isClientSilent) {
    this.group = group;
    this.stream = stream;
    this.isClientSilent = isClientSilent;
  }

  /** Follows the stream from now on, for a caller that has no changes to pass to onChange. */
  private void subscribe() {
    if (group.relayChannel != null) {
      subscription =
          group
              .createTailChannel(group.relayChannel)
              .subscribe(stream, /* provisional= */ false, this);
    }
  }

  void scheduleSubscription() {
    subscription =
        group.ioLoop.schedule(TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MS), this::subscribe);
  }

  @Override
  public void onChange(StreamChange change) {
    if (change instanceof StreamChange.Snapshot snapshot) {
      stopChecks();
      ttlMs = snapshot.getTtlMs();
      if (ttlMs != Expiry.UNSET) {
        // A reader renews as soon as it has the snapshot, and the last write restarted the TTL.
        long delayMs = computeRenewalDelayMs(ttlMs - requireNonNull(snapshot.stream()).idleMs());
        backoffMs = RETRY_DELAY_MS;
        scheduleCheck(Math.max(getRetryDelayMs(), delayMs), /* mayAwaitLoad= */ true);
      }
    }
  }

  @Override
  public void onFailure(Response.Refused refusal) {
    scheduleSubscription();
  }

  @Override
  public void cancel() {
    stopChecks();
    subscription.cancel();
  }

  private void stopChecks() {
    generation++;
    timer.cancel();
  }

  private long getRetryDelayMs() {
    return Math.min(ttlMs / 10, RETRY_DELAY_MS);
  }

  /** Returns the time until 40% of the TTL remains. */
  private long computeRenewalDelayMs(long remainingMs) {
    return remainingMs - ttlMs / 5 * 2;
  }

  private void scheduleCheck(long delayMs, boolean mayAwaitLoad) {
    timer =
        group.ioLoop.schedule(
            TimeUnit.MILLISECONDS.toNanos(
                Longs.constrainToRange(delayMs, MIN_DELAY_MS, MAX_DELAY_MS)),
            () -> checkRemainingTtl(mayAwaitLoad));
  }

  private void checkRemainingTtl(boolean mayAwaitLoad) {
    if (isClientSilent.getAsBoolean()) {
      scheduleCheck(POLL_INTERVAL_MS, mayAwaitLoad);
      return;
    }
    int startGeneration = generation;
    group.toShardLoop.execute(
        () -> {
          ShardService replica = group.directory.findReplica(StreamHash.hashName(stream));
          OptionalLong remainingMs =
              replica == null ? OptionalLong.empty() : replica.findRemainingTtlMs(stream);
          group.toIoLoop.execute(
              () -> {
                if (generation == startGeneration) {
                  handleRemainingTtl(remainingMs, mayAwaitLoad);
                }
              });
        });
  }

  private void handleRemainingTtl(OptionalLong remainingMs, boolean mayAwaitLoad) {
    long delayMs = computeRenewalDelayMs(remainingMs.orElse(0));
    if (remainingMs.isEmpty() && mayAwaitLoad) {
      scheduleCheck(getRetryDelayMs(), /* mayAwaitLoad= */ false);
    } else if (delayMs > 0) {
      backoffMs = RETRY_DELAY_MS;
      scheduleCheck(delayMs, /* mayAwaitLoad= */ true);
    } else {
      renewTtl();
    }
  }

  private void renewTtl() {
    ClusterChannel channel = group.relayChannel;
    if (channel == null) {
      return;
    }
    int sizeBytes = ReplicaSubscription.estimateBytes(stream);
    if (!group.budget.tryAcquireRenewalBytes(sizeBytes)) {
      scheduleRetry();
      return;
    }
    int startGeneration = generation;
    long startNanos = group.ioLoop.nanoTime();
    channel.send(
        new Command.RenewTtl(stream),
        response -> {
          group.budget.releaseRenewalBytes(sizeBytes);
          if (generation == startGeneration) {
            handleResponse(response, startNanos);
          }
        });
  }

  /** After a permanent refusal, such as for a deleted stream, only a snapshot starts a check. */
  private void handleResponse(Response response, long startNanos) {
    if (!(response instanceof Response.Refused refusal)) {
      backoffMs = RETRY_DELAY_MS;
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(group.ioLoop.nanoTime() - startNanos);
      scheduleCheck(computeRenewalDelayMs(ttlMs - elapsedMs), /* mayAwaitLoad= */ true);
    } else if (refusal.code().isRetryable()) {
      scheduleRetry();
    }
  }

  /** The backoff grows to 5% of {@code ttlMs}, which leaves eight retries before the expiry. */
  private void scheduleRetry() {
    scheduleCheck(
        group.ioLoop.getRandom().nextLong(backoffMs / 2, backoffMs), /* mayAwaitLoad= */ false);
    backoffMs =
        Math.min(2 * backoffMs, Longs.constrainToRange(ttlMs / 20, RETRY_DELAY_MS, MAX_BACKOFF_MS));
  }
}
