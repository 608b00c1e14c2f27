package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.client.cluster.RouteCache.CachedShard;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A channel's knowledge of the cluster: the routes, each shard's leader and the connections.
 *
 * <p>A node pushes the routes of its own replicas. Other routes are requested from any connected
 * node when they are missing or seem outdated.
 *
 * <p>Every replica pushes leader changes to all its clients. A channel therefore learns of a new
 * leader from the replicas that elected it, and never has to decide that the old one is dead. It
 * connects to a shard's other replicas as soon as a request is late, and stays connected to them
 * while it has subscriptions. If the cluster has more nodes than the {@link ConnectionPool} holds,
 * it makes those connections later, and keeps them only for readers.
 *
 * <p>If only this channel cannot reach a leader, no election follows. A follower that still has
 * that leader then relays the shard's requests and serves its subscriptions.
 */
final class Topology {
  /** After this long without progress, the routing table itself may be out of date. */
  private static final long SEED_FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this long without a leader, the cluster may have gone back to an older route. */
  private static final long ROUTE_DISTRUST_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a relay waits for a leader that does not answer. Its client has other paths. */
  private static final long RELAY_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long RELAY_PING_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  // In a large cluster, the leader's silence from which work connects to one follower if the pool
  // has ample capacity, to one in any case, and to all.
  private static final long OPTIONAL_FOLLOWER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long ONE_FOLLOWER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long ALL_FOLLOWERS_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int DISCOVERY_INTERVAL_TICKS = 10;

  /** Connecting to all seeds at once would flood a large cluster whenever its clients are late. */
  private static final int SEEDS_PER_INTERVAL = 3;

  private static final int ROUTE_CHECK_INTERVAL_TICKS = 20;

  /** This many rejections represent a list of nodes of any length. */
  private static final int MAX_REQUIRED_REJECTIONS = 3;

  interface Listener {
    /** {@link #findLeaderConnection} may now give another result. Must not call back inline. */
    void onRoutesChanged();

    /** Handshakes were refused, so resending is pointless for the hashes in {@code hashFilter}. */
    void onRejected(LongPredicate hashFilter, Response.Refused refusal);
  }

  private final EventLoop loop;
  private final Network network;
  private final List<HostAndPort> seeds;
  private final ChannelOptions options;
  private final ChannelRole role;
  private final Listener listener;
  private final RouteCache routes = new RouteCache();
  private final ConnectionPool connections;

  /** The shards with subscriptions, and whether any of those belongs to a reader. */
  private final Map<CachedShard, Boolean> subscribedShards = new LinkedHashMap<>();

  /** The replicas of the shards that had late work since the last tick. */
  private final Set<Endpoint> awaitedEndpoints = new LinkedHashSet<>();

  /** The regions of the hash space whose routes were requested since the last tick. */
  private final BitSet requestedRegions = new BitSet(0);

  /** The cluster's id, or null until a handshake with a node has completed. */
  private @Nullable String clusterId;

  /** Runs while work finds no route, until a route changes. */
  private final OutageTimer routeOutage = new OutageTimer();

  private long tickCount;
  private int firstSeedIndex;
  private boolean discoveryNeeded;

  private boolean closed;

  Topology(
      EventLoop loop,
      Network network,
      List<HostAndPort> seeds,
      ChannelOptions options,
      ChannelRole role,
      Listener listener) {
    this.role = role;
    this.loop = loop;
    this.network = network;
    this.seeds = seeds;
    this.options = options;
    this.listener = listener;
    connections = new ConnectionPool(loop, options.softConnectionLimit());
  }

  ConnectionPool getConnections() {
    return connections;
  }

