package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.replication.ReplicationSettings;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.ReplicaSettings;
import io.epochstream.storage.Disk;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.List;

/** Starts the simulated clusters of scripted tests, and partitions them. The caller closes them. */
final class ClusterFixture {
  private ClusterFixture() {}

  /** Starts three nodes with one shard, whose other settings are drawn from {@code seed}. */
  static SimulatedCluster startCluster(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    return startCluster(scheduler, SimulationSettings.drawSettings(scheduler, 3, 3, 1));
  }

  static SimulatedCluster startCluster(long seed, SimulationSettings settings) {
    return startCluster(new Scheduler(seed), settings);
  }

  /** Starts nodes with the default settings and two shards each, and waits until they are ready. */
  static SimulatedCluster startDefaultCluster(int nodeCount) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS,
            ControllerSettings.DEFAULTS,
            64 << 10);
    SimulatedCluster cluster =
        startCluster(
            1, new SimulationSettings(nodeCount, 1, 3, 2 * nodeCount, 250_000, 2_000_000, node));
    cluster.pollCondition(
        "the start", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    return cluster;
  }

  /**
   * Starts three nodes with one shard, whose controller plans no changes, and runs them for 3 s.
   */
  static SimulatedCluster startFixedCluster(ReplicationSettings replication) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT, replication, SimulationSettings.FIXED_PLACEMENT, 2 << 10);
    SimulatedCluster cluster =
        startCluster(1, new SimulationSettings(3, 1, 3, 1, 250_000, 2_000_000, node));
    cluster.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  private static SimulatedCluster startCluster(Scheduler scheduler, SimulationSettings settings) {
    return new SimulatedCluster(scheduler, new Trace(scheduler, null), settings);
  }

  /** Returns the node at {@code index} among the planned voters of {@code groupId}. */
  static SimulatedNode getVoter(SimulatedCluster cluster, int groupId, int index) {
    return cluster.getNode(cluster.placement.map.findPlan(groupId).voters().get(index));
  }

  /** Publishes a plan with {@code voterIds}, as the controller would, and waits for the move. */
  static void moveGroup(SimulatedCluster cluster, int groupId, List<Integer> voterIds) {
    ShardDescriptor group = cluster.placement.map.findShard(groupId);
    ShardPlan previous = cluster.placement.map.findPlan(groupId);
    Version version = previous == null ? Version.INITIAL : previous.version();
    ShardPlan plan =
        new ShardPlan(
            new Version(Math.max(1, version.term()), Math.max(1000, version.sequence() + 1)),
            groupId,
            group.startHash(),
            group.endHash(),
            group.endHash() - group.startHash(),
            voterIds);
    cluster.nodes.forEach(
        node -> node.runOnControlPlane(control -> control.getMap().mergeRecord(plan)));
    cluster.awaitCondition(
        "the move to " + voterIds,
        () -> cluster.placement.map.findShard(groupId).membership().voters().equals(voterIds));
  }

  static void forceRecovery(SimulatedNode node) {
    node.runOnReplication(
        replication ->
            replication
                .getGroupStatuses()
                .forEach(status -> replication.forceRecovery(status.shardId())));
  }

  /**
   * Merges {@code map} into the map file of the stopped {@code node}. Only its logs then show that
   * it has another history, as after the loss of that file.
   */
  static void mergeStoredMap(SimulatedNode node, ClusterMap map) {
    Disk disk = node.getStorage().disk();
    ClusterMap stored = ClusterMapFile.readMap(disk);
    map.listRecords().forEach(stored::mergeRecord);
    requireNonNull(NodeIdentity.readFrom(disk)).initializeDisk(disk, stored.listRecords());
  }

  /** Asserts that {@code nodes} have stopped all their replicas, and have discarded no log. */
  static void assertHistoryStopped(SimulatedCluster cluster, List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      assertThat(node.isReady()).as(cluster.describeReplicas()).isFalse();
      assertThat(node.getGroupStatuses())
          .as(cluster.describeReplicas())
          .allMatch(status -> !status.lostNodeIds().isEmpty() && status.lastIndex() > 0);
    }
  }

  static void setIsolated(SimulatedCluster cluster, SimulatedNode node, boolean isolated) {
    for (String host : cluster.getHosts()) {
      setDisconnected(cluster, node, host, isolated);
    }
  }

  static void setDisconnected(
      SimulatedCluster cluster, SimulatedNode node, String host, boolean disconnected) {
    cluster.network.getLink(node.getHost(), host).setConditions(disconnected ? 1 : 0, 0);
    cluster.network.getLink(host, node.getHost()).setConditions(disconnected ? 1 : 0, 0);
  }
}
