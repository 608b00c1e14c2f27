package io.epochstream.replication.peer;

import com.google.common.base.CharMatcher;
import com.google.common.net.HostAndPort;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.load.CpuTimes;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.RollbackDetector.FrameCounts;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.IncompatibleFrameException;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one {@link PeerLink} to each node that shares a group with this one. Either side dials when
 * it first needs the other, and a link that neither side uses is closed.
 */
public final class PeerTransport {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final long REDIAL_DELAY_NANOS = 100_000_000;
  private static final long HANDSHAKE_TIMEOUT_NANOS = 2_000_000_000L;

  /** A new connection recovers from a partition sooner than TCP's retransmission backoff. */
  private static final long SILENT_SESSION_TIMEOUT_NANOS = 3_000_000_000L;

  private static final long UNUSED_PEER_TIMEOUT_NANOS = 30_000_000_000L;
  private static final long REFUSAL_LOG_INTERVAL_NANOS = 10_000_000_000L;

  /** Receives the events of all sessions in order, each in a loop task. */
  public interface Listener {
    void onMessage(int peerId, int groupId, PeerMessage message);

    /** A session with {@code peerId} started or ended, so earlier messages may have been lost. */
    void onSessionChange(int peerId);

    /** This node has resumed from an old memory image, and has closed all its sessions. */
    void onRollback();
  }

  private final EventLoop loop;
  private final Network network;
  private final String clusterId;
  private final int localId;
  private final IntFunction<@Nullable HostAndPort> addresses;
  private final Duration failureTimeout;
  private final BootWitness witness;
  private final Listener listener;
  private final Map<Integer, Peer> peers = new LinkedHashMap<>();

  /** Outlives {@link #peers}, because a peer may return from an image of any age. */
  private final Map<Integer, RollbackDetector> rollbackDetectors = new HashMap<>();

  /** Also holds the clocks that were reported before their nodes became {@link #peers}. */
  private final Map<Integer, PeerClock> clocks = new LinkedHashMap<>();

  private final PeerLatency.Series localDelays = new PeerLatency.Series();
  private final CongestionMeter congestion = new CongestionMeter();
  private final TickInterval tickInterval;
  private final AddressVerifier addressVerifier = new AddressVerifier(this::requestDialBacks);

  /** Also read by the watchdog's loop. */
  private volatile VersionRange featureLevels = Feature.SUPPORTED_LEVELS;

  private long bootId;
  private @Nullable LoopWatchdog watchdog;
  private long handshakeCount;
  private long lastTickNanos;
  private long nextRefusalLogNanos;
  private boolean closed;

  public PeerTransport(
      EventLoop loop,
      Network network,
      String clusterId,
      int localId,
      IntFunction<@Nullable HostAndPort> addresses,
      Duration failureTimeout,
      BootWitness witness,
      Listener listener) {
    this.loop = loop;
    this.network = network;
    this.clusterId = clusterId;
    this.localId = localId;
    this.addresses = addresses;
    this.failureTimeout = failureTimeout;
    this.witness = witness;
    this.listener = listener;
    tickInterval = new TickInterval(failureTimeout);
    witness.recordStart(loop.getRandom()::nextLong);
    bootId = witness.getBootId();
    handshakeCount = witness.getInitialCount();
    nextRefusalLogNanos = loop.nanoTime();
    lastTickNanos = loop.nanoTime();
  }

  public void setFeatureLevels(VersionRange levels) {
    featureLevels = levels;
  }

  public void startWatchdog(
      EventLoop watchdogLoop, Network watchdogNetwork, Supplier<CpuTimes> cpuTimes) {
    watchdog = new LoopWatchdog(watchdogLoop, watchdogNetwork, cpuTimes, this::createHeartbeat);
    updateWatchdogPeers();
  }

  /** Returns a handshake that starts no session. May be called on any thread. */
  private Handshake createHeartbeat(int peerId) {
    return new Handshake(
        clusterId,
        localId,
        peerId,
        /* bootId= */ 0,
        Handshake.WATCHDOG_SEQUENCE,
        featureLevels,
        FrameCounts.ZERO);
  }

