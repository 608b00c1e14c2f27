package io.epochstream.controller.placement;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.ReplicationService;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Indexes the committed nodes and plans for a new {@link Planner}, a few at a time. Indexing a
 * large cluster in one task would block the loop for longer than its peers' failure timeout.
 */
public final class PlacementLoader {
  final ClusterMap map;
  private final Placement placement;
  private final Iterator<NodeRecord> nodes;
  private final Iterator<ShardPlan> plans;
  private final boolean isForced;

  /** The latest plan for each start hash. Empty unless {@link #isForced}. */
  private final NavigableMap<Long, ShardPlan> plansByStartHash = new TreeMap<>();

  /**
   * {@code map} must hold every record that the controller has committed. If {@code term} follows a
   * forced recovery, it may also hold any of the records that the recovery has lost.
   */
  public PlacementLoader(ClusterMap map, long term) {
    this.map = map;
    isForced = ReplicationService.isForcedSince(0, term);
    placement = new Placement(map.getReplicationFactor());
    nodes = map.streamMembers().toList().iterator();
    List<ShardPlan> allPlans = List.copyOf(map.getPlans());
    plans = allPlans.iterator();
    if (isForced) {
      for (ShardPlan plan : allPlans) {
        if (plan.id() != ClusterMap.CONTROLLER_GROUP_ID) {
          plansByStartHash.merge(
              plan.startHash(), plan, (first, second) -> second.isAfter(first) ? second : first);
        }
      }
    }
  }

  /** Indexes up to {@code maxCount} records, and returns whether more remain. */
  public boolean loadRecords(int maxCount) {
    for (int i = 0; i < maxCount && plans.hasNext(); i++) {
      if (nodes.hasNext()) {
        placement.addNode(nodes.next());
      } else if (isForced) {
        loadRepairedPlan(plans.next());
      } else {
        loadPlan(plans.next());
      }
    }
    return plans.hasNext();
  }

  Placement getPlacement() {
    checkState(!plans.hasNext(), "some plans are not loaded");
    return placement;
  }

  private void loadPlan(ShardPlan plan) {
    PlacedShard shard = new PlacedShard(plan.id(), plan.startHash(), plan.endHash(), plan.weight());
    shard.issuedPlan = plan;
    placement.addShard(
        shard,
        plan.voters().stream().map(nodeId -> requireNonNull(placement.nodes.get(nodeId))).toList());
    placement.changedShards.remove(shard);
  }

  /**
   * Makes the plans of two histories partition the hash space, and name only members. Each shard
   * stays in {@link Placement#changedShards}, so that the planner issues an obsolete plan again.
   */
  private void loadRepairedPlan(ShardPlan plan) {
    long endHash = plan.endHash();
    if (plan.id() != ClusterMap.CONTROLLER_GROUP_ID) {
      if (!plan.equals(plansByStartHash.get(plan.startHash()))) {
        return;
      }
      endHash = requireNonNullElse(plansByStartHash.higherKey(plan.startHash()), StreamHash.END);
    }
    double widthRatio =
        endHash == plan.endHash()
            ? 1
            : (double) (endHash - plan.startHash()) / (double) (plan.endHash() - plan.startHash());
    long weight = (long) Math.ceil(widthRatio * (double) plan.weight());
    PlacedShard shard = new PlacedShard(plan.id(), plan.startHash(), endHash, weight);
    shard.issuedPlan = plan;
    placement.addShard(shard, selectVoters(plan));
  }

  /** Replaces each voter of {@code plan} that is not a member with a node on another machine. */
  private List<PlacedNode> selectVoters(ShardPlan plan) {
    List<PlacedNode> voters = new ArrayList<>();
    plan.voters().stream().map(placement.nodes::get).filter(Objects::nonNull).forEach(voters::add);
    Iterator<PlacedNode> candidates = placement.nodes.values().iterator();
    while (voters.size() < plan.voters().size() && candidates.hasNext()) {
      PlacedNode candidate = candidates.next();
      if (voters.stream().noneMatch(voter -> voter.machine.equals(candidate.machine))) {
        voters.add(candidate);
      }
    }
    return voters;
  }
}
