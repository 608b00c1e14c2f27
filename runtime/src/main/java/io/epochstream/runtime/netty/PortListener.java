package io.epochstream.runtime.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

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
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts connections on one port, and hands each to the endpoint that its first bytes select. */
public final class PortListener implements AutoCloseable {
  private static final long FIRST_BYTES_TIMEOUT_SECONDS = 30;

  private static final byte TLS_HANDSHAKE_BYTE = 0x16;
  private static final String SOCKET_LIMIT_DETAIL =
      "the node is near its limit on open files (ulimit -n)";
  private static final AttributeKey<Boolean> AUTHENTICATED_NODE =
      AttributeKey.valueOf(PortListener.class, "authenticatedNode");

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
  }

  /**
   * Returns whether the other end of an accepted channel has proved that it holds a cluster secret.
   */
  public static boolean isAuthenticatedNode(Channel channel) {
    return channel.hasAttr(AUTHENTICATED_NODE);
  }

  /**
   * Answers a channel without an HTTP codec with {@code status} and ASCII {@code detail}, and
   * closes it.
   */
  public static void refuseHttpConnection(Channel channel, String status, String detail) {
    String response =
        "HTTP/1.1 "
            + status
            + (status.startsWith("503") ? "\r\nRetry-After: 1" : "")
            + "\r\nConnection: close\r\nContent-Type: text/plain\r\nContent-Length: "
            + (detail.length() + 1)
            + "\r\n\r\n"
            + detail
            + "\n";
    channel
        .writeAndFlush(Unpooled.copiedBuffer(response, US_ASCII))
        .addListener(ChannelFutureListener.CLOSE);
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
    Map<NettyEventLoop, Executor> httpExecutors = new HashMap<>();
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
                    if (socketLimit.addSocket(channel)) {
                      channel
                          .pipeline()
                          .addLast(
                              new ProtocolDetector(security, socketLimit, selector, httpExecutors));
                    } else {
                      ConnectionLog.logFailure(channel.remoteAddress(), SOCKET_LIMIT_DETAIL);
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

  private static final class ProtocolDetector extends ChannelInboundHandlerAdapter {
    private final TransportSecurity security;
    private final SocketLimit socketLimit;
    private final EndpointSelector selector;
    private final Map<NettyEventLoop, Executor> httpExecutors;
    private final ByteBuf received = Unpooled.buffer(0);
    private @Nullable Future<?> timeout;
    private @Nullable Service service;

    ProtocolDetector(
        TransportSecurity security,
        SocketLimit socketLimit,
        EndpointSelector selector,
        Map<NettyEventLoop, Executor> httpExecutors) {
      this.httpExecutors = httpExecutors;
      this.security = security;
      this.socketLimit = socketLimit;
      this.selector = selector;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      timeout =
          context
              .executor()
              .schedule(() -> context.close(), FIRST_BYTES_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      requireNonNull(timeout).cancel(false);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      received.writeBytes(bytes);
      bytes.release();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      Channel channel = context.channel();
      if (!channel.config().isAutoRead() || !advanceHandshake(context)) {
        return;
      }
      if (!socketLimit.admitsService(service) && !isAuthenticatedNode(channel)) {
        refuseNearSocketLimit(channel);
        return;
      }
      Endpoint endpoint = selector.selectEndpoint(service);
      requireNonNull(timeout).cancel(false);
      channel.config().setAutoRead(false);
      Executor executor =
          service == null
              ? httpExecutors.computeIfAbsent(endpoint.loop(), PacedExecutor::new)
              : endpoint.loop();
      channel
          .deregister()
          .addListener(future -> executor.execute(() -> registerChannel(channel, endpoint)));
    }

    private void refuseNearSocketLimit(Channel channel) {
      ConnectionLog.logFailure(channel.remoteAddress(), SOCKET_LIMIT_DETAIL);
      channel.config().setAutoRead(false);
      if (service == null) {
        refuseHttpConnection(channel, "503 Service Unavailable", SOCKET_LIMIT_DETAIL);
      } else {
        channel.close();
      }
    }

    /** Returns whether the service is known and the other end may use it. */
    private boolean advanceHandshake(ChannelHandlerContext context) {
      if (service != null) {
        return isAuthenticatedNode(context.channel());
      }
      if (received.readableBytes() < Preamble.SIZE_BYTES) {
        return false;
      }
      SslContext tls = security.serverTls();
      if (tls != null && context.pipeline().get(SslHandler.class) == null) {
        startTls(context.channel(), tls);
        return false;
      }
      return received.getByte(0) != Preamble.FIRST_BYTE
          || acceptPreamble(context, received.readInt());
    }

    private void startTls(Channel channel, SslContext tls) {
      if (received.getByte(0) != TLS_HANDSHAKE_BYTE) {
        channel.config().setAutoRead(false);
        if (received.getByte(0) == Preamble.FIRST_BYTE) {
          ConnectionLog.logFailure(
              channel.remoteAddress(),
              "this port requires TLS; a client needs an https:// URL, and a node --tls-certificate");
          channel.close();
        } else {
          refuseHttpConnection(channel, "400 Bad Request", "this port requires TLS; use https://");
        }
        return;
      }
      ByteBuf clientHello = received.copy();
      received.clear();
      channel
          .pipeline()
          .addFirst(tls.newHandler(channel.alloc()))
          .fireChannelRead(clientHello)
          .fireChannelReadComplete();
    }

    private boolean acceptPreamble(ChannelHandlerContext context, int preamble) {
      service = Preamble.decode(preamble & ~Preamble.NODE_HANDSHAKE_FLAG);
      boolean offersHandshake = (preamble & Preamble.NODE_HANDSHAKE_FLAG) != 0;
      var secrets = security.clusterSecrets();
      if (service == null) {
        context.close();
      } else if (offersHandshake && secrets != null) {
        context
            .pipeline()
            .addBefore(
                context.name(),
                null,
                new NodeHandshake(
                    NodeHandshake.Role.ACCEPTOR,
                    secrets.get(),
                    () -> context.channel().attr(AUTHENTICATED_NODE).set(true)));
      } else if (offersHandshake || (secrets != null && service != Service.CLIENT)) {
        ConnectionLog.logFailure(
            context.channel().remoteAddress(),
            "only one of the two nodes has --cluster-secret-file");
        context.close();
      } else {
        return true;
      }
      return false;
    }

    private void registerChannel(Channel channel, Endpoint endpoint) {
      if (!channel.isOpen()) {
        return;
      }
      endpoint
          .loop()
          .getDelegate()
          .register(channel)
          .addListener(
              registration -> {
                // The context is null if the channel closed before this listener ran.
                ChannelHandlerContext context = channel.pipeline().context(this);
                if (registration.isSuccess() && context != null) {
                  channel.config().setAutoRead(true);
                  endpoint.initializer().accept(channel);
                  // The received bytes are already decrypted, so they enter after any TLS handler.
                  context.fireChannelRead(received).fireChannelReadComplete();
                  if (!context.isRemoved()) {
                    channel.pipeline().remove(this);
                  }
                }
              });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