  public AddressVerifier getAddressVerifier() {
    return addressVerifier;
  }

  /** Closes all sessions, so that each peer must pass the handshake again. */
  private void closeSessions() {
    peers.values().forEach(peer -> peer.replaceLink(null));
  }

  public ConnectionHandler accept(Connection connection) {
    Endpoint endpoint = new Endpoint(null);
    endpoint.attach(connection);
    return endpoint;
  }

  /** Opens a session with {@code peerId}, or keeps the current one from closing as unused. */
  public void retainPeer(int peerId) {
    if (peerId != localId) {
      usePeer(peerId);
    }
  }

  /**
   * For the next seconds, keeps the session with {@code peerId} open while a frame arrives, however
   * slowly. Otherwise a page that takes several seconds would never complete.
   */
  public void retainSlowSession(int peerId) {
    Peer peer = peers.get(peerId);
    if (peer != null) {
      peer.transferDeadlineNanos = loop.nanoTime() + SILENT_SESSION_TIMEOUT_NANOS;
    }
  }

  /** Sends {@code message} in the current session, or drops it if there is none. */
  public void send(int peerId, int groupId, PeerMessage message) {
    tickInterval.recordMessage(message);
    PeerLink link = usePeer(peerId).link;
    if (link != null) {
      link.send(groupId, message);
    }
  }

  /** Sends {@code message} once {@code log} is durable, unless the session has changed by then. */
  public void sendWhenDurable(int peerId, ReplicaLog log, PeerMessage message) {
    Peer peer = usePeer(peerId);
    PeerLink link = peer.link;
    if (link != null) {
      log.whenDurable(
          () -> {
            if (peer.link == link) {
              link.send(log.getGroupId(), message);
            }
          });
    }
  }

  /** Sends {@code message}, which belongs to no group, in every session. */
  void broadcast(PeerMessage message) {
    peers.keySet().forEach(peerId -> notifyPeer(peerId, message));
  }

  /** Sends {@code message}, which belongs to no group, without keeping the session in use. */
  public void notifyPeer(int peerId, PeerMessage message) {
    Peer peer = peers.get(peerId);
    if (peer != null && peer.link != null) {
      peer.link.send(0, message);
    }
  }

  /** Records for how long an append has waited, or had waited, to be durable on {@code peerId}. */
  public void recordAppendLatency(int peerId, long nanos) {
    Peer peer = peers.get(peerId);
    if (peer != null) {
      peer.latency.recordAppend(nanos);
    }
  }

  /** Returns by how much this node's own ticks were late. */
  PeerLatency.Series getLocalDelays() {
    return localDelays;
  }

  /**
   * Finishes the interval of every {@link PeerLatency}, and returns those of the connected peers.
   */
  Map<Integer, PeerLatency> finishLatencyInterval() {
    localDelays.finishInterval(0);
    Map<Integer, PeerLatency> latencies = new LinkedHashMap<>();
    for (Peer peer : peers.values()) {
      peer.latency.finishInterval();
      if (peer.link != null) {
        latencies.put(peer.id, peer.latency);
      }
    }
    congestion.recordInterval(latencies.values());
    return latencies;
  }

  public CongestionMeter getCongestion() {
    return congestion;
  }

  public Stream<Integer> streamPeerIds() {
    return peers.keySet().stream();
  }

  public boolean isAlive(int peerId) {
    Peer peer = peers.get(peerId);
    return peer != null && peer.link != null && !peer.detector.isTimedOut();
  }

  /**
   * Returns whether {@code peerId} is alive, and does not report the loss of this node's frames.
   */
  public boolean isMutuallyReachable(int peerId) {
    Peer peer = peers.get(peerId);
    return peer != null && isAlive(peerId) && !peer.outboundFailed;
  }

  /** Returns whether a live peer's messages wait behind one frame, so that no group is silent. */
  public boolean isTransferringSlowFrame(int peerId) {
    Peer peer = peers.get(peerId);
    return peer != null
        && peer.link != null
        && peer.link.isTransferringSlowFrame()
        && isAlive(peerId);
  }

