package io.epochstream.testsupport.simulation;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * TCP between simulated hosts. A connection never reorders or duplicates frames. Packet loss and
 * partitions appear as retransmission delays, and a reset loses a suffix of the frames in flight.
 * Frames of an abandoned connection can therefore arrive after their resends on a newer one.
 */
public final class SimulatedNetwork {
  private static final long CONNECT_TIMEOUT_NANOS = 3_000_000_000L;

  private final Scheduler scheduler;
  private final DelayDistribution delays;
  private final Table<String, String, Link> links = HashBasedTable.create();
  private final Table<String, Service, Listener> listeners = HashBasedTable.create();
  private final Set<String> poweredOffHosts = new HashSet<>();
  final Set<SimulatedSocket> openSockets = new LinkedHashSet<>();
  MemoryAccount memoryAccount = MemoryAccount.UNLIMITED;

  /** Draws the one-way delay of a packet, on a link that adds up to {@code extraDelayNanos}. */
  public interface DelayDistribution {
    long drawDelayNanos(long extraDelayNanos);
  }

  /** The conditions for packets from one host to another. */
  public static final class Link {
    /** The sockets that have held packets, including closed ones. */
    final Set<SimulatedSocket> waitingSockets = new LinkedHashSet<>();

    boolean holdsPackets;
    private double lossProbability;
    private long extraDelayNanos;
    private long frameCount;
    private long byteCount;

    boolean isIntact() {
      return lossProbability == 0 && extraDelayNanos == 0;
    }

    void countFrame(int sizeBytes) {
      frameCount++;
      byteCount += sizeBytes;
    }

    /**
     * Holds all later packets until {@link SimulatedNetwork#releaseHeldPackets}. This is a one-way
     * partition that ends without a retransmission backoff.
     */
    public void holdPackets() {
      holdsPackets = true;
    }

    public void releaseHeldPackets() {
      holdsPackets = false;
      waitingSockets.forEach(SimulatedSocket::releaseHeldPackets);
      waitingSockets.clear();
    }

    /** A {@code lossProbability} of 1 is a one-way partition. */
    public void setConditions(double lossProbability, long extraDelayNanos) {
      this.lossProbability = lossProbability;
      this.extraDelayNanos = extraDelayNanos;
    }
  }

  /** Open sockets, and what has been sent since {@link #resetTraffic}. */
  public record Traffic(long connectionCount, long frameCount, long byteCount) {}

  record Listener(
      SimulatedProcess process, EventLoop loop, Function<Connection, ConnectionHandler> acceptor) {}

  /** Creates a network whose one-way delay is between one and two times {@code baseDelayNanos}. */
  public SimulatedNetwork(Scheduler scheduler, long baseDelayNanos) {
    this(
        scheduler,
        extraDelayNanos ->
            baseDelayNanos + scheduler.getRandom().nextLong(baseDelayNanos + extraDelayNanos));
  }

  /** Sets the account that all sockets report. */
  public void setMemoryAccount(MemoryAccount account) {
    memoryAccount = account;
  }

  public SimulatedNetwork(Scheduler scheduler, DelayDistribution delays) {
    this.scheduler = scheduler;
    this.delays = delays;
  }

  /** Returns the network as seen from {@code loop}, which belongs to {@code process}. */
  public Network createEndpoint(SimulatedProcess process, EventLoop loop) {
    return (address, service, handler) -> {
      SimulatedSocket socket = new SimulatedSocket(this, process, loop, address.getHost());
      socket.connect(service, handler);
      loop.schedule(CONNECT_TIMEOUT_NANOS, socket::closeUnlessConnected);
      return socket;
    };
  }

  /**
   * Accepts connections to the host of {@code process}, on {@code loop}, until the process dies.
   */
  public void listen(
      SimulatedProcess process,
      Service service,
      EventLoop loop,
      Function<Connection, ConnectionHandler> acceptor) {
    listeners.put(process.getHost(), service, new Listener(process, loop, acceptor));
  }

  public Link getLink(String sourceHost, String targetHost) {
    return links.row(sourceHost).computeIfAbsent(targetHost, unused -> new Link());
  }

  /** Ends {@link Link#holdPackets} on all links. */
  public void releaseHeldPackets() {
    links.values().forEach(Link::releaseHeldPackets);
  }

  /** Each peer of {@code sourceHost} receives bytes that do not complete a frame. */
  public void deliverPartialFrames(String sourceHost) {
    openSockets.forEach(socket -> socket.receivePartialFrame(sourceHost));
  }

  /** Returns whether packets in both directions are neither lost nor delayed. */
  public boolean isIntact(String host, String otherHost) {
    return getLink(host, otherHost).isIntact() && getLink(otherHost, host).isIntact();
  }

  public Traffic getTraffic(String host) {
    return sumTraffic(
        openSockets.stream().filter(socket -> socket.getLocalHost().equals(host)).count(),
        links.row(host).values());
  }

  public Traffic getTotalTraffic() {
    return sumTraffic(openSockets.size(), links.values());
  }

  private static Traffic sumTraffic(long socketCount, Collection<Link> outbound) {
    return new Traffic(
        socketCount,
        outbound.stream().mapToLong(link -> link.frameCount).sum(),
        outbound.stream().mapToLong(link -> link.byteCount).sum());
  }

  public void resetTraffic() {
    for (Link link : links.values()) {
      link.frameCount = 0;
      link.byteCount = 0;
    }
  }

  /** A host without power drops all packets. Otherwise it resets those for a dead process. */
  public void setPoweredOn(String host, boolean poweredOn) {
    if (poweredOn) {
      poweredOffHosts.remove(host);
    } else {
      poweredOffHosts.add(host);
    }
  }

  /** Resets each open connection of {@code host} with the given probability. */
  public void resetConnections(String host, double probability) {
    for (SimulatedSocket socket : List.copyOf(openSockets)) {
      if (socket.getLocalHost().equals(host) && scheduler.getRandom().nextDouble() < probability) {
        socket.close();
      }
    }
  }

  /** Discards the connections of {@code host} without telling their peers, as power loss does. */
  public void discardConnections(String host) {
    List.copyOf(openSockets).stream()
        .filter(socket -> socket.getLocalHost().equals(host))
        .forEach(SimulatedSocket::discard);
  }

  @Nullable Listener findListener(String host, Service service) {
    Listener listener = listeners.get(host, service);
    return listener != null && listener.process.isAlive() ? listener : null;
  }

  long drawDelayNanos(Link link) {
    return delays.drawDelayNanos(link.extraDelayNanos);
  }

  boolean drawPacketLoss(Link link, String targetHost) {
    return poweredOffHosts.contains(targetHost)
        || (link.lossProbability > 0 && scheduler.getRandom().nextDouble() < link.lossProbability);
  }
}
