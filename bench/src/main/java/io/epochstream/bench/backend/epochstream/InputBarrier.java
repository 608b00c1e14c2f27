package io.epochstream.bench.backend.epochstream;

import io.epochstream.runtime.netty.NettyEventLoop;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks after the loop has read every socket that is ready. Owned by the loop.
 *
 * <p>A real reader has a thread of its own. Here its input may wait behind that of thousands of
 * others, and a timeout that counted this wait would add a reconnect to the overload. A poll
 * returns only some of the ready sockets, in the order in which they became ready, so the barrier
 * sends a datagram to itself and waits for it.
 */
final class InputBarrier extends SimpleChannelInboundHandler<DatagramPacket> implements Executor {
  private final NettyEventLoop loop;

  /** Null until it is bound. */
  private @Nullable Channel channel;

  /** The tasks that wait for the datagram in flight. */
  private List<Runnable> currentTasks = List.of();

  private List<Runnable> nextTasks = new ArrayList<>();

  /** May be called on any thread. The socket closes with {@code loop}. */
  InputBarrier(NettyEventLoop loop) {
    this.loop = loop;
    new Bootstrap()
        .group(loop.getDelegate())
        .channel(Epoll.isAvailable() ? EpollDatagramChannel.class : NioDatagramChannel.class)
        .handler(this)
        .bind(InetAddress.getLoopbackAddress(), 0)
        .addListener(binding -> loop.execute(binding::syncUninterruptibly));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    sendMarker();
  }

  @Override
  public void execute(Runnable task) {
    nextTasks.add(task);
    sendMarker();
  }

  private void sendMarker() {
    if (channel != null && currentTasks.isEmpty() && !nextTasks.isEmpty()) {
      currentTasks = nextTasks;
      nextTasks = new ArrayList<>();
      channel.writeAndFlush(
          new DatagramPacket(
              Unpooled.copyBoolean(true), (InetSocketAddress) channel.localAddress()));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket marker) {
    // The poll has yet to read its other sockets, and this read must not find the next marker.
    List<Runnable> tasks = currentTasks;
    loop.execute(
        () -> {
          currentTasks = List.of();
          tasks.forEach(Runnable::run);
          sendMarker();
        });
  }
}
