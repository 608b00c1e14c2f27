package io.epochstream.shard.state;

import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.request.RequestContext;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that this node's replica of one shard serves. All calls and callbacks are on the
 * shard loop, and a callback may run inline.
 */
public interface ShardService {
  /**
   * How long a follower that lags or has no leader keeps its subscriptions. It exceeds an election.
   */
  Duration STALE_FOLLOWER_TIMEOUT = Duration.ofSeconds(1);

  /**
   * Passes exactly one response to {@code callback}: {@link Response.NotLeader} unless this replica
   * leads. Commands for one stream take effect in call order.
   */
  void submit(Request request, Consumer<Response> callback);

  /**
   * Like {@link #submit(Request, Consumer)}, with what the caller already knows of the request.
   *
   * @param routingHash the value of {@link Request#getRoutingHash}
   * @param handle the handle that the caller keeps for the request's attempt, or null
   * @param isValidatedJson whether the caller has verified that {@code request} appends only JSON
   *     records, so that the shard loop may skip that check
   */
  default void submit(
      Request request,
      long routingHash,
      @Nullable AttemptHandle handle,
      boolean isValidatedJson,
      RequestContext context,
      Consumer<Response> callback) {
    submit(request, callback);
  }

  /** Lets a caller with a batch of requests prefetch the state that submitting them will need. */
  default void addToPrefetcher(
      Request request,
      long routingHash,
      @Nullable AttemptHandle handle,
      CachePrefetcher prefetcher) {}

  /**
   * Like {@link #submit(Request, Consumer)}, but a follower that is in contact with the leader also
   * answers. The query is not ordered after earlier commands that have no response yet.
   */
  default void submitToAnyReplica(
      Query.StreamQuery query, RequestContext context, Consumer<Response> callback) {
    submit(query, callback);
  }

  /** Follows {@code stream} on the leader, or on a follower that is in contact with it. */
  Cancellable subscribe(
      String stream, boolean provisional, RequestContext context, Subscriber subscriber);

  /**
   * Receives the changes of one stream while a command is being applied, and must not call the
   * shard.
   */
  interface Subscriber {
    void onChange(StreamChange change);

    /**
     * Ends the subscription, because this replica has no leader, lags, or has given up the stream.
     */
    void onNotLeader();

    /** Ends a subscription that has had no change, because its stream's rows are unavailable. */
    default void onRefused(Response.Refused refusal) {
      onNotLeader();
    }
  }
}