  /**
   * Returns a ready connection to the presumed leader for {@code hash}, or to the follower that
   * {@linkplain #usesFollower replaces it}. Otherwise starts to find one and returns null.
   */
  @Nullable NodeConnection findLeaderConnection(long hash) {
    if (closed) {
      return null;
    }
    CachedShard shard = routes.findShardByHash(hash);
    if (shard == null) {
      if (connections.isEmpty()) {
        firstSeedIndex = loop.getRandom().nextInt(seeds.size());
        openConnection(routes.getEndpoint(seeds.get(firstSeedIndex)));
      }
      requestRoutes(hash);
      return null;
    }
    NodeConnection connection = shard.leader == null ? null : openConnection(shard.leader);
    if (shard.relayingFollower != null) {
      updateFollower(shard);
    }
    if (shard.relayingFollower != null) {
      awaitedEndpoints.add(requireNonNull(shard.leader));
      return openConnection(shard.relayingFollower);
    }
    if (connection == null) {
      connectReplicas(shard, shard.leader == null ? 0 : ALL_FOLLOWERS_NANOS);
      return null;
    }
    return connection.isReady() ? connection : null;
  }

  /** Returns the ready connections to the replicas for {@code hash}, except {@code excluded}. */
  List<NodeConnection> listReplicaConnections(long hash, @Nullable NodeConnection excluded) {
    CachedShard shard = routes.findShardByHash(hash);
    List<NodeConnection> result = new ArrayList<>();
    for (Endpoint replica : shard == null ? List.<Endpoint>of() : shard.replicas) {
      NodeConnection connection = replica.getConnection();
      if (connection != null && connection != excluded && connection.isReady()) {
        result.add(connection);
      }
    }
    return result;
  }

  OptionalLong findShardEnd(long hash) {
    return routes.findShardEnd(hash);
  }

  /** Returns the pacer of the shard of {@code hash}, or null unless it is pacing opens. */
  @Nullable OpenPacer findActivePacer(long hash) {
    CachedShard shard = routes.findShardByHash(hash);
    OpenPacer pacer = shard == null ? null : shard.openPacer;
    return pacer != null && pacer.isActive() ? pacer : null;
  }

  /** Returns null if the route for {@code hash} is unknown. */
  @Nullable OpenPacer ensurePacer(long hash) {
    CachedShard shard = routes.findShardByHash(hash);
    if (shard == null) {
      return null;
    }
    if (shard.openPacer == null) {
      shard.openPacer = new OpenPacer();
    }
    return shard.openPacer;
  }

  /** Returns whether the last result of {@link #findLeaderConnection} is a follower. */
  boolean usesFollower(long hash) {
    CachedShard shard = routes.findShardByHash(hash);
    return shard != null && shard.relayingFollower != null;
  }

  /** Returns the term of the presumed leader for {@code hash}, or null if none is known. */
  @Nullable ShardTerm findTerm(long hash) {
    CachedShard shard = routes.findShardByHash(hash);
    return shard == null || shard.term < 0 ? null : new ShardTerm(shard.id, shard.term);
  }

  /**
   * Returns a term whose leader has committed an entry, so that no earlier one commits a new one.
   */
  @Nullable ShardTerm findServingTerm(long hash) {
    CachedShard shard = routes.findShardByHash(hash);
    return shard == null ? null : shard.servingTerm;
  }

  /**
   * Returns whether the node of {@code connection} has reported the known term for {@code hash}.
   */
  boolean isCurrentReplica(long hash, NodeConnection connection) {
    CachedShard shard = routes.findShardByHash(hash);
    return shard != null && shard.currentReplicas.contains(connection.getEndpoint());
  }

  boolean isKnownLeader(long hash, NodeConnection connection) {
    CachedShard shard = routes.findShardByHash(hash);
    return shard != null && shard.leader == connection.getEndpoint();
  }

  /** Returns whether this channel relays, and has waited too long for a leader that answers. */
  boolean hasRelayTimedOut(long hash, long waitNanos) {
    if (role != ChannelRole.RELAY || waitNanos < RELAY_SILENCE_NANOS) {
      return false;
    }
    CachedShard shard = routes.findShardByHash(hash);
    Endpoint leader = shard == null || shard.leaderRefused ? null : shard.leader;
    return leader == null
        || !leader.isResponsive()
        || requireNonNull(leader.getConnection()).isSilentFor(RELAY_SILENCE_NANOS);
  }

