package io.epochstream.runtime.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what a connection holds and is charged before it reaches its endpoint's loop. */
class ConnectionBurstTest {
  @Test
  void bodyStaysInTheKernelUntilTheEndpointReadsIt() throws Exception {
    CompletableFuture<Integer> firstReadBytes = new CompletableFuture<>();
    var reader =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            firstReadBytes.complete(input.readableBytes());
          }
        };
    try (NettyEventLoop loop = new NettyEventLoop("accept");
        PortListener listener = bindListener(loop, channel -> channel.pipeline().addLast(reader));
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
      socket.getOutputStream().write(("POST " + "x".repeat(20_000)).getBytes(US_ASCII));

      assertThat(firstReadBytes.get(30, TimeUnit.SECONDS))
          .isLessThan(ConnectionBudget.GRANULARITY_BYTES);
    }
  }

  @Test
  void writerPassesTheReadersThatWaitForTheirLoop() throws Exception {
    int readerCount = 8 * PacedExecutor.TASKS_PER_POLL;
    Semaphore selections = new Semaphore(0);
    CompletableFuture<Boolean> allQueued = new CompletableFuture<>();
    BlockingQueue<Integer> startedPorts = new LinkedBlockingQueue<>();
    Consumer<Channel> initializer =
        channel -> startedPorts.add(((InetSocketAddress) channel.remoteAddress()).getPort());
    List<Socket> sockets = new ArrayList<>();
    try (NettyEventLoop acceptLoop = new NettyEventLoop("accept");
        NettyEventLoop ioLoop = new NettyEventLoop("io");
        PortListener listener =
            PortListener.bind(
                acceptLoop,
                HostAndPort.fromParts("127.0.0.1", 0),
                service -> {
                  selections.release();
                  return new PortListener.Endpoint(ioLoop, initializer);
                })) {
      ioLoop.execute(allQueued.completeOnTimeout(false, 120, TimeUnit.SECONDS)::join);
      // The last connection shows that the writer's, which precedes it, is in its queue.
      for (int index = 0; index < readerCount + 2; index++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), listener.getPort()));
        String start = index == readerCount ? "POST / " : "GET / ";
        sockets.get(index).getOutputStream().write(start.getBytes(US_ASCII));
        assertThat(selections.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      }
      allQueued.complete(true);

      List<Integer> ports = new ArrayList<>();
      while (ports.size() < readerCount / 2) {
        ports.add(startedPorts.poll(30, TimeUnit.SECONDS));
      }
      assertThat(ports).contains(sockets.get(readerCount).getLocalPort());
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void tlsUploadIsChargedNoMoreThanItsHandshake(@TempDir Path directory) throws Exception {
    byte[] request = ("POST " + "x".repeat(200_000)).getBytes(US_ASCII);
    CompletableFuture<ProtocolDetector> detector = new CompletableFuture<>();
    CompletableFuture<byte[]> input = new CompletableFuture<>();
    var reader =
        new SimpleChannelInboundHandler<ByteBuf>() {
          private final ByteBuf bytes = Unpooled.buffer(request.length);

          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf chunk) {
            if (bytes.writeBytes(chunk).readableBytes() == request.length) {
              input.complete(bytes.array());
            }
          }
        };
    Consumer<Channel> initializer =
        channel ->
            detector.complete(channel.pipeline().addLast(reader).get(ProtocolDetector.class));
    SSLContext clientTls = SSLContext.getInstance("TLS");
    clientTls.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    try (NettyEventLoop loop = new NettyEventLoop("accept");
        PortListener listener =
            PortListener.bind(
                loop,
                HostAndPort.fromParts("127.0.0.1", 0),
                createServerSecurity(directory),
                service -> new PortListener.Endpoint(loop, initializer));
        Socket socket =
            clientTls.getSocketFactory().createSocket("127.0.0.1", listener.getPort())) {
      socket.getOutputStream().write(request);

      assertThat(input.get(30, TimeUnit.SECONDS)).isEqualTo(request);
      assertThat(detector.get())
          .extracting("chargedBytes")
          .isInstanceOfSatisfying(
              Integer.class,
              bytes ->
                  assertThat(bytes).isLessThan((16 << 10) + ConnectionBudget.GRANULARITY_BYTES));
    }
  }

  private static TransportSecurity createServerSecurity(Path directory) throws Exception {
    Path file = directory.resolve("server.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=localhost"));
    command.addAll(List.of("-storepass", "password", "-keystore", file.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    char[] password = "password".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(KeyStore.getInstance(file.toFile(), password), password);
    return new TransportSecurity(
        SslContextBuilder.forServer(keys).sslProvider(SslProvider.JDK).build(), null, null);
  }

  @Test
  void portAcceptsNothingWhileHalfOfThePoolWaitsForItsLoop() {
    ConnectionBudget budget =
        new ConnectionBudget(1 << 20, 20 * ConnectionBudget.GRANULARITY_BYTES, () -> 0);
    EmbeddedChannel port = new EmbeddedChannel();
    List<Channel> channels = new ArrayList<>();
    for (int i = 0; i < 11; i++) {
      assertThat(port.config().isAutoRead()).isEqualTo(i < 10);
      Channel channel = new EmbeddedChannel(port, DefaultChannelId.newInstance(), true, false);
      channels.add(channel);
      budget.addChannel(channel);
      ConnectionBudget.setMigrating(channel, true);
    }

    // A closed channel stays in its loop's queue.
    channels.forEach(Channel::close);
    ConnectionBudget.setMigrating(channels.get(0), false);
    assertThat(port.config().isAutoRead()).isFalse();
    ConnectionBudget.setMigrating(channels.get(1), false);

    assertThat(port.config().isAutoRead()).isTrue();
  }

  @Test
  void closeFreesTheInputThatNoEndpointHasTaken() {
    ProtocolDetector detector =
        new ProtocolDetector(
            TransportSecurity.NONE, new SocketLimit(10), service -> fail("migrated"), Map.of());
    EmbeddedChannel channel = new EmbeddedChannel(detector);
    channel.config().setAutoRead(false);
    channel.writeInbound(Unpooled.buffer().writeZero(100_000));

    channel.close();

    assertThat(detector)
        .extracting("received")
        .isInstanceOfSatisfying(ByteBuf.class, input -> assertThat(input.capacity()).isZero());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAGatewayIsExemptWithoutAClusterSecret(boolean isGateway) throws Exception {
    CompletableFuture<MemoryAccount> account = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("accept");
        PortListener listener =
            bindListener(loop, channel -> account.complete(ConnectionBudget.getAccount(channel)))) {
      NettyNetwork network =
          isGateway
              ? NettyNetwork.createForGateway(loop, TransportSecurity.NONE)
              : new NettyNetwork(loop);
      ConnectionHandler handler =
          new ConnectionHandler() {
            @Override
            public void onFrame(ByteBuf frame) {}

            @Override
            public void onClose() {}
          };
      loop.execute(
          () -> {
            var connection =
                network.connect(
                    HostAndPort.fromParts("127.0.0.1", listener.getPort()),
                    Service.CLIENT,
                    handler);
            connection.send(connection.allocateFrame().writeByte(1));
          });

      assertThat(account.get(30, TimeUnit.SECONDS).equals(MemoryAccount.UNLIMITED))
          .isEqualTo(isGateway);
    }
  }

  private static PortListener bindListener(NettyEventLoop loop, Consumer<Channel> initializer)
      throws IOException {
    return PortListener.bind(
        loop,
        HostAndPort.fromParts("127.0.0.1", 0),
        service -> new PortListener.Endpoint(loop, initializer));
  }
}
