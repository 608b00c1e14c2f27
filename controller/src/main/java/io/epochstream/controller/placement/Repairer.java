package io.epochstream.controller.placement;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ShardDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Corrects the plans that break a placement rule, or that name a node which must give up its
 * replicas.
 */
final class Repairer {
  private final Placement placement;
  private final ReplicaSelector selector;
  private final ClusterMap map;
  private final Consumer<PlacedNode> loadListener;
  private final Set<PlacedShard> queue = new LinkedHashSet<>();

  /** Shards that need a replica for which no machine is available. */
  private final Set<PlacedShard> blockedShards = new LinkedHashSet<>();

  Repairer(Placement placement, ClusterMap map, Consumer<PlacedNode> loadListener) {
    this.placement = placement;
    this.map = map;
    this.loadListener = loadListener;
    selector = new ReplicaSelector(placement);
  }

  void enqueueShards(PlacedNode node) {
    queue.addAll(node.shards);
    queue.addAll(blockedShards);
    blockedShards.clear();
  }

  /**
   * Moves the heaviest replica that another node can take, unless one is already leaving {@code
   * node}.
   */
  void moveOneReplica(PlacedNode node) {
    for (ShardDescriptor actual : map.getShards()) {
      if (actual.membership().contains(node.getId())
          && !node.shards.contains(placement.shards.get(actual.id()))) {
        return;
      }
    }
    for (PlacedShard shard :
        node.shards.stream().sorted(Comparator.comparingLong(shard -> -shard.weight)).toList()) {
      replaceVoter(shard, node);
      if (!shard.voters.contains(node)) {
        shard.voters.forEach(loadListener);
        return;
      }
    }
  }

  /** Examines one queued shard, and returns false if there was none. */
  boolean runStep() {
    if (queue.isEmpty()) {
      return false;
    }
    PlacedShard shard = queue.iterator().next();
    queue.remove(shard);
    List<PlacedNode> previousVoters = shard.voters;
    previousVoters.stream()
        .filter(voter -> mustLeave(shard, voter))
        .forEach(voter -> replaceVoter(shard, voter));
    if (shard.isMovable()) {
      restoreWindow(shard);
      spreadOverZones(shard);
      coverRequiredZones(shard);
    }
    if (!shard.voters.equals(previousVoters)) {
      shard.voters.forEach(loadListener);
    }
    return true;
  }

  /**
   * A move to a node that is down or lacks space is redirected at once, because that node has no
   * data to wait for.
   */
  private boolean mustLeave(PlacedShard shard, PlacedNode voter) {
    ShardDescriptor actual = map.findShard(shard.id);
    return !voter.keepsReplicas()
        || (!voter.acceptsReplicas()
            && actual != null
            && !actual.membership().voters().contains(voter.getId()));
  }

  private void replaceVoter(PlacedShard shard, PlacedNode voter) {
    List<PlacedNode> others = shard.listOtherVoters(voter);
    PlacedNode target =
        selector.selectAnywhere(
            others.stream().filter(other -> !mustLeave(shard, other)).toList(),
            node -> ReplicaSelector.isEligible(others, node));
    if (target == null) {
      blockedShards.add(shard);
    } else if (shard.isController()) {
      // A surviving voter stays the leader, because each new one must load the placement.
      others.add(target);
      placement.setVoters(shard, others);
    } else {
      placement.replaceVoter(shard, voter, target);
    }
  }

  /** New machines between the voters can stretch a shard beyond one window. */
  private void restoreWindow(PlacedShard shard) {
    List<PlacedNode> largestSubset = List.of();
    for (PlacedNode first : shard.voters) {
      List<PlacedNode> subset = new ArrayList<>(List.of(first));
      for (PlacedNode voter : shard.listOtherVoters(first)) {
        if (placement.ring.fitsWindow(subset, voter)) {
          subset.add(voter);
        }
      }
      largestSubset = subset.size() > largestSubset.size() ? subset : largestSubset;
    }
    List<PlacedNode> voters =
        largestSubset.size() < shard.voters.size() ? selector.completeVoters(largestSubset) : null;
    if (voters != null
        && (ReplicaBalancer.countZones(voters) >= ReplicaBalancer.countZones(shard.voters)
            || selector.countRequiredZones(voters) >= selector.countRequiredZones(shard.voters))) {
      placement.setVoters(shard, voters);
    }
  }

  private void spreadOverZones(PlacedShard shard) {
    for (int i = shard.voters.size() - 1; i >= 0; i--) {
      PlacedNode voter = shard.voters.get(i);
      List<PlacedNode> others = shard.listOtherVoters(voter);
      int conflictCount = ReplicaSelector.countZoneConflicts(others, voter);
      PlacedNode target =
          conflictCount == 0
              ? null
              : selector.selectInWindow(
                  others, node -> ReplicaSelector.countZoneConflicts(others, node) < conflictCount);
      if (target != null) {
        placement.replaceVoter(shard, voter, target);
      }
    }
  }

  /** Runs after {@link #spreadOverZones}, so no machine within the window adds a zone. */
  private void coverRequiredZones(PlacedShard shard) {
    for (int i = shard.voters.size() - 1; i >= 0; i--) {
      PlacedNode voter = shard.voters.get(i);
      List<PlacedNode> others = shard.listOtherVoters(voter);
      PlacedNode target =
          ReplicaSelector.countZoneConflicts(others, voter) == 0
              ? null
              : selector.selectInMissingZone(others);
      if (target != null) {
        placement.replaceVoter(shard, voter, target);
      }
    }
  }
}
