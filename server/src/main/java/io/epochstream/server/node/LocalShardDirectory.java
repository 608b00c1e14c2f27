package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.session.ShardDirectory;
import io.epochstream.server.shard.ShardReplica;
import io.epochstream.server.shard.ShardService;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The routing table, replicas and known leaders of one node. Owned by the shard loop. */
final class LocalShardDirectory implements ShardDirectory {
  /**
   * Building a table costs time in proportion to its size, so changes elsewhere are batched in
   * proportion too.
   */
  private static final long REFRESH_DELAY_NANOS_PER_RECORD = 50_000;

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
  private @Nullable Cancellable refreshTimer;

  LocalShardDirectory(NodeIdentity identity, EventLoop loop, ClusterMap map) {
    this.identity = identity;
    this.loop = loop;
    this.map = map;
    routingTable = map.createRoutingTable(identity.clusterId());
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
    if (leader.shardId() != ClusterMap.CONTROLLER_GROUP_ID) {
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

  /** Uses the replicas' own ranges, because the routing table may be ahead of them or behind. */
  @Override
  public @Nullable ShardService findReplica(long hash) {
    int result = Arrays.binarySearch(startHashes, hash);
    int index = result >= 0 ? result : -result - 2;
    return index >= 0 && hash < replicas[index].getRoute().endHash() ? replicas[index] : null;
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

  private void copyReplicas() {
    startHashes = replicasByStartHash.keySet().stream().mapToLong(Long::longValue).toArray();
    replicas = replicasByStartHash.values().toArray(ShardReplica[]::new);
  }

  private void onRecordChanged(MetadataRecord record) {
    if (refreshTimer == null && !(record instanceof ShardPlan)) {
      refreshTimer =
          loop.schedule(map.getRecordCount() * REFRESH_DELAY_NANOS_PER_RECORD, this::refreshTable);
    }
    if (record instanceof ShardDescriptor shard
        && (shard.membership().contains(identity.nodeId()) || leaders.containsKey(shard.id()))) {
      loop.execute(this::refreshTable);
    }
  }

  private void refreshTable() {
    if (refreshTimer != null) {
      refreshTimer.cancel();
      refreshTimer = null;
      routingTable = map.createRoutingTable(identity.clusterId());
      List.copyOf(listeners).forEach(listener -> listener.onRoutingTableChanged(routingTable));
    }
  }
}
