package io.epochstream.runtime.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Service;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts connections on one port, and hands each to the endpoint that its first bytes select. */
public final class PortListener implements AutoCloseable {
  private final Channel serverChannel;

  private PortListener(Channel serverChannel) {
    this.serverChannel = serverChannel;
  }

  /** The event loop that is to own a connection, and the code that sets up its pipeline there. */
  public record Endpoint(NettyEventLoop loop, Consumer<Channel> initializer) {
    public static Endpoint ofFramed(
        NettyEventLoop loop, Function<Connection, ConnectionHandler> handlerFactory) {
      return new Endpoint(
          loop, channel -> FramedConnection.accept(loop, channel, null, handlerFactory));
    }
  }

  /** Chooses the endpoint of each connection, on the accepting loop. */
  @FunctionalInterface
  public interface EndpointSelector {
    /**
     * Returns the endpoint for {@code service}, which is null for a connection without a preamble.
     */
    Endpoint selectEndpoint(@Nullable Service service);

    /** Reports an HTTP connection that the listener refuses near the limit on open files. */
    default void onHttpRefusal() {}
  }

  /**
   * Returns whether the other end of an accepted channel has proved that it holds a cluster secret.
   */
  public static boolean isAuthenticatedNode(Channel channel) {
    return channel.hasAttr(ProtocolDetector.AUTHENTICATED_NODE);
  }

  /** Returns whether the input of an accepted channel starts with the preface of HTTP/2. */
  public static boolean isHttp2(Channel channel) {
    return channel.hasAttr(ProtocolDetector.HTTP_2);
  }

  /**
   * Answers a channel without an HTTP codec with {@code status} and ASCII {@code detail}, and
   * closes it.
   */
  public static void refuseHttpConnection(
      Channel channel, ByteBuf requestStart, String status, String detail) {
    channel
        .writeAndFlush(createRefusal(requestStart, status, detail))
        .addListener(ChannelFutureListener.CLOSE);
  }

  static ByteBuf createRefusal(ByteBuf requestStart, String status, String detail) {
    boolean isHead = requestStart.toString(US_ASCII).startsWith("HEAD");
    boolean isUnavailable = status.startsWith("503");
    String body = isUnavailable ? UnavailableResponder.formatProblem(detail) : detail + "\n";
    String response =
        "HTTP/1.1 "
            + status
            + (isUnavailable ? "\r\nRetry-After: 1\r\nRequest-Executed: false" : "")
            + "\r\nConnection: close\r\nContent-Type: "
            + (isUnavailable ? "application/problem+json" : "text/plain")
            + "\r\nContent-Length: "
            + body.length()
            + "\r\n\r\n"
            + (isHead ? "" : body);
    return Unpooled.copiedBuffer(response, US_ASCII);
  }

  public static PortListener bind(
      NettyEventLoop acceptLoop, HostAndPort address, EndpointSelector selector)
      throws IOException {
    return bind(acceptLoop, address, TransportSecurity.NONE, selector);
  }

  /**
   * Completes the handshakes that {@code security} requires on {@code acceptLoop}, before {@code
   * selector} sees a connection.
   */
  public static PortListener bind(
      NettyEventLoop acceptLoop,
      HostAndPort address,
      TransportSecurity security,
      EndpointSelector selector)
      throws IOException {
    return bind(acceptLoop, address, security, SocketLimit.PROCESS, selector);
  }

  static PortListener bind(
      NettyEventLoop acceptLoop,
      HostAndPort address,
      TransportSecurity security,
      SocketLimit socketLimit,
      EndpointSelector selector)
      throws IOException {
    // One task per accepted socket, so the descriptor limit bounds these queues.
    Map<ProtocolDetector.HttpQueue, Executor> httpExecutors = new HashMap<>();
    ConnectionBudget connectionBudget =
        ConnectionBudget.createForHeap(
            security.serverTls() == null ? 0 : ProtocolDetector.TLS_HANDSHAKE_BYTES);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptLoop.getDelegate())
            .channel(NettyTransport.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (socketLimit.isNearlyReached()) {
                      connectionBudget.evictUnauthenticatedSocket();
                    }
                    if (socketLimit.addSocket(channel)) {
                      connectionBudget.addChannel(channel);
                      channel
                          .pipeline()
                          .addLast(
                              new ProtocolDetector(security, socketLimit, selector, httpExecutors));
                    } else {
                      ConnectionLog.logFailure(
                          channel.remoteAddress(), ProtocolDetector.SOCKET_LIMIT_DETAIL);
                      channel.close();
                    }
                  }
                })
            .bind(address.getHost(), address.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
    }
    return new PortListener(binding.channel());
  }

  public int getPort() {
    return ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  /** Stops accepting. Accepted connections stay open until their loops close. */
  @Override
  public void close() {
    serverChannel.close().awaitUninterruptibly();
  }
}
