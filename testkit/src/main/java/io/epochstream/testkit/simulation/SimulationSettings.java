package io.epochstream.testkit.simulation;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.placement.PlannerSettings;
import io.epochstream.core.ShardSettings;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The cluster of one seed. Its limits are a few kilobytes, so that a few seconds of load cause
 * checkpoints, log truncation, snapshot transfers and cache eviction.
 */
record SimulationSettings(
    int nodeCount,
    int nodesPerMachine,
    int replicationFactor,
    int shardCount,
    long networkDelayNanos,
    long diskLatencyNanos,
    NodeSettings node,
    boolean hasBootWitnesses) {
  static final ControllerSettings FIXED_PLACEMENT =
      new ControllerSettings(
          new PlannerSettings(0, Duration.ofDays(1), Duration.ZERO),
          Duration.ofSeconds(1),
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          List.of());

  /** Creates the settings of machines without shared memory, whose suspensions are final. */
  SimulationSettings(
      int nodeCount,
      int nodesPerMachine,
      int replicationFactor,
      int shardCount,
      long networkDelayNanos,
      long diskLatencyNanos,
      NodeSettings node) {
    this(
        nodeCount,
        nodesPerMachine,
        replicationFactor,
        shardCount,
        networkDelayNanos,
        diskLatencyNanos,
        node,
        /* hasBootWitnesses= */ false);
  }

  static SimulationSettings drawSettings(Scheduler scheduler) {
    RandomGenerator random = scheduler.getRandom();
    int replicationFactor = random.nextInt(4) == 0 ? 5 : 3;
    int nodeCount = replicationFactor + (random.nextInt(5) == 0 ? 1 : 0);
    return drawSettings(
        scheduler,
        nodeCount,
        replicationFactor,
        random.nextInt(1, 4),
        random.nextBoolean() ? drawControllerSettings(scheduler) : FIXED_PLACEMENT,
        random.nextInt(4) == 0 ? drawShardSettings(scheduler) : ShardSettings.DEFAULT,
        /* variesTiming= */ true);
  }

  static SimulationSettings drawSettings(
      Scheduler scheduler, int nodeCount, int replicationFactor, int shardCount) {
    return drawSettings(
        scheduler,
        nodeCount,
        replicationFactor,
        shardCount,
        FIXED_PLACEMENT,
        ShardSettings.DEFAULT,
        /* variesTiming= */ false);
  }

  private static SimulationSettings drawSettings(
      Scheduler scheduler,
      int nodeCount,
      int replicationFactor,
      int shardCount,
      ControllerSettings controller,
      ShardSettings shard,
      boolean variesTiming) {
    long checkpointBytes = scheduler.drawLogUniform(1 << 10, 256 << 10);
    long retainedLogBytes = scheduler.getRandom().nextLong(checkpointBytes, 4 * checkpointBytes);
    // Most seeds do not extend the log in an outage, so that outages end in snapshots.
    long outageLogBytes = retainedLogBytes * (scheduler.getRandom().nextInt(4) == 0 ? 8 : 1);
    ReplicationSettings replication =
        ReplicationSettings.DEFAULTS
            .withLogLimits(
                checkpointBytes,
                retainedLogBytes,
                outageLogBytes,
                scheduler.drawLogUniform(512, 64 << 10))
            // Short enough for a slow leader to shed its groups within one fault.
            .withBalanceWindow(Duration.ofMillis(300));
    if (variesTiming && retainedLogBytes % 2 == 0) {
      // No single fault lasts as long as the default delay.
      replication = replication.withSuspensionDelay(Duration.ofMillis(200));
    }
    ReplicaSettings replica =
        ReplicaSettings.DEFAULT
            .withShardSettings(shard)
            // Without packing, the search for fenced payloads sees every record of an append.
            .withRecordPacking(checkpointBytes % 2 == 0)
            .withMemoryBudgetBytes(scheduler.drawLogUniform(4 << 10, 4 << 20))
            .withWriteThresholds(
                scheduler.drawLogUniform(256, 256 << 10), scheduler.drawLogUniform(20, 5_000));
    return new SimulationSettings(
        nodeCount,
        1,
        replicationFactor,
        shardCount,
        scheduler.drawLogUniform(50_000, 5_000_000),
        scheduler.drawLogUniform(200_000, 20_000_000),
        new NodeSettings(
                replica, replication, controller, scheduler.drawLogUniform(1 << 10, 32 << 10))
            // A simulated sync takes no time within its operation, so only 0 enables block copies.
            .withSlowSyncNanos(variesTiming && retainedLogBytes % 3 == 0 ? 0 : Long.MAX_VALUE),
        /* hasBootWitnesses= */ checkpointBytes % 5 != 0);
  }

  /**
   * The delays are so short that most faults start a repair, and the thresholds so low that load
   * splits shards.
   */
  private static ControllerSettings drawControllerSettings(Scheduler scheduler) {
    PlannerSettings planner =
        new PlannerSettings(
            scheduler.getRandom().nextInt(3),
            Duration.ofMillis(scheduler.drawLogUniform(50, 5_000)),
            Duration.ofMillis(scheduler.drawLogUniform(10, 1_000)));
    return new ControllerSettings(
        planner,
        Duration.ofMillis(scheduler.drawLogUniform(50, 500)),
        scheduler.drawLogUniform(20, 20_000),
        scheduler.drawLogUniform(32 << 10, 32 << 20),
        List.of());
  }

  /** Attempts time out during faults, and tombstones fold into the purge horizon. */
  private static ShardSettings drawShardSettings(Scheduler scheduler) {
    ShardSettings defaults = ShardSettings.DEFAULT;
    return new ShardSettings(
        defaults.limits(),
        /* defaultAttemptTimeoutMs= */ scheduler.drawLogUniform(700, 5_000),
        defaults.retentionAfterCloseMs(),
        /* clockSkewMarginMs= */ 100,
        /* tombstoneGraceMs= */ scheduler.drawLogUniform(100, 5_000),
        defaults.maxFutureStartMs(),
        ShardSettings.DEFAULT.maxClockErrorMs());
  }

  SimulationSettings withBootWitnesses() {
    return new SimulationSettings(
        nodeCount,
        nodesPerMachine,
        replicationFactor,
        shardCount,
        networkDelayNanos,
        diskLatencyNanos,
        node,
        /* hasBootWitnesses= */ true);
  }

  boolean changesPlacement() {
    return !node.controller().equals(FIXED_PLACEMENT);
  }
}
