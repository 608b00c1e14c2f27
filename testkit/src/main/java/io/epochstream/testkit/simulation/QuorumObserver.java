package io.epochstream.testkit.simulation;

import com.google.common.collect.Sets;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.replication.group.GroupStatus;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/** Decides from the current faults and replicas whether a shard has to serve a host. */
final class QuorumObserver {
  private final SimulatedCluster cluster;

  QuorumObserver(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  ShardDescriptor findShard(long hash) {
    return cluster.placement.map.getShards().stream()
        .filter(shard -> !shard.isController() && shard.startHash() <= hash)
        .max(Comparator.comparingLong(ShardDescriptor::startHash))
        .orElseThrow();
  }

  /**
   * Returns whether a majority of the voters has recovered, has no fault and is not suspended, and
   * all links among those voters and {@code clientHost} are intact. The others may have any fault.
   */
  boolean hasReachableQuorum(ShardDescriptor shard, String clientHost) {
    Set<Integer> healthyIds = new LinkedHashSet<>();
    int voterCount = shard.membership().voters().size();
    for (int voterId : shard.membership().voters()) {
      SimulatedNode node = cluster.getNode(voterId);
      GroupStatus status = node.findStatus(shard.id()).orElse(null);
      if (status != null
          && status.takesPartInRaft()
          && node.getProcess().isHealthy()
          && node.getStorage().disk().getFreeBytes() > 0
          && cluster.network.isIntact(clientHost, node.getHost())) {
        healthyIds.add(voterId);
        // A promotion enlarges the quorum before any map has it.
        voterCount =
            Math.max(
                voterCount,
                node.getReplication().getLogs().getLatestMembership(shard.id()).voters().size());
      }
    }
    int quorumSize = voterCount / 2 + 1;
    return healthyIds.size() >= quorumSize
        && Sets.combinations(healthyIds, quorumSize).stream()
            .anyMatch(ids -> ids.stream().allMatch(id -> countsVotesOf(shard.id(), id, ids)));
  }

  private boolean countsVotesOf(int shardId, int nodeId, Set<Integer> voterIds) {
    SimulatedNode node = cluster.getNode(nodeId);
    return voterIds.stream()
        .allMatch(
            voterId ->
                node.getReplication().getLogs().isActiveVoter(shardId, voterId)
                    && cluster.network.isIntact(
                        node.getHost(), cluster.getNode(voterId).getHost()));
  }
}
