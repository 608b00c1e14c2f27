package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the first routing table of a cluster. Equal arguments give equal tables on every node.
 */
public final class InitialPlacement {
  public static final int DEFAULT_SHARDS_PER_NODE = 2;

  private InitialPlacement() {}

  /** Divides the hash space evenly, and puts the replicas of each shard on distinct machines. */
  public static RoutingTable createRoutingTable(
      String clusterId, List<NodeInfo> nodes, int replicationFactor, int shardCount) {
    long machineCount = nodes.stream().map(NodeInfo::machine).distinct().count();
    checkArgument(
        replicationFactor >= 1 && replicationFactor <= machineCount,
        "the replication factor is %s, but must be between 1 and the machine count, %s",
        replicationFactor,
        machineCount);
    checkArgument(shardCount >= 1, "the shard count is %s, but must be at least 1", shardCount);
    checkArgument(
        nodes.stream().map(NodeInfo::address).distinct().count() == nodes.size(),
        "two nodes have the same address: %s",
        nodes);
    Map<NodeInfo, Integer> replicaCounts = new HashMap<>();
    for (int i = 0; i < shardCount; i++) {
      replicaCounts.merge(nodes.get(i % nodes.size()), 1, Integer::sum);
    }
    List<ShardRoute> shards = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      List<NodeInfo> candidates = new ArrayList<>(nodes);
      Collections.rotate(candidates, -i);
      List<NodeInfo> replicas = new ArrayList<>(List.of(candidates.get(0)));
      while (replicas.size() < replicationFactor) {
        NodeInfo follower = selectFollower(candidates, replicas, replicaCounts);
        replicas.add(follower);
        replicaCounts.merge(follower, 1, Integer::sum);
      }
      // Varying the order of succession spreads a failed node's shards over its peers.
      Collections.rotate(replicas.subList(1, replicationFactor), i / nodes.size());
      shards.add(
          new ShardRoute(
              i + 1,
              StreamHash.END * i / shardCount,
              StreamHash.END * (i + 1) / shardCount,
              replicas.stream().map(NodeInfo::id).toList()));
    }
    return new RoutingTable(clusterId, 1, nodes, shards);
  }

  private static NodeInfo selectFollower(
      List<NodeInfo> candidates, List<NodeInfo> replicas, Map<NodeInfo, Integer> replicaCounts) {
    return candidates.stream()
        .filter(
            node ->
                replicas.stream().noneMatch(replica -> replica.machine().equals(node.machine())))
        .min(
            Comparator.<NodeInfo>comparingLong(
                    node ->
                        replicas.stream()
                            .filter(replica -> replica.zone().equals(node.zone()))
                            .count())
                .thenComparingInt(node -> replicaCounts.getOrDefault(node, 0)))
        .orElseThrow();
  }
}
