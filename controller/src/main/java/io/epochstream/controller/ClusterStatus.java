package io.epochstream.controller;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.controller.ClusterHealth.GroupHealth;
import io.epochstream.controller.ClusterHealth.NodeHealth;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.network.ControllerStatistics;
import io.epochstream.controller.placement.DiskState;
import io.epochstream.controller.placement.MassOutage;
import io.epochstream.protocol.VersionRange;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the cluster, for operators.
 *
 * @param targetFeatureLevel above {@code featureLevel} during a finalization
 * @param controller null if the controller has no reachable leader
 * @param settled whether the controller has planned for every change of the nodes, every plan is
 *     fulfilled, and every group is available and fully replicated. A balancing split may still
 *     follow
 * @param mapStale whether the node's cluster map differs from the controller's, or the controller
 *     did not answer. JSON omits it if false
 * @param repairSuspended whether the {@link MassOutage} is engaged
 * @param pendingShardCount groups whose range, voters or preferred leader differ from their plan
 * @param underReplicatedShardCount groups with a voter on a node that is not up, or whose disk is
 *     full
 * @param unavailableShardCount groups with that {@link GroupHealth}, as are the next two counts
 */
public record ClusterStatus(
    String clusterId,
    int featureLevel,
    int targetFeatureLevel,
    @Nullable ControllerStatistics controller,
    List<Integer> controllerNodeIds,
    boolean settled,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mapStale,
    boolean repairSuspended,
    int pendingShardCount,
    int underReplicatedShardCount,
    int unavailableShardCount,
    int storageFullShardCount,
    int unknownShardCount,
    List<NodeStatus> nodes,
    List<ShardStatus> shards) {
  /**
   * A member. The replica counts include the controller's group, and {@code leaderCount} counts
   * preferred leaders of shards. {@code down} and {@code recovering} are the controller's last
   * record. {@code featureLevels} is null and {@code slow} false unless the node has answered a
   * ping.
   */
  public record NodeStatus(
      int id,
      String address,
      String machine,
      String zone,
      NodeRecord.State state,
      NodeHealth health,
      DiskState diskState,
      boolean down,
      boolean recovering,
      int replicaCount,
      int plannedReplicaCount,
      int leaderCount,
      @Nullable VersionRange featureLevels,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean slow) {}

  /** A shard's committed range and members, and the voters that it is moving to. */
  public record ShardStatus(
      int id,
      long startHash,
      long endHash,
      GroupHealth health,
      List<Integer> voters,
      List<Integer> learners,
      List<Integer> plannedVoters) {}

  public static ClusterStatus fromHealth(
      String clusterId, ClusterHealth health, int shardsPerNode) {
    ClusterMap map = health.map();
    int underReplicatedCount =
        (int) map.getShards().stream().filter(health::isUnderReplicated).count();
    int pendingCount =
        (int)
            map.getPlans().stream()
                .filter(plan -> !plan.isFulfilledBy(map.findShard(plan.id())))
                .count();
    List<NodeStatus> nodes = listNodes(health);
    List<ShardStatus> shards = listShards(health);
    List<NodeStatus> activeNodes =
        nodes.stream()
            .filter(node -> node.state() == NodeRecord.State.ACTIVE && !node.down())
            .filter(node -> node.diskState() == DiskState.OK)
            .toList();
    boolean settled =
        health.hasAllPlans()
            && pendingCount == 0
            && underReplicatedCount == 0
            && health.countGroups(GroupHealth.AVAILABLE) == map.getShards().size()
            && shards.size() >= shardsPerNode * activeNodes.size()
            && nodes.stream()
                .allMatch(
                    node ->
                        node.state() == NodeRecord.State.ACTIVE
                            || (node.state() == NodeRecord.State.DRAINING
                                && node.replicaCount() == 0));
    return new ClusterStatus(
        clusterId,
        map.getFeatureLevel().level(),
        map.getFeatureLevel().targetLevel(),
        health.controller() == null ? null : health.controller().counters(),
        requireNonNull(map.findShard(map.getControllerId())).membership().voters(),
        settled,
        health.isMapStale(),
        MassOutage.isInProgress(map),
        pendingCount,
        underReplicatedCount,
        health.countGroups(GroupHealth.UNAVAILABLE),
        health.countGroups(GroupHealth.STORAGE_FULL),
        health.countGroups(GroupHealth.UNKNOWN),
        nodes,
        shards);
  }

  private static List<NodeStatus> listNodes(ClusterHealth health) {
    ClusterMap map = health.map();
    Multiset<Integer> replicas = HashMultiset.create();
    Multiset<Integer> plannedReplicas = HashMultiset.create();
    Multiset<Integer> leaders = HashMultiset.create();
    map.getPlans().forEach(plan -> plannedReplicas.addAll(plan.voters()));
    for (ShardDescriptor shard : map.getShards()) {
      replicas.addAll(shard.membership().getMembers());
      if (!shard.isController()) {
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
                    health.getNodeHealth(node.id()),
                    health.getDiskState(node.id()),
                    node.down(),
                    node.recovering(),
                    replicas.count(node.id()),
                    plannedReplicas.count(node.id()),
                    leaders.count(node.id()),
                    health.findFeatureLevels(node.id()),
                    health.isSlow(node.id())))
        .toList();
  }

  private static List<ShardStatus> listShards(ClusterHealth health) {
    ClusterMap map = health.map();
    return map.getShards().stream()
        .filter(shard -> !shard.isController())
        .sorted(Comparator.comparingLong(ShardDescriptor::startHash))
        .map(
            shard -> {
              ShardPlan plan = map.findPlan(shard.id());
              return new ShardStatus(
                  shard.id(),
                  shard.startHash(),
                  shard.endHash(),
                  health.getGroupHealth(shard),
                  shard.membership().voters(),
                  shard.membership().learners(),
                  plan == null ? shard.membership().voters() : plan.voters());
            })
        .toList();
  }
}
