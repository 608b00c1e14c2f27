package io.epochstream.replication.balance;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.epochstream.replication.group.ChangeResult;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.load.LoopUtilization;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.PeerMessage.BalanceMessage;
import io.epochstream.replication.peer.PeerMessage.LeadershipOffer;
import io.epochstream.replication.peer.PeerMessage.LeadershipRequest;
import io.epochstream.replication.peer.PeerMessage.SheddingOffer;
import io.epochstream.replication.raft.Leadership;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.replication.replica.Replica;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Decides which groups this node asks to lead: those that prefer it, and those that the {@link
 * LeadershipShedder} of a slow node offers. It needs no controller, and sends nothing while each
 * group has a healthy preferred leader.
 *
 * <p>The receiver requests each move, because only it knows what other leaders have just handed to
 * it. Under load it takes back one group, and then measures its {@link LoopUtilization} for a whole
 * window before the next.
 *
 * <p>Two rules prevent oscillation: a slow or saturated node requests nothing, and a node that has
 * been slow {@link SlownessBackoff backs off}. See journal/slow-nodes.md. Owned by the shard loop.
 */
public final class LeadershipTransferScheduler {
  private static final int SATURATED_PERCENT = 85;

  /** Below this utilization, a node has headroom for another group. */
  private static final int HEADROOM_PERCENT = 70;

  /** Below this utilization, a node requests all groups that prefer it at once. */
  private static final int IDLE_PERCENT = 15;

  /** The same during a backoff. A node that only follows can be idle while the load continues. */
  private static final int UNLOADED_PERCENT = 5;

  /** How long a node that leads twice its preferred groups lets an offer wait. */
  private static final long DOUBLE_LOAD_DELAY_NANOS = 5 * LeadershipShedder.OFFER_INTERVAL_NANOS;

  /** How long a starved node lets offers wait. Among starved nodes, each stands out at times. */
  private static final long STARVED_DELAY_NANOS = SECONDS.toNanos(2);

  /** An offer after this long without one starts a new series. */
  private static final long OFFER_GAP_NANOS = SECONDS.toNanos(2);

  /** How long the preferred leader must stay caught up before leadership returns to it. */
  private static final long CAUGHT_UP_NANOS = SECONDS.toNanos(2);

  /** The {@link WarmUpMeter warm-up} before leadership returns to a node under load. */
  private static final int WARM_UP_WINDOWS = 3;

  /** Bounds the wait of a restarted node that lacks the CPU to lead its groups again. */
  private static final int MAX_REGAIN_WINDOWS = 20;

  private final NodeContext node;
  private final Map<Integer, Replica> replicas;
  private final LoopUtilization utilization;
  private final LeadershipShedder shedder;
  private final long windowNanos;
  private final LoopUtilization processUtilization = new LoopUtilization();
  private final WarmUpMeter warmUp;
  private final SlownessBackoff backoff;

  /** The groups that were offered since the previous sample. */
  private final Set<Integer> offeredGroupIds = new HashSet<>();

  /** The groups that this node led at the previous sample. */
  private final Set<Integer> ledGroupIds = new HashSet<>();

  // The current series of shedding offers.
  private long offeredSinceNanos;
  private long lastOfferNanos;
  private long lastAcceptanceNanos;

  private long lastSampleNanos;
  private long lastMoveNanos;
  private boolean hasRequested;

  /** The time that remains until {@link #isRegainingLeadership} ends regardless, or 0. */
  private long remainingRegainNanos;

  public LeadershipTransferScheduler(
      NodeContext node, Map<Integer, Replica> replicas, LoopUtilization utilization) {
    shedder = new LeadershipShedder(node, replicas, this::recordShed);
    this.node = node;
    this.replicas = replicas;
    this.utilization = utilization;
    windowNanos = node.settings().balanceWindow().toNanos();
    warmUp = new WarmUpMeter(windowNanos, Math.max(CAUGHT_UP_NANOS, WARM_UP_WINDOWS * windowNanos));
    remainingRegainNanos = MAX_REGAIN_WINDOWS * windowNanos;
    long startNanos = node.loop().nanoTime();
    lastSampleNanos = startNanos;
    lastMoveNanos = startNanos;
    backoff = new SlownessBackoff(windowNanos, startNanos);
    offeredSinceNanos = startNanos;
    lastOfferNanos = startNanos;
    lastAcceptanceNanos = startNanos;
  }

