package io.epochstream.controller.network;

import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.placement.DiskState;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.VersionRange;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Service;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ControlClientTest {
  private static final long HANDSHAKE_NANOS = 6 * MILLISECOND;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = new SimulatedProcess(scheduler, "sender", 0).createLoop();
  private long cpuFreeNanos;

  @Test
  void ownHandshakesDoNotTimeOutTheMembersOfALargeCluster() {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, 3000)
            .mapToObj(id -> new NodeInfo(id, HostAndPort.fromParts("host", id), "machine" + id, ""))
            .toList();
    Map<Integer, ControlMessage> replies = new HashMap<>();
    ControlClient client = new ControlClient(loop, this::openConnection, "cluster");

    loop.execute(
        () -> client.sendToAll(nodes, node -> new ControlMessage.Ping(node.id()), replies::putAll));

    assertThat(scheduler.runUntil(() -> !replies.isEmpty(), Duration.ofMinutes(1))).isTrue();
    assertThat(replies.values()).hasSize(nodes.size()).containsOnly(new ControlMessage.Accepted());
  }

  @Test
  void pongOfAnEarlierReleaseIsNotSlow() {
    VersionRange levels = new VersionRange(1, 2);
    Map<String, Object> fields =
        Map.of(
            "recovering",
            false,
            "diskState",
            DiskState.OK,
            "ledGroupIds",
            List.of(),
            "suspendedNodeIds",
            List.of(),
            "featureLevels",
            levels);
    byte[] encoded = MetadataCodec.encodeValue(List.of("Pong", fields));

    assertThat(MetadataCodec.decodeValue(encoded, ControlMessage.class))
        .isEqualTo(
            new ControlMessage.Pong(
                /* recovering= */ false,
                DiskState.OK,
                List.of(),
                List.of(),
                levels,
                /* slow= */ false));
  }

  /** The reply arrives once the sender's only CPU has completed this and all earlier handshakes. */
  private Connection openConnection(
      HostAndPort address, Service service, ConnectionHandler handler) {
    cpuFreeNanos = Math.max(cpuFreeNanos, loop.nanoTime()) + HANDSHAKE_NANOS;
    byte[] reply =
        MetadataCodec.encodeValue(
            new ControlMessage.Envelope("cluster", new ControlMessage.Accepted()));
    loop.schedule(
        cpuFreeNanos - loop.nanoTime(), () -> handler.onFrame(Unpooled.wrappedBuffer(reply)));
    return new Connection() {
      @Override
      public ByteBuf allocateFrame() {
        return Unpooled.buffer();
      }

      @Override
      public void send(ByteBuf frame) {
        frame.release();
      }

      @Override
      public long getPendingBytes() {
        return 0;
      }

      @Override
      public void close() {}
    };
  }
}
