package io.epochstream.controller;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.network.ControllerStatistics;
import io.epochstream.controller.placement.MassOutage;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the cluster, for operators.
 *
 * @param controller null if the controller has no reachable leader
 * @param settled whether every change planned so far is complete, and no group is under-replicated.
 *     The planner may add more changes
 * @param repairSuspended whether the {@link MassOutage} is engaged
 * @param pendingShardCount groups whose range, voters or preferred leader differ from their plan
 * @param underReplicatedShardCount groups with a voter on a node that is down or recovering
 * @param unavailableShardCount groups without a majority of voters on other nodes. Both counts are
 *     upper bounds, because some replicas of a recovering node may have finished
 */
public record ClusterStatus(
    String clusterId,
    @Nullable ControllerStatistics controller,
    List<Integer> controllerNodeIds,
    boolean settled,
    boolean repairSuspended,
    int pendingShardCount,
    int underReplicatedShardCount,
    int unavailableShardCount,
    List<NodeStatus> nodes,
    List<ShardStatus> shards) {
  /**
   * A member. The replica counts include the controller's group, and {@code leaderCount} counts
   * preferred leaders of shards.
   */
  public record NodeStatus(
      int id,
      String address,
      String machine,
      String zone,
      NodeRecord.State state,
      boolean down,
      boolean recovering,
      int replicaCount,
      int plannedReplicaCount,
      int leaderCount) {}

  /** A shard's committed range and members, and the voters that it is moving to. */
  public record ShardStatus(
      int id,
      long startHash,
      long endHash,
      List<Integer> voters,
      List<Integer> learners,
      List<Integer> plannedVoters) {}

  public static ClusterStatus fromMap(
      String clusterId,
      ClusterMap map,
      int shardsPerNode,
      @Nullable ControllerStatistics controller) {
    int underReplicatedCount = 0;
    int unavailableCount = 0;
    for (ShardDescriptor shard : map.getShards()) {
      List<Integer> voters = shard.membership().voters();
      long missingCount =
          voters.stream()
              .map(map::findNode)
              .filter(node -> node != null && (node.down() || node.recovering()))
              .count();
      underReplicatedCount += missingCount > 0 ? 1 : 0;
      unavailableCount += 2 * missingCount >= voters.size() ? 1 : 0;
    }
    int pendingCount =
        (int)
            map.getPlans().stream()
                .filter(plan -> !plan.isFulfilledBy(map.findShard(plan.id())))
                .count();
    List<NodeStatus> nodes = listNodes(map);
    List<ShardStatus> shards = listShards(map);
    List<NodeStatus> activeNodes =
        nodes.stream()
            .filter(node -> node.state() == NodeRecord.State.ACTIVE && !node.down())
            .toList();
    boolean settled =
        pendingCount == 0
            && underReplicatedCount == 0
            && shards.size() >= shardsPerNode * activeNodes.size()
            && (shardsPerNode == 0
                || activeNodes.stream().allMatch(node -> node.replicaCount() > 0))
            && nodes.stream()
                .allMatch(
                    node ->
                        node.state() == NodeRecord.State.ACTIVE
                            || (node.state() == NodeRecord.State.DRAINING
                                && node.replicaCount() == 0));
    return new ClusterStatus(
        clusterId,
        controller,
        requireNonNull(map.findShard(ClusterMap.CONTROLLER_GROUP_ID)).membership().voters(),
        settled,
        MassOutage.isInProgress(map),
        pendingCount,
        underReplicatedCount,
        unavailableCount,
        nodes,
        shards);
  }

  private static List<NodeStatus> listNodes(ClusterMap map) {
    Multiset<Integer> replicas = HashMultiset.create();
    Multiset<Integer> plannedReplicas = HashMultiset.create();
    Multiset<Integer> leaders = HashMultiset.create();
    map.getPlans().forEach(plan -> plannedReplicas.addAll(plan.voters()));
    for (ShardDescriptor shard : map.getShards()) {
      replicas.addAll(shard.membership().getMembers());
      if (shard.id() != ClusterMap.CONTROLLER_GROUP_ID) {
        leaders.add(shard.membership().voters().get(0));
      }
    }
    return map.streamMembers()
        .map(
            node ->
                new NodeStatus(
                    node.id(),
                    node.info().address().toString(),
                    node.info().machine(),
                    node.info().zone(),
                    node.state(),
                    node.down(),
                    node.recovering(),
                    replicas.count(node.id()),
                    plannedReplicas.count(node.id()),
                    leaders.count(node.id())))
        .toList();
  }

  private static List<ShardStatus> listShards(ClusterMap map) {
    return map.getShards().stream()
        .filter(shard -> shard.id() != ClusterMap.CONTROLLER_GROUP_ID)
        .sorted(Comparator.comparingLong(ShardDescriptor::startHash))
        .map(
            shard -> {
              ShardPlan plan = map.findPlan(shard.id());
              return new ShardStatus(
                  shard.id(),
                  shard.startHash(),
                  shard.endHash(),
                  shard.membership().voters(),
                  shard.membership().learners(),
                  plan == null ? shard.membership().voters() : plan.voters());
            })
        .toList();
  }
}
