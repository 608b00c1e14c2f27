package io.epochstream.replication;

import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Ordered connections with latency. Like TCP, a blocked direction holds its frames until healed.
 */
final class TestNetwork {
  long latencyNanos = 100_000;
  long frameCount;
  private final Scheduler scheduler;
  private final Set<List<Integer>> blockedDirections = new HashSet<>();
  private final List<Socket> sockets = new ArrayList<>();

  TestNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  Connection connect(int dialerId, TestLoop loop, TestNode target, ConnectionHandler handler) {
    Socket local = new Socket(dialerId, loop);
    local.handler = handler;
    if (!target.running) {
      local.close();
      return local;
    }
    Socket remote = new Socket(target.id, target.loop);
    local.remote = remote;
    remote.remote = local;
    ReplicationService service = target.service;
    local.transmit(() -> remote.handler = service.acceptPeer(remote));
    return local;
  }

  void block(int senderId, int recipientId) {
    blockedDirections.add(List.of(senderId, recipientId));
  }

  void heal() {
    blockedDirections.clear();
    sockets.forEach(Socket::releaseEvents);
    sockets.removeIf(socket -> socket.closed);
  }

  void closeConnections(int nodeId) {
    sockets.stream().filter(socket -> socket.nodeId == nodeId).forEach(Socket::close);
  }

  long countOpenSockets() {
    return sockets.stream().filter(socket -> !socket.closed).count();
  }

  private final class Socket implements Connection {
    final int nodeId;
    final TestLoop loop;
    final ArrayDeque<Runnable> heldEvents = new ArrayDeque<>();
    ConnectionHandler handler;
    Socket remote;
    long lastArrivalNanos;
    long pendingBytes;
    boolean closed;

    Socket(int nodeId, TestLoop loop) {
      this.nodeId = nodeId;
      this.loop = loop;
      sockets.add(this);
    }

    @Override
    public ByteBuf allocateFrame() {
      return Unpooled.buffer();
    }

    @Override
    public void send(ByteBuf frame) {
      if (closed) {
        return;
      }
      frameCount++;
      pendingBytes += frame.readableBytes();
      transmit(
          () -> {
            pendingBytes -= frame.readableBytes();
            if (!remote.closed) {
              remote.handler.onFrame(frame);
            }
          });
    }

    @Override
    public long getPendingBytes() {
      return pendingBytes;
    }

    @Override
    public void close() {
      if (closed) {
        return;
      }
      closed = true;
      loop.execute(
          () -> {
            if (handler != null) {
              handler.onClose();
            }
          });
      if (remote != null) {
        transmit(remote::close);
      }
    }

    void transmit(Runnable event) {
      heldEvents.add(event);
      releaseEvents();
    }

    void releaseEvents() {
      while (!heldEvents.isEmpty() && !blockedDirections.contains(List.of(nodeId, remote.nodeId))) {
        long now = scheduler.getNowNanos();
        lastArrivalNanos =
            Math.max(
                lastArrivalNanos, now + latencyNanos + scheduler.random.nextLong(latencyNanos / 4));
        remote.loop.schedule(lastArrivalNanos - now, heldEvents.remove());
      }
    }
  }
}
