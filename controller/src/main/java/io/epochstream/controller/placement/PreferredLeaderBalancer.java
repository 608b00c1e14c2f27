package io.epochstream.controller.placement;

import io.epochstream.controller.metadata.ShardPlan;
import java.util.List;
import java.util.function.Predicate;

/** Chooses each shard's preferred leader among its voters, which copies no data. */
final class PreferredLeaderBalancer extends Balancer {
  private final Placement placement;

  PreferredLeaderBalancer(Placement placement) {
    super(placement.nodesByLeaderLoad);
    this.placement = placement;
  }

  @Override
  long getLoad(PlacedNode node) {
    return node.leaderLoad;
  }

  @Override
  List<PlacedShard> listShards(PlacedNode node) {
    return node.shards.stream()
        .filter(shard -> shard.weight > 0 && shard.voters.get(0).equals(node) && shard.isMovable())
        .toList();
  }

  @Override
  List<PlacedNode> listTargets(PlacedShard shard, PlacedNode source, Predicate<PlacedNode> filter) {
    return shard.listOtherVoters(source).stream().filter(filter).toList();
  }

  @Override
  void applyMove(PlacedShard shard, PlacedNode source, PlacedNode target) {
    List<PlacedNode> voters = shard.listOtherVoters(target);
    voters.add(0, target);
    placement.setVoters(shard, voters);
  }

  @Override
  boolean justifiesMove(PlacedNode source, PlacedNode target) {
    return true;
  }

  @Override
  int getCost(Move move) {
    ShardPlan issued = move.shard().issuedPlan;
    return issued != null && issued.voters().get(0) == move.source().getId() ? 1 : 0;
  }
}