  public void monitorProcess(LongSupplier cpuNanosPerCpu) {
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

  public boolean isAvoidingLoad() {
    return node.slowNodes().isSlow() || backoff.isAvoidingLoad(lastSampleNanos);
  }

  /**
   * Returns whether this node has started beside running leaders, and has not yet led all groups
   * that prefer it for a window. Until then it could not take over the load of another node.
   */
  public boolean isRegainingLeadership() {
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

  public void shedGroupsIfDue() {
    shedder.shedGroupsIfDue();
  }

  private void recordShed() {
    lastMoveNanos = node.loop().nanoTime();
    backoff.recordShed(lastMoveNanos);
  }

  public void runTick() {
    shedGroupsIfDue();
    long nowNanos = node.loop().nanoTime();
    if (nowNanos - lastSampleNanos < windowNanos / LoopUtilization.SAMPLES_PER_WINDOW) {
      return;
    }
    utilization.sampleLoops(nowNanos);
    processUtilization.sampleLoops(nowNanos);
    long elapsedNanos = nowNanos - lastSampleNanos;
    warmUp.recordSample(elapsedNanos, isWarm());
    if (node.slowNodes().isSlow()) {
      warmUp.restart();
      backoff.recordSlowness(nowNanos);
    }
    lastSampleNanos = nowNanos;
    // A node that has just returned has a low load, but is the last choice for a successor.
    boolean isCold = warmUp.getWarmNanos() < windowNanos;
    node.pressure().setLoadPercent(isCold ? 100 : getLoadPercent());
    SuccessorSelector.designateSuccessors(
        replicas.values().stream().map(Replica::getLeadership).filter(Objects::nonNull).toList(),
        getLoadPercent());
    ledGroupIds.retainAll(replicas.keySet());
    List<GroupStatus> preferred = new ArrayList<>();
    for (Replica replica : replicas.values()) {
      ReplicaLog log = replica.getLog();
      if (replica.getLeadership() != null) {
        checkLedGroup(log);
        continue;
      }
      ledGroupIds.remove(log.getGroupId());
      if (prefersThisNode(log.getMembership()) && isFollowing(replica.getStatus())) {
        preferred.add(replica.getStatus());
      }
    }
    if (isRegainingLeadership()) {
      updateRegainTime(elapsedNanos);
    }
    if (!preferred.isEmpty() && mayLead()) {
      selectGroupsToReclaim(preferred).forEach(this::requestGroup);
    }
    offeredGroupIds.clear();
  }

  /** Snapshot pages would delay a leader's commits, and its work would prolong the rebuild. */
  private boolean mayLead() {
    return !node.slowNodes().isSlow()
        && !backoff.isRefusingGroups(lastSampleNanos)
        && node.transport().getAddressVerifier().isVerified()
        && !node.transport().hasRecentLinkFailure()
        && replicas.values().stream().noneMatch(Replica::isRebuildingVoter);
  }

  private static boolean isFollowing(GroupStatus group) {
    return group.role() == GroupStatus.Role.FOLLOWER && group.leaderId() != 0;
  }

  private void requestGroup(GroupStatus group) {
    hasRequested = true;
    node.transport()
        .send(group.leaderId(), group.shardId(), new LeadershipRequest(getLoadPercent()));
  }

  public void handleMessage(int peerId, Replica replica, BalanceMessage message) {
    if (message instanceof LeadershipRequest request) {
      handleRequest(peerId, replica, request.utilizationPercent());
    } else if (message instanceof LeadershipOffer) {
      offeredGroupIds.add(replica.getLog().getGroupId());
    } else if (message instanceof SheddingOffer offer) {
      handleSheddingOffer(peerId, replica.getStatus(), offer.urgent());
    }
  }

  private void handleSheddingOffer(int peerId, GroupStatus group, boolean urgent) {
    long nowNanos = node.loop().nanoTime();
    if (nowNanos - lastOfferNanos > OFFER_GAP_NANOS) {
      offeredSinceNanos = nowNanos;
    }
    lastOfferNanos = nowNanos;
    if (!isFollowing(group) || group.leaderId() != peerId || !mayLead()) {
      return;
    }
    if (node.slowNodes().wasRecentlyStarved()
        && nowNanos - offeredSinceNanos < STARVED_DELAY_NANOS) {
      return;
    }
    if ((urgent && node.slowNodes().isFasterThanStarvedPeer(peerId))
        || (hasHeadroom()
            && nowNanos - lastAcceptanceNanos >= LeadershipShedder.OFFER_INTERVAL_NANOS
            && nowNanos - offeredSinceNanos >= computeAcceptanceDelayNanos())) {
      lastAcceptanceNanos = nowNanos;
      requestGroup(group);
    }
  }

  /** The first request wins, so the voter that has taken the fewest extra groups gets this one. */
  private long computeAcceptanceDelayNanos() {
    long ledCount =
        replicas.values().stream().filter(replica -> replica.getLeadership() != null).count();
    long preferredCount =
        replicas.values().stream()
            .filter(replica -> prefersThisNode(replica.getLog().getMembership()))
            .count();
    return DOUBLE_LOAD_DELAY_NANOS
            * Math.max(0, ledCount - preferredCount)
            / Math.max(1, preferredCount)
        + backoff.getAcceptanceDelayNanos(lastSampleNanos);
  }

  private boolean hasHeadroom() {
    return getLoadPercent() < HEADROOM_PERCENT && warmUp.getWarmNanos() >= windowNanos;
  }

  /** A saturated leader shortens the warm-up of the preferred one. */
  private void checkLedGroup(ReplicaLog log) {
    if (ledGroupIds.add(log.getGroupId())) {
      lastMoveNanos = lastSampleNanos;
      backoff.recordTakeover(lastSampleNanos);
    } else if (!prefersThisNode(log.getMembership()) && isSaturated()) {
      node.transport()
          .send(log.getMembership().voters().get(0), log.getGroupId(), new LeadershipOffer());
    }
  }

  private List<GroupStatus> selectGroupsToReclaim(List<GroupStatus> preferred) {
    boolean backoffOver = !backoff.isAvoidingLoad(lastSampleNanos);
    if (getLoadPercent() >= SATURATED_PERCENT || warmUp.getWarmNanos() < CAUGHT_UP_NANOS) {
      return List.of();
    } else if (utilization.getPercent() < (backoffOver ? IDLE_PERCENT : UNLOADED_PERCENT)) {
      return preferred;
    } else if (!isWindowComplete()) {
      return List.of();
    }
    List<GroupStatus> candidates =
        preferred.stream()
            .filter(
                group ->
                    isOffered(group) ? isWarmedUp() || hasHeadroom() : isWarmedUp() && backoffOver)
            .toList();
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
    if (node.slowNodes().isSlow()) {
      shedder.addRequest(peerId, replica.getLog().getGroupId());
      return;
    }
    // A saturated leader reads replies late, so no follower seems to stay caught up for long.
    boolean returnDue =
        isSaturated()
            || (leadership.getCaughtUpNanos(peerId) > CAUGHT_UP_NANOS
                && peerPercent < Math.max(HEADROOM_PERCENT, getLoadPercent()));
    if (replica.getLog().getMembership().voters().get(0) == peerId
        && returnDue
        && leadership.transferTo(peerId) == ChangeResult.ACCEPTED) {
      lastMoveNanos = node.loop().nanoTime();
    }
  }

  private boolean isSaturated() {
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