  /** Moves on to the next follower, if {@code source} is one that did not serve {@code hash}. */
  void onUnavailable(long hash, NodeConnection source) {
    CachedShard shard = routes.findShardByHash(hash);
    if (shard != null && shard.relayingFollower == source.getEndpoint()) {
      setFollower(shard, findNextFollower(shard));
    }
  }

  private void updateFollower(CachedShard shard) {
    Endpoint leader = shard.leader;
    Endpoint follower = shard.relayingFollower;
    if (leader == null || leader.isResponsive() || role == ChannelRole.RELAY) {
      setFollower(shard, null);
    } else if (follower == null
        ? leader.isUnreachable(loop.nanoTime())
        : !mayRelay(shard, follower)) {
      setFollower(shard, findNextFollower(shard));
    }
  }

  private @Nullable Endpoint findNextFollower(CachedShard shard) {
    int currentIndex =
        shard.relayingFollower == null ? -1 : shard.replicas.indexOf(shard.relayingFollower);
    for (int i = 1; i <= shard.replicas.size(); i++) {
      Endpoint replica = shard.replicas.get((currentIndex + i) % shard.replicas.size());
      if (mayRelay(shard, replica)) {
        return replica;
      }
    }
    return null;
  }

  /** A gateway's own node has the same links as the gateway. */
  private boolean mayRelay(CachedShard shard, Endpoint replica) {
    return replica != shard.leader
        && replica.isResponsive()
        && !shard.leaderlessReplicas.contains(replica)
        && !(role == ChannelRole.GATEWAY && seeds.contains(replica.getAddress()));
  }

  private void setFollower(CachedShard shard, @Nullable Endpoint follower) {
    if (shard.relayingFollower != follower) {
      shard.relayingFollower = follower;
      listener.onRoutesChanged();
    }
  }

  /**
   * Connects to the nodes that may know a better leader for work that has waited {@code waitNanos}.
   */
  void searchLeader(long hash, long waitNanos) {
    CachedShard shard = routes.findShardByHash(hash);
    if (shard != null) {
      connectReplicas(shard, measureSilence(shard, waitNanos));
      awaitedEndpoints.addAll(shard.replicas);
      updateFollower(shard);
    }
    long outageNanos = measureOutage(shard, waitNanos);
    if (shard == null || !shard.hasUsableLeader()) {
      if (outageNanos > ROUTE_DISTRUST_NANOS) {
        routes.distrustRoute(hash);
        if (shard != null && shard.outrankedClaim != null) {
          // The claimant reports only changes, so it does not repeat the claim.
          ShardLeader claim = shard.outrankedClaim;
          onLeader(claim, requireNonNull(routes.findNode(claim.nodeId())));
        }
      }
      requestRoutes(hash);
    } else if (waitNanos > SEED_FALLBACK_NANOS && tickCount >= shard.nextRouteCheckTick) {
      // The leader is probably just slow, and a request on each tick would add to its load.
      shard.nextRouteCheckTick = tickCount + ROUTE_CHECK_INTERVAL_TICKS;
      requestRoutes(hash);
    }
    if ((outageNanos > SEED_FALLBACK_NANOS && !isLeaderOnlySlow(shard))
        || (shard == null && connections.drawReadyConnection() == null)) {
      discoveryNeeded = true;
    }
  }

  /**
   * Connects to the replicas of {@code shard}. In a large cluster each would displace another
   * connection, so their number grows with {@code silenceNanos}. The first replica is the preferred
   * leader, and any replica reports the result of an election.
   */
  private void connectReplicas(CachedShard shard, long silenceNanos) {
    if (!isClusterLarge() || silenceNanos >= ALL_FOLLOWERS_NANOS) {
      shard.replicas.forEach(this::openConnection);
      return;
    }
    int missingCount =
        (shard.leader == null ? 1 : 0) + (silenceNanos >= ONE_FOLLOWER_NANOS ? 1 : 0);
    for (Endpoint replica : shard.replicas) {
      if (replica == shard.leader) {
        continue;
      }
      if (missingCount > 0) {
        missingCount -= openConnection(replica) == null ? 0 : 1;
      } else {
        if (silenceNanos >= OPTIONAL_FOLLOWER_NANOS
            && silenceNanos < ONE_FOLLOWER_NANOS
            && replica.getConnection() == null
            && connections.hasAmpleCapacity()) {
          openConnection(replica);
        }
        return;
      }
    }
  }

