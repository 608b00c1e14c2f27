package io.epochstream.controller.network;

import static io.epochstream.testsupport.simulation.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.network.ControlMessage.Envelope;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.Map;

/**
 * A network of small machines with TLS. Each machine's CPU runs its handshakes in order, also those
 * that their clients have abandoned.
 */
final class HandshakeNetwork {
  private static final long HANDSHAKE_NANOS = 15 * MILLISECOND;
  private static final long CONNECT_TIMEOUT_NANOS = 3000 * MILLISECOND;
  private static final int BACKLOG_SIZE = 4096;

  private final EventLoop loop;
  private final Map<HostAndPort, ControlSession.RequestHandler> handlers = new HashMap<>();
  private final Map<HostAndPort, Long> cpuFreeNanos = new HashMap<>();

  HandshakeNetwork(EventLoop loop) {
    this.loop = loop;
  }

  void setHandler(HostAndPort address, ControlSession.RequestHandler handler) {
    handlers.put(address, handler);
  }

  Network createEndpoint(HostAndPort source) {
    return (target, service, handler) ->
        new Call(target, Math.max(queueHandshake(source), queueHandshake(target)), handler);
  }

  /** Returns the time until {@code address} has run the handshake, or dropped it. */
  private long queueHandshake(HostAndPort address) {
    long waitNanos = Math.max(0, cpuFreeNanos.getOrDefault(address, 0L) - loop.nanoTime());
    if (waitNanos < BACKLOG_SIZE * HANDSHAKE_NANOS) {
      waitNanos += HANDSHAKE_NANOS;
      cpuFreeNanos.put(address, loop.nanoTime() + waitNanos);
    }
    return waitNanos;
  }

  private final class Call implements Connection {
    private final HostAndPort target;
    private final long handshakeNanos;
    private final ConnectionHandler handler;
    private boolean closed;

    Call(HostAndPort target, long handshakeNanos, ConnectionHandler handler) {
      this.target = target;
      this.handshakeNanos = handshakeNanos;
      this.handler = handler;
    }

    @Override
    public ByteBuf allocateFrame() {
      return Unpooled.buffer();
    }

    @Override
    public void send(ByteBuf frame) {
      if (handshakeNanos > CONNECT_TIMEOUT_NANOS) {
        loop.schedule(CONNECT_TIMEOUT_NANOS, handler::onClose);
      } else {
        loop.schedule(handshakeNanos, () -> deliverRequest(frame));
      }
    }

    private void deliverRequest(ByteBuf frame) {
      if (!closed) {
        requireNonNull(handlers.get(target))
            .handleRequest(
                Envelope.decodeFrame(frame).message(),
                reply ->
                    handler.onFrame(
                        Unpooled.wrappedBuffer(
                            MetadataCodec.encodeValue(new Envelope("", reply)))));
      }
    }

    @Override
    public long getPendingBytes() {
      return 0;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
