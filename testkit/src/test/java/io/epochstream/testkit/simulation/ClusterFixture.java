package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;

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
    planMove(cluster, groupId, voterIds);
    cluster.awaitCondition(
        "the move to " + voterIds,
        () -> cluster.placement.map.findShard(groupId).membership().voters().equals(voterIds));
  }

  /** Like {@link #moveGroup}, but does not wait. */
  static void planMove(SimulatedCluster cluster, int groupId, List<Integer> voterIds) {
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
  }

  /** Runs {@code cluster rebuild --accept-data-loss} through {@code node} until it is complete. */
  @CanIgnoreReturnValue
  static RebuildReport rebuildCluster(
      SimulatedCluster cluster, SimulatedNode node, Integer... lostNodeIds) {
    return runRebuild(
        cluster, node, SimulatedOperator.createRequest(List.of(lostNodeIds), List.of()));
  }

  /** Like {@link #rebuildCluster}, and deletes the stopped replicas of all members. */
  static void discardStoppedReplicas(SimulatedCluster cluster, SimulatedNode node) {
    List<Integer> nodeIds =
        requireNonNull(node.findMap()).streamMembers().map(NodeRecord::id).toList();
    assertThat(
            runRebuild(cluster, node, SimulatedOperator.createRequest(List.of(), nodeIds))
                .stoppedReplicas())
        .isEmpty();
  }

  private static RebuildReport runRebuild(
      SimulatedCluster cluster, SimulatedNode node, RebuildRequest request) {
    RebuildReport report = new SimulatedOperator(cluster).runRebuild(node, request);
    assertThat(report.state()).as(report.detail()).isEqualTo(RebuildReport.State.COMPLETE);
    return report;
  }

  /** Writes the file with which a real node records that it was extracted from an archive. */
  static void recordCopy(NodeStorage backup) {
    Map<String, Object> contents =
        Map.of(
            "cause",
            LogLoss.Cause.COPIED,
            "provenCommits",
            Map.of(),
            "recoveredGroupIds",
            List.of());
    backup.disk().replaceFile("wal.lost", MetadataCodec.encodeValue(contents));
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
