package io.epochstream.client.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the moves of a channel's subscriptions after a planned change of leader. The former
 * leader keeps serving them as a follower, whereas thousands of snapshots and reads at once would
 * delay the new leader's commits. Subscriptions on a silent or outdated node all move at once.
 */
final class SubscriptionMover {
  private static final int MOVES_PER_TICK = 20;

  /** Below the time in which a silent leader is replaced. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** The former leader reports its successor a little later than that node itself. */
  private static final int REPORT_GRACE_TICKS = 2;

  private final Topology topology;

  /** The tick of each postponed subscription's first postponement. */
  private final Map<Subscription, Long> postponedTicks = new LinkedHashMap<>(0);

  private long tickCount;
  private int moveCount;

  SubscriptionMover(Topology topology) {
    this.topology = topology;
  }

  /**
   * Returns whether {@code subscription}, which is established on {@code connection}, stays there
   * until a later tick updates its route.
   */
  boolean tryPostponeMove(Subscription subscription, NodeConnection connection) {
    if (moveCount++ < MOVES_PER_TICK || !connection.isVerifiedWithin(MAX_SILENCE_NANOS)) {
      return false;
    }
    long firstTick = postponedTicks.computeIfAbsent(subscription, unused -> tickCount);
    return tickCount - firstTick < REPORT_GRACE_TICKS
        || topology.isCurrentReplica(subscription.getRoutingHash(), connection);
  }

  /** Must be called when {@code subscription} leaves its connection, or no longer has to. */
  void removeSubscription(Subscription subscription) {
    if (!postponedTicks.isEmpty()) {
      postponedTicks.remove(subscription);
    }
  }

  void runTick() {
    tickCount++;
    moveCount = 0;
    if (!postponedTicks.isEmpty()) {
      List.copyOf(postponedTicks.keySet()).forEach(Subscription::updateRoute);
    }
  }
}
