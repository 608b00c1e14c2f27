package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One subscription, which follows its shard's leader from connection to connection. */
final class Subscription implements Cancellable {
  private final SubscriptionTracker tracker;
  private final String stream;
  private final long hash;
  private final boolean provisional;
  private final ClusterChannel.Subscriber subscriber;
  private final Consumer<StreamChange> changeCallback;
  private @Nullable NodeConnection connection;
  private long id;
  private boolean established;
  private long waitingSinceNanos;

  Subscription(
      SubscriptionTracker tracker,
      String stream,
      boolean provisional,
      ClusterChannel.Subscriber subscriber) {
    this.tracker = tracker;
    this.stream = stream;
    this.hash = StreamHash.hashName(stream);
    this.provisional = provisional;
    this.subscriber = subscriber;
    this.changeCallback = subscriber::onChange;
    this.waitingSinceNanos = tracker.loop.nanoTime();
  }

  /** Subscribes at the current leader, unless already subscribed there. Runs no callback. */
  void updateRoute() {
    NodeConnection leader = tracker.topology.findLeaderConnection(hash);
    tracker.topology.watchShard(hash);
    if (leader == connection) {
      return;
    }
    leaveConnection();
    if (leader != null) {
      connection = leader;
      id = leader.addSubscription(this, stream, provisional);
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

  void onChange(StreamChange change) {
    if (!established) {
      established = true;
      tracker.setWaiting(this, false);
    }
    RoutingChannel.invokeCallback(tracker.loop, changeCallback, change);
  }

  /** Handles the server's end of the subscription. The next tick or route change resubscribes. */
  void onEnd(Response cause) {
    if (cause instanceof Response.Refused refusal && !refusal.code().isRetryable()) {
      fail(refusal);
      return;
    }
    if (cause instanceof Response.NotLeader) {
      tracker.topology.onNotLeader(hash, requireNonNull(connection));
    }
    leaveConnection();
  }

  void checkProgress(long nowNanos) {
    long waitNanos = nowNanos - waitingSinceNanos;
    if (waitNanos >= tracker.timeoutNanos) {
      fail(
          new Response.Refused(
              ErrorCode.UNAVAILABLE,
              "no subscription after "
                  + TimeUnit.NANOSECONDS.toMillis(waitNanos)
                  + " ms; "
                  + tracker.topology.describeRoute(hash)));
    } else {
      tracker.topology.searchLeader(hash, waitNanos);
      updateRoute();
    }
  }

  void fail(Response.Refused refusal) {
    leaveConnection();
    if (tracker.removeSubscription(this)) {
      RoutingChannel.invokeCallback(tracker.loop, subscriber::onFailure, refusal);
    }
  }

  @Override
  public void cancel() {
    leaveConnection();
    tracker.removeSubscription(this);
  }
}
