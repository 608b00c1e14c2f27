package io.epochstream.client.cluster;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.WorkingSet;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests and subscriptions to shard leaders. It owns routing, batching and resends, for the
 * Java client and for each node's gateway alike.
 *
 * <p>All calls and callbacks are on one event loop, and no callback runs inline. An application
 * only creates a {@link RoutingChannel} and passes it to a client; it must not implement this
 * interface.
 */
public interface ClusterChannel {
  /**
   * Sends {@code request} and passes exactly one response to {@code callback}, never {@link
   * Response.NotLeader} or, for incarnation 0, {@link Response.NotCreated}. The commands of one
   * stream take effect in call order. A request is resent across failovers, unless it is not
   * idempotent and may have been applied. In that case, or after the request timeout, it is refused
   * with {@code UNAVAILABLE}, once no copy can be accepted any longer. A {@code Query.Read}
   * restarts the stream's TTL before its response.
   */
  @InternalApi
  void send(Request request, Consumer<Response> callback);

  /** Like {@link #send(Request, Consumer)}, for a request of {@code caller}. */
  @InternalApi
  default void send(Request request, Caller caller, Consumer<Response> callback) {
    send(request, callback);
  }

  /** Returns the caller for all requests that the loop's current input or task causes. */
  @InternalApi
  default Caller createCaller() {
    return Caller.DEFAULT;
  }

  /** Sends the requests that wait to share a packet, because a caller now waits for them. */
  @InternalApi
  default void flush() {}

  /** Returns the exclusive end of the shard that contains {@code hash}, if its route is cached. */
  @InternalApi
  default OptionalLong findShardEnd(long hash) {
    return OptionalLong.empty();
  }

  /** Follows {@code stream}, which need not exist, and resubscribes after each failover. */
  @InternalApi
  Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber);

  /**
   * Like {@link #subscribe}, for a subscriber that has been without changes for {@code waitNanos}.
   * That time counts towards the subscription timeout.
   */
  @InternalApi
  default Cancellable resubscribe(
      String stream, boolean provisional, Subscriber subscriber, long waitNanos) {
    return subscribe(stream, provisional, subscriber);
  }

  /** Returns how long a request is resent before it is refused with {@code UNAVAILABLE}. */
  @InternalApi
  default long getRequestTimeoutNanos() {
    return ChannelOptions.DEFAULT.requestTimeout().toNanos();
  }

  /** Closes all connections, and refuses pending requests with {@code UNAVAILABLE}. */
  void close();

  /** Receives the changes of one stream. */
  @InternalApi
  interface Subscriber {
    void onChange(StreamChange change);

    /** Returns null for a subscriber that lets the TTL pass. The result must not change. */
    default @Nullable TailReader getReader() {
      return null;
    }

    /**
     * Ends the subscription: it was refused, or no leader was reachable within the subscription
     * timeout.
     */
    void onFailure(Response.Refused refusal);

    /** Returns the set that lists what {@link #onChange} reads, for as long as this subscribes. */
    default WorkingSet getWorkingSet() {
      return new WorkingSet();
    }
  }
}
