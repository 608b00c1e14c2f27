package io.epochstream.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.epochstream.replication.PeerMessage.SheddingOffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives away the leaderships of a {@link SlowNodeDetector slow} node. Its own load may be the
 * cause, and would then slow the receivers too. So it first sheds one group, preferably one that
 * prefers another node, and doubles that number for as long as it stays slow. A node that other
 * processes {@link StarvationDetector starve} sheds all groups at once. Owned by the shard loop.
 */
final class LeadershipShedder {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipShedder.class);

  static final long OFFER_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Exceeds the time in which the peers notice that a node has recovered. */
  private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(700);

  /** A group without a write in this time moves last, and an idle node keeps its groups. */
  private static final long ACTIVE_NANOS = SECONDS.toNanos(3);

  private record LogEnd(long index, long sinceNanos) {}

  private final NodeContext node;
  private final StarvationDetector starvation;
  private Map<Integer, LogEnd> logEndsByGroup = new HashMap<>();
  private long lastOfferNanos;
  private long slowSinceNanos;
  private int shedCount;

  LeadershipShedder(NodeContext node, StarvationDetector starvation) {
    this.node = node;
    this.starvation = starvation;
    lastOfferNanos = node.loop().nanoTime();
    slowSinceNanos = lastOfferNanos;
  }

  boolean isStarved() {
    return node.slowNodes().isSlow() && starvation.isStarved();
  }

  void runTick(Collection<Replica> replicas) {
    long nowNanos = node.loop().nanoTime();
    starvation.sampleIfDue(nowNanos);
    if (!node.slowNodes().isSlow()) {
      slowSinceNanos = nowNanos;
      shedCount = 0;
    }
    if (nowNanos - lastOfferNanos < OFFER_INTERVAL_NANOS) {
      return;
    }
    lastOfferNanos = nowNanos;
    List<ReplicaLog> ledLogs =
        replicas.stream()
            .filter(replica -> replica.getLeadership() != null)
            .map(Replica::getLog)
            .toList();
    recordLogEnds(ledLogs, nowNanos);
    if (mayShed()) {
      selectOfferedLogs(ledLogs, nowNanos).forEach(this::sendOffer);
    }
  }

  /** Resigns in favor of {@code peerId}, and returns true, if this node must shed another group. */
  boolean tryShed(int peerId, ReplicaLog log, Leadership leadership) {
    if (!mayShed() || !log.getQuorum().isActiveVoter(peerId) || leadership.isResigning()) {
      return false;
    }
    LOG.warn("Handing shard {} to node {}, because this node is slow", log.getGroupId(), peerId);
    leadership.scheduleResignation(peerId);
    shedCount++;
    return true;
  }

  private boolean mayShed() {
    long doublingCount = (node.loop().nanoTime() - slowSinceNanos) / DOUBLING_NANOS;
    return isStarved()
        || (node.slowNodes().isSlow() && shedCount < Math.pow(2, (double) doublingCount));
  }

  private void recordLogEnds(List<ReplicaLog> ledLogs, long nowNanos) {
    Map<Integer, LogEnd> previousEnds = logEndsByGroup;
    logEndsByGroup = new HashMap<>();
    for (ReplicaLog log : ledLogs) {
      LogEnd end = previousEnds.get(log.getGroupId());
      logEndsByGroup.put(
          log.getGroupId(),
          end != null && end.index() == log.getLastIndex()
              ? end
              : new LogEnd(log.getLastIndex(), nowNanos));
    }
  }

  private List<ReplicaLog> selectOfferedLogs(List<ReplicaLog> ledLogs, long nowNanos) {
    List<ReplicaLog> active = ledLogs.stream().filter(log -> isActive(log, nowNanos)).toList();
    if (isStarved() || (active.isEmpty() && shedCount > 0)) {
      return ledLogs;
    }
    List<ReplicaLog> borrowed =
        active.stream()
            .filter(log -> log.getMembership().voters().get(0) != node.nodeId())
            .toList();
    return borrowed.isEmpty() || nowNanos - slowSinceNanos >= DOUBLING_NANOS ? active : borrowed;
  }

  private boolean isActive(ReplicaLog log, long nowNanos) {
    LogEnd end = logEndsByGroup.get(log.getGroupId());
    return end != null && nowNanos - end.sinceNanos() < ACTIVE_NANOS;
  }

  private void sendOffer(ReplicaLog log) {
    for (int peerId : log.getMembership().without(node.nodeId()).voters()) {
      node.transport().send(peerId, log.getGroupId(), new SheddingOffer(isStarved()));
    }
  }
}