  /** A leader that answers other requests may only be slow, so half of the wait counts then. */
  private static long measureSilence(CachedShard shard, long waitNanos) {
    NodeConnection leader = shard.leader == null ? null : shard.leader.getConnection();
    return leader == null || shard.leaderRefused
        ? waitNanos
        : Math.max(waitNanos / 2, Math.min(waitNanos, leader.getSilenceNanos()));
  }

  /** In a large cluster, connecting to the seeds would then only displace useful connections. */
  private boolean isLeaderOnlySlow(@Nullable CachedShard shard) {
    return isClusterLarge()
        && shard != null
        && shard.hasUsableLeader()
        && requireNonNull(shard.leader).isResponsive();
  }

  private boolean isClusterLarge() {
    return routes.getNodes().size() > options.softConnectionLimit();
  }

  /** Returns {@code waitNanos}, or the longer time for which work has found no usable leader. */
  private long measureOutage(@Nullable CachedShard shard, long waitNanos) {
    if (shard != null && shard.hasUsableLeader()) {
      return waitNanos;
    }
    OutageTimer timer = shard == null ? routeOutage : shard.leaderOutage;
    return timer.recordWait(waitNanos, loop.nanoTime());
  }

  /** Follows the elections for {@code hash}. Must be repeated after each route change. */
  void watchShard(long hash, boolean hasReader) {
    CachedShard shard = routes.findShardByHash(hash);
    if (shard != null) {
      subscribedShards.merge(shard, hasReader, Boolean::logicalOr);
    }
  }

  void onNotLeader(long hash, NodeConnection source) {
    CachedShard shard = routes.findShardByHash(hash);
    if (shard != null) {
      shard.leaderRefused |= shard.leader == source.getEndpoint();
      // A replica reports the new leader by itself, usually before it refuses a request.
      connectReplicas(shard, shard.leaderRefused ? ALL_FOLLOWERS_NANOS : 0);
    }
    onUnavailable(hash, source);
    requestRoutes(hash);
  }

  /** Runs on each tick of the channel: replaces lost connections and probes silent ones. */
  void checkConnections(boolean requestStalled, boolean hasSubscriptions) {
    tickCount++;
    requestedRegions.clear();
    // Any node may be asked for routes after a long wait. Before that, probing all connections
    // would multiply the packets of a large cluster just when its network is slow.
    boolean probesAll = requestStalled && discoveryNeeded;
    if (discoveryNeeded) {
      discoveryNeeded = false;
      connectSeeds();
      Collection<Endpoint> nodes = routes.getNodes();
      if (!nodes.isEmpty() && tickCount % DISCOVERY_INTERVAL_TICKS == 0) {
        // The seeds may have left the cluster too.
        openConnection(List.copyOf(nodes).get(loop.getRandom().nextInt(nodes.size())));
      }
    }
    if (hasSubscriptions) {
      subscribedShards.forEach(this::watchReplicas);
    }
    connections.closeSurplusConnections();
    for (NodeConnection connection : connections) {
      connection.checkLiveness(
          probesAll || awaitedEndpoints.contains(connection.getEndpoint()),
          options.subscriptionTimeout().toNanos(),
          role == ChannelRole.RELAY ? RELAY_PING_DELAY_NANOS : Long.MAX_VALUE);
    }
    awaitedEndpoints.clear();
    if (tickCount % LivenessMonitor.CLOSE_UNUSED_AFTER_TICKS == 0) {
      // The subscriptions that still exist mark their shards again.
      subscribedShards.clear();
      listener.onRoutesChanged();
    }
  }