  /** Returns whether {@code peerId} has been alive long enough for every node to have dialed it. */
  public boolean isStablyAlive(int peerId) {
    Peer peer = peers.get(peerId);
    return peer != null && peer.reachableNanos > HANDSHAKE_TIMEOUT_NANOS + 3 * REDIAL_DELAY_NANOS;
  }

  /** Returns for how long {@code peerId} has not been alive, counted in ticks that the loop ran. */
  public long getUnreachableNanos(int peerId) {
    Peer peer = peers.get(peerId);
    return peer == null ? 0 : peer.unreachableNanos;
  }

  /** Returns whether {@code peerId} closed its session and refuses connections. It is a hint. */
  public boolean hasExited(int peerId) {
    Peer peer = peers.get(peerId);
    return peer != null && peer.closedLastSession && peer.refusedDial;
  }

  /** Returns the estimated wall clock of {@code peerId}, or 0 if it is unknown. */
  public long getWallClockMs(int peerId) {
    PeerClock clock = clocks.get(peerId);
    return clock == null ? 0 : clock.estimateTimeMs().orElse(0);
  }

  public void forEachEstimatedClock(BiConsumer<Integer, Long> action) {
    for (Peer peer : peers.values()) {
      peer.clock.estimateTimeMs().ifPresent(timeMs -> action.accept(peer.id, timeMs));
    }
  }

  public void forEachPeerClock(BiConsumer<Integer, Long> action) {
    for (Peer peer : peers.values()) {
      if (peer.clock.isMeasured()) {
        action.accept(peer.id, getWallClockMs(peer.id));
      }
    }
  }

  public void recordOperation() {
    tickInterval.recordOperation();
  }

  public void recordLinkFailure(int peerId) {
    Peer peer = usePeer(peerId);
    peer.linkFailed = true;
    peer.reachableNanos = 0;
  }

  /**
   * Returns whether a peer has recently counted as alive, but may still be unable to hear this
   * node.
   */
  public boolean hasRecentLinkFailure() {
    return peers.values().stream()
        .anyMatch(peer -> peer.linkFailed && peer.unreachableNanos < SILENT_SESSION_TIMEOUT_NANOS);
  }

  public boolean isWritable(int peerId) {
    PeerLink link = usePeer(peerId).link;
    return link != null && link.isWritable();
  }

  /** Returns the highest smoothed round-trip time to any of {@code peerIds}. */
  public long getRoundTripNanos(List<Integer> peerIds) {
    long highestNanos = 0;
    for (int peerId : peerIds) {
      Peer peer = peers.get(peerId);
      if (peer != null) {
        highestNanos = Math.max(highestNanos, peer.detector.getRoundTripNanos());
      }
    }
    return highestNanos;
  }

  /** Runs the timers, and returns the time until the next tick is due. */
  public long runTick() {
    long localDelayNanos = loop.nanoTime() - lastTickNanos - tickInterval.getNanos();
    localDelays.recordSample(Math.max(0, localDelayNanos));
    lastTickNanos = loop.nanoTime();
    long promisedSilenceNanos = 0;
    if (watchdog != null) {
      watchdog.setActive(tickInterval.isActive());
      promisedSilenceNanos = watchdog.getPromisedSilenceNanos(failureTimeout.toNanos());
    }
    // A node without peers sends no messages under load either, so it never counts as idle.
    boolean peersResponsive = !peers.isEmpty();
    for (Peer peer : List.copyOf(peers.values())) {
      peer.detector.runTick(tickInterval.getNanos(), localDelayNanos);
      peer.latency.recordStall(peer.detector.getLeaderStallNanos() - tickInterval.getIdleNanos());
      peer.unusedNanos += tickInterval.getNanos();
      peer.reachableNanos = isAlive(peer.id) ? peer.reachableNanos + tickInterval.getNanos() : 0;
      peer.linkFailed &= peer.reachableNanos < 2 * SILENT_SESSION_TIMEOUT_NANOS;
      peer.unreachableNanos =
          isAlive(peer.id) ? 0 : peer.unreachableNanos + tickInterval.getNanos();
      peersResponsive &= peer.link != null && !peer.detector.isFrameOverdue();
      if (peer.unusedNanos > UNUSED_PEER_TIMEOUT_NANOS) {
        peer.replaceLink(null);
        peers.remove(peer.id);
        clocks.remove(peer.id);
      } else if (peer.link == null) {
        // The peer's timeout for an unused session can expire first, and a dial would renew both.
        if (peer.unusedNanos < UNUSED_PEER_TIMEOUT_NANOS / 2) {
          peer.dialIfDue();
        }
      } else if (peer.detector.isTimedOut()
          && peer.detector.getSilenceNanos() > SILENT_SESSION_TIMEOUT_NANOS
          && !(loop.nanoTime() - peer.transferDeadlineNanos < 0
              && peer.link.hasFrameProgressWithin(SILENT_SESSION_TIMEOUT_NANOS))) {
        peer.replaceLink(null);
      } else {
        peer.link.runTick(promisedSilenceNanos);
        if (peer.link.hasReceivedFrame()) {
          peer.outboundFailed = peer.link.hasOutboundFailure();
        }
      }
    }
    if (addressVerifier.isCheckDue(loop.nanoTime())
        && peers.keySet().stream().anyMatch(this::isAlive)) {
      addressVerifier.runTick();
    }
    tickInterval.recordTick(peersResponsive);
    if (watchdog != null) {
      watchdog.expectTick(tickInterval.getNanos());
    }
    return tickInterval.getNanos();
  }

