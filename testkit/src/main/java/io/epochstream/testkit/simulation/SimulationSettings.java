package io.epochstream.testkit.simulation;

import io.epochstream.replication.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.server.shard.ReplicaSettings;
import io.epochstream.testkit.simulation.runtime.Scheduler;
import java.util.random.RandomGenerator;

/**
 * The cluster of one seed. Its limits are a few kilobytes, so that a few seconds of load cause
 * checkpoints, log truncation, snapshot transfers and cache eviction.
 */
record SimulationSettings(
    int nodeCount,
    int replicationFactor,
    int shardCount,
    long networkDelayNanos,
    long diskLatencyNanos,
    NodeSettings node) {
  static SimulationSettings drawSettings(Scheduler scheduler) {
    RandomGenerator random = scheduler.getRandom();
    int replicationFactor = random.nextInt(4) == 0 ? 5 : 3;
    int nodeCount = replicationFactor + (random.nextInt(5) == 0 ? 1 : 0);
    return drawSettings(scheduler, nodeCount, replicationFactor, random.nextInt(1, 4));
  }

  static SimulationSettings drawSettings(
      Scheduler scheduler, int nodeCount, int replicationFactor, int shardCount) {
    long checkpointBytes = scheduler.drawLogUniform(1 << 10, 256 << 10);
    ReplicationSettings replication =
        ReplicationSettings.DEFAULTS.withLogLimits(
            checkpointBytes,
            scheduler.getRandom().nextLong(checkpointBytes, 4 * checkpointBytes),
            scheduler.drawLogUniform(512, 64 << 10));
    ReplicaSettings replica =
        ReplicaSettings.DEFAULT
            .withMemoryBudgetBytes(scheduler.drawLogUniform(4 << 10, 4 << 20))
            .withWriteThresholds(
                scheduler.drawLogUniform(256, 256 << 10), scheduler.drawLogUniform(20, 5_000));
    return new SimulationSettings(
        nodeCount,
        replicationFactor,
        shardCount,
        scheduler.drawLogUniform(50_000, 5_000_000),
        scheduler.drawLogUniform(200_000, 20_000_000),
        new NodeSettings(replica, replication, scheduler.drawLogUniform(1 << 10, 32 << 10)));
  }
}
