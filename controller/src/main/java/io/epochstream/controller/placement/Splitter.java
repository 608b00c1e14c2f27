package io.epochstream.controller.placement;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.StreamHash;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Chooses the shards to split. A shard splits only once it has fulfilled its plan, so growth
 * alternates splits with moves.
 */
final class Splitter {
  /**
   * One hot stream cannot be divided, so a range stops splitting for its rate at this weight per
   * hash value.
   */
  private static final int MAX_WEIGHT_FACTOR = 3;

  /**
   * A node that leads more than this multiple of the mean load splits a shard, to hand over a part.
   */
  private static final double MAX_LEADER_IMBALANCE = 1.2;

  /** A shard that is lighter than this share of the mean leader load does not split for balance. */
  private static final double MIN_BALANCING_SPLIT_SHARE = 0.2;

  /**
   * A large range that is this many times narrower than the mean holds a few large streams, and its
   * splits only leave empty shards.
   */
  private static final int MAX_NARROWING_FACTOR = 16;

  private final Placement placement;
  private final ClusterMap map;
  private final int shardsPerNode;
  private final Consumer<PlacedNode> loadListener;

  Splitter(
      Placement placement, ClusterMap map, int shardsPerNode, Consumer<PlacedNode> loadListener) {
    this.placement = placement;
    this.map = map;
    this.shardsPerNode = shardsPerNode;
    this.loadListener = loadListener;
  }

  /** Splits shards for new nodes, or else for even leader load. Returns whether it split any. */
  boolean splitDueShards() {
    int missingCount =
        shardsPerNode * placement.nodesByReplicaLoad.size()
            - placement.shardsByDescendingWeight.size();
    return missingCount > 0 ? splitForGrowth(missingCount) : splitForLeaderBalance();
  }

  private boolean splitForGrowth(int missingCount) {
    List<PlacedShard> heaviest =
        placement.shardsByDescendingWeight.stream()
            .filter(PlacedShard::isMovable)
            .limit(missingCount)
            .toList();
    // The halves of a much heavier shard must split first.
    List<PlacedShard> due =
        heaviest.stream()
            .filter(shard -> 3 * shard.weight > 2 * heaviest.get(0).weight && canSplit(shard))
            .toList();
    due.forEach(this::halveShard);
    return !due.isEmpty();
  }

  /**
   * With two equal shards per node, one more shard is 50% more load. Its halves can have different
   * leaders, which copies no data.
   */
  private boolean splitForLeaderBalance() {
    double meanLoad = placement.getMeanLeaderLoad();
    int spareCount =
        2 * shardsPerNode * placement.nodesByLeaderLoad.size()
            - placement.shardsByDescendingWeight.size();
    List<PlacedShard> due =
        placement.nodesByLeaderLoad.descendingSet().stream()
            .takeWhile(node -> (double) node.leaderLoad > MAX_LEADER_IMBALANCE * meanLoad)
            // These splits are optional, so they do not compete with a move.
            .filter(node -> node.shards.stream().allMatch(this::hasFulfilledPlan))
            .flatMap(
                node -> findLightestLedShard(node, MIN_BALANCING_SPLIT_SHARE * meanLoad).stream())
            .filter(shard -> shard.isMovable() && canSplit(shard))
            .limit(Math.max(0, spareCount))
            .toList();
    due.forEach(this::halveShard);
    return !due.isEmpty();
  }

  /**
   * Splits a shard at its leader's request, unless it no longer ends at {@code endHash} or a limit
   * applies.
   */
  void requestSplit(int shardId, long endHash, SplitCause cause) {
    PlacedShard shard = placement.shards.get(shardId);
    int nodeCount = placement.nodesByReplicaLoad.size();
    if (shard == null
        || shard.endHash != endHash
        || !shard.isMovable()
        || !canSplit(shard)
        || placement.shardsByDescendingWeight.size()
            >= PlannerSettings.MAX_SHARDS_PER_NODE * nodeCount) {
      return;
    }
    if (cause == SplitCause.STORED_BYTES) {
      long meanWidth = StreamHash.END / placement.shardsByDescendingWeight.size();
      if (MAX_NARROWING_FACTOR * (shard.endHash - shard.startHash) >= meanWidth) {
        halveShard(shard);
      }
    } else if (nodeCount > placement.replicationFactor
        && shard.weight < MAX_WEIGHT_FACTOR * (shard.endHash - shard.startHash)) {
      // Each half keeps the whole weight, which makes the balancers move other load away.
      splitShard(shard, shard.weight);
    }
  }

  private static Optional<PlacedShard> findLightestLedShard(PlacedNode node, double minWeight) {
    return node.shards.stream()
        .filter(shard -> shard.voters.get(0).equals(node) && (double) shard.weight >= minWeight)
        .min(Comparator.comparingLong(shard -> shard.weight));
  }

  private boolean canSplit(PlacedShard shard) {
    return shard.endHash - shard.startHash > 1 && hasFulfilledPlan(shard);
  }

  private boolean hasFulfilledPlan(PlacedShard shard) {
    return shard.toPlan(Version.INITIAL).isFulfilledBy(map.findShard(shard.id));
  }

  private void halveShard(PlacedShard shard) {
    splitShard(shard, Math.max(1, shard.weight / 2));
  }

  private void splitShard(PlacedShard shard, long halfWeight) {
    int childId = Math.max(placement.shards.lastKey(), map.getHighestGroupId()) + 1;
    placement.splitShard(shard, childId, halfWeight);
    shard.voters.forEach(loadListener);
  }
}