  public void close() {
    closed = true;
    closeSessions();
  }

  private void deliverMessage(int peerId, Envelope envelope) {
    if (envelope.message() instanceof PeerMessage.RollbackNotice) {
      LOG.warn(
          "Node {} remembers a later state of this node, which must have resumed from an old memory image. All replicas recover from their peers",
          peerId);
      bootId = loop.getRandom().nextLong();
      witness.startBoot(bootId);
      closeSessions();
      listener.onRollback();
    } else if (envelope.message() instanceof PeerMessage.ClockReport report) {
      long senderClockMs = getWallClockMs(peerId);
      if (senderClockMs != 0) {
        getClock(report.nodeId()).recordReport(senderClockMs + report.offsetMs());
      }
    } else if (envelope.message() instanceof PeerMessage.DialBackRequest) {
      dialBack(peerId);
    } else {
      listener.onMessage(peerId, envelope.groupId(), envelope.message());
    }
  }

  /** A restarted node cannot measure the clocks of the nodes that failed before its start. */
  private void reportUnreachableClocks(int recipientId) {
    for (int nodeId : List.copyOf(peers.keySet())) {
      long clockMs = getWallClockMs(nodeId);
      if (clockMs != 0 && !isAlive(nodeId)) {
        send(
            recipientId,
            0,
            new PeerMessage.ClockReport(nodeId, clockMs - loop.currentTimeMillis()));
      }
    }
  }

  public PeerClock getClock(int nodeId) {
    return clocks.computeIfAbsent(nodeId, unused -> new PeerClock(loop));
  }

  private void requestDialBacks(int maxPeerCount) {
    streamPeerIds()
        .filter(this::isAlive)
        .limit(maxPeerCount)
        .forEach(peerId -> notifyPeer(peerId, new PeerMessage.DialBackRequest()));
  }

  /** Sends one heartbeat on a new connection, which closes at the handshake timeout. */
  private void dialBack(int peerId) {
    HostAndPort address = addresses.apply(peerId);
    if (address != null && !closed) {
      Endpoint endpoint = new Endpoint(null);
      Connection connection = network.connect(address, Service.PEER, endpoint);
      endpoint.attach(connection);
      createHeartbeat(peerId).send(connection);
    }
  }

  private void updateWatchdogPeers() {
    if (watchdog != null) {
      Map<Integer, HostAndPort> connected = new LinkedHashMap<>();
      for (Peer peer : peers.values()) {
        HostAndPort address = peer.link == null ? null : addresses.apply(peer.id);
        if (address != null) {
          connected.put(peer.id, address);
        }
      }
      watchdog.setPeerAddresses(connected);
    }
  }

