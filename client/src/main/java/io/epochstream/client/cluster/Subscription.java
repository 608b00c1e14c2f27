package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.wire.LogLabels;
import io.epochstream.runtime.Cancellable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One subscription, which follows its shard's leader from connection to connection. */
final class Subscription implements Cancellable {
  /** After this long without a first snapshot, the stream is assumed to have a TTL. */
  private static final long STANDBY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final SubscriptionTracker tracker;
  private final String stream;
  private final long hash;
  private final boolean provisional;
  private final ClusterChannel.Subscriber subscriber;
  private final Consumer<StreamChange> changeCallback;
  private @Nullable NodeConnection connection;
  private @Nullable StandbySubscriptions standbys;
  private boolean hasReceivedSnapshot;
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
  }

  long getRoutingHash() {
    return hash;
  }

  /** Subscribes at the current leader, unless already subscribed there. Runs no callback. */
  void updateRoute() {
    NodeConnection leader = tracker.topology.findLeaderConnection(hash);
    tracker.topology.watchShard(hash);
    if (leader != connection) {
      leaveConnection();
      if (leader != null) {
        connection = leader;
        id = leader.addSubscription(this, stream, provisional);
      }
    }
    updateStandbys();
  }

  private void startStandbys() {
    if (standbys == null && renewsTtl()) {
      standbys = new StandbySubscriptions(stream);
      updateStandbys();
    }
  }

  private void updateStandbys() {
    if (standbys != null) {
      standbys.setConnections(tracker.topology.listReplicaConnections(hash, connection));
    }
  }

  private void stopStandbys() {
    if (standbys != null) {
      standbys.setConnections(List.of());
      standbys = null;
    }
  }

  private void leaveConnection() {
    NodeConnection previous = connection;
    if (previous == null) {
      return;
    }
    connection = null;
    previous.removeSubscription(id);
    if (established) {
      established = false;
      waitingSinceNanos = tracker.loop.nanoTime() - previous.getSilenceNanos();
      tracker.setWaiting(this, true);
    }
  }

  boolean renewsTtl() {
    return subscriber.renewsTtl();
  }

  void onChange(StreamChange change) {
    if (!established) {
      established = true;
      earlierWaitNanos = 0;
      tracker.setWaiting(this, false);
    }
    if (change instanceof StreamChange.Snapshot snapshot) {
      hasReceivedSnapshot = true;
      if (StandbySubscriptions.areNeededFor(snapshot.stream())) {
        startStandbys();
      } else {
        stopStandbys();
      }
    }
    RoutingChannel.invokeCallback(tracker.loop, changeCallback, change);
  }

  /** Handles the server's end of the subscription. The next tick or route change resubscribes. */
  void onEnd(Response cause) {
    if (cause instanceof Response.Refused refusal && !refusal.code().isRetryable()) {
      failSubscription(refusal);
      return;
    }
    if (cause instanceof Response.NotLeader) {
      tracker.topology.onNotLeader(hash, requireNonNull(connection));
    }
    leaveConnection();
  }

  /** Applies the timeouts to a subscription that awaits its snapshot. */
  void checkProgress(long nowNanos) {
    long waitNanos = nowNanos - waitingSinceNanos;
    reportWait(nowNanos, waitNanos - earlierWaitNanos);
    if (!hasReceivedSnapshot
        && waitNanos - earlierWaitNanos >= STANDBY_DELAY_NANOS
        && isRouteBlocked()) {
      startStandbys();
    }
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

  /** Returns false if the leader is only overloaded, which standby subscriptions would worsen. */
  private boolean isRouteBlocked() {
    return connection == null
        ? tracker.topology.findLeaderConnection(hash) == null
        : connection.isReceivingFrame();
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
    leaveConnection();
    stopStandbys();
    if (tracker.removeSubscription(this)) {
      RoutingChannel.invokeCallback(tracker.loop, subscriber::onFailure, refusal);
    }
  }

  @Override
  public void cancel() {
    leaveConnection();
    stopStandbys();
    tracker.removeSubscription(this);
  }
}
