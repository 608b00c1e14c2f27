package io.epochstream.testkit.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Service;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.FileDisk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultWrappersTest {
  private static final String PEER = "peer:1";

  @AutoClose private final NettyEventLoop loop = new NettyEventLoop("test");
  private final List<String> events = new CopyOnWriteArrayList<>();
  private volatile NodeFaults faults = NodeFaults.NONE;
  private final FaultInjectingNetwork network =
      new FaultInjectingNetwork(
          loop, (address, service, handler) -> new EchoConnection(handler), () -> faults);

  @Test
  void writeReachesTheFileOnlyWhenItIsSynced(@TempDir Path directory) {
    try (DiskFile file =
        new FaultInjectingDisk(new FileDisk(directory), () -> faults).createFile("log")) {
      file.write(0, UTF_8.encode("synced"));
      file.sync();
      file.write(6, UTF_8.encode("lost"));
      file.read(0, ByteBuffer.allocate(6));
      assertThat(file.getSize()).isEqualTo(10);
      assertThat(directory.resolve("log")).hasContent("synced");

      ByteBuffer contents = ByteBuffer.allocate(10);
      file.read(0, contents);
      assertThat(new String(contents.array(), UTF_8)).isEqualTo("syncedlost");
    }
  }

  @Test
  void blockedDirectionDeliversItsFramesInOrderAfterThePartition() {
    Connection connection = connectToPeer();
    runAndSettle(() -> connection.send(Unpooled.copyInt(1)));
    setFaults(Set.of(PEER), Set.of());
    runAndSettle(
        () -> {
          connection.send(Unpooled.copyInt(2));
          connection.send(Unpooled.copyInt(3));
        });
    assertThat(events).containsExactly("sent 1", "received 1");
    assertThat(connection.getPendingBytes()).isEqualTo(8);

    setFaults(Set.of(), Set.of(PEER));
    assertThat(events).endsWith("received 1", "sent 2", "sent 3");
    setFaults(Set.of(), Set.of());
    assertThat(events).endsWith("sent 3", "received 2", "received 3");
  }

  @Test
  void newConnectionNeedsBothDirectionsAndOnlyItsOwnerSeesTheClose() {
    setFaults(Set.of(), Set.of(PEER));
    Connection connection = connectToPeer();
    runAndSettle(
        () -> {
          connection.send(Unpooled.copyInt(1));
          connection.close();
        });
    assertThat(events).containsExactly("closed locally");
    setFaults(Set.of(), Set.of());
    assertThat(events).containsExactly("closed locally", "sent 1", "closed at the peer");
  }

  private Connection connectToPeer() {
    return network.connect(
        HostAndPort.fromString(PEER),
        Service.PEER,
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuf frame) {
            events.add("received " + frame.readInt());
          }

          @Override
          public void onClose() {
            events.add("closed locally");
          }
        });
  }

  private void setFaults(Set<String> blockedDestinations, Set<String> blockedSources) {
    faults = new NodeFaults(0, 0, blockedDestinations, blockedSources);
    runAndSettle(network::onFaultsChanged);
  }

  /** Runs {@code action}, the loop tasks that it queues, and the echoes that those queue. */
  private void runAndSettle(Runnable action) {
    action.run();
    CompletableFuture.runAsync(() -> {}, loop).thenRunAsync(() -> {}, loop).join();
  }

  private final class EchoConnection implements Connection {
    private final ConnectionHandler handler;

    EchoConnection(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public ByteBuf allocateFrame() {
      return Unpooled.buffer();
    }

    @Override
    public void send(ByteBuf frame) {
      events.add("sent " + frame.getInt(0));
      loop.execute(() -> handler.onFrame(frame));
    }

    @Override
    public long getPendingBytes() {
      return 0;
    }

    @Override
    public void close() {
      events.add("closed at the peer");
      loop.execute(handler::onClose);
    }
  }
}
