package io.epochstream.testsupport.simulation;

import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One end of a connection on a {@link SimulatedNetwork}, with its packets in flight. */
final class SimulatedSocket implements Connection {
  // The bounds of Linux's retransmission timeout.
  private static final long MIN_RETRANSMISSION_NANOS = 200_000_000;
  private static final long MAX_RETRANSMISSION_NANOS = 120_000_000_000L;

  private static final long MAX_RESUME_DELAY_NANOS = 10_000_000;

  /** The arrival time of a packet that its link holds. */
  private static final long HELD = Long.MAX_VALUE;

  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final EventLoop loop;
  private final String remoteHost;
  private final SimulatedNetwork.Link link;
  private final ArrayDeque<Packet> packets = new ArrayDeque<>();
  private @Nullable ConnectionHandler handler;
  private @Nullable SimulatedSocket peer;
  private boolean connected;
  private boolean closed;
  private boolean deliveryScheduled;
  private long pendingBytes;
  private long retransmissionNanos = MIN_RETRANSMISSION_NANOS;

  private record Packet(long arrivalNanos, int byteCount, Runnable onArrival) {}

  SimulatedSocket(
      SimulatedNetwork network, SimulatedProcess process, EventLoop loop, String remoteHost) {
    this.network = network;
    this.process = process;
    this.scheduler = process.getScheduler();
    this.loop = loop;
    this.remoteHost = remoteHost;
    this.link = network.getLink(process.getHost(), remoteHost);
    network.openSockets.add(this);
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return network.memoryAccount;
  }

  void connect(Service service, ConnectionHandler connectionHandler) {
    handler = connectionHandler;
    sendPacket(
        0,
        () -> {
          SimulatedNetwork.Listener listener = network.findListener(remoteHost, service);
          if (listener == null) {
            receiveClose();
          } else {
            SimulatedSocket accepted =
                new SimulatedSocket(network, listener.process(), listener.loop(), getLocalHost());
            peer = accepted;
            accepted.peer = this;
            accepted.sendPacket(0, () -> connected = true);
            listener.loop().execute(() -> accepted.handler = listener.acceptor().apply(accepted));
          }
        });
  }

  void closeUnlessConnected() {
    if (!connected) {
      close();
    }
  }

  String getLocalHost() {
    return process.getHost();
  }

  @Override
  public ByteBuf allocateFrame() {
    // Bypasses the allocator's shared counters, on which parallel simulations would contend.
    return new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 128, Integer.MAX_VALUE);
  }

  @Override
  public void send(ByteBuf frame) {
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    if (!closed) {
      link.countFrame(bytes.length);
      scheduler.addToTraceHash(Arrays.hashCode(bytes));
      sendPacket(
          bytes.length,
          () -> {
            if (peer == null || !peer.process.isAlive()) {
              receiveClose();
            } else {
              peer.receiveFrame(bytes);
            }
          });
    }
  }

  @Override
  public long getPendingBytes() {
    return pendingBytes;
  }

  /** May lose a suffix of the frames in flight, as closing a socket with unread input does. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    markClosed(
        scheduler.getRandom().nextBoolean()
            ? packets.size()
            : scheduler.getRandom().nextInt(packets.size() + 1));
    sendPacket(
        0,
        () -> {
          if (peer != null) {
            peer.receiveClose();
          }
        });
    loop.execute(() -> requireNonNull(handler).onClose());
  }

  /** Closes without notifying either side. Some frames in flight still arrive. */
  void discard() {
    markClosed(scheduler.getRandom().nextInt(packets.size() + 1));
  }

  private void markClosed(int retainedPacketCount) {
    closed = true;
    network.openSockets.remove(this);
    while (packets.size() > retainedPacketCount) {
      pendingBytes -= packets.removeLast().byteCount;
    }
  }

  private void receiveFrame(byte[] bytes) {
    loop.execute(
        () -> {
          if (!closed) {
            requireNonNull(handler).onFrame(Unpooled.wrappedBuffer(bytes));
            // A real frame's memory is reused after the call, so a retained reference must not
            // work.
            Arrays.fill(bytes, (byte) -1);
          }
        });
  }

  void receivePartialFrame(String sourceHost) {
    if (remoteHost.equals(sourceHost)) {
      loop.execute(
          () -> {
            if (!closed) {
              requireNonNull(handler).onFrameProgress();
            }
          });
    }
  }

  private void receiveClose() {
    loop.execute(this::close);
  }

  private void sendPacket(int byteCount, Runnable onArrival) {
    pendingBytes += byteCount;
    if (link.holdsPackets) {
      link.waitingSockets.add(this);
    }
    packets.add(new Packet(link.holdsPackets ? HELD : drawArrivalNanos(), byteCount, onArrival));
    scheduleDelivery(0);
  }

  void releaseHeldPackets() {
    for (int count = packets.size(); count > 0; count--) {
      Packet packet = packets.remove();
      packets.add(
          packet.arrivalNanos == HELD
              ? new Packet(drawArrivalNanos(), packet.byteCount, packet.onArrival)
              : packet);
    }
    scheduleDelivery(0);
  }

  private long drawArrivalNanos() {
    return scheduler.getNowNanos() + network.drawDelayNanos(link);
  }

  private void scheduleDelivery(long minDelayNanos) {
    if (!deliveryScheduled && !packets.isEmpty() && packets.element().arrivalNanos != HELD) {
      deliveryScheduled = true;
      scheduler.schedule(
          Math.max(minDelayNanos, packets.element().arrivalNanos - scheduler.getNowNanos()),
          this::deliverPackets);
    }
  }

  private void deliverPackets() {
    deliveryScheduled = false;
    if (peer != null && peer.process.isPaused()) {
      // A process that resumes reads its sockets in any order, not in the order of arrival.
      scheduleDelivery(scheduler.getRandom().nextLong(MAX_RESUME_DELAY_NANOS));
      return;
    }
    if (network.drawPacketLoss(link, remoteHost)) {
      scheduleDelivery(retransmissionNanos);
      retransmissionNanos = Math.min(2 * retransmissionNanos, MAX_RETRANSMISSION_NANOS);
      return;
    }
    retransmissionNanos = MIN_RETRANSMISSION_NANOS;
    while (!packets.isEmpty() && packets.element().arrivalNanos <= scheduler.getNowNanos()) {
      Packet packet = packets.remove();
      pendingBytes -= packet.byteCount;
      packet.onArrival.run();
    }
    scheduleDelivery(0);
  }
}
