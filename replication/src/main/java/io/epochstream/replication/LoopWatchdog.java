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
import java.util.function.Supplier;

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

  /** The limit for a stall that other processes cause by taking the CPUs. */
  private static final long MAX_STARVED_STALL_NANOS = 250_000_000;

  private final EventLoop loop;
  private final Network network;
  private final Supplier<CpuTimes> cpuTimes;
  private final IntFunction<Handshake> heartbeats;
  private final Map<Integer, Connection> connections = new HashMap<>();

  private long checkedTickDueNanos;
  private CpuTimes stallStartTimes = CpuTimes.UNKNOWN;

  // Written by the shard loop.
  private volatile long tickDueNanos;
  private volatile Map<Integer, HostAndPort> peerAddresses = Map.of();

  /** Starts watching on {@code loop}. {@code heartbeats} returns the frame for a peer id. */
  LoopWatchdog(
      EventLoop loop,
      Network network,
      Supplier<CpuTimes> cpuTimes,
      IntFunction<Handshake> heartbeats) {
    this.loop = loop;
    this.network = network;
    this.cpuTimes = cpuTimes;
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

  private boolean isStallTolerable(long dueNanos, long stallNanos) {
    CpuTimes times = cpuTimes.get();
    if (dueNanos != checkedTickDueNanos) {
      checkedTickDueNanos = dueNanos;
      stallStartTimes = times;
    }
    boolean starved = times.isStarvedSince(stallStartTimes);
    return stallNanos < (starved ? MAX_STARVED_STALL_NANOS : MAX_STALL_NANOS);
  }

  private void checkShardLoop() {
    long dueNanos = tickDueNanos;
    long stallNanos = loop.nanoTime() - dueNanos;
    if (stallNanos < MIN_STALL_NANOS) {
      loop.schedule(MIN_STALL_NANOS - stallNanos, this::checkShardLoop);
      return;
    }
    if (isStallTolerable(dueNanos, stallNanos)) {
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
