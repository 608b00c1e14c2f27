package io.epochstream.controller;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ShardPlan;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Spreads the starts of planned changes over time. A repair or a join changes many neighboring
 * groups at once, and their snapshots, checkpoints and elections together saturate a small machine.
 *
 * <p>Each leader draws a random delay that grows with the number of unfulfilled plans on the
 * group's busiest machine. That needs no messages, and a blocked change holds up no other. See
 * journal/change-pacing.md. Owned by the shard loop.
 */
public final class ChangePacer {
  /** A single split has two plans, and starts at once. */
  private static final int UNDELAYED_PLAN_COUNT = 2;

  /** Bounds the time for which pacing leaves a group with too few replicas. */
  private static final int MAX_SPACING_COUNT = 12;

  private final ClusterMap map;
  private final RandomGenerator random;
  private final long spacingNanos;
  private final Map<Integer, Long> startNanosByGroup = new HashMap<>();

  /** Creates a pacer that aims at one start per {@code spacing} on each machine. */
  public ChangePacer(ClusterMap map, RandomGenerator random, Duration spacing) {
    this.map = map;
    this.random = random;
    spacingNanos = spacing.toNanos();
  }

  /**
   * Returns whether the group of an unfulfilled {@code plan} may change. The first call starts its
   * delay, which later plans do not extend.
   */
  public boolean isChangeDue(ShardPlan plan, long nowNanos) {
    long startNanos =
        startNanosByGroup.computeIfAbsent(plan.id(), unused -> nowNanos + drawDelayNanos(plan));
    return nowNanos - startNanos >= 0;
  }

  /** Forgets a group that has fulfilled its plan, or that this node no longer leads. */
  public void resetGroup(int groupId) {
    startNanosByGroup.remove(groupId);
  }

  private long drawDelayNanos(ShardPlan plan) {
    Multiset<String> pendingMachines = HashMultiset.create();
    for (ShardPlan other : map.getPlans()) {
      if (!other.isFulfilledBy(map.findShard(other.id()))) {
        streamMachines(other).forEach(pendingMachines::add);
      }
    }
    int planCount = streamMachines(plan).mapToInt(pendingMachines::count).max().orElse(0);
    long maxDelayNanos =
        Math.min(planCount - UNDELAYED_PLAN_COUNT, MAX_SPACING_COUNT) * spacingNanos;
    return maxDelayNanos > 0 ? random.nextLong(maxDelayNanos) : 0;
  }

  private Stream<String> streamMachines(ShardPlan plan) {
    return plan.voters().stream()
        .map(map::findNode)
        .filter(Objects::nonNull)
        .map(node -> node.info().machine());
  }
}
