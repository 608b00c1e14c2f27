package io.epochstream.replication.recovery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.log.GroupMetadata.State;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.StateMachineDriver;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.Probe;
import io.epochstream.replication.peer.PeerMessage.ProbeReply;
import io.epochstream.replication.peer.PeerMessage.TransferReply;
import io.epochstream.replication.raft.NodeContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the votes and entries that a replica may have lost, before it takes part in Raft.
 *
 * <p>A replica cannot tell that its disk is old or was replaced. So on every start it probes the
 * members that {@link ProbeReplies} requires, adopts the highest term with its vote spent, and
 * copies the most up-to-date log. Recovering replicas answer probes and serve their logs, so a cold
 * start needs no leader.
 *
 * <p>A running replica that has fallen behind the leader's retained log uses the same steps, but
 * has lost no state and needs only one source.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final long PROBE_INTERVAL_NANOS = 100_000_000;
  private static final long WARNING_DELAY_NANOS = 10_000_000_000L;

  /** How long a replica waits for replies that it can do without. */
  private static final long OPTIONAL_REPLY_TIMEOUT_NANOS = 2_000_000_000L;

  private final NodeContext node;
  private final ReplicaLog log;
  private final StateMachineDriver driver;
  private List<Integer> seedNodeIds;
  private final Runnable callback;
  private final Map<Integer, ProbeReply> replies = new TreeMap<>();
  private final Set<Arbiter> confirmedArbiters = new HashSet<>();

  /** The nodes of the latest complete round of probes, if none of them had a state. */
  private List<Integer> nodeIdsWithoutState = List.of();

  /**
   * The node with the best log but no state that has refused the latest transfer, or 0. It may have
   * lost its store. After a restore, it may be a tombstone that names entries which no node has.
   */
  private int unusableSourceId;

  private long unusableSinceNanos;

  private @Nullable StateTransfer transfer;
  private long transferTimeoutNanos = StateTransfer.INITIAL_TIMEOUT_NANOS;
  private boolean mayHaveLostState;

  /** The source of the latest transfers, if they have failed without progress for a long time. */
  private int failedSourceId;

  /** The value of {@link #elapsedNanos} when the partial copy last advanced. */
  private long progressNanos;

  private byte[] copyPosition = {};

  /** The highest term of a complete round that {@link #startSecondRound} has ended, or -1. */
  private long firstRoundTerm = -1;

  private boolean cancelled;
  private boolean lossReported;
  private long nonce;

  /** A generation that had committed before this round of probes began. */
  private long roundGeneration;

  /** The lowest usable state's index, which had committed before this round of probes began. */
  private long requiredIndex;

  // The commit that probes announce; see recordProvenCommit.
  private LogPosition provenPosition = LogPosition.ORIGIN;
  private long provenCommitIndex;

  private long elapsedNanos;
  private long roundStartNanos;

  // For the log line at the end.
  private final long startNanos;
  private long snapshotBytes;
  private long snapshotEndNanos;

  /**
   * Prepares a recovery that runs {@code callback} once the replica may join its group.
   *
   * @param seedNodeIds nodes to probe beside the voters in the local log
   * @param mayHaveLostState false if this replica has already recovered since the node started
   */
  public Recovery(
      NodeContext node,
      ReplicaLog log,
      StateMachineDriver driver,
      List<Integer> seedNodeIds,
      boolean mayHaveLostState,
      Runnable callback) {
    this.node = node;
    this.log = log;
    this.driver = driver;
    this.seedNodeIds = seedNodeIds;
    this.mayHaveLostState = mayHaveLostState;
    this.callback = callback;
    startNanos = node.loop().nanoTime();
    snapshotEndNanos = startNanos;
    if (log.getDivergedNodeId() != 0) {
      logDivergence(log.getDivergedNodeId());
    }
    discardReplies();
  }

  /** Also asks the nodes that have answered, because they may remove a member that has not. */
  public void sendProbes() {
    Set<Integer> nodeIds = new TreeSet<>(seedNodeIds);
    nodeIds.addAll(getAwaitedNodeIds());
    nodeIds.addAll(replies.keySet());
    if (isRestoreSuspected(getReplies())) {
      nodeIds.addAll(log.getMembership().voters());
    }
    for (int nodeId : nodeIds) {
      if (nodeId != node.nodeId()) {
        sendProbe(nodeId);
      }
    }
    for (Arbiter arbiter : getReplies().findBestReply().getQuorum().listArbiters()) {
      if (!confirmedArbiters.contains(arbiter)) {
        node.arbiters().readToken(arbiter.nodeId(), confirmedArbiters::add);
      }
    }
    evaluateReplies();
  }

  private void sendProbe(int peerId) {
    node.transport()
        .send(peerId, log.getGroupId(), new Probe(nonce, provenPosition, provenCommitIndex));
  }

  public void runTick() {
    elapsedNanos += FailureDetector.TICK_NANOS;
    if (transfer != null) {
      recordProgress();
      transfer.runTick();
    } else if (elapsedNanos % PROBE_INTERVAL_NANOS == 0) {
      if (elapsedNanos == WARNING_DELAY_NANOS && getLostNodeIds().isEmpty()) {
        LOG.warn(
            "Shard {} cannot recover yet: it needs a replica with data, and answers from nodes {}. If they are gone, run 'epochstream cluster rebuild --lost-nodes'",
            log.getGroupId(),
            getAwaitedNodeIds());
      }
      sendProbes();
    }
  }

  private void recordProgress() {
    byte[] position = driver.getCopyPosition(requireNonNull(transfer).getSourceId());
    if (!Arrays.equals(position, copyPosition)) {
      copyPosition = position;
      progressNanos = elapsedNanos;
    }
  }

  public void onSessionChange(int peerId) {
    if (peerId == unusableSourceId) {
      unusableSourceId = 0;
    }
    if (transfer != null) {
      transfer.onSessionChange(peerId);
    } else {
      replies.remove(peerId);
      sendProbes();
    }
  }

  public void handleReply(int peerId, TransferReply reply) {
    if (transfer != null) {
      if (reply instanceof PeerMessage.SnapshotPage page) {
        snapshotBytes += page.page().length;
        snapshotEndNanos = node.loop().nanoTime();
      }
      transfer.handleReply(reply);
    } else if (reply instanceof ProbeReply probeReply && reply.nonce() == nonce) {
      replies.put(peerId, probeReply);
      evaluateReplies();
    }
  }

  /**
   * Keeps the replica unchanged until a rebuild, also across restarts, because it may hold the only
   * copies.
   *
   * @param nodeId the peer that has lost commits of this replica, or this node if it was restored
   */
  public void recordDivergence(int nodeId) {
    if (log.getDivergedNodeId() == 0) {
      log.saveDivergedNodeId(nodeId);
      logDivergence(nodeId);
    }
    if (transfer != null) {
      transfer.cancel();
      transfer = null;
    }
  }

  private void logDivergence(int nodeId) {
    if (nodeId == node.nodeId()) {
      LOG.error(
          "Shard {} stays stopped on this node, because nodes {} were restored to before a move to nodes {}. It keeps its files. Run 'epochstream cluster rebuild' for the choices, or return to the backup with 'epochstream cluster restore'",
          log.getGroupId(),
          log.getMembership().voters(),
          node.getLatestVoters(log.getGroupId()).nodeIds());
    } else {
      LOG.error(
          "Shard {} has lost acknowledged writes: node {} continued without entries that this replica committed through index {}. The replica stays stopped and keeps its files. Run 'epochstream cluster rebuild' for the choices",
          log.getGroupId(),
          nodeId,
          log.getCommitIndex());
    }
  }

  /** Returns whether the replica has diverged, or has yet to rule out that it was restored. */
  public boolean mayHoldLastCopy() {
    return log.getDivergedNodeId() != 0
        || (transfer == null && isRestoreSuspected(getReplies()) && !isRoundTimedOut());
  }

  private boolean isRestoreSuspected(ProbeReplies received) {
    return driver.hasState() && received.isRestoreSuspected(node.replicationFactor());
  }

  public void setSeedNodeIds(List<Integer> nodeIds) {
    seedNodeIds = List.copyOf(nodeIds);
  }

  public void cancel() {
    cancelled = true;
    if (transfer != null) {
      transfer.cancel();
    }
  }

  /**
   * Returns whether a majority of the voters answered that they know nothing of the group. They may
   * be former members that have lost their tombstones.
   */
  public boolean isMembershipInDoubt() {
    return log.getMembership().hasQuorum(getReplies()::isGroupUnknownTo);
  }

  /**
   * Returns whether an existing group has started without a leader, as after a restore of all
   * voters.
   */
  public boolean isColdStart() {
    return mayHaveLostState
        && log.getLastIndex() > 0
        && replies.values().stream().noneMatch(ProbeReply::leading);
  }

  /** Returns whether this replica is a voter that is copying a snapshot. */
  public boolean isTransferring() {
    return transfer != null;
  }

  public boolean isRebuildingVoter() {
    return transfer != null
        && !driver.hasState()
        && getReplies().findBestReply().membership().voters().contains(node.nodeId());
  }

  public List<Integer> getAwaitedNodeIds() {
    return getReplies()
        .listAwaitedIds(
            node.isRestored(log.getGroupId())
                ? ImmutableList.copyOf(
                    Iterables.concat(seedNodeIds, node.publishedLearners().apply(log.getGroupId())))
                : seedNodeIds);
  }

  /** Returns the nodes whose lost logs make this replica wait for an operator. */
  public List<Integer> getLostNodeIds() {
    if (log.getDivergedNodeId() != 0) {
      return List.of(log.getDivergedNodeId());
    }
    if (unusableSourceId != 0 && elapsedNanos - unusableSinceNanos >= WARNING_DELAY_NANOS) {
      return List.of(unusableSourceId);
    }
    List<Integer> nodeIds =
        transfer == null && getAwaitedNodeIds().isEmpty() ? listBlockingLossIds() : List.of();
    // Without the delay, this would list a child whose peers are about to apply the split.
    return nodeIds.isEmpty()
            && !driver.hasState()
            && findSnapshotSourceId() == 0
            && elapsedNanos >= WARNING_DELAY_NANOS
        ? nodeIdsWithoutState
        : nodeIds;
  }

  private List<Integer> listBlockingLossIds() {
    ProbeReplies received = getReplies();
    if (received.isSuperseded(received.findBestReply())) {
      return received.latestVoters().nodeIds();
    }
    return mayHaveLostState
        ? received.listBlockingLossIds(Membership.getMinVoterCount(node.replicationFactor()))
        : List.of();
  }

  private ProbeReplies getReplies() {
    return new ProbeReplies(
        node.nodeId(),
        TransferSource.answerProbe(node, new Probe(nonce), log, driver.hasState(), false),
        replies,
        node.getLatestVoters(log.getGroupId()),
        confirmedArbiters);
  }

  private boolean isRoundTimedOut() {
    return elapsedNanos - roundStartNanos > OPTIONAL_REPLY_TIMEOUT_NANOS;
  }

  private boolean hasEnoughReplies() {
    List<Integer> awaited = getAwaitedNodeIds();
    if (awaited.isEmpty()) {
      return true;
    }
    if (!mayHaveLostState) {
      return isRoundTimedOut() || awaited.stream().noneMatch(node.transport()::isAlive);
    }
    ProbeReplies received = getReplies();
    // Voters that lose their logs together must hear of each other, and wait for an operator.
    boolean mayOmitVoters =
        received.localReply().loss().cause() == LogLoss.Cause.NONE
            || node.witness().hasFailedVoter(log.getGroupId());
    return received.isConfirmedLearner()
        || (mayOmitVoters
            && isBoundCovered()
            && (isRoundTimedOut() || awaited.stream().allMatch(node::hasFailed)));
  }

  private boolean isBoundCovered() {
    BootWitness.Bound bound = node.witness().findBound(log.getGroupId());
    return bound != null && getReplies().coversBound(bound);
  }

  /** Probes again if {@link ProbeReplies#needsSecondRound}, and returns whether it did. */
  private boolean startSecondRound() {
    if (!mayHaveLostState
        || firstRoundTerm >= 0
        || !getReplies().needsSecondRound()
        || isBoundCovered()) {
      return false;
    }
    firstRoundTerm = getReplies().getHighestTerm();
    List<Integer> peerIds = List.copyOf(replies.keySet());
    discardReplies();
    peerIds.forEach(this::sendProbe);
    return true;
  }

  private void evaluateReplies() {
    log.advanceProvenIndex(getReplies().findProvenIndex());
    if (isHeldForOperator() || !hasEnoughReplies()) {
      return;
    }
    if (!listBlockingLossIds().isEmpty()) {
      if (!restartOutdatedRound()) {
        reportLoss();
      }
      return;
    }
    if (hasSupersededSuffix()) {
      if (getAwaitedNodeIds().isEmpty() && !restartOutdatedRound()) {
        recordDivergence(node.nodeId());
      }
      return;
    }
    if (startSecondRound()) {
      return;
    }
    ProbeReplies received = getReplies();
    int bestId = received.findBestNodeId();
    LogPosition target = received.getReply(bestId).last();
    recordProvenCommit(target);
    // A node without state serves no snapshot, so whatever another node has is copied first.
    int snapshotSourceId = findSnapshotSourceId();
    boolean copiesStateFirst =
        !received.getReply(bestId).hasState()
            && !log.getLastPosition().isAtLeast(received.getReply(snapshotSourceId).last());
    int sourceId = driver.hasState() && !copiesStateFirst ? bestId : snapshotSourceId;
    nodeIdsWithoutState =
        sourceId == 0
            ? List.copyOf(Sets.union(replies.keySet(), Set.of(node.nodeId())))
            : List.of();
    if (sourceId == 0) {
      // No replica holds the group. It is never created implicitly.
      discardReplies();
      return;
    }
    if (sourceId != unusableSourceId || received.getReply(sourceId).hasState()) {
      unusableSourceId = 0;
    }
    if (mayHaveLostState) {
      BootWitness.Bound bound = node.witness().findBound(log.getGroupId());
      log.saveTerm(
          Longs.max(received.getHighestTerm(), firstRoundTerm, bound == null ? 0 : bound.term()),
          node.nodeId());
    }
    transfer =
        new StateTransfer(
            node,
            log,
            driver,
            sourceId,
            target,
            transferTimeoutNanos,
            result -> finishTransfer(sourceId, result));
    transfer.start();
  }

  /** Returns whether the replica has diverged, or awaits the voters that could prove a restore. */
  private boolean isHeldForOperator() {
    ProbeReplies received = getReplies();
    if (isRestoreSuspected(received)) {
      if (log.getMembership().voters().stream().allMatch(received::hasAnswered)) {
        if (restartOutdatedRound()) {
          return true;
        }
        recordDivergence(node.nodeId());
      } else if (!isRoundTimedOut()) {
        return true;
      }
    }
    return log.getDivergedNodeId() != 0;
  }

  /**
   * Probes again if some replies may predate the latest change of the voters, and returns whether
   * it did. Only a later reply that lacks the change proves a restore.
   */
  private boolean restartOutdatedRound() {
    long generation = getReplies().getHighestCommittedGeneration();
    if (generation <= roundGeneration) {
      return false;
    }
    roundGeneration = generation;
    discardReplies();
    return true;
  }

  /**
   * Returns whether the local log ends after the best one, although it lacks a committed change of
   * the voters. Unless a better log exists, it was continued after a restore.
   */
  private boolean hasSupersededSuffix() {
    ProbeReplies received = getReplies();
    ProbeReply best = received.findBestReply();
    return received.isSuperseded(received.localReply())
        && !received.isSuperseded(best)
        && log.getLastPosition().isAtLeast(best.last());
  }

  private void reportLoss() {
    if (!lossReported && getAwaitedNodeIds().isEmpty()) {
      lossReported = true;
      LOG.error(
          "Shard {} stays unavailable, because nodes {} have damaged, empty or copied replicas and the others may lack acknowledged writes. If all nodes run on copies of their files, stop them and run 'epochstream cluster restore' on each, with --move if the copies are current. Otherwise run 'epochstream cluster rebuild'",
          log.getGroupId(),
          getLostNodeIds());
    }
  }

  /**
   * This replica can install no state below {@link #requiredIndex}, such as that of a split. Its
   * peers may not know that this entry has committed, and may be too few to elect a leader. The
   * best log of all members holds every committed entry, so later probes tell them.
   */
  private void recordProvenCommit(LogPosition best) {
    // No peer may hold the end of the best log, if that is this replica's own.
    boolean isInLog = requiredIndex >= log.getBaseIndex() && requiredIndex <= log.getCommitIndex();
    if (!driver.hasState()
        && best.index() >= requiredIndex
        && (isInLog
            || (getAwaitedNodeIds().isEmpty()
                && seedNodeIds.stream().noneMatch(getReplies()::isReplyMissing)))) {
      provenPosition = isInLog ? log.getPosition(requiredIndex) : best;
      provenCommitIndex = requiredIndex;
    }
  }

  /**
   * Among the logs that end in the latest term, the source of a partial copy comes first. Next is a
   * leader, which has every entry of its term, even if it answered before a follower did.
   */
  private int findSnapshotSourceId() {
    ProbeReplies received = getReplies();
    Comparator<Integer> order =
        Comparator.<Integer, Boolean>comparing(id -> !received.isSuperseded(received.getReply(id)))
            .thenComparingLong(id -> received.getReply(id).last().term())
            .thenComparing(id -> id != failedSourceId && driver.getCopyPosition(id).length > 0)
            .thenComparing(id -> received.getReply(id).leading())
            .thenComparing(received::getReply, ProbeReplies.BY_LOG);
    return replies.keySet().stream()
        .filter(id -> received.getReply(id).hasState())
        .max(order)
        .orElse(0);
  }

  private void finishTransfer(int sourceId, StateTransfer.Result result) {
    if (result == StateTransfer.Result.COMPLETED) {
      LOG.info(
          "Shard {} has recovered to index {} in {} ms; {} bytes of snapshot took {} ms",
          log.getGroupId(),
          log.getLastIndex(),
          TimeUnit.NANOSECONDS.toMillis(node.loop().nanoTime() - startNanos),
          snapshotBytes,
          TimeUnit.NANOSECONDS.toMillis(snapshotEndNanos - startNanos));

      if (node.isCopied(log.getGroupId())) {
        // Until the group has a leader, slower peers must not take this replica for an original.
        callback.run();
        return;
      }
      node.lostLog()
          .recordRecovery(
              log.getGroupId(),
              () -> {
                if (!cancelled && transfer != null) {
                  callback.run();
                }
              });
      return;
    }
    if (result == StateTransfer.Result.STATE_IN_DOUBT) {
      discardReplica();
    } else if (result == StateTransfer.Result.DIVERGED) {
      handleDivergence(sourceId);
    } else if (transfer != null) {
      recordFailedSource(sourceId, result);
      transferTimeoutNanos = transfer.getRetryTimeoutNanos();
      failedSourceId =
          elapsedNanos - progressNanos > StateTransfer.INITIAL_TIMEOUT_NANOS ? sourceId : 0;
    }
    transfer = null;
    discardReplies();
  }

  private void recordFailedSource(int sourceId, StateTransfer.Result result) {
    boolean isUnusable =
        result == StateTransfer.Result.REFUSED
            && !getReplies().getReply(sourceId).hasState()
            && getAwaitedNodeIds().isEmpty();
    if (!isUnusable || sourceId != unusableSourceId) {
      unusableSinceNanos = elapsedNanos;
    }
    unusableSourceId = isUnusable ? sourceId : 0;
  }

  /**
   * A source whose log ends in an earlier term may itself be stale, so the recovery starts again,
   * unless its generation supersedes the local log.
   */
  private void handleDivergence(int sourceId) {
    ProbeReplies received = getReplies();
    ProbeReply source = received.getReply(sourceId);
    long peerTerm = replies.values().stream().mapToLong(ProbeReply::term).max().orElseThrow();
    if (source.last().term() == peerTerm
        || (received.isSuperseded(received.localReply()) && !received.isSuperseded(source))) {
      recordDivergence(sourceId);
    }
  }

  private void discardReplica() {
    LOG.warn(
        "Shard {} discards its replica: the group's log differs at or below applied index {}",
        log.getGroupId(),
        driver.getAppliedIndex());
    mayHaveLostState = true;
    driver.invalidateState();
    log.reset(LogPosition.ORIGIN, log.getConfiguration(), State.INSTALLING);
  }

  private void discardReplies() {
    replies.clear();
    roundStartNanos = elapsedNanos;
    requiredIndex = driver.getMinStateIndex();
    nonce = node.loop().getRandom().nextLong();
  }
}
