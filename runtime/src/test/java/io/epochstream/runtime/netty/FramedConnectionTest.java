package io.epochstream.runtime.netty;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.InProcessConnection;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FramedConnectionTest {
  private final NettyEventLoop acceptLoop = new NettyEventLoop("accept");
  private final NettyEventLoop serverLoop = new NettyEventLoop("server");
  private final NettyEventLoop clientLoop = new NettyEventLoop("client");
  private PortListener listener;
  private HostAndPort address;

  @BeforeEach
  void startEchoServer() throws IOException {
    listener =
        PortListener.bind(
            acceptLoop,
            HostAndPort.fromParts("127.0.0.1", 0),
            service ->
                service == null
                    ? new PortListener.Endpoint(
                        serverLoop,
                        channel ->
                            channel
                                .pipeline()
                                .addLast(
                                    new ChannelInboundHandlerAdapter() {
                                      @Override
                                      public void channelRead(
                                          ChannelHandlerContext context, Object message) {
                                        context.writeAndFlush(message);
                                      }
                                    }))
                    : PortListener.Endpoint.ofFramed(serverLoop, this::createEchoHandler));
    address = HostAndPort.fromParts("127.0.0.1", listener.getPort());
  }

  private ConnectionHandler createEchoHandler(Connection connection) {
    return new RecordingHandler() {
      @Override
      public void onFrame(ByteBuf frame) {
        checkState(serverLoop.isCurrentThread());
        connection.send(connection.allocateFrame().writeBytes(frame));
      }
    };
  }

  @AfterEach
  void closeLoops() {
    List.of(clientLoop, acceptLoop, serverLoop).forEach(NettyEventLoop::close);
  }

  @Test
  void deliversFramesSentWhileConnectingInOrder() throws InterruptedException {
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      RecordingHandler handler = new RecordingHandler();
      Connection connection = new NettyNetwork(clientLoop).connect(address, Service.PEER, handler);
      List<byte[]> sent = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        byte[] frame = new byte[random.nextInt(1 << random.nextInt(20))];
        random.nextBytes(frame);
        sent.add(frame);
        connection.send(connection.allocateFrame().writeBytes(frame));
      }
      for (byte[] expected : sent) {
        assertThat(handler.frames.take()).isEqualTo(expected);
      }
      connection.close();
      handler.closed.await();
      assertThat(connection.getPendingBytes()).isZero();
    }
  }

  @Test
  void keepsTheOrderWhenTheSocketAcceptsAPartOfAFrame() throws InterruptedException {
    Random random = new Random(1);
    RecordingHandler handler = new RecordingHandler();
    Connection connection = new NettyNetwork(clientLoop).connect(address, Service.PEER, handler);
    for (int round = 0; round < 4; round++) {
      List<byte[]> sent = List.of(new byte[10], new byte[16 << 20], new byte[10], new byte[0]);
      sent.forEach(random::nextBytes);
      clientLoop.execute(
          () ->
              sent.forEach(frame -> connection.send(connection.allocateFrame().writeBytes(frame))));
      for (byte[] expected : sent) {
        assertThat(handler.frames.take()).isEqualTo(expected);
      }
    }
  }

  @Test
  void onePollDeliversEachConnectionsOwnInput() throws InterruptedException {
    List<RecordingHandler> handlers = Stream.generate(RecordingHandler::new).limit(40).toList();
    List<Connection> connections = new ArrayList<>();
    for (RecordingHandler handler : handlers) {
      Connection connection = new NettyNetwork(clientLoop).connect(address, Service.PEER, handler);
      connection.send(connection.allocateFrame());
      assertThat(handler.frames.take()).isEmpty();
      connections.add(connection);
    }
    Random random = new Random(1);
    for (int round = 0; round < 10; round++) {
      List<byte[]> sent =
          Stream.generate(() -> new byte[random.nextInt(1 << random.nextInt(8, 19))])
              .limit(handlers.size())
              .toList();
      sent.forEach(random::nextBytes);
      // The server polls only after all frames were sent.
      Semaphore sendsFinished = new Semaphore(0);
      serverLoop.execute(sendsFinished::acquireUninterruptibly);
      for (int i = 0; i < connections.size(); i++) {
        connections.get(i).send(connections.get(i).allocateFrame().writeBytes(sent.get(i)));
      }
      clientLoop.execute(sendsFinished::release);
      for (int i = 0; i < handlers.size(); i++) {
        assertThat(handlers.get(i).frames.take()).isEqualTo(sent.get(i));
      }
    }
  }

  @Test
  void reportsAResetAsClose() throws IOException, InterruptedException {
    RecordingHandler handler = new RecordingHandler();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new NettyNetwork(clientLoop)
          .connect(
              HostAndPort.fromParts("127.0.0.1", server.getLocalPort()), Service.PEER, handler);
      try (Socket socket = server.accept()) {
        assertThat(socket.getInputStream().readNBytes(Preamble.SIZE_BYTES))
            .hasSize(Preamble.SIZE_BYTES);
        socket.setSoLinger(true, 0);
      }
    }
    assertThat(handler.closed.await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void inProcessConnectionDeliversEarlierFramesBeforeItsClose() throws InterruptedException {
    RecordingHandler client = new RecordingHandler();
    RecordingHandler server = new RecordingHandler();
    serverLoop.execute(
        () -> {
          Connection connection =
              InProcessConnection.connect(serverLoop, client, accepted -> server);
          connection.send(connection.allocateFrame().writeByte(1));
          connection.close();
          connection.send(connection.allocateFrame().writeByte(2));
        });
    client.closed.await();
    server.closed.await();
    serverLoop.close();
    assertThat(server.frames).containsExactly(new byte[] {1});
  }

  @Test
  void reportsRefusedConnectionAsClose() throws InterruptedException {
    listener.close();
    RecordingHandler handler = new RecordingHandler();
    new NettyNetwork(clientLoop).connect(address, Service.CLIENT, handler);
    assertThat(handler.closed.await(30, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void passesBytesWithoutPreambleUnchanged() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.getPort())) {
      socket.getOutputStream().write("GET / HTTP/1.1".getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(14))
          .asString(UTF_8)
          .isEqualTo("GET / HTTP/1.1");
    }
  }

  @Test
  void closesConnectionWithUnknownFramingVersion() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.getPort())) {
      socket.getOutputStream().write(new byte[] {Preamble.FIRST_BYTE, 0x53, 9, 1});
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static class RecordingHandler implements ConnectionHandler {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CountDownLatch closed = new CountDownLatch(1);

    @Override
    public void onFrame(ByteBuf frame) {
      frames.add(ByteBufUtil.getBytes(frame));
    }

    @Override
    public void onClose() {
      closed.countDown();
    }
  }
}
