package io.epochstream.controller.placement;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The policy of the {@link Planner}. No value affects safety.
 *
 * @param shardsPerNode shards split until there are this many for each node
 * @param repairDelay how long a node is down before its replicas are rebuilt elsewhere
 * @param batchDelay how long planning waits after a node changes, so that one plan covers nodes
 *     that join or drain together
 */
public record PlannerSettings(int shardsPerNode, Duration repairDelay, Duration batchDelay) {
  /** Shards never merge, so requested splits stop at this many shards per node. */
  public static final int MAX_SHARDS_PER_NODE = 16;

  public static final PlannerSettings DEFAULTS =
      new PlannerSettings(2, Duration.ofSeconds(60), Duration.ofSeconds(2));

  public PlannerSettings {
    checkArgument(
        shardsPerNode >= 0 && shardsPerNode <= MAX_SHARDS_PER_NODE,
        "shardsPerNode is %s, but must be between 0 and %s",
        shardsPerNode,
        MAX_SHARDS_PER_NODE);
    checkArgument(!repairDelay.isNegative(), "repairDelay %s is negative", repairDelay);
    checkArgument(!batchDelay.isNegative(), "batchDelay %s is negative", batchDelay);
    repairDelay = Comparators.min(repairDelay, Duration.ofNanos(Long.MAX_VALUE));
  }

  /** Returns the mean time between the starts of two planned changes on one machine. */
  public Duration getChangeSpacing() {
    return batchDelay.dividedBy(2);
  }
}
