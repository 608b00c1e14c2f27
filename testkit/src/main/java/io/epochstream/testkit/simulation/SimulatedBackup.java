package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.server.node.RestoreRequest;
import java.util.ArrayList;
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
    List<Integer> memberIds = listMemberIds(List.copyOf(snapshots.values()));
    Map<SimulatedNode, NodeStorage> marked = new LinkedHashMap<>(snapshots);
    marked
        .values()
        .removeIf(
            snapshot ->
                !memberIds.contains(getNodeId(snapshot))
                    || !listMemberIds(List.of(snapshot)).contains(getNodeId(snapshot)));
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
          node.replaceVolume(copy);
        });
    cluster.seeds =
        marked.values().stream()
            .map(snapshot -> requireNonNull(readIdentity(snapshot)).node().address())
            .toList();
    cluster.trace.printEvent("RESTORE of " + cluster.seeds + " without nodes " + lostIds);
    return List.copyOf(marked.keySet());
  }

  /**
   * Waits until {@code restoredNodes} run, and checks that exactly they have one new cluster id.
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
    for (SimulatedNode node : cluster.nodes) {
      checkState(
          readClusterId(node.getStorage()).equals(clusterId) == restoredNodes.contains(node),
          "violation: %s is in cluster '%s', and the restored cluster is %s",
          node.getHost(),
          readClusterId(node.getStorage()),
          clusterId);
    }
  }

  /** Empties the nodes that were not restored, which then join the restored cluster. */
  void emptyOtherNodes(List<SimulatedNode> restoredNodes) {
    for (SimulatedNode node : cluster.nodes) {
      if (!restoredNodes.contains(node)) {
        node.replaceStorage(NodeStorage.createEmpty());
        node.start();
      }
    }
  }

  private static List<Integer> listMemberIds(List<NodeStorage> storages) {
    ClusterMap map = new ClusterMap();
    storages.forEach(
        storage -> ClusterMapFile.readMap(storage.disk()).listRecords().forEach(map::mergeRecord));
    return map.streamMembers().map(NodeRecord::id).toList();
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
