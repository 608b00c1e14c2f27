package io.epochstream.runtime.netty;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Selects epoll where it is available, and NIO elsewhere. */
public final class NettyTransport {
  /** By default Netty serves all ready sockets, possibly thousands, before any timer or task. */
  private static final int MAX_EVENTS_PER_POLL = 128;

  private NettyTransport() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable()
        ? EpollIoHandler.newFactory(MAX_EVENTS_PER_POLL, DefaultSelectStrategyFactory.INSTANCE)
        : NioIoHandler.newFactory();
  }

  public static Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }
}
