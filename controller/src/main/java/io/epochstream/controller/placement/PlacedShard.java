package io.epochstream.controller.placement;

import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The working copy of a {@link ShardPlan}. Only {@link Placement} changes it. */
final class PlacedShard {
  final int id;
  final long startHash;
  long endHash;
  long weight;
  List<PlacedNode> voters = List.of();

  /** The latest plan handed to the controller's log, or null for a new shard. */
  @Nullable ShardPlan issuedPlan;

  PlacedShard(int id, long startHash, long endHash, long weight) {
    this.id = id;
    this.startHash = startHash;
    this.endHash = endHash;
    this.weight = weight;
  }

  List<PlacedNode> listOtherVoters(PlacedNode excluded) {
    List<PlacedNode> others = new ArrayList<>(voters);
    others.remove(excluded);
    return others;
  }

  boolean isController() {
    return endHash == 0;
  }

  /** Optional moves wait until all voters are healthy, because they would compete with a repair. */
  boolean isMovable() {
    return voters.stream().allMatch(PlacedNode::isHealthy);
  }

  ShardPlan toPlan(Version version) {
    return new ShardPlan(
        version, id, startHash, endHash, weight, voters.stream().map(PlacedNode::getId).toList());
  }
}
