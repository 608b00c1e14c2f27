package io.epochstream.client.cluster;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.ShardTerm;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The routes that one channel has received, which need not cover the hash space. */
final class RouteCache {
  /** A shard's route, with what {@link Topology} knows about its leader. */
  static final class CachedShard {
    final int id;
    List<Endpoint> replicas = List.of();
    @Nullable Endpoint leader;
    long term = -1;

    /** The latest term whose leader has itself reported that it serves. */
    @Nullable ShardTerm servingTerm;

    /** Whether {@link #leader} has answered that it does not lead. */
    boolean leaderRefused;

    /** The latest replica to report that it knows no leader, until it names one. */
    @Nullable Endpoint leaderlessReplica;

    /** All replicas whose latest report names no leader. */
    final Set<Endpoint> leaderlessReplicas = new ObjectArraySet<>();

    /** The replicas whose latest report names the leader of {@link #term}. */
    final Set<Endpoint> currentReplicas = new ObjectArraySet<>();

    /** The follower that serves the shard's work while {@link #leader} is unreachable. */
    @Nullable Endpoint relayingFollower;

    /** A node's own claim to lead that lost to {@link #term}, until that node reports again. */
    @Nullable ShardLeader outrankedClaim;

    /** Exists from the first refused open on. */
    @Nullable OpenPacer openPacer;

    long nextRouteCheckTick;

    final OutageTimer leaderOutage = new OutageTimer();

    private long endHash;
    private long version = Long.MIN_VALUE;

    CachedShard(int id) {
      this.id = id;
    }

    boolean hasUsableLeader() {
      return leader != null && !leaderRefused && !leader.hasFailed();
    }
  }

  private final Map<HostAndPort, Endpoint> endpointsByAddress = new HashMap<>();
  private final Int2ObjectMap<Endpoint> endpointsByNodeId = new Int2ObjectOpenHashMap<>(4);
  private final Int2ObjectMap<CachedShard> shardsById = new Int2ObjectOpenHashMap<>(0);

  /** The arguments of {@link #distrustRoute} that no route has covered since, by region. */
  private final Int2LongMap unservedHashes = new Int2LongOpenHashMap(0);

  // Parallel lists in ascending order.
  private final LongArrayList startHashes = new LongArrayList();
  private final List<CachedShard> shards = new ArrayList<>();

  /**
   * Stores the entries of {@code table} that are not outdated, and returns whether a route changed.
   */
  boolean mergeTable(RoutingTable table) {
    for (NodeInfo node : table.nodes()) {
      endpointsByNodeId.put(node.id(), getEndpoint(node.address()));
    }
    boolean changed = false;
    for (RoutingTable.Entry entry : table.entries()) {
      ShardRoute route = entry.route();
      CachedShard shard = shardsById.computeIfAbsent(route.id(), CachedShard::new);
      if (unservedHashes.values().removeIf(route::containsHash) && !isCached(entry, shard)) {
        forgetOverlappingRoutes(route, shard);
      }
      if (entry.version() >= shard.version) {
        changed |= indexShard(route.startHash(), shard);
        List<Endpoint> replicas =
            route.replicaNodeIds().stream().map(this::findNode).filter(Objects::nonNull).toList();
        changed |= shard.endHash != route.endHash() || !shard.replicas.equals(replicas);
        shard.version = entry.version();
        shard.endHash = route.endHash();
        shard.replicas = replicas;
      }
    }
    return changed;
  }

  /**
   * Makes the next route for {@code hash} count even if its version is lower. A restore or a
   * rebuild can undo a split or a move, and a lagging node's route is soon corrected again.
   */
  void distrustRoute(long hash) {
    unservedHashes.put(RoutingTable.getRegion(hash), hash);
  }

  /** Returns the shard whose range contains {@code hash}, or null if none is cached. */
  @Nullable CachedShard findShardByHash(long hash) {
    int result = searchStartHash(hash);
    int index = result >= 0 ? result : -result - 2;
    return index >= 0 && hash < shards.get(index).endHash ? shards.get(index) : null;
  }

  OptionalLong findShardEnd(long hash) {
    CachedShard shard = findShardByHash(hash);
    return shard == null ? OptionalLong.empty() : OptionalLong.of(shard.endHash);
  }

  @Nullable CachedShard findShardById(int shardId) {
    return shardsById.get(shardId);
  }

  @Nullable Endpoint findNode(int nodeId) {
    return endpointsByNodeId.get(nodeId);
  }

  Collection<Endpoint> getNodes() {
    return endpointsByNodeId.values();
  }

  /** Returns the only endpoint for {@code address}, which may be a seed of unknown id. */
  Endpoint getEndpoint(HostAndPort address) {
    return endpointsByAddress.computeIfAbsent(address, Endpoint::new);
  }

  private boolean isCached(RoutingTable.Entry entry, CachedShard shard) {
    ShardRoute route = entry.route();
    return entry.version() == shard.version
        && findShardByHash(route.startHash()) == shard
        && findShardByHash(route.endHash() - 1) == shard;
  }

  /** The shards keep their leaders, which the replicas report only when they change. */
  private void forgetOverlappingRoutes(ShardRoute route, CachedShard owner) {
    for (int i = shards.size() - 1; i >= 0; i--) {
      if (shards.get(i) == owner || route.containsHash(startHashes.getLong(i))) {
        startHashes.removeLong(i);
        shards.remove(i).version = Long.MIN_VALUE;
      }
    }
    owner.version = Long.MIN_VALUE;
  }

  /** Returns whether the shard was not at {@code startHash} before. */
  private boolean indexShard(long startHash, CachedShard shard) {
    int result = searchStartHash(startHash);
    if (result >= 0) {
      return shards.set(result, shard) != shard;
    }
    startHashes.add(-result - 1, startHash);
    shards.add(-result - 1, shard);
    return true;
  }

  private int searchStartHash(long hash) {
    return Arrays.binarySearch(startHashes.elements(), 0, startHashes.size(), hash);
  }
}
