package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.VersionRange;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Service;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.TransportSecurity;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connects to a node as a node of another release does, and checks the node's log. */
class MixedVersionsTest {
  private static final int CONNECTION_COUNT = 5;
  private static final int RELEASED_WIRE_VERSION = 8;
  private static final int CURRENT_WIRE_VERSION = 13;

  @TempDir Path directory;

  @Test
  void logsOneLineForHandshakesOfAnotherVersion() throws IOException {
    List<String> warnings =
        collectWarnings(
            Service.PEER,
            frame -> {
              Fields.writeVarLong(frame, RELEASED_WIRE_VERSION);
              Fields.writeString(frame, "cluster");
              // The sender, the recipient, the boot id and the sequence.
              frame.writeBytes(new byte[] {2, 1, 1, 1});
            });

    assertThat(warnings)
        .singleElement()
        .asString()
        .containsPattern("node 2 has peer protocol version 8 .* this node has version \\d+")
        .contains("release 0.1.0", "same release");
  }

  @Test
  void logsOneLineForHandshakesWithoutACommonFeatureLevel() throws IOException {
    List<String> warnings =
        collectWarnings(
            Service.PEER,
            frame -> {
              Fields.writeVarLong(frame, CURRENT_WIRE_VERSION);
              Fields.writeString(frame, "cluster");
              frame.writeBytes(new byte[] {2, 1, 1, 1});
              new VersionRange(1, 1).writeTo(frame);
              // The frame counts.
              frame.writeZero(2);
            });

    assertThat(warnings)
        .singleElement()
        .asString()
        .contains("node 2 can run at feature level 1, but this node at 3");
  }

  @Test
  void logsOneLineForUnknownControlMessages() throws IOException {
    byte[] envelope = MetadataCodec.encodeValue(Map.of("clusterId", "", "message", Map.of()));

    assertThat(collectWarnings(Service.CONTROL, frame -> frame.writeBytes(envelope)))
        .singleElement()
        .asString()
        .contains("control message", "same release");
  }

  /** Returns the warnings and stack frames that a node logs for repeated connections. */
  private List<String> collectWarnings(Service service, Consumer<ByteBuf> frameWriter)
      throws IOException {
    try (LocalCluster cluster =
            LocalCluster.start(LocalClusterSettings.of(directory).withTopology(1, 1, 1));
        NettyEventLoop loop = new NettyEventLoop("other-release")) {
      NettyNetwork network = new NettyNetwork(loop, TransportSecurity.NONE);
      for (int i = 0; i < CONNECTION_COUNT; i++) {
        CloseListener listener = new CloseListener(new CompletableFuture<>());
        loop.execute(
            () -> {
              Connection connection =
                  network.connect(cluster.getAddresses().get(0), service, listener);
              ByteBuf frame = connection.allocateFrame();
              frameWriter.accept(frame);
              connection.send(frame);
            });
        assertThat(listener.closedWithoutReply().join()).isTrue();
      }
      return Files.readAllLines(cluster.getNodes().get(0).getLogFile()).stream()
          .filter(line -> line.contains("WARN ") || line.strip().startsWith("at "))
          .toList();
    }
  }

  private record CloseListener(CompletableFuture<Boolean> closedWithoutReply)
      implements ConnectionHandler {
    @Override
    public void onFrame(ByteBuf frame) {
      closedWithoutReply.complete(false);
    }

    @Override
    public void onClose() {
      closedWithoutReply.complete(true);
    }
  }
}
