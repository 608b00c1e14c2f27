package io.epochstream.gateway.session;

import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.TailReader;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ShardService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The channel of one I/O loop's tails. The node's own replica of a stream serves its subscriptions
 * and queries, as a leader or as a follower, with no encoding in between. Such a tail is unaffected
 * by a change of leader. Whatever no local replica serves goes to the leader.
 */
final class LocalReplicaChannel implements ClusterChannel {

  private final SessionGroup group;
  private final ClusterChannel leaderChannel;

  LocalReplicaChannel(SessionGroup group, ClusterChannel leaderChannel) {
    this.group = group;
    this.leaderChannel = leaderChannel;
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    send(request, Caller.DEFAULT, callback);
  }

  @Override
  public Caller createCaller() {
    return leaderChannel.createCaller();
  }

  /** Unlike in other channels, a query may overtake a command that has no response yet. */
  @Override
  public void send(Request request, Caller caller, Consumer<Response> callback) {
    if (request instanceof Query.StreamQuery query) {
      Caller timedCaller = caller.resolveIssueTime(query, group.inputClock);
      group.toShardLoop.execute(
          () ->
              submitToReplica(
                  query,
                  timedCaller,
                  response -> {
                    Response admitted = group.responseBudget.startHandOff(response);
                    group.toIoLoop.execute(
                        () -> finishQuery(query, timedCaller, admitted, callback));
                  }));
    } else {
      leaderChannel.send(request, caller, callback);
    }
  }

  private void submitToReplica(
      Query.StreamQuery query, Caller caller, Consumer<Response> callback) {
    ShardService replica = group.directory.findReplica(query.getRoutingHash());
    if (replica == null) {
      callback.accept(ClientSession.NOT_LEADER);
    } else {
      replica.submitToAnyReplica(
          query,
          caller.issuedNanos() == Caller.UNSET
              ? RequestContext.IMMEDIATE
              : RequestContext.issuedAt(caller.issuedNanos()),
          callback);
    }
  }

  private void finishQuery(
      Query query, Caller caller, Response response, Consumer<Response> callback) {
    group.responseBudget.finishHandOff(response);
    if (response instanceof Response.NotLeader) {
      leaderChannel.send(query, caller, callback);
    } else {
      callback.accept(response);
    }
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    TailReader reader = subscriber.getReader();
    TailLease lease = reader == null ? null : new TailLease(group, stream, reader, () -> 0);
    ReplicaSubscription subscription =
        new ReplicaSubscription(group, subscriber.getWorkingSet()) {
          private Cancellable leaderSubscription = () -> {};
          private boolean started;

          @Override
          void deliverChange(StreamChange change) {
            started = true;
            if (lease != null) {
              lease.onChange(change);
            }
            subscriber.onChange(change);
          }

          @Override
          void onReplicaLost(Response.@Nullable Refused refusal) {
            if (lease != null) {
              lease.stopRenewals(/* releases= */ false);
            }
            if (refusal != null) {
              subscriber.onFailure(refusal);
              return;
            }
            leaderSubscription =
                leaderChannel.resubscribe(
                    stream,
                    provisional,
                    subscriber,
                    started ? ShardService.STALE_FOLLOWER_TIMEOUT.toNanos() : 0);
          }

          @Override
          public void cancel() {
            super.cancel();
            if (lease != null) {
              lease.stopRenewals(/* releases= */ true);
            }
            leaderSubscription.cancel();
          }
        };
    subscription.start(stream, provisional, reader);
    return subscription;
  }

  /**
   * Closes the channel to the leaders. Local subscriptions end when their subscribers cancel them.
   */
  @Override
  public void close() {
    leaderChannel.close();
  }
}
