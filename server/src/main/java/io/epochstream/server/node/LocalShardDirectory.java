package io.epochstream.server.node;

import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.runtime.Cancellable;
import io.epochstream.server.session.ShardDirectory;
import io.epochstream.server.shard.ShardService;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The routing table, replicas and known leaders of one node. Owned by the shard loop. */
final class LocalShardDirectory implements ShardDirectory {
  private final int localNodeId;
  private final RoutingTable routingTable;
  private final Map<Integer, ShardService> replicas = new HashMap<>();
  private final Map<Integer, ShardLeader> leaders = new TreeMap<>();
  private final Set<Listener> listeners = new LinkedHashSet<>();

  LocalShardDirectory(int localNodeId, RoutingTable routingTable) {
    this.localNodeId = localNodeId;
    this.routingTable = routingTable;
  }

  void addReplica(int shardId, ShardService replica) {
    replicas.put(shardId, replica);
  }

  void setLeader(ShardLeader leader) {
    leaders.put(leader.shardId(), leader);
    for (Listener listener : List.copyOf(listeners)) {
      listener.onLeaderChanged(leader);
    }
  }

  @Override
  public int getLocalNodeId() {
    return localNodeId;
  }

  @Override
  public RoutingTable getRoutingTable() {
    return routingTable;
  }

  @Override
  public @Nullable ShardService findReplica(long hash) {
    return replicas.get(routingTable.findShard(hash).id());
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
}
