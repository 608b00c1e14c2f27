package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sees every record that any node has, checks the placement rules on it, and decides when a cluster
 * has settled.
 */
final class PlacementObserver {
  /** The union of all nodes' maps. */
  final ClusterMap map = new ClusterMap();

  private final SimulatedCluster cluster;
  private long lastChangeNanos;

  PlacementObserver(SimulatedCluster cluster, List<MetadataRecord> foundingRecords) {
    this.cluster = cluster;
    foundingRecords.forEach(map::mergeRecord);
  }

  void observeRecord(MetadataRecord record) {
    ShardDescriptor previous = map.findShard(record.id());
    if (!map.mergeRecord(record)) {
      return;
    }
    lastChangeNanos = cluster.scheduler.getNowNanos();
    cluster.trace.printEvent(record);
    if (record instanceof ShardDescriptor shard) {
      List<Integer> voters = shard.membership().voters();
      checkState(
          voters.stream()
                  .map(nodeId -> requireNonNull(map.findNode(nodeId)).info().machine())
                  .distinct()
                  .count()
              == voters.size(),
          "violation: two voters of %s share a machine",
          shard);
      if (previous == null) {
        cluster.trace.countEvent("placement: SPLIT", 1);
      } else if (!previous.membership().voters().containsAll(voters)) {
        cluster.trace.countEvent(
            shard.id() == ClusterMap.CONTROLLER_GROUP_ID
                ? "placement: CONTROLLER_MOVE"
                : "placement: MOVE",
            1);
      }
    }
  }

  long getLastChangeNanos() {
    return lastChangeNanos;
  }

  /** Returns whether no record has changed for longer than the controller delays a decision. */
  boolean isQuiet() {
    return cluster.scheduler.getNowNanos() - lastChangeNanos
        > cluster.settings.node().controller().planner().batchDelay().plusMillis(500).toNanos();
  }

  /**
   * Returns whether all plans are fulfilled, all nodes have the same map, and each runs exactly its
   * own replicas.
   */
  boolean isSettled() {
    // Comparing the contents of all maps takes time in proportion to the square of the node count.
    return isQuiet() && listUnfinishedChanges().isEmpty() && listNodesWithOtherContents().isEmpty();
  }

  List<String> listOutstandingWork() {
    return Stream.concat(listUnfinishedChanges().stream(), listNodesWithOtherContents().stream())
        .toList();
  }

  private List<String> listNodesWithOtherContents() {
    SimulatedNode first = cluster.nodes.get(0);
    return cluster.nodes.stream()
        .filter(node -> node.equals(first) || !node.hasSameRecords(first))
        .filter(node -> !node.hasMap(map))
        .map(node -> node.getHost() + " has other records")
        .toList();
  }

  private List<String> listUnfinishedChanges() {
    List<String> work = new ArrayList<>();
    map.getPlans().stream()
        .filter(plan -> !plan.isFulfilledBy(map.findShard(plan.id())))
        .forEach(plan -> work.add("unfulfilled: " + plan));
    map.streamMembers()
        .filter(node -> node.down() || node.state() == NodeRecord.State.REMOVING)
        .forEach(node -> work.add("unsettled: " + node));
    int replicaCount = 0;
    for (SimulatedNode node : cluster.nodes) {
      if (!node.hasSameMapVersions(cluster.nodes.get(0))) {
        work.add(node.getHost() + " lacks records");
      }
      replicaCount += node.getGroupStatuses().size();
    }
    if (replicaCount != map.getPlans().size() * map.getReplicationFactor()) {
      work.add(replicaCount + " replicas run for " + map.getPlans().size() + " groups");
    }
    return work;
  }
}
