package io.epochstream.controller.placement;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Computes the first metadata of a cluster. Equal arguments give equal results on every node. */
public final class InitialPlacement {
  /**
   * The ring distances from a leader to its followers, by preference. With 1 and 3, each machine
   * starts one copyset, and no two copysets share two machines.
   */
  private static final List<Integer> FOLLOWER_DISTANCES = List.of(1, 3, 2);

  private InitialPlacement() {}

  /** Returns a map at the highest feature level. */
  public static ClusterMap createClusterMap(
      List<NodeInfo> nodes, int replicationFactor, int shardCount) {
    return createClusterMap(
        nodes, replicationFactor, shardCount, Feature.SUPPORTED_LEVELS.highest());
  }

  /** Divides the hash space evenly, and places the shards and the controller. */
  public static ClusterMap createClusterMap(
      List<NodeInfo> nodes, int replicationFactor, int shardCount, int featureLevel) {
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
    checkArgument(
        nodes.stream().map(node -> List.of(node.machine(), node.zone())).distinct().count()
            == machineCount,
        "one machine is in two zones: %s",
        nodes);

    Placement placement = new Placement(replicationFactor);
    List<PlacedNode> placedNodes = nodes.stream().map(placement::addNewNode).toList();
    for (int i = 0; i < shardCount; i++) {
      List<PlacedNode> voters = selectVoters(placement, placedNodes.get(i % nodes.size()));
      // Varying the order of succession spreads a failed node's shards over its peers.
      Collections.rotate(voters.subList(1, replicationFactor), i / nodes.size());
      placement.addShard(
          new PlacedShard(
              i + 1,
              StreamHash.END * i / shardCount,
              StreamHash.END * (i + 1) / shardCount,
              StreamHash.END / shardCount),
          voters);
    }
    placement.addShard(
        new PlacedShard(ClusterMap.FOUNDING_CONTROLLER_ID, 0, 0, 0),
        selectVoters(placement, placedNodes.get(0)));
    balanceLoad(placement);

    ClusterMap map = new ClusterMap();
    map.mergeRecord(FeatureLevelRecord.of(featureLevel));
    placedNodes.forEach(node -> map.mergeRecord(node.toRecord()));
    for (PlacedShard shard : placement.shards.values()) {
      ShardPlan plan = shard.toPlan(Version.INITIAL);
      map.mergeRecord(plan);
      map.mergeRecord(
          new ShardDescriptor(
              Version.INITIAL,
              shard.id,
              shard.startHash,
              shard.endHash,
              0,
              new Membership(plan.voters(), List.of())));
    }
    return map;
  }

  private static List<PlacedNode> selectVoters(Placement placement, PlacedNode leader) {
    List<PlacedNode> voters = new ArrayList<>(List.of(leader));
    List<PlacedNode> neighbors = placement.ring.listNeighbors(leader.machine);
    while (voters.size() < placement.replicationFactor) {
      voters.add(
          neighbors.stream()
              .filter(
                  node ->
                      ReplicaSelector.isEligible(voters, node)
                          && placement.ring.fitsWindow(voters, node))
              .min(
                  Comparator.<PlacedNode>comparingInt(
                          node -> ReplicaSelector.countZoneConflicts(voters, node))
                      .thenComparingInt(
                          node -> rankDistance(placement.ring.getDistance(leader, node)))
                      .thenComparingLong(node -> node.replicaLoad - node.leaderLoad))
              .orElseThrow());
    }
    return voters;
  }

  private static int rankDistance(int distance) {
    return FOLLOWER_DISTANCES.contains(distance) ? FOLLOWER_DISTANCES.indexOf(distance) : distance;
  }

  private static void balanceLoad(Placement placement) {
    PreferredLeaderBalancer preferredLeaderBalancer = new PreferredLeaderBalancer(placement);
    for (Balancer balancer :
        List.of(new ReplicaBalancer(placement, preferredLeaderBalancer), preferredLeaderBalancer)) {
      placement.nodes.values().forEach(balancer::enqueueNode);
      boolean hasWork = true;
      while (hasWork) {
        hasWork = balancer.runStep();
      }
    }
  }
}
