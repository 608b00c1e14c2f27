package io.epochstream.controller.placement;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.protocol.StreamHash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Indexes the nodes and plans for a new {@link Planner}, a few at a time. Indexing a large cluster
 * in one task would block the loop for longer than its peers' failure timeout.
 *
 * <p>After a rebuild of the controller, the map can mix the plans of two controllers. The loader
 * makes them partition the hash space, agree with the shards that exist, and name only members.
 */
public final class PlacementLoader {
  final ClusterMap map;

  /** The plans for splits at a hash where another shard or a later plan starts. */
  final List<ShardPlan> conflictingPlans = new ArrayList<>();

  private final long term;
  private final Placement placement;
  private final Iterator<NodeRecord> nodes;
  private final Iterator<ShardPlan> plans;
  private final NavigableMap<Long, ShardPlan> plansByStartHash = new TreeMap<>();

  /** {@code map} must hold every record that the controller of {@code term} has committed. */
  public PlacementLoader(ClusterMap map, long term) {
    this.map = map;
    this.term = term;
    placement = new Placement(map.getReplicationFactor());
    nodes = map.streamMembers().toList().iterator();
    map.getPlans().forEach(this::indexPlan);
    for (ShardDescriptor shard : map.getShards()) {
      if (map.findPlan(shard.id()) == null) {
        indexPlan(
            new ShardPlan(
                map.getPlanVersion(shard.id()),
                shard.id(),
                shard.startHash(),
                shard.endHash(),
                shard.endHash() - shard.startHash(),
                shard.membership().voters()));
      }
    }
    plans =
        Stream.concat(
                Stream.of(requireNonNull(map.findPlan(map.getControllerId()))),
                plansByStartHash.values().stream())
            .sorted(Comparator.comparingInt(ShardPlan::id))
            .toList()
            .iterator();
  }

  /** Indexes up to {@code maxCount} records, and returns whether more remain. */
  public boolean loadRecords(int maxCount) {
    for (int i = 0; i < maxCount && plans.hasNext(); i++) {
      if (nodes.hasNext()) {
        placement.addNode(nodes.next());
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

  private void indexPlan(ShardPlan plan) {
    if (plan.endHash() > 0) {
      plansByStartHash.merge(getStartHash(plan), plan, this::resolveConflict);
    }
  }

  private long getStartHash(ShardPlan plan) {
    ShardDescriptor shard = map.findShard(plan.id());
    return shard == null ? plan.startHash() : shard.startHash();
  }

  private ShardPlan resolveConflict(ShardPlan first, ShardPlan second) {
    int order =
        Boolean.compare(map.findShard(second.id()) != null, map.findShard(first.id()) != null);
    boolean prefersSecond = order == 0 ? second.isAfter(first) : order > 0;
    ShardPlan rejected = prefersSecond ? first : second;
    if (map.findPlan(rejected.id()) != null) {
      conflictingPlans.add(rejected);
    }
    return prefersSecond ? second : first;
  }

  private void loadPlan(ShardPlan plan) {
    long startHash = getStartHash(plan);
    long endHash =
        plan.endHash() == 0
            ? 0
            : requireNonNullElse(plansByStartHash.higherKey(startHash), StreamHash.END);
    long plannedWidth = plan.endHash() - plan.startHash();
    long weight =
        endHash - startHash == plannedWidth
            ? plan.weight()
            : (long)
                Math.ceil(
                    (double) plan.weight()
                        * (double) (endHash - startHash)
                        / (double) plannedWidth);
    PlacedShard shard = new PlacedShard(plan.id(), startHash, endHash, weight);
    shard.issuedPlan = map.findPlan(plan.id());
    placement.addShard(shard, selectVoters(plan));
    if (shard.toPlan(plan.version()).equals(shard.issuedPlan)
        && !plan.version().predatesGeneration(term)) {
      placement.changedShards.remove(shard);
    }
  }

  /** Replaces each voter of {@code plan} that is not a member with a node on another machine. */
  private List<PlacedNode> selectVoters(ShardPlan plan) {
    List<PlacedNode> voters = new ArrayList<>();
    plan.voters().stream()
        .map(placement.nodes::get)
        .filter(Objects::nonNull)
        .limit(placement.replicationFactor)
        .forEach(voters::add);
    Iterator<PlacedNode> candidates = placement.nodes.values().iterator();
    while (voters.size() < placement.replicationFactor && candidates.hasNext()) {
      PlacedNode candidate = candidates.next();
      if (voters.stream().noneMatch(voter -> voter.machine.equals(candidate.machine))) {
        voters.add(candidate);
      }
    }
    return voters;
  }
}
