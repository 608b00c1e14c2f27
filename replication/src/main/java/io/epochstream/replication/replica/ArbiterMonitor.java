package io.epochstream.replication.replica;

import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.raft.NodeContext;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads the arbiters of a replica without a leader, for a rebuild. A token that is read after the
 * seal proves that the suspended voters have completed no quorum without this replica. An earlier
 * read only serves the rebuild's preview.
 */
final class ArbiterMonitor {
  private static final long READ_INTERVAL_NANOS = 250_000_000;

  private record Reading(Arbiter arbiter, boolean followsSeal) {}

  private final NodeContext node;
  private final ReplicaLog log;
  private final Map<Integer, Reading> readingsByNode = new HashMap<>();
  private long nextReadNanos;

  ArbiterMonitor(NodeContext node, ReplicaLog log) {
    this.node = node;
    this.log = log;
    nextReadNanos = node.loop().nanoTime();
  }

  void runTick() {
    if (node.loop().nanoTime() - nextReadNanos >= 0) {
      readTokens();
    }
  }

  void readTokens() {
    nextReadNanos = node.loop().nanoTime() + READ_INTERVAL_NANOS;
    boolean isSealed = log.isSealed();
    for (Arbiter arbiter : log.getQuorum().listArbiters()) {
      Reading reading = readingsByNode.get(arbiter.nodeId());
      if (reading == null || !reading.followsSeal()) {
        node.arbiters()
            .readToken(
                arbiter.nodeId(),
                current -> readingsByNode.put(current.nodeId(), new Reading(current, isSealed)));
      }
    }
  }

  boolean isConfirmed(Arbiter arbiter) {
    return new Reading(arbiter, log.isSealed()).equals(readingsByNode.get(arbiter.nodeId()))
        && (log.isSealed() || node.isReachable(arbiter.nodeId()));
  }
}
