package io.epochstream.replication.raft;

import static java.util.Objects.requireNonNull;

import io.epochstream.replication.group.ChangeResult;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.PlanVersion;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.log.MembershipEntry;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.StateMachineDriver;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.AppendRejection;
import io.epochstream.replication.peer.PeerMessage.AppendReply;
import io.epochstream.replication.peer.PeerMessage.RaftMessage;
import io.epochstream.replication.peer.PeerMessage.ReachabilityReport;
import io.epochstream.replication.peer.PeerMessage.Resignation;
import io.epochstream.replication.peer.PeerMessage.TransferRequired;
import io.epochstream.replication.peer.PeerMessage.VoteRequest;
import io.epochstream.storage.wal.LogEntry;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a leader in one term.
 *
 * <p>Entries go to the followers while the local fsync runs. An entry commits once it is durable on
 * any majority, which need not include the leader, so one slow disk delays nothing.
 */
public final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final long TRANSFER_TIMEOUT_NANOS = 250_000_000;

  /** Limits the time for which failing transfers around a failed link hold proposals. */
  private static final long BYPASS_CAUGHT_UP_NANOS = 4 * TRANSFER_TIMEOUT_NANOS;

  /** Receives the events of a leadership. Either call may end it. */
  interface Listener {
    void onCommit();

    /** The leader must step down. {@code successorId} has the whole log, or is 0. */
    void onResignation(int successorId);
  }

  private record Confirmation(long sequence, Runnable callback) {}

  /** A proposal that may be appended once a quorum has answered above {@code leaseSequence}. */
  private record HeldProposal(long leaseSequence, byte[] payload) {}

  private final NodeContext node;
  private final ReplicaLog log;
  private final LeaderLease predecessorLease;
  private final Listener listener;
  private final SuspensionPolicy suspensionPolicy;
  private final long term;
  private final long firstIndex;
  private final Map<Integer, FollowerProgress> followers = new LinkedHashMap<>();
  private final Map<Integer, ReachabilityReport> reportsByVoter = new LinkedHashMap<>();
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();

  /** Proposals that await the failure of a transfer, or the renewal of the lease. */
  private final ArrayDeque<HeldProposal> heldProposals = new ArrayDeque<>();

  /** Sequences are send times since this instant, so an answer also dates the lease. */
  private final long sequenceOriginNanos;

  private LongSupplier appliedIndexSource = () -> Long.MAX_VALUE;
  private long lastSequence;
  private long dueConfirmationSequence = -1;
  private long durableIndex;
  private long awaitedDurableIndex;
  private long noQuorumNanos;
  private int designatedSuccessorId;
  private int transferTargetId;
  private long transferDeadlineNanos;
  private boolean flushScheduled;
  private boolean confirmationScheduled;
  private boolean isTransferUrgent;
  private boolean ended;

  Leadership(NodeContext node, ReplicaLog log, LeaderLease predecessorLease, Listener listener) {
    this.predecessorLease = predecessorLease;
    this.node = node;
    this.log = log;
    this.listener = listener;
    suspensionPolicy = new SuspensionPolicy(node);
    term = log.getCurrentTerm();
    firstIndex = log.getLastIndex() + 1;
    sequenceOriginNanos = node.loop().nanoTime() - LeaderLease.DURATION_NANOS;
  }

  void start() {
    log.getMembership().without(node.nodeId()).getMembers().forEach(this::addFollower);
    updateOptionalFollowers();
    appendEntry(ReplicaLog.DATA_ENTRY, StateMachineDriver.EMPTY_PAYLOAD);
  }

  /**
   * Tells the followers, who would otherwise trust this leader for as long as its node is alive.
   *
   * @return the number of proposals that were never appended
   */
  int end(int successorId) {
    ended = true;
    followers.forEach(
        (peerId, follower) -> {
          follower.stop();
          node.transport().send(peerId, log.getGroupId(), new Resignation(term, successorId));
        });
    return heldProposals.size();
  }

  /** Appends only under a {@link LeaderLease}, so that it logs no write that a successor fenced. */
  public void propose(byte[] payload) {
    long leaseSequence = getClockSequence() - LeaderLease.DURATION_NANOS;
    heldProposals.add(new HeldProposal(leaseSequence, payload));
    releaseHeldProposals();
    if (!heldProposals.isEmpty()) {
      dueConfirmationSequence = lastSequence;
      scheduleFlush();
    }
  }

  /** Returns the time for which a leader of an earlier term may still append proposals. */
  public long getPredecessorLeaseNanos() {
    return predecessorLease.getRemainingNanos();
  }

  private void releaseHeldProposals() {
    while (transferTargetId == 0
        && !heldProposals.isEmpty()
        && heldProposals.element().leaseSequence() < computeAnsweredSequence()) {
      appendEntry(ReplicaLog.DATA_ENTRY, heldProposals.remove().payload());
    }
  }

  private long getClockSequence() {
    return node.loop().nanoTime() - sequenceOriginNanos;
  }

  private long allocateSequence() {
    lastSequence = Math.max(lastSequence + 1, getClockSequence());
    return lastSequence;
  }

  private long computeAnsweredSequence() {
    return computeQuorumValue(Long.MAX_VALUE, FollowerProgress::getAnsweredSequence);
  }

  public void confirm(Runnable callback) {
    confirmations.add(new Confirmation(lastSequence, callback));
    if (!confirmationScheduled) {
      confirmationScheduled = true;
      node.wal().whenBatchDue(this::startConfirmations);
    }
  }

  /** Confirmations start with a batch, so that they add no packet on a busy node. */
  private void startConfirmations() {
    confirmationScheduled = false;
    if (!confirmations.isEmpty()) {
      dueConfirmationSequence =
          Math.max(dueConfirmationSequence, confirmations.getLast().sequence());
      scheduleFlush();
    }
  }

  public long getMatchIndex(int peerId) {
    return getFollower(peerId).getMatchIndex();
  }

  /** Returns the load in percent of each voter that could lead now, in the voters' order. */
  public Map<Integer, Integer> getCandidateLoads() {
    Map<Integer, Integer> loads = new LinkedHashMap<>();
    for (int voterId : log.getMembership().voters()) {
      if (getCaughtUpNanos(voterId) > 0 && log.getQuorum().isActiveVoter(voterId)) {
        loads.put(voterId, getFollower(voterId).getLoadPercent());
      }
    }
    return loads;
  }

  public void setSuccessor(int successorId) {
    designatedSuccessorId = successorId;
    followers.forEach((peerId, follower) -> follower.setSuccessor(peerId == successorId));
  }

  /** Returns for how long {@code peerId} has been able to lead, or 0 if it is no follower. */
  public long getCaughtUpNanos(int peerId) {
    FollowerProgress follower = followers.get(peerId);
    return follower == null ? 0 : follower.getCaughtUpNanos();
  }

  /**
   * Returns the lowest match index among the members on live nodes that match {@code filter}, which
   * is 0 if one is recovering.
   */
  public long getLowestLiveMatchIndex(IntPredicate filter) {
    return followers.keySet().stream()
        .filter(node.transport()::isAlive)
        .filter(filter::test)
        .mapToLong(this::getMatchIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public long getEvictableIndex() {
    long index = Long.MAX_VALUE;
    for (FollowerProgress follower : followers.values()) {
      index = Math.min(index, follower.getEvictableIndex());
    }
    return index;
  }

  void handleMessage(int peerId, RaftMessage message) {
    FollowerProgress follower = followers.get(peerId);
    if (follower == null) {
      if (message instanceof VoteRequest) {
        // The sender was removed while unreachable, and learns that from the log.
        node.transport().send(peerId, log.getGroupId(), new TransferRequired(term));
      }
      return;
    }
    if (message instanceof AppendReply reply) {
      follower.handleReply(reply);
    } else if (message instanceof AppendRejection rejection) {
      follower.handleRejection(rejection);
    } else if (message instanceof VoteRequest) {
      follower.sendKeepalive();
    } else if (message instanceof PeerMessage.ReadIndexRequest request) {
      answerReadIndexRequest(peerId, request.nonce());
    } else if (message instanceof ReachabilityReport report) {
      recordReport(peerId, report);
    } else if (message instanceof PeerMessage.LeaderlessReport report) {
      bypassFailedLink(peerId, report.voterId());
    }
    scheduleFlush();
    advanceCommitIndex();
  }

  /** Ignores a request until this term has a commit, which reveals those of earlier terms. */
  private void answerReadIndexRequest(int peerId, long nonce) {
    if (log.getCommitIndex() >= firstIndex) {
      var reply = new PeerMessage.ReadIndexReply(term, nonce, log.getCommitIndex());
      confirm(() -> node.transport().send(peerId, log.getGroupId(), reply));
    }
  }

  void recordReport(int voterId, ReachabilityReport report) {
    reportsByVoter.put(voterId, report);
  }

  /** Returns whether {@code peerId} reaches every voter that this node reaches. */
  public boolean isEquallyConnected(int peerId) {
    ReachabilityReport report = reportsByVoter.get(peerId);
    return report == null || report.unreachableIds().stream().noneMatch(node::isReachable);
  }

  /** Hands over to {@code reporterId}, so that the readers on {@code voterId} get commits again. */
  private void bypassFailedLink(int reporterId, int voterId) {
    FollowerProgress follower = followers.get(voterId);
    if (follower != null
        && follower.confirmLinkFailure()
        && isEquallyConnected(reporterId)
        && getCaughtUpNanos(reporterId) >= BYPASS_CAUGHT_UP_NANOS
        && transferTo(reporterId) == ChangeResult.ACCEPTED) {
      node.transport().recordLinkFailure(voterId);
      LOG.warn(
          "Handing shard {} to node {}, because the link to node {} has failed",
          log.getGroupId(),
          reporterId,
          voterId);
    }
  }

  /** The peer may have restarted with less than it acknowledged. */
  void onSessionChange(int peerId) {
    reportsByVoter.remove(peerId);
    FollowerProgress follower = followers.get(peerId);
    if (follower != null) {
      follower.restart(log.getLastIndex());
    }
  }

  /** Runs the timers. A leader that is not {@code eligible} hands over as soon as it can. */
  void runTick(boolean eligible) {
    updateOptionalFollowers();
    followers.values().forEach(FollowerProgress::runTick);
    dropRemovedFollowers();
    updateSuspensions();
    updatePromotableLearners();

    noQuorumNanos =
        log.getQuorum().isMetBy(this::isResponsive)
            ? 0
            : noQuorumNanos + FailureDetector.TICK_NANOS;
    if (noQuorumNanos > node.settings().failureTimeout().toNanos()) {
      listener.onResignation(isTransferUrgent ? transferTargetId : 0);
    } else if (transferTargetId != 0) {
      if (isTransferUrgent) {
        scheduleFlush();
      } else if (node.loop().nanoTime() - transferDeadlineNanos > 0) {
        abortTransfer();
      }
    } else if (!eligible) {
      transferToAny(log.getMembership());
    }
  }

  private void updateOptionalFollowers() {
    followers.forEach(
        (peerId, follower) ->
            follower.setOptional(node.pressure().isDiskFull(peerId) && hasQuorumWithSpace()));
  }

  /**
   * Stops appending, and resigns once every appended entry is committed, so that its request has a
   * result. Unlike {@link #transferTo}, it does not wait for the successor. It has no timeout,
   * because no other leader could commit without the same quorum.
   */
  public void scheduleResignation(int successorId) {
    if (!isTransferUrgent) {
      isTransferUrgent = true;
      transferTargetId = successorId;
      scheduleFlush();
    }
  }

  /**
   * Like {@link #scheduleResignation}, for the voter with the longest log, if there is another. It
   * also waits until {@code appliedIndexSource} has reached the end of the log.
   */
  public void scheduleFinalResignation(LongSupplier appliedIndexSource) {
    this.appliedIndexSource = appliedIndexSource;
    scheduleResignation(
        log.getMembership().voters().stream()
            .filter(id -> id != node.nodeId() && log.getQuorum().isActiveVoter(id))
            .max(Comparator.comparingLong(this::getMatchIndex))
            .orElse(node.nodeId()));
  }

  public boolean isResigning() {
    return isTransferUrgent;
  }

  /** Stops appending, and resigns once every appended entry is committed and on the target. */
  public ChangeResult transferTo(int targetId) {
    if (targetId == node.nodeId()) {
      return ChangeResult.UNCHANGED;
    } else if (!log.getMembership().voters().contains(targetId)) {
      return ChangeResult.INVALID;
    } else if (transferTargetId != 0) {
      return ChangeResult.BUSY;
    } else if (!getFollower(targetId).isCaughtUp() || !log.getQuorum().isActiveVoter(targetId)) {
      return ChangeResult.NOT_CAUGHT_UP;
    }
    transferTargetId = targetId;
    transferDeadlineNanos =
        node.loop().nanoTime()
            + TRANSFER_TIMEOUT_NANOS
            + 2 * node.transport().getRoundTripNanos(log.getMembership().voters());
    scheduleFlush();
    return ChangeResult.ACCEPTED;
  }

  /**
   * Appends a membership, which takes effect at once. Quorums of consecutive memberships intersect
   * because one voter changes at a time, and only after a commit in this term.
   */
  public ChangeResult changeMembership(Membership target) {
    Membership current = log.getMembership();
    if (!isConfigurationChangeable()) {
      return ChangeResult.BUSY;
    } else if (target.equals(current)) {
      return ChangeResult.UNCHANGED;
    }
    List<Integer> added =
        target.voters().stream().filter(nodeId -> !current.voters().contains(nodeId)).toList();
    int removedCount = current.voters().size() + added.size() - target.voters().size();
    Configuration next =
        log.getConfiguration().createSuccessor(target, log.getConfiguration().suspendedIds());
    if ((removedCount > 0
            && target.voters().size() < Membership.getMinVoterCount(node.replicationFactor()))
        || added.size() + removedCount > 1
        || !current.learners().containsAll(added)) {
      return ChangeResult.INVALID;
    } else if (!new Quorum(log.getConfiguration(), next).isMetBy(this::isResponsive)
        || !added.stream().allMatch(this::isPromotable)) {
      return ChangeResult.NOT_CAUGHT_UP;
    } else if (!target.voters().contains(node.nodeId())) {
      return transferToAny(target) ? ChangeResult.BUSY : ChangeResult.NOT_CAUGHT_UP;
    } else if (added.size() + removedCount > 0 && getPredecessorLeaseNanos() > 0) {
      // The quorums of later voters need not contain one that knows of this lease.
      return ChangeResult.BUSY;
    }
    target.getMembers().stream()
        .filter(nodeId -> !current.contains(nodeId))
        .forEach(this::addFollower);
    appendConfiguration(next);
    return ChangeResult.ACCEPTED;
  }

  /**
   * Until a learner has the entry that added it, it may delete its replica for an earlier removal.
   */
  private boolean isPromotable(int learnerId) {
    FollowerProgress learner = getFollower(learnerId);
    return log.getConfiguration().promotableIds().contains(learnerId)
        && learner.isCaughtUp()
        && learner.getMatchIndex() >= log.getConfigurationIndex();
  }

  /** A learner is promotable from when it has caught up until it fails. */
  private void updatePromotableLearners() {
    Configuration current = log.getConfiguration();
    if (current.membership().learners().isEmpty() || !isConfigurationChangeable()) {
      return;
    }
    List<Integer> promotableIds =
        current.membership().learners().stream()
            .filter(
                id ->
                    current.promotableIds().contains(id)
                        ? !node.hasFailed(id)
                        : getFollower(id).isCaughtUp()
                            && getMatchIndex(id) >= log.getConfigurationIndex())
            .toList();
    if (!promotableIds.equals(current.promotableIds())) {
      appendConfiguration(current.withPromotableIds(promotableIds));
    }
  }

  public ChangeResult changePlanVersion(PlanVersion version) {
    if (!isConfigurationChangeable()) {
      return ChangeResult.BUSY;
    }
    appendConfiguration(log.getConfiguration().withPlanVersion(version));
    return ChangeResult.ACCEPTED;
  }

  private void appendConfiguration(Configuration next) {
    appendEntry(ReplicaLog.MEMBERSHIP_ENTRY, MembershipEntry.encode(next));
  }

  private boolean isConfigurationChangeable() {
    return log.getCommitIndex() >= Math.max(firstIndex, log.getConfigurationIndex())
        && transferTargetId == 0;
  }

  private void updateSuspensions() {
    Configuration current = log.getConfiguration();
    if (!node.hasFailedOrSuspendedVoter(current)
        || !isConfigurationChangeable()
        || !log.getQuorum().isMetBy(this::isResponsive)) {
      return;
    }
    List<Integer> responsiveIds =
        current.membership().voters().stream().filter(this::isResponsive).toList();
    Configuration next = suspensionPolicy.selectSuspensions(current, responsiveIds, reportsByVoter);
    if (!next.equals(current)) {
      LOG.info(
          "Shard {} sets its suspended voters to {}{}",
          log.getGroupId(),
          next.suspendedIds(),
          next.arbiter().isNone() ? "" : ", with node " + next.arbiter().nodeId() + " as arbiter");
      appendConfiguration(next);
    }
  }

  /** Prefers the designated successor, because the first voter may be busy or newly started. */
  private boolean transferToAny(Membership membership) {
    if (membership.voters().contains(designatedSuccessorId)
        && transferTo(designatedSuccessorId) == ChangeResult.ACCEPTED) {
      return true;
    }
    for (int voterId : membership.voters()) {
      if (transferTo(voterId) == ChangeResult.ACCEPTED) {
        return true;
      }
    }
    return false;
  }

  private void abortTransfer() {
    getFollower(transferTargetId).resetCaughtUpTime();
    transferTargetId = 0;
    releaseHeldProposals();
  }

  private void addFollower(int peerId) {
    FollowerProgress replaced =
        followers.put(peerId, new FollowerProgress(node, log, peerId, this::allocateSequence));
    if (replaced != null) {
      replaced.stop();
    }
  }

  /** A removed member receives the log until it can be told that its removal has committed. */
  private void dropRemovedFollowers() {
    long membershipIndex = log.getConfigurationIndex();
    followers
        .entrySet()
        .removeIf(
            entry -> {
              FollowerProgress follower = entry.getValue();
              boolean finished =
                  !log.getMembership().contains(entry.getKey())
                      && log.getCommitIndex() >= membershipIndex
                      && (follower.getMatchIndex() >= membershipIndex || !follower.isCaughtUp());
              if (finished) {
                follower.sendKeepalive();
                follower.stop();
              }
              return finished;
            });
  }

  private FollowerProgress getFollower(int peerId) {
    return requireNonNull(followers.get(peerId));
  }

  /** Returns whether entries can commit without the voters whose disks are full. */
  public boolean hasQuorumWithSpace() {
    return log.getQuorum()
        .isMetBy(nodeId -> isResponsive(nodeId) && !node.pressure().isDiskFull(nodeId));
  }

  private boolean isResponsive(int nodeId) {
    return nodeId == node.nodeId() || getFollower(nodeId).isResponsive();
  }

  private void appendEntry(byte kind, byte[] payload) {
    log.append(new LogEntry(log.getLastIndex() + 1, term, kind, payload));
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      node.loop().execute(this::flush);
    }
  }

  /** Acts once on all proposals, confirmations and replies of the preceding loop tasks. */
  private void flush() {
    flushScheduled = false;
    if (ended) {
      return;
    }
    releaseHeldProposals();
    awaitLocalDurability();
    for (FollowerProgress follower : followers.values()) {
      follower.sendEntries();
      if (!confirmations.isEmpty() || !heldProposals.isEmpty()) {
        follower.requestConfirmation(dueConfirmationSequence);
      }
      follower.sendCommitNotice();
    }
    if (!confirmations.isEmpty()) {
      completeConfirmations();
    }
    if (!ended
        && transferTargetId != 0
        && log.getCommitIndex() == log.getLastIndex()
        && appliedIndexSource.getAsLong() >= log.getLastIndex()
        && (isTransferUrgent || getMatchIndex(transferTargetId) == log.getLastIndex())) {
      listener.onResignation(transferTargetId);
    }
  }

  private void awaitLocalDurability() {
    long lastIndex = log.getLastIndex();
    if (lastIndex > awaitedDurableIndex) {
      awaitedDurableIndex = lastIndex;
      log.whenDurable(
          () -> {
            durableIndex = lastIndex;
            advanceCommitIndex();
          });
    }
  }

  private void completeConfirmations() {
    long confirmedSequence = computeAnsweredSequence();
    for (int remaining = confirmations.size();
        remaining > 0 && !ended && confirmations.element().sequence() < confirmedSequence;
        remaining--) {
      confirmations.remove().callback().run();
    }
  }

  private void advanceCommitIndex() {
    if (ended) {
      return;
    }
    long index = computeQuorumValue(durableIndex, FollowerProgress::getMatchIndex);
    // Counting replicas commits only entries of the leader's own term.
    if (index >= firstIndex && index > log.getCommitIndex()) {
      node.witness().advancePosition(log.getGroupId(), term, index);
      log.advanceCommitIndex(index);
      scheduleFlush();
      listener.onCommit();
    }
  }

  private long computeQuorumValue(long localValue, ToLongFunction<FollowerProgress> followerValue) {
    return log.getQuorum()
        .computeValue(
            voterId ->
                voterId == node.nodeId()
                    ? localValue
                    : followerValue.applyAsLong(getFollower(voterId)));
  }
}
