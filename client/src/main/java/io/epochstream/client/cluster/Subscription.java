package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.wire.LogLabels;
import io.epochstream.runtime.Cancellable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One subscription, which follows its shard's leader from connection to connection. */
final class Subscription implements Cancellable {

  private static final long MAX_RELAYED_RENEWAL_INTERVAL_MS = Command.RenewTtl.MAX_LEASE_MS / 2;

  private final SubscriptionTracker tracker;
  private final String stream;
  private final long hash;
  private final boolean provisional;
  private final ClusterChannel.Subscriber subscriber;
  private final Consumer<StreamChange> changeCallback;
  private @Nullable NodeConnection connection;

  /** The TTL in the last snapshot, {@link Expiry#UNSET}, or 0 if the stream may yet get one. */
  private long ttlMs;

  private long nextRelayedRenewalNanos;
  private long id;
  private boolean established;
  private long waitingSinceNanos;

  /** The part of the current wait that preceded this subscription, and is not logged. */
  private long earlierWaitNanos;

  Subscription(
      SubscriptionTracker tracker,
      String stream,
      boolean provisional,
      ClusterChannel.Subscriber subscriber,
      long waitNanos) {
    this.tracker = tracker;
    this.stream = stream;
    this.hash = StreamHash.hashName(stream);
    this.provisional = provisional;
    this.subscriber = subscriber;
    this.changeCallback = subscriber::onChange;
    this.waitingSinceNanos = tracker.loop.nanoTime() - waitNanos;
    this.earlierWaitNanos = waitNanos;
    this.nextRelayedRenewalNanos = waitingSinceNanos;
  }

  long getRoutingHash() {
    return hash;
  }

  /** Subscribes at the current leader, unless already subscribed there. Runs no callback. */
  void updateRoute() {
    NodeConnection leader = tracker.topology.findLeaderConnection(hash);
    tracker.topology.watchShard(hash, getReader() != null);
    if (leader == connection) {
      tracker.mover.removeSubscription(this);
    } else if (!established || !tracker.mover.tryPostponeMove(this, requireNonNull(connection))) {
      leaveConnection(/* releasesLease= */ false);
      if (leader != null) {
        connection = leader;
        id = leader.addSubscription(this, stream, provisional);
      }
    }
  }

  private void leaveConnection(boolean releasesLease) {
    NodeConnection previous = connection;
    if (previous == null) {
      return;
    }
    connection = null;
    tracker.mover.removeSubscription(this);
    previous.removeSubscription(id, releasesLease);
    if (established) {
      established = false;
      waitingSinceNanos = tracker.loop.nanoTime() - previous.getSilenceNanos();
      tracker.setWaiting(this, true);
    }
  }

  @Nullable TailReader getReader() {
    return subscriber.getReader();
  }

  /** A create can still configure a stream that only an abort has created. */
  private static boolean mayGetTtl(@Nullable StreamInfo info) {
    return info == null
        || (info.expiry().ttlMs() == Expiry.UNSET
            && info.nextOffset() == 0
            && info.undecidedAttemptCount() == 0
            && !info.closed()
            && info.contentType().equals(ContentKind.DEFAULT_CONTENT_TYPE));
  }

  /**
   * Renews the lease through the other replicas, while a backlog could hide that the serving node
   * has failed or who leads now.
   */
  void renewLeaseIfLagging(long nowNanos) {
    TailReader reader = getReader();
    if (reader == null || ttlMs == Expiry.UNSET || nowNanos - nextRelayedRenewalNanos < 0) {
      return;
    }
    List<NodeConnection> replicas = tracker.topology.listReplicaConnections(hash, connection);
    if (connection != null
        ? connection.isLagging()
        : replicas.stream().anyMatch(NodeConnection::isLagging)) {
      nextRelayedRenewalNanos =
          nowNanos
              + TimeUnit.MILLISECONDS.toNanos(
                  Math.min(ttlMs / 10, MAX_RELAYED_RENEWAL_INTERVAL_MS));
      replicas.forEach(replica -> replica.relayLeaseRenewal(stream, reader));
    }
  }

  void onChange(StreamChange change) {
    if (!established) {
      established = true;
      earlierWaitNanos = 0;
      tracker.setWaiting(this, false);
    }
    if (change instanceof StreamChange.Snapshot snapshot) {
      ttlMs = mayGetTtl(snapshot.stream()) ? 0 : snapshot.getTtlMs();
    }
    RoutingChannel.invokeCallback(tracker.loop, changeCallback, change);
  }

  /** Handles the server's end of the subscription. The next tick or route change resubscribes. */
  void onEnd(Response cause) {
    if (cause instanceof Response.Refused refusal
        && (!refusal.code().isRetryable() || refusal.isObjectStoreFailure())) {
      failSubscription(refusal);
      return;
    }
    if (cause instanceof Response.NotLeader) {
      tracker.topology.onNotLeader(hash, requireNonNull(connection));
    }
    leaveConnection(/* releasesLease= */ false);
  }

  /** Applies the timeouts to a subscription that awaits its snapshot. */
  void checkProgress(long nowNanos) {
    long waitNanos = nowNanos - waitingSinceNanos;
    reportWait(nowNanos, waitNanos - earlierWaitNanos);
    if (connection != null && connection.isReceivingFrame()) {
      // The snapshot is in that frame or behind it. The silence timeout bounds a stalled transfer.
      return;
    }
    if (waitNanos >= tracker.snapshotTimeoutNanos
        || (waitNanos >= tracker.timeoutNanos
            && !tracker.topology.hasResponsiveLeader(hash, tracker.timeoutNanos / 2))) {
      failAfterWait(waitNanos);
    } else {
      tracker.topology.searchLeader(hash, waitNanos - earlierWaitNanos);
      updateRoute();
    }
  }

  /** Applies the timeout to a subscription that has its snapshot. */
  void checkSilence(long nowNanos) {
    if (established) {
      long silenceNanos = requireNonNull(connection).getSilenceNanos();
      reportWait(nowNanos, silenceNanos);
      if (silenceNanos >= tracker.timeoutNanos) {
        failAfterWait(silenceNanos);
      }
    }
  }

  private void reportWait(long nowNanos, long waitNanos) {
    tracker.delayLog.reportWait(
        nowNanos,
        waitNanos,
        () -> LogLabels.describeOperation("A tail", stream),
        () ->
            (established ? "a frame from its leader; " : "a subscription; ")
                + tracker.topology.describeRoute(hash));
  }

  private void failAfterWait(long waitNanos) {
    failSubscription(
        new Response.Refused(
            ErrorCode.UNAVAILABLE,
            "no subscription after "
                + TimeUnit.NANOSECONDS.toMillis(waitNanos)
                + " ms; "
                + tracker.topology.describeRoute(hash)));
  }

  void failSubscription(Response.Refused refusal) {
    leaveConnection(/* releasesLease= */ false);
    if (tracker.removeSubscription(this)) {
      RoutingChannel.invokeCallback(tracker.loop, subscriber::onFailure, refusal);
    }
  }

  @Override
  public void cancel() {
    leaveConnection(/* releasesLease= */ true);
    tracker.removeSubscription(this);
  }
}
