package io.epochstream.testkit.simulation;

import io.epochstream.testkit.simulation.runtime.Scheduler;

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
