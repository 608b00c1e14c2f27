package io.epochstream.client.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.InputClock;
import io.epochstream.runtime.Network;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ClusterChannel} that speaks the binary protocol to each shard's leader.
 *
 * <p>{@link Topology} knows where to send. {@link RequestTracker} and {@link SubscriptionTracker}
 * know what is outstanding, and compare it with the topology after each change. One periodic timer
 * covers all timeouts, and runs only while something is outstanding.
 */
public final class RoutingChannel implements ClusterChannel {
  /** The refusal of all work after {@link #close}. */
  @InternalApi
  public static final Response.Refused CLOSED =
      new Response.Refused(ErrorCode.UNAVAILABLE, "the client is closed");

  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After this long without work, the channel closes its surplus connections. */
  private static final long IDLE_TIMEOUT_NANOS =
      LivenessMonitor.CLOSE_UNUSED_AFTER_TICKS * TICK_NANOS;

  private final EventLoop loop;
  private final @Nullable InputClock inputClock;
  private final Topology topology;
  private final RequestTracker requests;
  private final SubscriptionTracker subscriptions;
  private @Nullable Cancellable tickTimer;
  private Cancellable idleTimer = () -> {};
  private boolean rerouteScheduled;

  /** May be called on any thread. Nothing connects before the first request or subscription. */
  public RoutingChannel(
      EventLoop loop, Network network, List<HostAndPort> seeds, ChannelOptions options) {
    this(loop, network, seeds, options, ChannelRole.CLIENT, null);
  }

  /** Creates the channel for the HTTP clients of the node at {@code ownAddress}. */
  @InternalApi
  public static RoutingChannel createForGateway(
      EventLoop loop,
      Network network,
      HostAndPort ownAddress,
      ChannelOptions options,
      InputClock inputClock) {
    return new RoutingChannel(
        loop, network, List.of(ownAddress), options, ChannelRole.GATEWAY, inputClock);
  }

  /** Like {@link #createForGateway}, for relayed requests. It never sends through a follower. */
  @InternalApi
  public static RoutingChannel createForRelay(
      EventLoop loop, Network network, HostAndPort ownAddress, ChannelOptions options) {
    return new RoutingChannel(loop, network, List.of(ownAddress), options, ChannelRole.RELAY, null);
  }

  private RoutingChannel(
      EventLoop loop,
      Network network,
      List<HostAndPort> seeds,
      ChannelOptions options,
      ChannelRole role,
      @Nullable InputClock inputClock) {
    checkArgument(!seeds.isEmpty(), "seeds must contain at least one address");
    this.loop = loop;
    this.inputClock = inputClock;
    this.topology =
        new Topology(loop, network, List.copyOf(seeds), options, role, new TopologyListener());
    this.requests = new RequestTracker(loop, topology, options, role);
    this.subscriptions = new SubscriptionTracker(loop, topology, options);
  }

  @Override
  @InternalApi
  public void send(Request request, Consumer<Response> callback) {
    send(request, Caller.DEFAULT, callback);
  }

  @Override
  @InternalApi
  public void send(Request request, Caller caller, Consumer<Response> callback) {
    requests.addRequest(
        request,
        inputClock == null ? caller : caller.resolveIssueTime(request, inputClock),
        callback);
    scheduleTick();
  }

  @Override
  @InternalApi
  public Caller createCaller() {
    return Caller.issuedAt(
        inputClock == null ? loop.nanoTime() : inputClock.getEarliestArrivalNanos());
  }

  @Override
  @InternalApi
  public OptionalLong findShardEnd(long hash) {
    return topology.findShardEnd(hash);
  }

  @Override
  @InternalApi
  public void flush() {
    topology.flushRequests();
  }

  @Override
  @InternalApi
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    return resubscribe(stream, provisional, subscriber, /* waitNanos= */ 0);
  }

  @Override
  @InternalApi
  public Cancellable resubscribe(
      String stream, boolean provisional, Subscriber subscriber, long waitNanos) {
    Cancellable subscription =
        subscriptions.addSubscription(stream, provisional, subscriber, waitNanos);
    scheduleTick();
    return subscription;
  }

  @Override
  @InternalApi
  public long getRequestTimeoutNanos() {
    return requests.options.requestTimeout().toNanos();
  }

  @Override
  public void close() {
    topology.close();
    idleTimer.cancel();
    if (tickTimer != null) {
      tickTimer.cancel();
    }
    loop.execute(() -> failOutstandingWork(hash -> true, CLOSED));
  }

  private void failOutstandingWork(LongPredicate hashFilter, Response.Refused refusal) {
    requests.failRequests(hashFilter, refusal);
    subscriptions.failSubscriptions(hashFilter, refusal);
  }

  private void scheduleTick() {
    if (tickTimer == null && !topology.isClosed()) {
      idleTimer.cancel();
      tickTimer = loop.schedule(TICK_NANOS, this::onTick);
    }
  }

  private void onTick() {
    tickTimer = null;
    long nowNanos = loop.nanoTime();
    boolean stalled = requests.checkProgress(nowNanos);
    subscriptions.checkProgress(nowNanos);

    topology.checkConnections(stalled, !subscriptions.isEmpty());
    if (!requests.isEmpty()
        || !subscriptions.isEmpty()
        || topology.getConnections().exceedsLimit()) {
      scheduleTick();
    } else if (tickTimer == null && topology.getConnections().exceedsIdleLimit()) {
      idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, topology.getConnections()::shrinkToIdleLimit);
    }
  }

  /** Runs a caller's callback. Its exception goes to the loop, and leaves the channel intact. */
  static <T> void invokeCallback(EventLoop loop, Consumer<T> callback, T argument) {
    try {
      callback.accept(argument);
    } catch (Throwable e) {
      loop.execute(
          () -> {
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException("a callback threw a checked exception", e);
          });
    }
  }

  private final class TopologyListener implements Topology.Listener {
    @Override
    public void onRoutesChanged() {
      if (!rerouteScheduled) {
        rerouteScheduled = true;
        loop.execute(
            () -> {
              rerouteScheduled = false;
              requests.rerouteRequests();
              subscriptions.rerouteSubscriptions();
            });
      }
    }

    @Override
    public void onRejected(LongPredicate hashFilter, Response.Refused refusal) {
      failOutstandingWork(hashFilter, refusal);
    }
  }
}
