package io.epochstream.runtime.netty;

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
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts connections on one port, and hands each to the endpoint that its first bytes select. */
public final class PortListener implements AutoCloseable {
  private static final long FIRST_BYTES_TIMEOUT_SECONDS = 30;

  private final Channel serverChannel;

  private PortListener(Channel serverChannel) {
    this.serverChannel = serverChannel;
  }

  /** The event loop that is to own a connection, and the code that sets up its pipeline there. */
  public record Endpoint(NettyEventLoop loop, Consumer<Channel> initializer) {
    public static Endpoint ofFramed(
        NettyEventLoop loop, Function<Connection, ConnectionHandler> handlerFactory) {
      return new Endpoint(loop, channel -> FramedConnection.accept(loop, channel, handlerFactory));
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

  public static PortListener bind(
      NettyEventLoop acceptLoop, HostAndPort address, EndpointSelector selector)
      throws IOException {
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
                    channel.pipeline().addLast(new ProtocolDetector(selector));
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
    private final EndpointSelector selector;
    private final ByteBuf received = Unpooled.buffer(0);
    private @Nullable Future<?> timeout;

    ProtocolDetector(EndpointSelector selector) {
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
      if (received.readableBytes() < Preamble.SIZE_BYTES || !channel.config().isAutoRead()) {
        return;
      }
      Service service = null;
      if (received.getByte(0) == Preamble.FIRST_BYTE) {
        service = Preamble.decode(received.readInt());
        if (service == null) {
          context.close();
          return;
        }
      }
      Endpoint endpoint = selector.selectEndpoint(service);
      requireNonNull(timeout).cancel(false);
      channel.config().setAutoRead(false);
      channel.deregister().addListener(future -> registerChannel(channel, endpoint));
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
                if (registration.isSuccess()) {
                  channel.pipeline().remove(this);
                  channel.config().setAutoRead(true);
                  endpoint.initializer().accept(channel);
                  channel.pipeline().fireChannelRead(received).fireChannelReadComplete();
                }
              });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
