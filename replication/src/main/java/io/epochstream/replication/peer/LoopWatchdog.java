package io.epochstream.replication.peer;

import com.google.common.net.HostAndPort;
import io.epochstream.replication.load.CpuTimes;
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
 * machine. While the node has writes, it stays connected and {@linkplain #getPromisedSilenceNanos
 * promises} a short silence. Otherwise it connects only when the loop is late.
 */
final class LoopWatchdog {
  /** Either side closes a connection after this long, so that none stays open or half open. */
  static final long CONNECTION_LIFETIME_NANOS = 60_000_000_000L;

  /** The delay of a tick from which the loop counts as late. */
  private static final long MIN_STALL_NANOS = 35_000_000;

  /** Replaces {@link #MIN_STALL_NANOS} and the heartbeat interval while the node has writes. */
  private static final long ACTIVE_INTERVAL_NANOS = 15_000_000;

  private static final long CONNECT_INTERVAL_NANOS = 250_000_000;
  private static final int WAKE_UP_DELAY_FACTOR = 4;
  private static final double WAKE_UP_DELAY_HALF_LIFE_NANOS = 5e9;

  /** A longer delay was a pause, and predicts nothing. */
  private static final long MAX_WAKE_UP_DELAY_NANOS = 1_000_000_000L;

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

  private long connectDueNanos;
  private long checkDueNanos;
  private long lastCheckNanos;

  /** The decaying maximum of this thread's delays, which include the pauses of the process. */
  private volatile long wakeUpDelayNanos;

  // Written by the shard loop.
  private volatile boolean active;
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
    checkDueNanos = loop.nanoTime();
    lastCheckNanos = checkDueNanos;
    connectDueNanos = checkDueNanos;
    loop.execute(this::checkShardLoop);
  }

  /** Called on the shard loop, whose next tick is due in {@code intervalNanos}. */
  void expectTick(long intervalNanos) {
    tickDueNanos = loop.nanoTime() + intervalNanos;
  }

  /** Called on the shard loop, with whether the node has recent writes. */
  void setActive(boolean value) {
    active = value;
  }

  /** Returns the silence after which peers may replace this node, or 0 while it is not active. */
  long getPromisedSilenceNanos(long failureTimeoutNanos) {
    return active
        ? failureTimeoutNanos / 2
            + Math.min(WAKE_UP_DELAY_FACTOR * wakeUpDelayNanos, 2 * failureTimeoutNanos)
        : 0;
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
    recordWakeUp();
    long dueNanos = tickDueNanos;
    long stallNanos = loop.nanoTime() - dueNanos;
    long minStallNanos = active ? ACTIVE_INTERVAL_NANOS : MIN_STALL_NANOS;
    if (stallNanos < minStallNanos) {
      if (active && loop.nanoTime() - connectDueNanos >= 0) {
        connectDueNanos = loop.nanoTime() + CONNECT_INTERVAL_NANOS;
        peerAddresses.forEach(
            (peerId, address) -> {
              if (!connections.containsKey(peerId)) {
                sendHeartbeat(peerId, address);
              }
            });
      }
      scheduleCheck(minStallNanos - stallNanos);
      return;
    }
    if (isStallTolerable(dueNanos, stallNanos)) {
      peerAddresses.forEach(this::sendHeartbeat);
    }
    scheduleCheck(active ? ACTIVE_INTERVAL_NANOS : PeerLink.HEARTBEAT_NANOS);
  }

  private void scheduleCheck(long delayNanos) {
    checkDueNanos = loop.nanoTime() + delayNanos;
    loop.schedule(delayNanos, this::checkShardLoop);
  }

  private void recordWakeUp() {
    long nowNanos = loop.nanoTime();
    double decay =
        StrictMath.pow(0.5, (double) (nowNanos - lastCheckNanos) / WAKE_UP_DELAY_HALF_LIFE_NANOS);
    long delayNanos = nowNanos - checkDueNanos;
    lastCheckNanos = nowNanos;
    wakeUpDelayNanos =
        Math.max(
            (long) (decay * (double) wakeUpDelayNanos),
            delayNanos < MAX_WAKE_UP_DELAY_NANOS ? delayNanos : 0);
  }

  private void sendHeartbeat(int peerId, HostAndPort address) {
    heartbeats
        .apply(peerId)
        .send(connections.computeIfAbsent(peerId, unused -> openConnection(peerId, address)));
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
