package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.replication.group.GroupStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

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
            shard.isController() ? "placement: CONTROLLER_MOVE" : "placement: MOVE", 1);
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
   * Returns whether all nodes have the same map, that map is complete, all its plans are fulfilled,
   * and each node runs exactly its own replicas, with the members that the map names.
   */
  boolean isSettled() {
    return isQuiet() && listOutstandingWork().isEmpty();
  }

  List<String> listOutstandingWork() {
    ClusterMap firstMap = cluster.nodes.get(0).findMap();
    if (firstMap == null) {
      return List.of("the first node does not run");
    }
    List<String> work = listUnfinishedChanges(firstMap);
    // Comparing the contents of all maps takes time in proportion to the square of the node count.
    return work.isEmpty() ? listDifferingMaps(firstMap) : work;
  }

  private List<String> listDifferingMaps(ClusterMap firstMap) {
    if (!collectDurableContents(firstMap).equals(collectDurableContents(map))) {
      return List.of("the nodes have lost a published record");
    }
    List<MetadataRecord> records = firstMap.listRecords();
    return cluster.nodes.stream()
        .filter(node -> !requireNonNull(node.findMap()).listRecords().equals(records))
        .map(node -> node.getHost() + " has other records")
        .toList();
  }

  /**
   * Omits the versions and members of descriptors. A crash can erase the only copy of a descriptor,
   * and its group can then return to the members of the previous one, which is not published again.
   * The members are compared with the running replicas instead.
   */
  private static Set<Object> collectDurableContents(ClusterMap map) {
    return map.listRecords().stream()
        .<Object>map(
            record ->
                record instanceof ShardDescriptor shard
                    ? List.<Object>of(
                        shard.id(), shard.startHash(), shard.endHash(), shard.rangeIndex())
                    : record)
        .collect(Collectors.toSet());
  }

  private List<String> listUnfinishedChanges(ClusterMap firstMap) {
    List<String> work = new ArrayList<>();
    map.getPlans().stream()
        .filter(plan -> !plan.isFulfilledBy(firstMap.findShard(plan.id())))
        .forEach(plan -> work.add("unfulfilled: " + plan));
    map.streamMembers()
        .filter(node -> node.down() || node.state() == NodeRecord.State.REMOVING)
        .forEach(node -> work.add("unsettled: " + node));
    int replicaCount = 0;
    for (SimulatedNode node : cluster.nodes) {
      ClusterMap nodeMap = node.findMap();
      if (nodeMap == null || !Arrays.equals(nodeMap.getDigest(), firstMap.getDigest())) {
        work.add(node.getHost() + " lacks records");
      }
      for (GroupStatus status : node.getGroupStatuses()) {
        replicaCount++;
        ShardDescriptor shard = firstMap.findShard(status.shardId());
        if (shard == null || !shard.membership().equals(status.membership())) {
          work.add(node.getHost() + " has other members in group " + status.shardId());
        }
      }
    }
    if (replicaCount != map.getPlans().size() * map.getReplicationFactor()) {
      work.add(replicaCount + " replicas run for " + map.getPlans().size() + " groups");
    }
    return work;
  }
}
