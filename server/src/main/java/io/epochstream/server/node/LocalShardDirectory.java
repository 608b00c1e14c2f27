package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.gateway.session.ShardDirectory;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.ShardReplica;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The routing table, replicas and known leaders of one node. Owned by the shard loop. */
final class LocalShardDirectory implements ShardDirectory {
  private final NodeIdentity identity;
  private final EventLoop loop;
  private final ClusterMap map;
  private final NavigableMap<Long, ShardReplica> replicasByStartHash = new TreeMap<>();
  private final Map<Integer, ShardLeader> leaders = new TreeMap<>();
  private final Set<Listener> listeners = new LinkedHashSet<>();

  // Copies of replicasByStartHash, which each request searches without boxing.
  private long[] startHashes = {};
  private ShardReplica[] replicas = {};

  private RoutingTable routingTable;
  private boolean refreshScheduled;

  LocalShardDirectory(NodeIdentity identity, EventLoop loop, ClusterMap map) {
    this.identity = identity;
    this.loop = loop;
    this.map = map;
    routingTable = map.createRoutingTable(identity.clusterId(), List.of());
    map.addListener(this::onRecordChanged);
  }

  void addReplica(ShardReplica replica) {
    checkState(
        !overlapsReplica(replica.getRoute()), "%s overlaps a local replica", replica.getRoute());
    replicasByStartHash.put(replica.getRoute().startHash(), replica);
    copyReplicas();
  }

  void removeReplica(ShardReplica replica) {
    replicasByStartHash.remove(replica.getRoute().startHash());
    leaders.remove(replica.getRoute().id());
    copyReplicas();
  }

  boolean overlapsReplica(ShardRoute route) {
    Map.Entry<Long, ShardReplica> last = replicasByStartHash.lowerEntry(route.endHash());
    return last != null && last.getValue().getRoute().endHash() > route.startHash();
  }

  void setLeader(ShardLeader leader) {
    if (!map.isControllerId(leader.shardId())) {
      leaders.put(leader.shardId(), leader);
      announceLeader(leader.shardId());
    }
  }

  /** Makes clients resend the requests that the shard has answered with {@code NotLeader}. */
  void announceLeader(int shardId) {
    ShardLeader leader = leaders.get(shardId);
    if (leader != null) {
      List.copyOf(listeners).forEach(listener -> listener.onLeaderChanged(leader));
    }
  }

  @Override
  public int getLocalNodeId() {
    return identity.nodeId();
  }

  @Override
  public RoutingTable getRoutingTable() {
    return routingTable;
  }

  @Override
  public RoutingTable findRoutes(int region) {
    return createTable(map.listShardsInRegion(region));
  }

  /** Uses the replicas' own ranges, because the routing table may be ahead of them or behind. */
  @Override
  public @Nullable ShardReplica findReplica(long hash) {
    int result = Arrays.binarySearch(startHashes, hash);
    int index = result >= 0 ? result : -result - 2;
    return index >= 0 && hash < replicas[index].getRoute().endHash() ? replicas[index] : null;
  }

  @Override
  public boolean hasTermEnded(long hash, ShardTerm term) {
    ShardReplica replica = findReplica(hash);
    ShardLeader leader = replica == null ? null : leaders.get(replica.getRoute().id());
    return leader != null && (leader.shardId() != term.shardId() || leader.term() > term.term());
  }

  @Override
  public List<ShardLeader> getLeaders() {
    return List.copyOf(leaders.values());
  }

  @Override
  public Cancellable addListener(Listener listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  private RoutingTable createTable(List<ShardDescriptor> shards) {
    return map.createRoutingTable(identity.clusterId(), shards);
  }

  private void copyReplicas() {
    startHashes = replicasByStartHash.keySet().stream().mapToLong(Long::longValue).toArray();
    replicas = replicasByStartHash.values().toArray(ShardReplica[]::new);
    scheduleRefresh();
  }

  private void onRecordChanged(MetadataRecord record) {
    if (record instanceof NodeRecord
        || Arrays.stream(replicas).anyMatch(replica -> replica.getRoute().id() == record.id())) {
      scheduleRefresh();
    }
  }

  private void scheduleRefresh() {
    if (!refreshScheduled) {
      refreshScheduled = true;
      loop.execute(this::refreshTable);
    }
  }

  private void refreshTable() {
    refreshScheduled = false;
    RoutingTable table =
        createTable(
            Arrays.stream(replicas)
                .map(replica -> map.findShard(replica.getRoute().id()))
                .filter(Objects::nonNull)
                .toList());
    if (!table.equals(routingTable)) {
      routingTable = table;
      List.copyOf(listeners).forEach(listener -> listener.onRoutingTableChanged(table));
    }
  }
}
