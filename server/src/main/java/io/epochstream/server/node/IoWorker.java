package io.epochstream.server.node;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.protocol.Limits;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.server.http.HttpGateway;
import io.epochstream.server.http.HttpSettings;
import io.epochstream.server.session.SessionGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One I/O loop, with the client sessions and the HTTP gateway that it serves. */
final class IoWorker implements AutoCloseable {
  /**
   * An HTTP caller does its own batching and backoff, and a reader of an isolated node must move
   * soon.
   */
  private static final ChannelOptions GATEWAY_OPTIONS =
      ChannelOptions.DEFAULT
          .withLinger(Duration.ZERO)
          .withRequestTimeout(Duration.ofSeconds(5))
          .withOverloadTimeout(Duration.ofMillis(200))
          .withSubscriptionTimeout(Duration.ofSeconds(3));

  private static final long CLOSE_TIMEOUT_SECONDS = 2;

  private final NettyEventLoop loop;
  private final SessionGroup sessions;
  private final ClusterChannel channel;
  private final HttpGateway gateway;

  IoWorker(
      NettyEventLoop loop,
      Node node,
      EventLoop shardLoop,
      ServerOptions options,
      RuntimeDecorator decorator) {
    this.loop = loop;
    Limits limits = options.streams.createLimits();
    sessions = new SessionGroup(loop, shardLoop, node.getDirectory(), limits);
    channel =
        new RoutingChannel(
            loop,
            decorator.decorateGatewayNetwork(loop, new NettyNetwork(loop)),
            List.of(options.getAdvertisedAddress()),
            GATEWAY_OPTIONS);
    gateway = new HttpGateway(loop, channel, HttpSettings.withLimits(limits));
    new NodeEndpoints(node, shardLoop, options.dataDirectory).addRoutes(gateway);
  }

  NettyEventLoop getLoop() {
    return loop;
  }

  Endpoint getClientEndpoint() {
    return Endpoint.ofFramed(loop, sessions::acceptConnection);
  }

  Endpoint getHttpEndpoint() {
    return new Endpoint(loop, socket -> gateway.installHandlers(socket.pipeline()));
  }

  @Override
  public void close() {
    // A stopping loop may close its sockets before it runs queued tasks, so wait for the tails to
    // end.
    CompletableFuture.runAsync(
            () -> {
              gateway.close();
              channel.close();
            },
            loop)
        .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    loop.close();
  }
}
