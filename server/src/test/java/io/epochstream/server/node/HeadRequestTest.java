package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.TransportSecurity;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends the health checks of a load balancer. */
class HeadRequestTest {
  @Test
  void servingNodeAnswersWithoutABody(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      HostAndPort address = cluster.getAddresses().get(0);

      assertHeadResponse(address, "/healthz", 200);
      assertHeadResponse(address, "/readyz", 200);
    }
  }

  @Test
  void startingNodeAnswersWithoutABody() throws IOException {
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", LoopbackPorts.reserveFreePort());
    try (NettyEventLoop loop = new NettyEventLoop("accept");
        NodePort port = new NodePort(loop, address, TransportSecurity.NONE)) {
      port.setProgress(() -> "the node is opening its data directory");

      assertHeadResponse(address, "/healthz", 200);
      assertHeadResponse(address, "/readyz", 503);
    } finally {
      LoopbackPorts.releasePort(address.getPort());
    }
  }

  @Test
  void firstRequestIsAnsweredAfterAnImmediateShutdown(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      HostAndPort address = cluster.getAddresses().get(0);
      for (int i = 0; i < 50; i++) {
        try (Socket socket = new Socket(address.getHost(), address.getPort())) {
          socket.setSoTimeout(60_000);
          socket
              .getOutputStream()
              .write(
                  "HEAD /v1/stream/absent HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
          socket.shutdownOutput();

          assertThat(socket.getInputStream()).asString(US_ASCII).startsWith("HTTP/1.1 404");
        }
      }
    }
  }

  private static void assertHeadResponse(HostAndPort address, String path, int expectedStatus)
      throws IOException {
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      String request = "HEAD " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      assertThat(socket.getInputStream())
          .asString(US_ASCII)
          .startsWith("HTTP/1.1 " + expectedStatus)
          .endsWith("\r\n\r\n");
    }
  }
}
