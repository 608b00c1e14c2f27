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
    Set<String> blockedSources) {
  static final NodeFaults NONE = new NodeFaults(0, 0, Set.of(), Set.of());

  NodeFaults combineWith(NodeFaults other) {
    return new NodeFaults(
        syncDelayNanos + other.syncDelayNanos,
        clockOffsetMs + other.clockOffsetMs,
        Sets.union(blockedDestinations, other.blockedDestinations),
        Sets.union(blockedSources, other.blockedSources));
  }

  void sleepForSyncDelay() {
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(syncDelayNanos));
  }
}
