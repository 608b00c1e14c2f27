package io.epochstream.testkit.simulation;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives readers the tail channels of the nodes, as their HTTP gateways do. Each subscription and
 * each query uses a random node, which is harsher than one connection, so that a cursor sees
 * replicas that lag by different amounts. Results travel to the readers' loop in order.
 */
final class GatewayChannel implements ClusterChannel {
  private static final Response.Refused DISCONNECTED =
      new Response.Refused(ErrorCode.UNAVAILABLE, "the reader's node has stopped");
  private static final long LIVENESS_POLL_NANOS = 100_000_000;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final Set<Exchange> exchanges = new LinkedHashSet<>();
  private boolean closed;

  /** The tail channel of one run of a node, and the loop that owns it. */
  record Gateway(SimulatedProcess process, EventLoop loop, ClusterChannel channel) {}

  private final class Exchange {
    final @Nullable Gateway gateway = cluster.scheduler.drawElement(cluster.nodes).findGateway();
    final Consumer<Response.Refused> failureHandler;

    /** Owned by the gateway's loop. */
    Cancellable subscription = () -> {};

    Exchange(Consumer<Response.Refused> failureHandler) {
      this.failureHandler = failureHandler;
      exchanges.add(this);
    }

    void runOnGateway(Consumer<ClusterChannel> action) {
      if (gateway != null) {
        ClusterChannel channel = new TimedChannel(cluster, gateway.process(), gateway.channel());
        gateway.loop().execute(() -> action.accept(channel));
      }
    }

    void deliverResult(boolean last, Runnable delivery) {
      loop.execute(
          () -> {
            if (last ? exchanges.remove(this) : exchanges.contains(this)) {
              delivery.run();
            }
          });
    }
  }

  GatewayChannel(SimulatedCluster cluster, EventLoop loop) {
    this.cluster = cluster;
    this.loop = loop;
    loop.execute(this::failDisconnectedExchanges);
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    Exchange exchange = new Exchange(callback::accept);
    exchange.runOnGateway(
        channel ->
            channel.send(
                request,
                response ->
                    exchange.deliverResult(/* last= */ true, () -> callback.accept(response))));
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    Exchange exchange = new Exchange(subscriber::onFailure);
    Subscriber forwarder =
        new Subscriber() {
          @Override
          public void onChange(StreamChange change) {
            exchange.deliverResult(/* last= */ false, () -> subscriber.onChange(change));
          }

          @Override
          public void onFailure(Response.Refused refusal) {
            exchange.deliverResult(/* last= */ true, () -> subscriber.onFailure(refusal));
          }
        };
    exchange.runOnGateway(
        channel -> exchange.subscription = channel.subscribe(stream, provisional, forwarder));
    return () -> {
      exchanges.remove(exchange);
      exchange.runOnGateway(channel -> exchange.subscription.cancel());
    };
  }

  @Override
  public void close() {
    closed = true;
  }

  private void failDisconnectedExchanges() {
    for (Exchange exchange : List.copyOf(exchanges)) {
      if ((exchange.gateway == null || !exchange.gateway.process().isAlive())
          && exchanges.remove(exchange)) {
        exchange.failureHandler.accept(DISCONNECTED);
      }
    }
    if (!closed) {
      loop.schedule(LIVENESS_POLL_NANOS, this::failDisconnectedExchanges);
    }
  }
}
