package io.epochstream.testkit.fault;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Set;

/**
 * The faults that are active inside one node. It is the message that {@link FaultInjector} sends to
 * {@link FaultInjectingNode}, and replaces the previous one.
 *
 * @param blockedDestinations the addresses of the nodes that do not get this node's packets
 * @param blockedSources the addresses of the nodes whose packets this node does not get
 */
record NodeFaults(
    long syncDelayNanos,
    long clockOffsetMs,
    Set<String> blockedDestinations,
    Set<String> blockedSources,
    boolean shardLoopBlocked) {
  static final NodeFaults NONE = new NodeFaults(0, 0, Set.of(), Set.of());
  static final NodeFaults BLOCKED_SHARD_LOOP = new NodeFaults(0, 0, Set.of(), Set.of(), true);

  NodeFaults(
      long syncDelayNanos,
      long clockOffsetMs,
      Set<String> blockedDestinations,
      Set<String> blockedSources) {
    this(syncDelayNanos, clockOffsetMs, blockedDestinations, blockedSources, false);
  }

  NodeFaults combineWith(NodeFaults other) {
    return new NodeFaults(
        syncDelayNanos + other.syncDelayNanos,
        clockOffsetMs + other.clockOffsetMs,
        Sets.union(blockedDestinations, other.blockedDestinations),
        Sets.union(blockedSources, other.blockedSources),
        shardLoopBlocked || other.shardLoopBlocked);
  }

  void sleepForSyncDelay() {
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(syncDelayNanos));
  }
}