  private Peer usePeer(int peerId) {
    Peer peer = peers.computeIfAbsent(peerId, Peer::new);
    peer.unusedNanos = 0;
    return peer;
  }

  /** The state that outlives the sessions with one node. */
  private final class Peer {
    final int id;
    final FailureDetector detector = new FailureDetector(failureTimeout);
    final PeerClock clock;
    final PeerLatency latency = new PeerLatency();
    final RollbackDetector rollbackDetector;
    @Nullable PeerLink link;
    @Nullable Endpoint dial;
    long nextDialNanos = loop.nanoTime();
    long transferDeadlineNanos = loop.nanoTime();
    long unusedNanos;
    boolean linkFailed;
    boolean outboundFailed;
    long reachableNanos;
    long unreachableNanos;
    boolean closedLastSession;
    boolean refusedDial;
    boolean refusedSimultaneousDial;

    Peer(int id) {
      this.id = id;
      clock = getClock(id);
      rollbackDetector =
          rollbackDetectors.computeIfAbsent(
              id, unused -> new RollbackDetector(witness.getInitialCount()));
    }

    void dialIfDue() {
      if (closed || dial != null || loop.nanoTime() - nextDialNanos < 0) {
        return;
      }
      nextDialNanos =
          loop.nanoTime() + REDIAL_DELAY_NANOS + loop.getRandom().nextLong(REDIAL_DELAY_NANOS);
      HostAndPort address = addresses.apply(id);
      if (address != null) {
        dial = new Endpoint(this);
        Connection connection = network.connect(address, Service.PEER, dial);
        dial.attach(connection);
        sendHandshake(connection);
      }
    }

    void sendHandshake(Connection connection) {
      new Handshake(
              clusterId,
              localId,
              id,
              bootId,
              ++handshakeCount,
              featureLevels,
              rollbackDetector.getLocalCounts())
          .send(connection);
    }

    /**
     * When both nodes dial at once, the dial of the lower id wins. It wins only once in a row,
     * because it may be unable to complete.
     */
    boolean admitInbound(Handshake handshake) {
      if (dial != null && localId < id && !refusedSimultaneousDial) {
        refusedSimultaneousDial = true;
        return false;
      }
      return link == null || !link.supersedes(handshake);
    }

    void replaceLink(@Nullable PeerLink newLink) {
      if (dial != null) {
        dial.close();
        dial = null;
      }
      if (link != null) {
        link.close();
      }
      if (link != newLink) {
        link = newLink;
        closedLastSession = false;
        refusedDial = false;
        refusedSimultaneousDial = false;
        detector.resetSilence();
        updateWatchdogPeers();
        loop.execute(() -> listener.onSessionChange(id));
      }
    }
  }

  private record Envelope(int groupId, PeerMessage message) {}

  /** The local end of one connection, dialed or accepted. */
  private final class Endpoint implements ConnectionHandler {
    private @Nullable Peer peer;
    private @Nullable Connection connection;
    private @Nullable PeerLink link;
    private boolean fromWatchdog;

    Endpoint(@Nullable Peer dialedPeer) {
      peer = dialedPeer;
    }

    void attach(Connection newConnection) {
      connection = newConnection;
      loop.schedule(
          HANDSHAKE_TIMEOUT_NANOS,
          () -> {
            if (fromWatchdog) {
              loop.schedule(LoopWatchdog.CONNECTION_LIFETIME_NANOS, this::close);
            } else if (link == null) {
              close();
            }
          });
    }

    void close() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (closed || connection == null) {
        close();
      } else if (link == null) {
        completeHandshake(connection, Handshake.read(frame));
      } else if (peer != null && peer.link == link) {
        boolean isFirstFrame = !link.hasReceivedFrame();
        link.readFrameHeader(frame, peer.clock, peer.latency);
        if (!link.isPeerRolledBack()) {
          if (isFirstFrame) {
            // Frames that start from now on have an echo, by which the peer measures this clock.
            int recipientId = peer.id;
            loop.execute(() -> reportUnreachableClocks(recipientId));
          }
          dispatchMessages(peer.id, frame);
        }
      }
    }

    @Override
    public void onFrameProgress() {
      if (link != null && peer != null && peer.link == link) {
        link.recordFrameProgress();
      }
    }