  /** Without a reader, a subscription in a large cluster first waits for an overdue ping. */
  private void watchReplicas(CachedShard shard, boolean hasReader) {
    if (hasReader || !isClusterLarge() || shard.leader == null || !shard.leader.isResponsive()) {
      shard.replicas.forEach(this::openConnection);
      awaitedEndpoints.addAll(shard.replicas);
    }
    updateFollower(shard);
  }

  /** Returns whether the leader for {@code hash} is connected and has recently sent a frame. */
  boolean hasResponsiveLeader(long hash, long maxSilenceNanos) {
    CachedShard shard = routes.findShardByHash(hash);
    NodeConnection leader =
        shard == null || shard.leaderRefused ? null : findLeaderConnection(hash);
    return leader != null && leader.getSilenceNanos() < maxSilenceNanos;
  }

  List<Subscription> listSilentSubscriptions(long minSilenceNanos) {
    List<Subscription> subscriptions = new ArrayList<>();
    for (NodeConnection connection : connections) {
      if (connection.getSilenceNanos() >= minSilenceNanos) {
        subscriptions.addAll(connection.getSubscriptions());
      }
    }
    return subscriptions;
  }

  /** Explains, for an error message, where requests for {@code hash} go. */
  String describeRoute(long hash) {
    CachedShard shard = routes.findShardByHash(hash);
    if (shard == null) {
      return (clusterId == null
              ? "no seed has answered as a cluster member: "
              : "no node has sent a route; the seeds are ")
          + seeds.stream().map(routes::getEndpoint).toList();
    }
    return shard.leader == null || shard.leaderRefused
        ? "no leader is known among " + shard.replicas
        : "the last known leader is " + shard.leader;
  }

  /** Returns whether a node of {@code nodeClusterId} may serve this channel. */
  boolean acceptWelcome(String nodeClusterId) {
    listener.onRoutesChanged();
    if (clusterId == null) {
      clusterId = nodeClusterId;
    }
    return clusterId.equals(nodeClusterId);
  }

  /**
   * One node's rejection proves little: its address may now belong to another cluster, or its keys
   * or its clock may be wrong. Until enough nodes agree, it is only unreachable.
   */
  void onReject(Response.Refused refusal, Endpoint source) {
    // Once the cluster has accepted this client, an incompatible node is only unreachable too.
    if (refusal.code().isRetryable()
        || (clusterId != null && refusal.code() != ErrorCode.UNAUTHENTICATED)) {
      return;
    }
    source.recordRejection(loop.nanoTime());
    listener.onRejected(hash -> isRejected(hash, source), refusal);
  }

  private boolean isRejected(long hash, Endpoint source) {
    if (clusterId == null) {
      List<Endpoint> seedEndpoints = seeds.stream().map(routes::getEndpoint).toList();
      return countRejections(seedEndpoints) >= MAX_REQUIRED_REJECTIONS
          || seedEndpoints.stream()
              .allMatch(seed -> seed.isRejecting(loop.nanoTime()) || seed.hasFailed());
    }
    CachedShard shard = routes.findShardByHash(hash);
    Collection<Endpoint> members = shard == null ? routes.getNodes() : shard.replicas;
    return members.contains(source)
        && countRejections(members) >= Math.min(members.size() / 2 + 1, MAX_REQUIRED_REJECTIONS);
  }

  private long countRejections(Collection<Endpoint> endpoints) {
    return endpoints.stream().filter(endpoint -> endpoint.isRejecting(loop.nanoTime())).count();
  }

  void onRoutingTable(RoutingTable update) {
    if (routes.mergeTable(update)) {
      routeOutage.reset();
      listener.onRoutesChanged();
    }
  }

