package io.epochstream.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeHandshakeTest {
  @ParameterizedTest
  @CsvSource({
    "PEER, a, a, true",
    "PEER, new old, old new, true",
    "PEER, a, b, false",
    "PEER, , a, false",
    "CONTROL, , a, false",
    "PEER, a, , false",
    "CLIENT, a, b, false",
    "CLIENT, , a, true"
  })
  void frameArrivesOnlyWithMatchingSecret(
      Service service, String initiatorSecrets, String acceptorSecrets, boolean expected)
      throws Exception {
    CompletableFuture<Boolean> delivered = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuf frame) {
            delivered.complete(true);
          }

          @Override
          public void onClose() {
            delivered.complete(false);
          }
        };
    try (NettyEventLoop loop = new NettyEventLoop("test");
        PortListener listener =
            PortListener.bind(
                loop,
                HostAndPort.fromParts("127.0.0.1", 0),
                createSecurity(acceptorSecrets),
                selected -> PortListener.Endpoint.ofFramed(loop, connection -> handler))) {
      Connection connection =
          new NettyNetwork(loop, createSecurity(initiatorSecrets))
              .connect(HostAndPort.fromParts("127.0.0.1", listener.getPort()), service, handler);
      connection.send(connection.allocateFrame().writeInt(1));
      assertThat(delivered.get(30, TimeUnit.SECONDS)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"false,old", "true,old", "true,old other"})
  void removingItsSecretAtEitherEndClosesAConnection(
      boolean removedByAcceptor, String remoteSecrets) throws Exception {
    AtomicReference<List<String>> secrets = new AtomicReference<>(List.of("old", "new"));
    TransportSecurity rotating = new TransportSecurity(null, null, secrets::get);
    CompletableFuture<Boolean> delivered = new CompletableFuture<>();
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuf frame) {
            delivered.complete(true);
          }

          @Override
          public void onClose() {
            closed.complete(true);
          }
        };
    try (NettyEventLoop loop = new NettyEventLoop("test");
        PortListener listener =
            PortListener.bind(
                loop,
                HostAndPort.fromParts("127.0.0.1", 0),
                removedByAcceptor ? rotating : createSecurity(remoteSecrets),
                selected -> PortListener.Endpoint.ofFramed(loop, connection -> handler))) {
      Connection connection =
          new NettyNetwork(loop, removedByAcceptor ? createSecurity(remoteSecrets) : rotating)
              .connect(
                  HostAndPort.fromParts("127.0.0.1", listener.getPort()), Service.PEER, handler);
      connection.send(connection.allocateFrame().writeInt(1));
      assertThat(delivered).succeedsWithin(30, TimeUnit.SECONDS);
      assertThat(closed).isNotDone();

      secrets.set(List.of("new"));

      assertThat(closed).succeedsWithin(20, TimeUnit.SECONDS);
    }
  }

  private static TransportSecurity createSecurity(String secrets) {
    return new TransportSecurity(
        null, null, secrets == null ? null : () -> List.of(secrets.split(" ")));
  }
}
