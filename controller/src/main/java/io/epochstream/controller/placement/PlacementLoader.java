package io.epochstream.controller.placement;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardPlan;
import java.util.Iterator;
import java.util.List;

/**
 * Indexes the committed nodes and plans for a new {@link Planner}, a few at a time. Indexing a
 * large cluster in one task would block the loop for longer than its peers' failure timeout.
 */
public final class PlacementLoader {
  final ClusterMap map;
  private final Placement placement;
  private final Iterator<NodeRecord> nodes;
  private final Iterator<ShardPlan> plans;

  /** {@code map} must hold every record that the controller has committed. */
  public PlacementLoader(ClusterMap map) {
    this.map = map;
    placement = new Placement(map.getReplicationFactor());
    nodes = map.streamMembers().toList().iterator();
    plans = List.copyOf(map.getPlans()).iterator();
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

  private void loadPlan(ShardPlan plan) {
    PlacedShard shard = new PlacedShard(plan.id(), plan.startHash(), plan.endHash(), plan.weight());
    shard.issuedPlan = plan;
    placement.addShard(
        shard,
        plan.voters().stream().map(nodeId -> requireNonNull(placement.nodes.get(nodeId))).toList());
    placement.changedShards.remove(shard);
  }
}