  void onLeader(ShardLeader report, Endpoint source) {
    CachedShard shard = routes.findShardById(report.shardId());
    Endpoint leader = routes.findNode(report.nodeId());
    if (shard == null) {
      return;
    }
    if (shard.outrankedClaim != null && routes.findNode(shard.outrankedClaim.nodeId()) == source) {
      shard.outrankedClaim = null;
    }
    if (leader == null) {
      // The known leader stays: an isolated replica's high term must not hide it.
      shard.leaderlessReplica = source;
      shard.leaderlessReplicas.add(source);
      shard.currentReplicas.remove(source);
      return;
    }
    shard.leaderlessReplicas.remove(source);
    if (report.term() > shard.term) {
      shard.currentReplicas.clear();
    }
    if (report.term() >= shard.term) {
      shard.currentReplicas.add(source);
    }
    // A gateway's own node finds the unchanged leader again when its partition ends.
    boolean regained = source == shard.leaderlessReplica;
    if (regained) {
      shard.leaderlessReplica = null;
    }
    if (regained || report.term() > shard.term) {
      leader.resetBackoff();
      NodeConnection connection = leader.getConnection();
      if (connection != null) {
        connection.verifyPath();
      }
    }
    // A node's own claim of a lower term counts only if the known leader is of no use, because a
    // shard that an operator recovered from an old replica may continue at a lower term.
    if (report.term() > shard.term
        || (leader == source && (report.term() == shard.term || !shard.hasUsableLeader()))) {
      if (shard.leader != leader) {
        shard.relayingFollower = null;
      }
      shard.leader = leader;
      shard.term = report.term();
      if (leader == source) {
        shard.servingTerm = new ShardTerm(shard.id, report.term());
      }
      shard.leaderRefused = false;
      shard.leaderOutage.reset();
      leader.resetBackoff();
      listener.onRoutesChanged();
    } else if (leader == source) {
      shard.outrankedClaim = report;
    }
  }

  void onConnectionClosed(NodeConnection connection) {
    connections.removeConnection(connection);
    if (clusterId == null) {
      connectSeeds();
    }
    listener.onRoutesChanged();
  }

  /**
   * Returns whether reaching the leader for {@code hash} takes a connection beyond the soft limit.
   */
  boolean exceedsConnectionLimit(long hash) {
    CachedShard shard = routes.findShardByHash(hash);
    return (shard == null || shard.leader == null || shard.leader.getConnection() == null)
        && !connections.hasSpareCapacity();
  }

  void flushRequests() {
    connections.forEach(NodeConnection::flushRequests);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    for (NodeConnection connection : connections) {
      connection.releaseLeasesAndClose(RoutingChannel.CLOSED.detail());
    }
  }

  /**
   * Asks a random node, at most once per region and tick, so a silent or lagging node costs one
   * tick.
   */
  private void requestRoutes(long hash) {
    int region = RoutingTable.getRegion(hash);
    NodeConnection connection =
        requestedRegions.get(region) ? null : connections.drawReadyConnection();
    if (connection != null) {
      requestedRegions.set(region);
      connection.requestRoutes(region);
    }
  }

  private void connectSeeds() {
    long startIndex = firstSeedIndex + tickCount / DISCOVERY_INTERVAL_TICKS * SEEDS_PER_INTERVAL;
    for (int i = 0; i < seeds.size(); i++) {
      if (Math.floorMod(i - startIndex, seeds.size()) < SEEDS_PER_INTERVAL) {
        openConnection(routes.getEndpoint(seeds.get(i)));
      }
    }
  }

  /** Returns the current or a new connection to {@code endpoint}, or null during its backoff. */
  private @Nullable NodeConnection openConnection(Endpoint endpoint) {
    NodeConnection current = endpoint.getConnection();
    if (current != null) {
      current.markUsed();
    } else if (!closed && endpoint.mayConnect(loop.nanoTime())) {
      connections.evictConnection();
      Hello hello = new Hello(options.token().get(), (int) options.linger().toMillis());
      NodeConnection connection = new NodeConnection(loop, network, this, endpoint, hello);
      endpoint.setConnection(connection, loop.nanoTime());
      connections.addConnection(connection);
    }
    return endpoint.getConnection();
  }
}
