package io.epochstream.testkit.fault;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Applies partitions to the connections that one event loop of a node opens. Every connection
 * between two nodes is opened by one of them, so both of its directions are handled at that end.
 *
 * <p>TCP resends dropped packets. A blocked direction therefore holds its frames and its close, and
 * delivers them in order after the partition. A new connection needs both directions.
 */
final class FaultInjectingNetwork implements Network {
  /** Beyond this, a connection fails as it would after its retransmission timeout. */
  private static final long MAX_HELD_INBOUND_BYTES = 256 << 20;

  private final EventLoop loop;
  private final Network delegate;
  private final Supplier<NodeFaults> faults;
  private final Set<HeldConnection> holdingConnections = new LinkedHashSet<>();

  FaultInjectingNetwork(EventLoop loop, Network delegate, Supplier<NodeFaults> faults) {
    this.loop = loop;
    this.delegate = delegate;
    this.faults = faults;
  }

  @Override
  public Connection connect(HostAndPort address, Service service, ConnectionHandler handler) {
    return new HeldConnection(address, service, handler);
  }

  /** Delivers what is no longer blocked. May be called from any thread. */
  void onFaultsChanged() {
    loop.execute(() -> List.copyOf(holdingConnections).forEach(HeldConnection::deliverUnblocked));
  }

  private final class HeldConnection implements Connection, ConnectionHandler {
    private final String address;
    private final ConnectionHandler handler;
    private final Connection connection;
    private final ArrayDeque<Runnable> outbound = new ArrayDeque<>();
    private final ArrayDeque<Runnable> inbound = new ArrayDeque<>();
    private final AtomicLong heldOutboundBytes = new AtomicLong();
    private long heldInboundBytes;
    private boolean established;
    private boolean closed;
    private volatile boolean closeRequested;

    HeldConnection(HostAndPort address, Service service, ConnectionHandler handler) {
      this.address = address.toString();
      this.handler = handler;
      connection = delegate.connect(address, service, this);
    }

    @Override
    public ByteBuf allocateFrame() {
      return connection.allocateFrame();
    }

    @Override
    public long getPendingBytes() {
      return connection.getPendingBytes() + heldOutboundBytes.get();
    }

    @Override
    public void send(ByteBuf frame) {
      int size = frame.readableBytes();
      heldOutboundBytes.addAndGet(size);
      loop.execute(
          () ->
              enqueueDelivery(
                  outbound,
                  () -> {
                    connection.send(frame);
                    heldOutboundBytes.addAndGet(-size);
                  }));
    }

    @Override
    public void close() {
      closeRequested = true;
      loop.execute(
          () -> {
            enqueueDelivery(outbound, connection::close);
            notifyClosed();
          });
    }

    @Override
    public void onFrame(ByteBuf frame) {
      ByteBuf copy = Unpooled.copiedBuffer(frame);
      heldInboundBytes += copy.readableBytes();
      if (heldInboundBytes > MAX_HELD_INBOUND_BYTES) {
        connection.close();
      }
      enqueueDelivery(
          inbound,
          () -> {
            heldInboundBytes -= copy.readableBytes();
            if (!closeRequested) {
              handler.onFrame(copy);
            }
          });
    }

    @Override
    public void onFrameProgress() {
      if (established && !closeRequested && !faults.get().blockedSources().contains(address)) {
        handler.onFrameProgress();
      }
    }

    @Override
    public void onClose() {
      enqueueDelivery(inbound, this::notifyClosed);
    }

    private void notifyClosed() {
      if (!closed) {
        closed = true;
        handler.onClose();
      }
    }

    private void enqueueDelivery(ArrayDeque<Runnable> direction, Runnable delivery) {
      direction.add(delivery);
      deliverUnblocked();
    }

    void deliverUnblocked() {
      NodeFaults current = faults.get();
      boolean canSend = !current.blockedDestinations().contains(address);
      boolean canReceive = !current.blockedSources().contains(address);
      established |= canSend && canReceive;
      while (established && canSend && !outbound.isEmpty()) {
        outbound.remove().run();
      }
      while (established && canReceive && !inbound.isEmpty()) {
        inbound.remove().run();
      }
      if (outbound.isEmpty() && inbound.isEmpty()) {
        holdingConnections.remove(this);
      } else {
        holdingConnections.add(this);
      }
    }
  }
}
