package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.server.node.RestoreRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Volume snapshots of a simulated cluster, which it restores as the manual tells an operator to.
 */
final class SimulatedBackup {
  private final SimulatedCluster cluster;
  private final Map<SimulatedNode, NodeStorage> snapshots = new LinkedHashMap<>();

  /** The nodes that run on data from after the backup. */
  private final List<SimulatedNode> laterNodes = new ArrayList<>();

  SimulatedBackup(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Takes simultaneous snapshots of {@code nodes}, whether or not they run. */
  void addSnapshots(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      if (readIdentity(node.getStorage()) != null) {
        snapshots.put(node, node.getStorage().copy());
      }
    }
  }

  /**
   * Gives each member a marked copy of its snapshot, and returns those nodes, which are stopped.
   * All other nodes keep their later data, and keep running.
   */
  List<SimulatedNode> markNodes() {
    Map<SimulatedNode, NodeStorage> marked = selectMemberSnapshots();
    List<Integer> lostIds = new ArrayList<>(listMemberIds(List.copyOf(marked.values())));
    marked.values().forEach(snapshot -> lostIds.remove(Integer.valueOf(getNodeId(snapshot))));
    marked.forEach(
        (node, snapshot) -> {
          NodeStorage copy = snapshot.copy();
          RestoreRequest.markDisk(
              copy.disk(),
              RestorePlan.Kind.BACKUP,
              List.of(),
              listMemberIds(List.of(snapshot)).stream().filter(lostIds::contains).toList());
          node.replaceStorage(copy);
        });
    cluster.seeds =
        marked.values().stream()
            .map(snapshot -> requireNonNull(readIdentity(snapshot)).node().address())
            .toList();
    laterNodes.clear();
    for (SimulatedNode node : cluster.nodes) {
      if (readIdentity(node.getStorage()) == null) {
        // It is still joining, and must use the new seeds.
        node.kill();
      } else if (!marked.containsKey(node)) {
        laterNodes.add(node);
      }
    }
    cluster.trace.printEvent("RESTORE of " + cluster.seeds + " without nodes " + lostIds);
    return List.copyOf(marked.keySet());
  }

  /**
   * Omits removed nodes, and those without a replica that joined so late that no older member's map
   * has them, for which the founder does not wait.
   */
  private Map<SimulatedNode, NodeStorage> selectMemberSnapshots() {
    List<Integer> memberIds = listMemberIds(List.copyOf(snapshots.values()));
    ClusterMap map = mergeMaps(List.copyOf(snapshots.values()));
    Map<SimulatedNode, NodeStorage> selected = new LinkedHashMap<>();
    snapshots.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> getNodeId(entry.getValue())))
        .forEachOrdered(
            entry -> {
              int nodeId = getNodeId(entry.getValue());
              if (memberIds.contains(nodeId)
                  && listMemberIds(List.of(entry.getValue())).contains(nodeId)
                  && (selected.isEmpty()
                      || map.getShards().stream()
                          .anyMatch(shard -> shard.membership().contains(nodeId))
                      || listMemberIds(List.copyOf(selected.values())).contains(nodeId))) {
                selected.put(entry.getKey(), entry.getValue());
              }
            });
    return selected;
  }

  /**
   * Waits until {@code restoredNodes} run, and checks that they have one new cluster id, which no
   * node with later data has.
   */
  void awaitFounding(List<SimulatedNode> restoredNodes) {
    cluster.pollCondition(
        "the restored cluster",
        () -> restoredNodes.stream().allMatch(node -> node.findMap() != null));
    String clusterId = readClusterId(restoredNodes.get(0).getStorage());
    checkState(
        snapshots.values().stream()
            .map(SimulatedBackup::readClusterId)
            .noneMatch(clusterId::equals),
        "violation: the restored cluster has the id %s of its backup",
        clusterId);
    for (SimulatedNode node : Iterables.concat(restoredNodes, laterNodes)) {
      checkState(
          readClusterId(node.getStorage()).equals(clusterId) != laterNodes.contains(node),
          "violation: %s is in cluster '%s', and the restored cluster is %s",
          node.getHost(),
          readClusterId(node.getStorage()),
          clusterId);
    }
  }

  /** Empties the nodes with later data, which then join the restored cluster. */
  void emptyLaterNodes() {
    laterNodes.forEach(node -> node.replaceStorage(NodeStorage.createEmpty()));
    laterNodes.clear();
    cluster.nodes.forEach(SimulatedNode::start);
  }

  private static List<Integer> listMemberIds(List<NodeStorage> storages) {
    return mergeMaps(storages).streamMembers().map(NodeRecord::id).toList();
  }

  private static ClusterMap mergeMaps(List<NodeStorage> storages) {
    ClusterMap map = new ClusterMap();
    storages.forEach(
        storage -> ClusterMapFile.readMap(storage.disk()).listRecords().forEach(map::mergeRecord));
    return map;
  }

  private static int getNodeId(NodeStorage storage) {
    return requireNonNull(readIdentity(storage)).nodeId();
  }

  private static String readClusterId(NodeStorage storage) {
    NodeIdentity identity = readIdentity(storage);
    return identity == null ? "" : identity.clusterId();
  }

  private static @Nullable NodeIdentity readIdentity(NodeStorage storage) {
    return NodeIdentity.readFrom(storage.disk());
  }
}
