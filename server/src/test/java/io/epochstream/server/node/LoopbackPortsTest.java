package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  @Test
  void portStaysReservedBeforeItsServerStartsAndAfterItStops() throws IOException {
    int port = LoopbackPorts.reserveFreePort();
    assertThat(LoopbackPorts.tryReservePort(port)).isFalse();

    new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();

    assertThat(LoopbackPorts.tryReservePort(port)).isFalse();
  }

  @Test
  void portOfAnotherServerIsNotReserved() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(LoopbackPorts.tryReservePort(server.getLocalPort())).isFalse();
    }
  }
}
