package io.epochstream.server.node;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.ReplicationService;
import io.epochstream.runtime.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this node's wall clock with those of its peers. Nodes on one machine share a clock, so
 * each machine counts once. Runs on the shard loop.
 */
public final class ClockMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ClockMonitor.class);
  private static final long MAX_SKEW_MS = 10_000;

  /** The number of other machines that it takes to tell which clock is wrong. */
  private static final int REFERENCE_COUNT = 2;

  /** How long a starting node waits for those machines before it uses the clocks that it has. */
  private static final long STARTUP_TIMEOUT_MS = 3_000;

  private static final long STARTUP_INTERVAL_MS = 20;
  private static final long INTERVAL_MS = 1_000;

  private final EventLoop loop;
  private final NodeInfo localNode;
  private final ClusterMap map;
  private final ReplicationService replication;
  private final long startedAtMs;
  private boolean skewed;

  /** The median wall clock minus the monotonic clock. Empty until the first comparison. */
  private volatile OptionalLong medianOffsetMs = OptionalLong.empty();

  ClockMonitor(EventLoop loop, NodeInfo localNode, ClusterMap map, ReplicationService replication) {
    this.loop = loop;
    this.localNode = localNode;
    this.map = map;
    this.replication = replication;
    startedAtMs = getMonotonicMs();
    compareClocks();
  }

  /**
   * Returns how far the local clock is behind the median of all known clocks, which is negative if
   * it is ahead, or nothing before the first comparison. May be called on any thread.
   */
  public OptionalLong getLagMs() {
    OptionalLong offsetMs = medianOffsetMs;
    return offsetMs.isEmpty()
        ? offsetMs
        : OptionalLong.of(offsetMs.getAsLong() + getMonotonicMs() - loop.currentTimeMillis());
  }

  /** Returns why the local clock cannot be trusted, or null if a majority of the clocks agrees. */
  @Nullable String findProblem() {
    if (medianOffsetMs.isEmpty()) {
      return "the node has not yet compared its wall clock with its peers'";
    }
    long localMs = loop.currentTimeMillis();
    List<Long> clocksMs = listClocksMs(localMs);
    List<Long> skewsMs =
        clocksMs.stream()
            .map(clockMs -> localMs - clockMs)
            .filter(skewMs -> Math.abs(skewMs) > MAX_SKEW_MS)
            .toList();
    if (2 * skewsMs.size() < clocksMs.size()) {
      return null;
    }
    return "the wall clock differs from those of other machines by %s ms, above the limit of %d ms; synchronize the clocks"
        .formatted(skewsMs, MAX_SKEW_MS);
  }

  private void compareClocks() {
    if (map.getReplicationFactor() <= REFERENCE_COUNT || replication.getGroupStatuses().isEmpty()) {
      // This node shares groups with too few machines, so it connects to others for their clocks.
      listReferenceNodeIds().forEach(replication.getPeers()::retainPeer);
    }
    List<Long> clocksMs = listClocksMs(loop.currentTimeMillis());
    if (medianOffsetMs.isPresent()
        || getMonotonicMs() - startedAtMs >= STARTUP_TIMEOUT_MS
        || clocksMs.size() > listReferenceNodeIds().size()) {
      medianOffsetMs = OptionalLong.of(clocksMs.get(clocksMs.size() / 2) - getMonotonicMs());
      logChange(findProblem());
    }
    long delayMs = medianOffsetMs.isPresent() ? INTERVAL_MS : STARTUP_INTERVAL_MS;
    loop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), this::compareClocks);
  }

  /** Returns one clock for each known machine, including this one, in ascending order. */
  private List<Long> listClocksMs(long localMs) {
    Map<String, Long> clocksByMachine = new HashMap<>();
    replication
        .getPeers()
        .forEachPeerClock(
            (peerId, clockMs) -> {
              NodeRecord peer = map.findNode(peerId);
              if (peer != null) {
                clocksByMachine.put(peer.info().machine(), clockMs);
              }
            });
    clocksByMachine.put(localNode.machine(), localMs);
    return clocksByMachine.values().stream().sorted().toList();
  }

  /** Returns live nodes on other machines. They follow this one by id, which spreads the load. */
  private List<Integer> listReferenceNodeIds() {
    Map<String, Integer> nodeIdsByMachine = new LinkedHashMap<>();
    map.streamMembers()
        .filter(node -> !node.down() && !node.info().machine().equals(localNode.machine()))
        .sorted(Comparator.comparing(node -> Integer.toUnsignedLong(node.id() - localNode.id())))
        .forEachOrdered(node -> nodeIdsByMachine.putIfAbsent(node.info().machine(), node.id()));
    return nodeIdsByMachine.values().stream().limit(REFERENCE_COUNT).toList();
  }

  private void logChange(@Nullable String problem) {
    if (problem != null && !skewed) {
      LOG.warn("Node {} is not ready: {}", localNode.id(), problem);
    } else if (problem == null && skewed) {
      LOG.info("The wall clock of node {} agrees with its peers' again", localNode.id());
    }
    skewed = problem != null;
  }

  private long getMonotonicMs() {
    return Math.floorDiv(loop.nanoTime(), 1_000_000);
  }
}
