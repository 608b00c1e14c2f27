package io.epochstream.bench.backend.epochstream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Futures;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class InputBarrierTest {
  /** Several times the sockets of one poll. */
  private static final int SOCKET_COUNT = 400;

  @AutoClose private final NettyEventLoop loop = new NettyEventLoop("test");
  @AutoClose private final Closer closer = Closer.create();
  private int receivedByteCount;

  @Test
  void taskRunsAfterEveryReadySocketWasRead() throws Exception {
    InputBarrier barrier = new InputBarrier(loop);
    List<Socket> sockets = connectSockets();
    for (int round = 1; round <= 2; round++) {
      CompletableFuture<Integer> byteCountAtBarrier = new CompletableFuture<>();
      Futures.submit(
              () -> {
                // The datagram of an earlier task precedes the input, so it must not count.
                barrier.execute(() -> {});
                for (Socket socket : sockets) {
                  socket.getOutputStream().write(1);
                }
                barrier.execute(() -> byteCountAtBarrier.complete(receivedByteCount));
                return true;
              },
              loop)
          .get();
      assertThat(byteCountAtBarrier.get(60, TimeUnit.SECONDS)).isEqualTo(round * SOCKET_COUNT);
    }
  }

  private List<Socket> connectSockets() throws Exception {
    ServerSocket server = closer.register(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < SOCKET_COUNT; i++) {
      new Bootstrap()
          .group(loop.getDelegate())
          .channel(NettyTransport.getSocketChannelClass())
          .handler(
              new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                  receivedByteCount += input.readableBytes();
                }
              })
          .connect(server.getLocalSocketAddress())
          .sync();
      Socket socket = closer.register(server.accept());
      socket.setTcpNoDelay(true);
      sockets.add(socket);
    }
    return sockets;
  }
}
