package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A channel's knowledge of the cluster: the routing table, each shard's leader and the connections.
 *
 * <p>Every replica pushes leader changes to all its clients. A channel therefore learns of a new
 * leader from the replicas that elected it, and never has to decide that the old one is dead. It
 * connects to a shard's other replicas as soon as a request is late, and stays connected to them
 * while it has subscriptions.
 */
final class Topology {

  /** After this long without progress, the routing table itself may be out of date. */
  private static final long SEED_FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int RANDOM_NODE_INTERVAL_TICKS = 10;

  interface Listener {
    /** {@link #findLeaderConnection} may now give another result. Must not call back inline. */
    void onRoutesChanged();

    /** The cluster refused the handshake, so resending is pointless. */
    void onRejected(Response.Refused refusal);
  }

  private static final class ShardState {
    List<Endpoint> replicas = List.of();
    @Nullable Endpoint leader;
    long term = -1;

    /** Whether {@link #leader} has answered that it does not lead. */
    boolean leaderRefused;

    boolean subscribed;
  }

  private final EventLoop loop;
  private final Network network;
  private final List<HostAndPort> seeds;
  private final ChannelOptions options;
  private final Listener listener;
  private final Map<HostAndPort, Endpoint> endpoints = new HashMap<>();
  private final List<NodeConnection> connections = new ArrayList<>();
  private final Int2ObjectMap<Endpoint> nodes = new Int2ObjectOpenHashMap<>(4);
  private Int2ObjectMap<ShardState> shards = new Int2ObjectOpenHashMap<>(0);
  private @Nullable RoutingTable table;
  private long tickCount;
  private boolean discoveryNeeded;
  private boolean seedContacted;
  private boolean closed;

  Topology(
      EventLoop loop,
      Network network,
      List<HostAndPort> seeds,
      ChannelOptions options,
      Listener listener) {
    this.loop = loop;
    this.network = network;
    this.seeds = seeds;
    this.options = options;
    this.listener = listener;
  }

  /**
   * Returns a ready connection to the presumed leader for {@code hash}. Otherwise starts to find
   * one and returns null.
   */
  @Nullable NodeConnection findLeaderConnection(long hash) {
    if (closed) {
      return null;
    }
    ShardState shard = findShard(hash);
    if (shard == null) {
      if (!seedContacted) {
        seedContacted = true;
        openConnection(getEndpoint(seeds.get(loop.getRandom().nextInt(seeds.size()))));
      }
      return null;
    }
    NodeConnection connection = shard.leader == null ? null : openConnection(shard.leader);
    if (connection == null) {
      shard.replicas.forEach(this::openConnection);
      return null;
    }
    return connection.isReady() ? connection : null;
  }

  /**
   * Connects to the nodes that may know a better leader for work that has waited {@code waitNanos}.
   */
  void searchLeader(long hash, long waitNanos) {
    ShardState shard = findShard(hash);
    if (shard != null) {
      shard.replicas.forEach(this::openConnection);
    }
    if (shard == null || waitNanos > SEED_FALLBACK_NANOS) {
      discoveryNeeded = true;
    }
  }

  /** Keeps all replicas for {@code hash} connected. Must be repeated after each route change. */
  void watchShard(long hash) {
    ShardState shard = findShard(hash);
    if (shard != null) {
      shard.subscribed = true;
    }
  }

  void onNotLeader(long hash, NodeConnection source) {
    ShardState shard = requireNonNull(findShard(hash));
    shard.leaderRefused |= shard.leader == source.getEndpoint();
    shard.replicas.forEach(this::openConnection);
  }

  /** Runs on each tick of the channel: replaces lost connections and probes silent ones. */
  void checkConnections(boolean requestStalled, boolean hasSubscriptions) {
    tickCount++;
    if (discoveryNeeded) {
      discoveryNeeded = false;
      connectSeeds();
      if (table != null
          && !table.nodes().isEmpty()
          && tickCount % RANDOM_NODE_INTERVAL_TICKS == 0) {
        // The seeds may have left the cluster too.
        openConnection(
            getEndpoint(
                table.nodes().get(loop.getRandom().nextInt(table.nodes().size())).address()));
      }
    }
    if (hasSubscriptions) {
      for (ShardState shard : shards.values()) {
        if (shard.subscribed) {
          shard.replicas.forEach(this::openConnection);
        }
      }
    }
    for (NodeConnection connection : connections) {
      connection.checkLiveness(requestStalled || hasSubscriptions);
    }
    if (tickCount % NodeConnection.CLOSE_UNUSED_AFTER_TICKS == 0) {
      // The subscriptions that still exist mark their shards again.
      shards.values().forEach(shard -> shard.subscribed = false);
      listener.onRoutesChanged();
    }
  }

