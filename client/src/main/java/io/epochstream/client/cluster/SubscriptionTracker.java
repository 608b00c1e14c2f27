package io.epochstream.client.cluster;

import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.DelayLog;
import io.epochstream.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * The subscriptions of one channel. A tick visits only those that await a snapshot, or whose
 * connection is silent.
 */
final class SubscriptionTracker {
  /** Exceeds the ping interval, so that an idle connection is not reported. */
  private static final long LOGGED_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long MIN_SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long LAG_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  final EventLoop loop;
  final Topology topology;
  final SubscriptionMover mover;
  final DelayLog delayLog = new DelayLog();
  final long timeoutNanos;

  /** The timeout while the leader responds, but has not sent the snapshot. */
  final long snapshotTimeoutNanos;

  private final Set<Subscription> subscriptions = new LinkedHashSet<>();
  private final Set<Subscription> waitingSubscriptions = new LinkedHashSet<>();
  private long lastLagCheckNanos;

  SubscriptionTracker(EventLoop loop, Topology topology, ChannelOptions options) {
    this.loop = loop;
    this.lastLagCheckNanos = loop.nanoTime();
    this.topology = topology;
    this.mover = new SubscriptionMover(topology);
    this.timeoutNanos = options.subscriptionTimeout().toNanos();
    this.snapshotTimeoutNanos = Math.max(timeoutNanos, MIN_SNAPSHOT_TIMEOUT_NANOS);
  }

  boolean isEmpty() {
    return subscriptions.isEmpty();
  }

  Cancellable addSubscription(
      String stream, boolean provisional, ClusterChannel.Subscriber subscriber, long waitNanos) {
    Subscription subscription = new Subscription(this, stream, provisional, subscriber, waitNanos);
    subscriptions.add(subscription);
    waitingSubscriptions.add(subscription);
    Response.Refused refusal =
        topology.isClosed()
            ? RoutingChannel.CLOSED
            : RequestFields.findRefusal(new Query.Describe(stream));
    if (refusal != null) {
      loop.execute(() -> subscription.failSubscription(refusal));
    } else {
      subscription.updateRoute();
    }
    return subscription;
  }

  void setWaiting(Subscription subscription, boolean waiting) {
    if (waiting) {
      waitingSubscriptions.add(subscription);
    } else {
      waitingSubscriptions.remove(subscription);
    }
  }

  /** Returns false if {@code subscription} had already ended. */
  boolean removeSubscription(Subscription subscription) {
    waitingSubscriptions.remove(subscription);
    return subscriptions.remove(subscription);
  }

  void rerouteSubscriptions() {
    subscriptions.forEach(Subscription::updateRoute);
  }

  void checkProgress(long nowNanos) {
    mover.runTick();
    if (nowNanos - lastLagCheckNanos >= LAG_CHECK_INTERVAL_NANOS) {
      lastLagCheckNanos = nowNanos;
      if (!subscriptions.isEmpty() && topology.getConnections().hasLaggingConnection()) {
        subscriptions.forEach(subscription -> subscription.renewLeaseIfLagging(nowNanos));
      }
    }
    for (Subscription subscription :
        topology.listSilentSubscriptions(Math.min(timeoutNanos, LOGGED_SILENCE_NANOS))) {
      subscription.checkSilence(nowNanos);
    }
    for (Subscription subscription : List.copyOf(waitingSubscriptions)) {
      // An earlier subscriber's failure callback may have cancelled this one.
      if (waitingSubscriptions.contains(subscription)) {
        subscription.checkProgress(nowNanos);
      }
    }
  }

  void failSubscriptions(LongPredicate hashFilter, Response.Refused refusal) {
    for (Subscription subscription : List.copyOf(subscriptions)) {
      if (hashFilter.test(subscription.getRoutingHash())) {
        subscription.failSubscription(refusal);
      }
    }
  }
}
