package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.testsupport.simulation.Scheduler;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Adds, drains and removes random nodes, as an operator would, so that faults meet splits and moves
 * at every step.
 */
final class TopologyChanger {
  private static final int MAX_ADDED_NODE_COUNT = 3;
  private static final long MAX_GAP_NANOS = 1_500_000_000;
  private static final List<NodeRecord.State> REQUESTED_STATES =
      List.of(
          NodeRecord.State.DRAINING,
          NodeRecord.State.DRAINING,
          NodeRecord.State.ACTIVE,
          NodeRecord.State.REMOVING);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private boolean stopped;

  TopologyChanger(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    ClusterMap map = cluster.placement.map;
    map.addListener(record -> checkRemovedNodes(map));
  }

  private static void checkRemovedNodes(ClusterMap map) {
    for (ShardDescriptor shard : map.getShards()) {
      for (int nodeId : shard.membership().getMembers()) {
        NodeRecord node = map.findNode(nodeId);
        checkState(
            node == null || node.state() != NodeRecord.State.REMOVED,
            "violation: node %s is REMOVED, and a member of %s",
            nodeId,
            shard);
      }
    }
  }

  /** Makes a change now, and further ones until {@link #stopChanges}. */
  void startChanges() {
    if (stopped) {
      return;
    }
    RandomGenerator random = scheduler.getRandom();
    int addedCount = cluster.nodes.size() - cluster.settings.nodeCount();
    if (random.nextInt(MAX_ADDED_NODE_COUNT) >= addedCount) {
      cluster.addNode(
          "machine"
              + (1
                  + (random.nextInt(4) == 0
                      ? random.nextInt(cluster.nodes.size())
                      : cluster.nodes.size())));
    } else {
      int nodeId = 1 + random.nextInt(cluster.nodes.size());
      NodeRecord.State state = scheduler.drawElement(REQUESTED_STATES);
      cluster.trace.printEvent("requesting " + state + " for node " + nodeId);
      scheduler
          .drawElement(cluster.nodes)
          .runOnControlPlane(
              control -> control.setNodeState(nodeId, state, cluster.trace::printEvent));
    }
    scheduler.schedule(random.nextLong(MAX_GAP_NANOS), this::startChanges);
  }

  void stopChanges() {
    stopped = true;
  }
}
