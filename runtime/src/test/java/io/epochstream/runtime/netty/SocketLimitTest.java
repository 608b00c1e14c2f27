package io.epochstream.runtime.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Service;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SocketLimitTest {
  private static final int GREETING = 1;

  @Test
  void nearTheLimitOnlyNodesConnectUntilSocketsClose() throws IOException {
    byte[] http = "GET ".getBytes(UTF_8);
    byte[] peer = Unpooled.copyInt(Preamble.encode(Service.PEER)).array();
    AtomicInteger refusalCount = new AtomicInteger();
    try (NettyEventLoop loop = new NettyEventLoop("accept");
        PortListener listener =
            PortListener.bind(
                loop,
                HostAndPort.fromParts("127.0.0.1", 0),
                TransportSecurity.NONE,
                new SocketLimit(3),
                new PortListener.EndpointSelector() {
                  @Override
                  public PortListener.Endpoint selectEndpoint(Service service) {
                    return new PortListener.Endpoint(
                        loop,
                        channel -> channel.writeAndFlush(Unpooled.buffer().writeByte(GREETING)));
                  }

                  @Override
                  public void onHttpRefusal() {
                    refusalCount.incrementAndGet();
                  }
                })) {
      try (Socket first = connect(listener, http);
          Socket second = connect(listener, http)) {
        assertThat(first.getInputStream().read()).isEqualTo(GREETING);
        assertThat(second.getInputStream().read()).isEqualTo(GREETING);
        try (Socket refused = connect(listener, http)) {
          assertThat(refused.getInputStream()).asString(UTF_8).contains("503", "open files");
          assertThat(refusalCount).hasValue(1);
        }
        try (Socket node = connect(listener, peer)) {
          assertThat(node.getInputStream().read()).isEqualTo(GREETING);
          try (Socket excess = connect(listener, new byte[0])) {
            assertThat(excess.getInputStream().read()).isEqualTo(-1);
          }
        }
      }
      await()
          .ignoreExceptions()
          .until(
              () -> {
                try (Socket later = connect(listener, http)) {
                  return later.getInputStream().read() == GREETING;
                }
              });
    }
  }

  @Test
  void silentSocketsYieldToNewConnections() throws IOException {
    try (NettyEventLoop loop = new NettyEventLoop("accept");
        PortListener listener =
            PortListener.bind(
                loop,
                HostAndPort.fromParts("127.0.0.1", 0),
                TransportSecurity.NONE,
                new SocketLimit(10),
                service ->
                    new PortListener.Endpoint(
                        loop,
                        channel -> channel.writeAndFlush(Unpooled.buffer().writeByte(GREETING))));
        Closer sockets = Closer.create()) {
      for (int i = 0; i < 10; i++) {
        sockets.register(connect(listener, new byte[0]));
      }

      // Without an eviction, the silent sockets stay for 30 s.
      await()
          .atMost(Duration.ofSeconds(25))
          .ignoreExceptions()
          .until(
              () -> {
                try (Socket client = connect(listener, "GET ".getBytes(UTF_8))) {
                  return client.getInputStream().read() == GREETING;
                }
              });
    }
  }

  private static Socket connect(PortListener listener, byte[] firstBytes) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort());
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(firstBytes);
    return socket;
  }
}
