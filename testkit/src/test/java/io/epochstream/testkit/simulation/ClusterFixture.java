package io.epochstream.testkit.simulation;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.replication.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.ReplicaSettings;
import io.epochstream.testsupport.simulation.Scheduler;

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

  private static SimulatedCluster startCluster(Scheduler scheduler, SimulationSettings settings) {
    return new SimulatedCluster(scheduler, new Trace(scheduler, null), settings);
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
