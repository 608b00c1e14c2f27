package io.epochstream.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.epochstream.replication.PeerMessage.BalanceMessage;
import io.epochstream.replication.PeerMessage.LeadershipOffer;
import io.epochstream.replication.PeerMessage.LeadershipRequest;
import io.epochstream.replication.PeerMessage.UrgentLeadershipOffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership among the voters of a node's groups, by their {@link LoopUtilization}. It needs
 * no controller, and sends nothing while each group has an unsaturated preferred leader.
 *
 * <p>The receiver requests each move, because only it knows what other leaders have just handed to
 * it. It requests the groups that prefer it, and those that a saturated leader offers. Under load,
 * both nodes move one group and then measure for a whole window before the next. Only a {@link
 * StarvationDetector starved} leader moves all groups at once, to voters that are not starved.
 *
 * <p>Two rules prevent oscillation: a saturated node requests nothing, and a node that has shed a
 * group backs off exponentially. See journal/leadership-balance.md. Owned by the shard loop.
 */
final class LeadershipTransferScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransferScheduler.class);

  private static final int SATURATED_PERCENT = 85;

  /** Below this utilization, a node has headroom for another group. */
  private static final int HEADROOM_PERCENT = 70;

  /**
   * A leader sheds only to a follower whose utilization is this much lower. Nodes under equal load
   * differ by up to 30 points, and moves between them only concentrate leadership.
   */
  private static final int SHED_MARGIN_PERCENT = 35;

  /** Below this utilization, a node requests all groups that prefer it at once. */
  private static final int IDLE_PERCENT = 15;

  /** How long the preferred leader must stay caught up before leadership returns to it. */
  private static final long CAUGHT_UP_NANOS = SECONDS.toNanos(2);

  /** The {@link WarmUpMeter warm-up} before leadership returns to a node under load. */
  private static final int WARM_UP_WINDOWS = 3;

  /** Short, because a first saturation is often only the compilation of code for a new load. */
  private static final int MIN_BACKOFF_WINDOWS = 4;

  /** Bounds the wait of a restarted node that lacks the CPU to lead its groups again. */
  private static final int MAX_REGAIN_WINDOWS = 20;

  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_BACKOFF_WINDOWS = 256;

  /** The backoff is this many times shorter if the load has ended, or a peer is saturated. */
  private static final int BACKOFF_DIVISOR = 8;

  private final NodeContext node;
  private final Map<Integer, Replica> replicas;
  private final LoopUtilization utilization;
  private final StarvationDetector starvation;
  private final long windowNanos;
  private final LoopUtilization processUtilization = new LoopUtilization();
  private final WarmUpMeter warmUp;

  /** The groups that were offered since the previous sample. */
  private final Set<Integer> offeredGroupIds = new HashSet<>();

  /** The last log index of each group that this node led at the previous sample. */
  private final Map<Integer, Long> ledLastIndexes = new HashMap<>();

  private long lastSampleNanos;
  private long lastMoveNanos;
  private long lastShedNanos;
  private long backoffNanos;
  private boolean requestedSinceShed = true;
  private boolean hasRequested;

  /** The time that remains until {@link #isRegainingLeadership} ends regardless, or 0. */
  private long remainingRegainNanos;

  LeadershipTransferScheduler(
      NodeContext node,
      Map<Integer, Replica> replicas,
      LoopUtilization utilization,
      StarvationDetector starvation) {
    this.starvation = starvation;
    this.node = node;
    this.replicas = replicas;
    this.utilization = utilization;
    windowNanos = node.settings().balanceWindow().toNanos();
    warmUp = new WarmUpMeter(windowNanos, Math.max(CAUGHT_UP_NANOS, WARM_UP_WINDOWS * windowNanos));
    remainingRegainNanos = MAX_REGAIN_WINDOWS * windowNanos;
    long startNanos = node.loop().nanoTime();
    lastSampleNanos = startNanos;
    lastMoveNanos = startNanos;
    lastShedNanos = startNanos;
  }

  void monitorProcess(LongSupplier cpuNanosPerCpu) {
    processUtilization.addSource(cpuNanosPerCpu);
  }

  /** Unlike the loops' utilization, this includes the compiler, the collector and the store. */
  private int getLoadPercent() {
    return Math.max(utilization.getPercent(), processUtilization.getPercent());
  }

  private boolean isWarmedUp() {
    return warmUp.getWarmNanos() >= WARM_UP_WINDOWS * windowNanos;
  }

  private boolean isWarm() {
    return processUtilization.getPercent() < SATURATED_PERCENT
        && replicas.values().stream().noneMatch(Replica::isCatchingUp)
        && !replicas.values().stream().allMatch(Replica::isQuorumUnreachable);
  }

  /** Returns whether this node is starved, and another one leads a group that prefers it. */
  boolean isStarvedUnlikePeers() {
    return starvation.isStarved()
        && replicas.values().stream()
            .map(Replica::getStatus)
            .anyMatch(
                group ->
                    prefersThisNode(group.membership())
                        && group.leaderId() != 0
                        && group.leaderId() != node.nodeId());
  }

  /**
   * Returns whether this node has started beside running leaders, and has not yet led all groups
   * that prefer it for a window. Until then it could not take over the load of another node.
   */
  boolean isRegainingLeadership() {
    return remainingRegainNanos > 0;
  }

  private void updateRegainTime(long elapsedNanos) {
    if (replicas.values().stream().anyMatch(Replica::isCatchingUp)) {
      return;
    }
    boolean leadsAny =
        replicas.values().stream().anyMatch(replica -> replica.getLeadership() != null);
    boolean leadsPreferred =
        replicas.values().stream()
            .allMatch(
                replica ->
                    replica.getLeadership() != null
                        || !prefersThisNode(replica.getLog().getMembership()));
    // A group that it has won without a request had no leader, so no peer is warmer than this node.
    boolean isDone =
        hasRequested ? leadsPreferred && isWindowComplete() : leadsPreferred || leadsAny;
    remainingRegainNanos = isDone ? 0 : Math.max(0, remainingRegainNanos - elapsedNanos);
  }

  void runTick() {
    long nowNanos = node.loop().nanoTime();
    if (starvation.trySample(nowNanos) && starvation.isStarved()) {
      replicas.values().stream()
          .filter(replica -> replica.getLeadership() != null)
          .forEach(replica -> sendOffer(replica.getLog(), new UrgentLeadershipOffer()));
    }
    if (nowNanos - lastSampleNanos < windowNanos / LoopUtilization.SAMPLES_PER_WINDOW) {
      return;
    }
    utilization.sampleLoops(nowNanos);
    processUtilization.sampleLoops(nowNanos);
    long elapsedNanos = nowNanos - lastSampleNanos;
    warmUp.recordSample(elapsedNanos, isWarm());
    lastSampleNanos = nowNanos;
    // A node that has just returned has a low load, but is the last choice for a successor.
    boolean isCold = warmUp.getWarmNanos() < windowNanos;
    node.pressure().setLoadPercent(isCold ? 100 : getLoadPercent());
    SuccessorSelector.designateSuccessors(
        replicas.values().stream().map(Replica::getLeadership).filter(Objects::nonNull).toList(),
        getLoadPercent());
    ledLastIndexes.keySet().retainAll(replicas.keySet());
    List<GroupStatus> requestable = new ArrayList<>();
    for (Replica replica : replicas.values()) {
      ReplicaLog log = replica.getLog();
      if (replica.getLeadership() != null) {
        offerGroupIfActive(log);
        continue;
      }
      ledLastIndexes.remove(log.getGroupId());
      if (prefersThisNode(log.getMembership()) || offeredGroupIds.contains(log.getGroupId())) {
        requestable.add(replica.getStatus());
      }
    }
    if (isRegainingLeadership()) {
      updateRegainTime(elapsedNanos);
    }
    // Snapshot pages would delay a leader's commits, and its work would prolong the rebuild.
    if (!requestable.isEmpty()
        && node.transport().getAddressVerifier().isVerified()
        && !node.transport().hasRecentLinkFailure()
        && replicas.values().stream().noneMatch(Replica::isRebuildingVoter)) {
      selectGroupsToRequest(requestable).forEach(this::requestGroup);
    }
    offeredGroupIds.clear();
  }

  private void requestGroup(GroupStatus group) {
    hasRequested = true;
    requestedSinceShed = true;
    node.transport()
        .send(group.leaderId(), group.shardId(), new LeadershipRequest(getLoadPercent()));
  }

  void handleMessage(int peerId, Replica replica, BalanceMessage message) {
    if (message instanceof LeadershipRequest request) {
      handleRequest(peerId, replica, request.utilizationPercent());
    } else if (message instanceof LeadershipOffer) {
      offeredGroupIds.add(replica.getLog().getGroupId());
    } else if (!starvation.isStarved()
        && !isBackingOff()
        && replica.getStatus().leaderId() == peerId) {
      requestGroup(replica.getStatus());
    }
  }

  /** Moving a group without writes would hardly relieve this node. */
  private void offerGroupIfActive(ReplicaLog log) {
    Long previousIndex = ledLastIndexes.put(log.getGroupId(), log.getLastIndex());
    if (previousIndex == null) {
      lastMoveNanos = lastSampleNanos;
    } else if (isShedding() && log.getLastIndex() > previousIndex) {
      sendOffer(log, new LeadershipOffer());
    }
  }

  private void sendOffer(ReplicaLog log, BalanceMessage offer) {
    for (int peerId : log.getMembership().without(node.nodeId()).voters()) {
      node.transport().send(peerId, log.getGroupId(), offer);
    }
  }

  private boolean isBackingOff() {
    return lastSampleNanos - lastShedNanos < backoffNanos / BACKOFF_DIVISOR;
  }

  private List<GroupStatus> selectGroupsToRequest(List<GroupStatus> groups) {
    long warmNanos = warmUp.getWarmNanos();
    long sinceShedNanos = lastSampleNanos - lastShedNanos;
    int percent = getLoadPercent();
    if (percent >= SATURATED_PERCENT
        || warmNanos < CAUGHT_UP_NANOS
        || isBackingOff()
        || starvation.isStarved()) {
      return List.of();
    }
    List<GroupStatus> followed =
        groups.stream()
            .filter(group -> group.role() == GroupStatus.Role.FOLLOWER && group.leaderId() != 0)
            .toList();
    List<GroupStatus> preferred =
        followed.stream().filter(group -> prefersThisNode(group.membership())).toList();
    if (utilization.getPercent() < IDLE_PERCENT && !preferred.isEmpty()) {
      return preferred;
    } else if (!isWindowComplete()) {
      return List.of();
    }
    boolean returnDue = sinceShedNanos >= backoffNanos && isWarmedUp();
    boolean hasHeadroom = percent < HEADROOM_PERCENT && warmNanos >= windowNanos;
    List<GroupStatus> candidates =
        preferred.stream()
            .filter(group -> returnDue || (isOffered(group) && (isWarmedUp() || hasHeadroom)))
            .toList();
    if (candidates.isEmpty() && hasHeadroom) {
      candidates = followed.stream().filter(this::isOffered).toList();
    }
    // The choice is random, so that a leader which keeps refusing blocks no other group.
    return candidates.isEmpty()
        ? candidates
        : List.of(candidates.get(node.loop().getRandom().nextInt(candidates.size())));
  }

  private void handleRequest(int peerId, Replica replica, int peerPercent) {
    Leadership leadership = replica.getLeadership();
    if (leadership == null || !leadership.isEquallyConnected(peerId)) {
      return;
    }
    if (starvation.isStarved() && replica.getLog().getQuorum().isActiveVoter(peerId)) {
      LOG.warn(
          "Resigning from shard {}: this node's shard loop waits for a CPU, unlike that of node {}",
          replica.getLog().getGroupId(),
          peerId);
      leadership.scheduleResignation(peerId);
      lastMoveNanos = node.loop().nanoTime();
      startBackoff();
      return;
    }
    boolean preferred = replica.getLog().getMembership().voters().get(0) == peerId;
    boolean returnDue =
        preferred
            && leadership.getCaughtUpNanos(peerId) > CAUGHT_UP_NANOS
            && peerPercent < Math.max(HEADROOM_PERCENT, getLoadPercent());
    // A saturated leader reads replies late, so no follower seems to stay caught up for long.
    boolean shedDue =
        isShedding()
            && (preferred || peerPercent + SHED_MARGIN_PERCENT <= utilization.getPercent());
    if (!(returnDue || shedDue) || leadership.transferTo(peerId) != ChangeResult.ACCEPTED) {
      return;
    }
    lastMoveNanos = node.loop().nanoTime();
    if (!preferred) {
      LOG.warn(
          "Handing shard {} to node {}: its busiest loop is {}% utilized, and this node's {}%",
          replica.getLog().getGroupId(), peerId, peerPercent, utilization.getPercent());
    }
    if (shedDue) {
      startBackoff();
    }
  }

  /** Shedding several groups in a row counts as one failure. */
  private void startBackoff() {
    if (lastMoveNanos - lastShedNanos > BACKOFF_FACTOR * backoffNanos) {
      backoffNanos = MIN_BACKOFF_WINDOWS * windowNanos;
    } else if (requestedSinceShed) {
      backoffNanos = Math.min(BACKOFF_FACTOR * backoffNanos, MAX_BACKOFF_WINDOWS * windowNanos);
    }
    lastShedNanos = lastMoveNanos;
    requestedSinceShed = false;
  }

  private boolean isShedding() {
    return utilization.getPercent() >= SATURATED_PERCENT && isWindowComplete();
  }

  /** Returns whether the utilization was measured entirely after the latest move. */
  private boolean isWindowComplete() {
    return lastSampleNanos - lastMoveNanos >= windowNanos;
  }

  private boolean isOffered(GroupStatus group) {
    return offeredGroupIds.contains(group.shardId());
  }

  private boolean prefersThisNode(Membership membership) {
    return membership.voters().indexOf(node.nodeId()) == 0;
  }
}