    @Override
    public void onClose() {
      boolean closedRemotely = connection != null;
      connection = null;
      if (peer != null && peer.dial == this) {
        peer.dial = null;
        peer.refusedDial = closedRemotely;
      } else if (peer != null && link != null && peer.link == link) {
        peer.replaceLink(null);
        peer.closedLastSession = closedRemotely;
      }
    }

    /**
     * Decodes here, where an exception closes the connection, and handles the messages in a task,
     * where an exception stops the node.
     */
    private void dispatchMessages(int peerId, ByteBuf frame) {
      List<Envelope> envelopes = new ArrayList<>();

      while (frame.isReadable()) {
        Envelope envelope = new Envelope(Fields.readVarInt(frame), MessageCodec.read(frame));
        tickInterval.recordMessage(envelope.message());
        envelopes.add(envelope);
        if (!(envelope.message() instanceof PeerMessage.DelayReport)) {
          usePeer(peerId);
        }
      }
      if (!envelopes.isEmpty()) {
        loop.execute(() -> envelopes.forEach(envelope -> deliverMessage(peerId, envelope)));
      }
    }

    private void completeHandshake(Connection established, Handshake handshake) {
      if (!isExpected(handshake)) {
        logRefusal(handshake);
        close();
        return;
      }
      if (peer == null) {
        addressVerifier.recordInboundConnection(loop.nanoTime());
      }
      if (handshake.sequence() == Handshake.WATCHDOG_SEQUENCE) {
        fromWatchdog = true;
        Peer busyPeer = peers.get(handshake.senderId());
        if (busyPeer != null) {
          busyPeer.detector.recordWatchdogFrame();
        }
        return;
      }

      Peer sender = usePeer(handshake.senderId());
      if (sender.dial == this) {
        sender.dial = null;
        addressVerifier.recordOutboundSession(loop.nanoTime());
      } else if (sender.admitInbound(handshake)) {
        sender.sendHandshake(established);
      } else {
        close();
        return;
      }
      peer = sender;
      link = new PeerLink(loop, established, handshake, sender.detector, sender.rollbackDetector);
      sender.replaceLink(link);
      if (link.isPeerRolledBack()) {
        link.send(0, new PeerMessage.RollbackNotice());
      }
    }

    private boolean isExpected(Handshake handshake) {
      return handshake.wireVersion() == MessageCodec.WIRE_VERSION
          && hasCommonLevel(handshake)
          && handshake.clusterId().equals(clusterId)
          && handshake.recipientId() == localId
          && handshake.senderId() != localId
          && handshake.senderId() > 0
          && (peer == null || peer.id == handshake.senderId());
    }

    private boolean hasCommonLevel(Handshake handshake) {
      return featureLevels.findHighestCommon(handshake.featureLevels()) != VersionRange.NO_VERSION;
    }

    private void logRefusal(Handshake handshake) {
      if (loop.nanoTime() - nextRefusalLogNanos < 0) {
        return;
      }
      nextRefusalLogNanos = loop.nanoTime() + REFUSAL_LOG_INTERVAL_NANOS;
      if (handshake.wireVersion() != MessageCodec.WIRE_VERSION) {
        LOG.warn(
            "Refused a connection: node {} has peer protocol version {} ({}), but this node has version {}. {}",
            handshake.senderId(),
            handshake.wireVersion(),
            handshake.describeRelease(),
            MessageCodec.WIRE_VERSION,
            IncompatibleFrameException.REMEDY);
      } else if (!hasCommonLevel(handshake)) {
        LOG.warn(
            "Refused a connection: node {} can run at feature level {}, but this node at {}. Upgrade the one with the lower level",
            handshake.senderId(),
            handshake.featureLevels(),
            featureLevels);
      } else {
        LOG.warn(
            "Node {} of cluster {} refused a connection from node {} of cluster {} for node {}",
            localId,
            clusterId,
            handshake.senderId(),
            String.format("%.64s", CharMatcher.inRange(' ', '~').retainFrom(handshake.clusterId())),
            handshake.recipientId());
      }
    }
  }
}