  /** Explains, for an error message, where requests for {@code hash} go. */
  String describeRoute(long hash) {
    ShardState shard = findShard(hash);
    if (shard == null) {
      return "no seed has answered as a cluster member: "
          + seeds.stream().map(this::getEndpoint).toList();
    }
    return shard.leader == null || shard.leaderRefused
        ? "no leader is known among " + shard.replicas
        : "the last known leader is " + shard.leader;
  }

  /** Returns whether a node of {@code clusterId} may serve this channel. */
  boolean acceptWelcome(String clusterId) {
    listener.onRoutesChanged();
    return table == null || table.clusterId().equals(clusterId);
  }

  void onReject(Response.Refused refusal) {
    // Once the cluster has accepted this client, one incompatible node is only unreachable.
    if (table == null || refusal.code() == ErrorCode.UNAUTHENTICATED) {
      listener.onRejected(refusal);
    }
  }

  void onRoutingTable(RoutingTable update) {
    if (table != null && update.version() <= table.version()) {
      return;
    }
    table = update;
    nodes.clear();
    for (NodeInfo node : update.nodes()) {
      nodes.put(node.id(), getEndpoint(node.address()));
    }
    Int2ObjectMap<ShardState> previous = shards;
    shards = new Int2ObjectOpenHashMap<>(update.shards().size());
    for (ShardRoute route : update.shards()) {
      ShardState shard = previous.getOrDefault(route.id(), new ShardState());
      shard.replicas =
          route.replicaNodeIds().stream()
              .map(nodeId -> nodes.get(nodeId.intValue()))
              .filter(Objects::nonNull)
              .toList();
      shards.put(route.id(), shard);
    }
    listener.onRoutesChanged();
  }

  void onLeader(ShardLeader report, Endpoint source) {
    ShardState shard = shards.get(report.shardId());
    Endpoint leader = nodes.get(report.nodeId());
    // A report without a leader is ignored: an isolated replica's high term must not hide a leader.
    if (shard == null || leader == null) {
      return;
    }
    // A node's own claim of a lower term counts only if the known leader is of no use, because a
    // shard that an operator recovered from an old replica may continue at a lower term.
    boolean leaderUsable =
        shard.leader != null && !shard.leaderRefused && !shard.leader.hasFailed();
    if (report.term() > shard.term
        || (leader == source && (report.term() == shard.term || !leaderUsable))) {
      shard.leader = leader;
      shard.term = report.term();
      shard.leaderRefused = false;
      leader.resetBackoff();
      NodeConnection connection = leader.getConnection();
      if (leader != source && connection != null) {
        // If the leader has restarted after a power loss, the ping draws a reset at once.
        connection.sendPing();
      }
      listener.onRoutesChanged();
    }
  }

  void onConnectionClosed(NodeConnection connection) {
    connections.remove(connection);
    if (table == null) {
      connectSeeds();
    }
    listener.onRoutesChanged();
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    connections.forEach(connection -> connection.close(RoutingChannel.CLOSED.detail()));
  }

  private @Nullable ShardState findShard(long hash) {
    return table == null ? null : shards.get(table.findShard(hash).id());
  }

  private Endpoint getEndpoint(HostAndPort address) {
    return endpoints.computeIfAbsent(address, Endpoint::new);
  }

  private void connectSeeds() {
    seeds.forEach(seed -> openConnection(getEndpoint(seed)));
  }

  /** Returns the current or a new connection to {@code endpoint}, or null during its backoff. */
  private @Nullable NodeConnection openConnection(Endpoint endpoint) {
    NodeConnection current = endpoint.getConnection();
    if (current != null) {
      current.markUsed();
    } else if (!closed && endpoint.mayConnect(loop.nanoTime())) {
      Hello hello =
          new Hello(
              options.token().get(),
              !options.linger().isZero(),
              table == null ? -1 : table.version());
      NodeConnection connection =
          new NodeConnection(loop, network, this, endpoint, hello, options.linger().toNanos());
      endpoint.setConnection(connection);
      connections.add(connection);
    }
    return endpoint.getConnection();
  }
}
