package io.epochstream.runtime.netty;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Opens TCP connections that belong to one {@link NettyEventLoop}. */
public final class NettyNetwork implements Network {
  private static final int CONNECT_TIMEOUT_MS = 3000;

  /** The JDK's name lookup blocks, so it stays off the event loops. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("name-resolver", true));

  private final NettyEventLoop loop;

  private final TransportSecurity security;
  private final int preambleFlags;
  private final Consumer<Channel> socketInitializer;

  public NettyNetwork(NettyEventLoop loop) {
    this(loop, TransportSecurity.NONE);
  }

  public NettyNetwork(NettyEventLoop loop, TransportSecurity security) {
    this(loop, security, /* preambleFlags= */ 0, socket -> {});
  }

  private NettyNetwork(
      NettyEventLoop loop,
      TransportSecurity security,
      int preambleFlags,
      Consumer<Channel> socketInitializer) {
    this.security = security;
    this.loop = loop;
    this.preambleFlags = preambleFlags;
    this.socketInitializer = socketInitializer;
  }

  /** Returns a network whose connections are exempt from other nodes' {@link ConnectionBudget}. */
  public static NettyNetwork createForGateway(NettyEventLoop loop, TransportSecurity security) {
    return new NettyNetwork(loop, security, Preamble.GATEWAY_FLAG, socket -> {});
  }

  /** Returns a network that passes each socket to {@code initializer} before it connects. */
  public NettyNetwork withSocketInitializer(Consumer<Channel> initializer) {
    return new NettyNetwork(loop, security, preambleFlags, initializer);
  }

  @Override
  public Connection connect(HostAndPort address, Service service, ConnectionHandler handler) {
    FramedConnection connection = new FramedConnection(loop, handler);
    Executor executor = InetAddresses.isInetAddress(address.getHost()) ? loop : RESOLVER;
    executor.execute(() -> openChannel(address, service, connection));
    return connection;
  }

  private void startHandshake(
      Channel channel, HostAndPort address, Service service, FramedConnection connection) {
    security.addClientTls(channel, address);
    var secrets = security.clusterSecrets();
    if (secrets == null) {
      channel.write(Unpooled.copyInt(Preamble.encode(service) | preambleFlags));
      connection.attachChannel(channel);
      return;
    }
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), CONNECT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(closed -> connection.close());
    channel
        .pipeline()
        .addLast(
            new NodeHandshake(
                NodeHandshake.Role.INITIATOR,
                secrets,
                () -> {
                  timeout.cancel(false);
                  connection.attachChannel(channel);
                }));
    channel.writeAndFlush(
        Unpooled.copyInt(Preamble.encode(service) | Preamble.NODE_HANDSHAKE_FLAG));
  }

  private void openChannel(HostAndPort address, Service service, FramedConnection connection) {
    InetSocketAddress resolved = new InetSocketAddress(address.getHost(), address.getPort());
    if (resolved.isUnresolved() || loop.getDelegate().isShuttingDown()) {
      connection.close();
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop.getDelegate())
            .channel(NettyTransport.getSocketChannelClass())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    socketInitializer.accept(channel);
                  }
                })
            .connect(resolved);
    connecting.addListener(
        future -> {
          if (future.isSuccess()) {
            boolean unused = SocketLimit.PROCESS.addSocket(connecting.channel());
            startHandshake(connecting.channel(), address, service, connection);
          } else {
            connection.close();
          }
        });
  }
}
