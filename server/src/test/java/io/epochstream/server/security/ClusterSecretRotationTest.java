package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Service;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.TransportSecurity;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ClusterSecretRotationTest {
  @Test
  void rotationAtBothEndsKeepsAConnection() throws Exception {
    AtomicReference<List<String>> secrets = new AtomicReference<>(List.of("old"));
    TransportSecurity rotating = new TransportSecurity(null, null, secrets::get);
    BlockingQueue<Integer> delivered = new LinkedBlockingQueue<>();
    CountDownLatch closed = new CountDownLatch(1);
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuf frame) {
            delivered.add(frame.readInt());
          }

          @Override
          public void onClose() {
            closed.countDown();
          }
        };
    try (NettyEventLoop loop = new NettyEventLoop("test");
        PortListener listener =
            PortListener.bind(
                loop,
                HostAndPort.fromParts("127.0.0.1", 0),
                rotating,
                selected -> PortListener.Endpoint.ofFramed(loop, connection -> handler))) {
      Connection connection =
          new NettyNetwork(loop, rotating)
              .connect(
                  HostAndPort.fromParts("127.0.0.1", listener.getPort()), Service.CLIENT, handler);
      connection.send(connection.allocateFrame().writeInt(1));
      assertThat(delivered.poll(30, TimeUnit.SECONDS)).isEqualTo(1);

      // Each wait exceeds the 2 s between a connection's checks of the secrets.
      secrets.set(List.of("new", "old"));
      assertThat(closed.await(3, TimeUnit.SECONDS)).isFalse();
      secrets.set(List.of("new"));
      assertThat(closed.await(3, TimeUnit.SECONDS)).isFalse();

      connection.send(connection.allocateFrame().writeInt(2));
      assertThat(delivered.poll(30, TimeUnit.SECONDS)).isEqualTo(2);
    }
  }
}
