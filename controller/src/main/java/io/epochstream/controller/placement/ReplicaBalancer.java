package io.epochstream.controller.placement;

import io.epochstream.controller.metadata.ShardPlan;
import java.util.List;
import java.util.function.Predicate;

/**
 * Moves single replicas between ring neighbors, and whole shards between distant parts of the ring.
 */
final class ReplicaBalancer extends Balancer {
  private static final int RELOCATION_TARGET_COUNT = 3;

  /**
   * A move copies data, so none happens between two nodes that are within this share of the mean
   * load.
   */
  private static final double LOAD_TOLERANCE = 0.15;

  private final Placement placement;
  private final ReplicaSelector selector;
  private final PreferredLeaderBalancer preferredLeaderBalancer;

  ReplicaBalancer(Placement placement, PreferredLeaderBalancer preferredLeaderBalancer) {
    super(placement.nodesByReplicaLoad);
    this.placement = placement;
    this.preferredLeaderBalancer = preferredLeaderBalancer;
    selector = new ReplicaSelector(placement);
  }

  @Override
  long getLoad(PlacedNode node) {
    return node.replicaLoad;
  }

  @Override
  List<PlacedShard> listShards(PlacedNode node) {
    return node.shards.stream().filter(shard -> shard.weight > 0 && shard.isMovable()).toList();
  }

  @Override
  List<PlacedNode> listTargets(PlacedShard shard, PlacedNode source, Predicate<PlacedNode> filter) {
    List<PlacedNode> others = shard.listOtherVoters(source);
    return placement
        .ring
        .listNeighbors((others.isEmpty() ? source : others.get(0)).machine)
        .stream()
        .filter(
            node ->
                !node.equals(source)
                    && filter.test(node)
                    && selector.canReplace(others, source, node))
        .toList();
  }

  @Override
  void applyMove(PlacedShard shard, PlacedNode source, PlacedNode target) {
    placement.replaceVoter(shard, source, target);
    shard.voters.forEach(preferredLeaderBalancer::enqueueNode);
  }

  @Override
  boolean justifiesMove(PlacedNode source, PlacedNode target) {
    double meanLoad = placement.getMeanLeaderLoad() * placement.replicationFactor;
    return (double) source.replicaLoad > meanLoad * (1 + LOAD_TOLERANCE)
        || (double) target.replicaLoad < meanLoad * (1 - LOAD_TOLERANCE);
  }

  /** Prefers to redirect a move that is not issued yet, and then to reuse a copyset. */
  @Override
  int getCost(Move move) {
    ShardPlan issued = move.shard().issuedPlan;
    boolean addsCopy =
        issued == null
            || (issued.voters().contains(move.source().getId())
                && !issued.voters().contains(move.target().getId()));
    return (addsCopy ? 2 : 0)
        + (placement.hasCopyset(move.shard().listOtherVoters(move.source()), move.target())
            ? 0
            : 1);
  }

  @Override
  boolean reduceLoad(PlacedNode node) {
    return super.reduceLoad(node) || relocateShard(node);
  }

  private boolean relocateShard(PlacedNode node) {
    for (PlacedNode target :
        placement.nodesByReplicaLoad.stream().limit(RELOCATION_TARGET_COUNT).toList()) {
      List<PlacedNode> voters =
          target.replicaLoad < node.replicaLoad && justifiesMove(node, target)
              ? selector.completeVoters(List.of(target))
              : null;
      for (PlacedShard shard : listShards(node)) {
        if (voters != null
            && improvesBalance(shard, voters)
            && countZones(voters) >= countZones(shard.voters)) {
          placement.setVoters(shard, voters);
          voters.forEach(this::enqueueNode);
          voters.forEach(preferredLeaderBalancer::enqueueNode);
          return true;
        }
      }
    }
    return false;
  }

  private static boolean improvesBalance(PlacedShard shard, List<PlacedNode> voters) {
    return sumOtherLoad(shard, voters) < sumOtherLoad(shard, shard.voters);
  }

  private static long sumOtherLoad(PlacedShard shard, List<PlacedNode> nodes) {
    return nodes.stream()
        .mapToLong(node -> node.replicaLoad - (shard.voters.contains(node) ? shard.weight : 0))
        .sum();
  }

  static long countZones(List<PlacedNode> nodes) {
    return nodes.stream().map(node -> node.machine.zone).distinct().count();
  }
}
