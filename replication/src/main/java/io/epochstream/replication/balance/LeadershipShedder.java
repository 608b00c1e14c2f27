package io.epochstream.replication.balance;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.epochstream.replication.load.StarvationDetector;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.PeerMessage.SheddingOffer;
import io.epochstream.replication.peer.SlowNodeDetector;
import io.epochstream.replication.raft.Leadership;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.replication.replica.Replica;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives away the leaderships of a {@link SlowNodeDetector slow} node. Its own load may be the
 * cause, and would then slow the receivers too. So it first sheds one group, preferably one that
 * prefers another node, and doubles that number for as long as it stays late. A node that other
 * processes {@link StarvationDetector starve} sheds all groups at once.
 *
 * <p>It collects the voters' requests before it may grant them, because its round trips are slow.
 * Owned by the shard loop.
 */
final class LeadershipShedder {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipShedder.class);

  static final long OFFER_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Exceeds the time in which the peers report an interval that began after a handover. */
  private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(500);

  /** A shorter interruption of the verdict does not restart the doubling. */
  private static final long MAX_INTERRUPTION_NANOS = SECONDS.toNanos(1);

  private static final long REQUEST_LIFETIME_NANOS = SECONDS.toNanos(1);

  /** A group without a write in this time moves last. */
  private static final long ACTIVE_NANOS = SECONDS.toNanos(3);

  private record LogEnd(long index, long sinceNanos) {}

  private record Request(int peerId, long nanos) {}

  private final NodeContext node;
  private final Map<Integer, Replica> replicas;
  private final Runnable shedListener;

  /** The first request for each group, oldest first. */
  private final Map<Integer, Request> requestsByGroup = new LinkedHashMap<>();

  private Map<Integer, LogEnd> logEndsByGroup = new HashMap<>();
  private long lastOfferNanos;
  private long slowSinceNanos;
  private long lastSlowNanos;
  private boolean inEpisode;
  private int shedCount;

  LeadershipShedder(NodeContext node, Map<Integer, Replica> replicas, Runnable shedListener) {
    this.node = node;
    this.replicas = replicas;
    this.shedListener = shedListener;
    lastOfferNanos = node.loop().nanoTime();
  }

  /** Runs on each tick, and after each report that may have changed the verdict. */
  void shedGroupsIfDue() {
    long nowNanos = node.loop().nanoTime();
    boolean isSlow = node.slowNodes().isSlow();
    boolean startsEpisode = isSlow && !inEpisode;
    if (startsEpisode) {
      slowSinceNanos = nowNanos;
      shedCount = 0;
    }
    lastSlowNanos = isSlow ? nowNanos : lastSlowNanos;
    inEpisode = isSlow || (inEpisode && nowNanos - lastSlowNanos < MAX_INTERRUPTION_NANOS);
    grantRequests();
    if (!startsEpisode && nowNanos - lastOfferNanos < OFFER_INTERVAL_NANOS) {
      return;
    }
    lastOfferNanos = nowNanos;
    List<ReplicaLog> ledLogs =
        replicas.values().stream()
            .filter(replica -> replica.getLeadership() != null)
            .map(Replica::getLog)
            .toList();
    recordLogEnds(ledLogs, nowNanos);
    if (isSlow) {
      sendOffers(selectOfferedLogs(ledLogs, nowNanos));
    }
  }

  /** Records that {@code peerId} would lead {@code groupId} in place of this slow node. */
  void addRequest(int peerId, int groupId) {
    requestsByGroup.putIfAbsent(groupId, new Request(peerId, node.loop().nanoTime()));
    grantRequests();
  }

  private void grantRequests() {
    long nowNanos = node.loop().nanoTime();
    requestsByGroup.values().removeIf(request -> nowNanos - request.nanos > REQUEST_LIFETIME_NANOS);
    while (!requestsByGroup.isEmpty() && mayShed(nowNanos)) {
      int groupId = requestsByGroup.keySet().iterator().next();
      int peerId = requireNonNull(requestsByGroup.remove(groupId)).peerId;
      Replica replica = replicas.get(groupId);
      if (replica != null) {
        shedGroup(replica, peerId);
      }
    }
  }

  private void shedGroup(Replica replica, int peerId) {
    Leadership leadership = replica.getLeadership();
    if (leadership != null
        && !leadership.isResigning()
        && replica.getLog().getQuorum().isActiveVoter(peerId)) {
      int groupId = replica.getLog().getGroupId();
      LOG.warn("Handing shard {} to node {}, because this node is slow", groupId, peerId);
      leadership.scheduleResignation(peerId);
      shedCount++;
      shedListener.run();
    }
  }

  private boolean mayShed(long nowNanos) {
    SlowNodeDetector detector = node.slowNodes();
    long doublingCount = detector.isStillLate() ? (nowNanos - slowSinceNanos) / DOUBLING_NANOS : 0;
    return inEpisode
        && detector.isSlow()
        && (detector.isStarved() || shedCount < Math.pow(2, (double) doublingCount));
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
    if (node.slowNodes().isStarved() || active.isEmpty()) {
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

  /**
   * A voter requests the first group that it is offered. So the voters get different groups first,
   * and none that already has a request.
   */
  private void sendOffers(List<ReplicaLog> logs) {
    SheddingOffer offer = new SheddingOffer(node.slowNodes().isStarved());
    for (int round = 0; round < node.replicationFactor(); round++) {
      for (int index = 0; index < logs.size(); index++) {
        ReplicaLog log = logs.get(index);
        List<Integer> peerIds =
            log.getMembership().without(node.nodeId()).voters().stream().sorted().toList();
        if (round < peerIds.size() && !requestsByGroup.containsKey(log.getGroupId())) {
          int peerId = peerIds.get((index + round) % peerIds.size());
          node.transport().send(peerId, log.getGroupId(), offer);
        }
      }
    }
  }
}
