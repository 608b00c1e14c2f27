package io.epochstream.replication;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Sends heartbeats from a thread of its own while the shard loop is too busy to send them, so that
 * CPU load causes no election. A paused, dead or partitioned node stays silent and is replaced as
 * fast as before.
 *
 * <p>The thread uses almost no CPU, so the operating system runs it promptly on a saturated
 * machine. It connects to the peers only when the loop is late.
 */
final class LoopWatchdog {
  /** Either side closes a connection after this long, so that none stays open or half open. */
  static final long CONNECTION_LIFETIME_NANOS = 60_000_000_000L;

  /** The delay of a tick from which the loop counts as late. */
  private static final long MIN_STALL_NANOS = 35_000_000;

  /** A loop that is blocked for longer has failed, and its groups need other leaders. */
  private static final long MAX_STALL_NANOS = 1_000_000_000L;

  private final EventLoop loop;
  private final Network network;
  private final IntFunction<Handshake> heartbeats;
  private final Map<Integer, Connection> connections = new HashMap<>();

  // Written by the shard loop.
  private volatile long tickDueNanos;
  private volatile Map<Integer, HostAndPort> peerAddresses = Map.of();

  /** Starts watching on {@code loop}. {@code heartbeats} returns the frame for a peer id. */
  LoopWatchdog(EventLoop loop, Network network, IntFunction<Handshake> heartbeats) {
    this.loop = loop;
    this.network = network;
    this.heartbeats = heartbeats;
    expectTick(FailureDetector.TICK_NANOS);
    loop.execute(this::checkShardLoop);
  }

  /** Called on the shard loop, whose next tick is due in {@code intervalNanos}. */
  void expectTick(long intervalNanos) {
    tickDueNanos = loop.nanoTime() + intervalNanos;
  }

  /** Called on the shard loop, which must not change {@code addresses} afterwards. */
  void setPeerAddresses(Map<Integer, HostAndPort> addresses) {
    peerAddresses = addresses;
  }

  private void checkShardLoop() {
    long stallNanos = loop.nanoTime() - tickDueNanos;
    if (stallNanos < MIN_STALL_NANOS) {
      loop.schedule(MIN_STALL_NANOS - stallNanos, this::checkShardLoop);
      return;
    }
    if (stallNanos < MAX_STALL_NANOS) {
      peerAddresses.forEach(
          (peerId, address) ->
              heartbeats
                  .apply(peerId)
                  .send(
                      connections.computeIfAbsent(
                          peerId, unused -> openConnection(peerId, address))));
    }
    loop.schedule(PeerLink.HEARTBEAT_NANOS, this::checkShardLoop);
  }

  private Connection openConnection(int peerId, HostAndPort address) {
    Connection connection =
        network.connect(
            address,
            Service.PEER,
            new ConnectionHandler() {
              @Override
              public void onFrame(ByteBuf frame) {}

              @Override
              public void onClose() {
                connections.remove(peerId);
              }
            });
    loop.schedule(CONNECTION_LIFETIME_NANOS, connection::close);
    return connection;
  }
}
