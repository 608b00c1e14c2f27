package io.epochstream.runtime.netty;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;

/** Selects epoll where it is available, and NIO elsewhere. */
public final class NettyTransport {
  /** By default Netty serves all ready sockets, possibly thousands, before any timer or task. */
  private static final int MAX_EVENTS_PER_POLL = 128;

  private NettyTransport() {}

  /** Returns whether Netty has version 4.2 or later. */
  static boolean hasIoHandlerApi() {
    try {
      Class.forName("io.netty.channel.IoHandler", false, NettyTransport.class.getClassLoader());
      return true;
    } catch (ClassNotFoundException e) {
      return false;
    }
  }

  @SuppressWarnings("deprecation") // Netty 4.1 has only these groups.
  static EventLoop createStandardLoop(String threadName) {
    ThreadFactory threads = new DefaultThreadFactory(threadName, true);
    // The concrete groups' next() has another return type in each version.
    EventLoopGroup group =
        Epoll.isAvailable()
            ? new EpollEventLoopGroup(1, threads)
            : new NioEventLoopGroup(1, threads);
    return group.next();
  }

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
