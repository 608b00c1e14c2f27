package io.epochstream.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.GroupStatus.Role;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.log.CatchUpQuota;
import io.epochstream.replication.log.EntryCache;
import io.epochstream.replication.log.GroupMetadata;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.StateMachineDriver;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerLink;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.Append;
import io.epochstream.replication.peer.PeerMessage.AppendRejection;
import io.epochstream.replication.peer.PeerMessage.AppendReply;
import io.epochstream.replication.peer.PeerMessage.RaftMessage;
import io.epochstream.replication.peer.PeerMessage.ReachabilityReport;
import io.epochstream.replication.peer.PeerMessage.Resignation;
import io.epochstream.replication.peer.PeerMessage.StaleTerm;
import io.epochstream.replication.peer.PeerMessage.TransferRequired;
import io.epochstream.replication.peer.PeerMessage.VoteReply;
import io.epochstream.replication.peer.PeerMessage.VoteRequest;
import io.epochstream.storage.wal.HardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Raft for one recovered replica: the term rules, the follower, and the transitions between roles.
 *
 * <pre>
 * follower  -- leader lost, pre-vote won; or named as successor --> candidate ({@link Election})
 * candidate -- majority of durable votes --------------------------> leader ({@link Leadership})
 * leader    -- transfer completed, or no quorum -------------------> follower
 * any role  -- higher term ----------------------------------------> follower
 * </pre>
 *
 * <p>There is no fast heartbeat per group. A follower trusts its leader while the leader's node is
 * alive in the same session and has sent no {@link Resignation}.
 */
public final class RaftConsensus implements Leadership.Listener {
  /** Covers a node that is alive but whose replica sends nothing. */
  private static final long LEADER_TIMEOUT_NANOS = 5 * PeerLink.KEEPALIVE_NANOS;

  /** A report is repeated, because a new leader or session starts without one. */
  private static final long REPORT_INTERVAL_NANOS = 250_000_000;

  /** Lets a normal election end first, and spaces the repeated requests. */
  private static final long REVOCATION_DELAY_NANOS = 250_000_000;

  /** Receives the events of the consensus. Any call may stop it. */
  public interface Listener {
    /** The commit index, the role or the known leader may have changed. */
    void onStateChange();

    /** The last {@code count} proposals of a leadership that is ending were never appended. */
    void onProposalsDiscarded(int count);

    /** The leader cannot continue this replica's log, so the replica must copy its state. */
    void onTransferRequired(int leaderId);
  }

  private final NodeContext node;
  private final ReplicaLog log;
  private final StateMachineDriver driver;
  private final Listener listener;
  private final LeaderLease lease;
  private final Election election;
  private final ReadIndexQueue reads;
  private @Nullable Leadership leadership;
  private int leaderId;
  private @Nullable Resignation relayedResignation;
  private long leaderSilenceNanos;
  private long revocationWaitNanos;

  /**
   * The last index that is durable here and known to match the log of the current term's leader.
   */
  private long durableMatchIndex;

  /** Whether the log had all committed entries as of the leader's latest append. */
  private boolean hasCommittedEntries;

  /** Whether {@link #hasCommittedEntries} has been true since the current leader became known. */
  private boolean hasCaughtUp;

  /**
   * The size of the batch of this leader that the {@link CatchUpQuota} has refused, or 0. Until it
   * fits, heartbeats are ignored too, because each rejection would make the leader resend it.
   */
  private long refusedBatchBytes;

  private long refusedBacklogBytes;

  private boolean reportedLogEnd;
  private boolean retired;
  private List<Integer> reportedUnreachableIds = List.of();
  private long sinceReportNanos;

  /** The first report replaces one that this replica sent before it copied a snapshot. */
  private boolean hasReported;

  public RaftConsensus(
      NodeContext node, ReplicaLog log, StateMachineDriver driver, Listener listener) {
    this.node = node;
    this.log = log;
    this.driver = driver;
    this.listener = listener;
    lease = new LeaderLease(node.loop());
    election = new Election(node, log, lease, this::becomeLeader);
    reads = new ReadIndexQueue(node, this::requestReadIndex);
  }

  public void start() {
    int preferredId = log.getMembership().voters().get(0);
    boolean isNewGroup = log.getCurrentTerm() <= 1 && log.getLastIndex() == log.getMarkerIndex();
    if (isNewGroup && node.transport().isAlive(preferredId)) {
      election.deferTo(preferredId);
    } else {
      startPreVoteIfEligible();
    }
  }

  /** See {@link Election#skipTerms}. */
  public void skipTerms() {
    election.skipTerms();
  }

  public void stop() {
    election.reset();
    endLeadership(0);
  }

  /** Hands over leadership and stops campaigning, because the node is shutting down. */
  public void retire() {
    retired = true;
    if (leadership != null) {
      leadership.runTick(false);
    }
  }

  public void runTick() {
    reads.runTick();
    reportReachability();
    revokeSuspensionsIfDue();
    if (leadership != null) {
      leadership.runTick(isSuitableLeader());
    } else if (leaderId != 0) {
      if (!node.transport().isTransferringSlowFrame(leaderId)) {
        leaderSilenceNanos += FailureDetector.TICK_NANOS;
      }
      if (leaderSilenceNanos > LEADER_TIMEOUT_NANOS || !node.transport().isAlive(leaderId)) {
        forgetLeader(0);
      }
    } else if (election.advanceTimer()) {
      startPreVoteIfEligible();
    }
  }

  public void onSessionChange(int peerId) {
    if (leadership != null) {
      leadership.onSessionChange(peerId);
    } else if (peerId == leaderId) {
      forgetLeader(0);
    }
  }

  public void handleMessage(int peerId, RaftMessage message) {
    // A pre-vote and its grant carry a term that has not started.
    if (message instanceof VoteRequest request && request.preVote()) {
      if (leaderId == 0) {
        sendCommitNotice(peerId);
      }
      election.handlePreVoteRequest(peerId, request, leaderId != 0);
      if (leadership != null) {
        leadership.handleMessage(peerId, request);
      } else if (leaderId != 0
          && node.transport().isStablyAlive(peerId)
          && !node.slowNodes().suspectsPeer(peerId)) {
        // Another leader would not help a peer that is slow on this link too.
        send(leaderId, new PeerMessage.LeaderlessReport(log.getCurrentTerm(), peerId));
      }
    } else if (message instanceof VoteReply reply && reply.granted()) {
      election.handleGrant(peerId, reply);
    } else if (message.term() >= log.getCurrentTerm()) {
      if (message.term() > log.getCurrentTerm()) {
        adoptTerm(message.term());
      }
      handleCurrentMessage(peerId, message);
    } else if (message instanceof Append) {
      send(peerId, new StaleTerm(log.getCurrentTerm()));
    }
  }

  public @Nullable Leadership getLeadership() {
    return leadership;
  }

  public ReadIndexQueue getReads() {
    return reads;
  }

  /**
   * Returns whether another node leads, and this replica's log keeps up with it. A leader stops
   * sending to a member once it has received its removal.
   */
  public boolean isFollowingLeader() {
    return leadership == null
        && leaderId != 0
        && hasCommittedEntries
        && log.getMembership().contains(node.nodeId());
  }

  /** Unlike {@link #isCurrentVoter}, this ends when a follower falls behind the same leader. */
  public boolean hasAllCommittedEntries() {
    return leadership != null || (leaderId != 0 && hasCommittedEntries);
  }

  public boolean isCurrentVoter() {
    return leadership != null
        || (leaderId != 0 && hasCaughtUp && log.getQuorum().isActiveVoter(node.nodeId()));
  }

  public Role getRole() {
    if (leadership != null) {
      return Role.LEADER;
    } else if (election.isCandidate()) {
      return Role.CANDIDATE;
    }
    return isVoter() ? Role.FOLLOWER : Role.LEARNER;
  }

  /** Returns the leader of the current term, or 0 if unknown. */
  public int getLeaderId() {
    return leaderId;
  }

  @Override
  public void onCommit() {
    listener.onStateChange();
  }

  @Override
  public void onResignation(int successorId) {
    endLeadership(successorId);
    forgetLeader(successorId);
  }

  /** Lets a suspended voter that has returned complete the majority of a group without a leader. */
  private void revokeSuspensionsIfDue() {
    revocationWaitNanos = leaderId == 0 ? revocationWaitNanos + FailureDetector.TICK_NANOS : 0;
    if (revocationWaitNanos < REVOCATION_DELAY_NANOS) {
      return;
    }
    revocationWaitNanos = 0;
    Quorum quorum = log.getQuorum();
    Membership membership = log.getMembership();
    if (isVoter()
        && membership.hasQuorum(node::isReachable)
        && membership.voters().stream()
            .anyMatch(id -> node.isReachable(id) && !quorum.isActiveVoter(id))) {
      for (Arbiter arbiter : quorum.listArbiters()) {
        node.arbiters().revokeToken(arbiter, () -> log.recordRevocation(arbiter));
      }
    }
  }

  private void reportReachability() {
    sinceReportNanos += FailureDetector.TICK_NANOS;
    if (leaderId == 0
        || (hasReported
            && reportedUnreachableIds.isEmpty()
            && !node.hasFailedOrSuspendedVoter(log.getConfiguration()))) {
      return;
    }
    List<Integer> unreachableIds = node.listUnreachableVoters(log.getMembership());
    if (unreachableIds.isEmpty()
        || unreachableIds.stream().anyMatch(id -> node.isSuspensionDue(id, retired))) {
      node.witness().setFailedVoter(log.getGroupId(), !unreachableIds.isEmpty());
    }
    if (unreachableIds.equals(reportedUnreachableIds) && sinceReportNanos < REPORT_INTERVAL_NANOS) {
      return;
    }
    hasReported = true;
    reportedUnreachableIds = unreachableIds;
    sinceReportNanos = 0;
    ReachabilityReport report =
        new ReachabilityReport(log.getCurrentTerm(), unreachableIds, retired);
    if (leadership == null) {
      send(leaderId, report);
    } else {
      leadership.recordReport(leaderId, report);
    }
  }

  private void handleCurrentMessage(int peerId, RaftMessage message) {
    if (leadership != null) {
      checkState(
          !(message instanceof Append),
          "node %s also leads term %s of shard %s",
          peerId,
          message.term(),
          log.getGroupId());
      leadership.handleMessage(peerId, message);
    } else if (message instanceof Append append) {
      handleAppend(peerId, append);
    } else if (message instanceof PeerMessage.CommitNotice notice) {
      if (leaderId == 0 || leaderId == peerId) {
        handleCommitNotice(notice.position());
      }
    } else if (message instanceof PeerMessage.ReadIndexReply reply) {
      reads.handleReply(reply);
      listener.onStateChange();
    } else if (message instanceof VoteRequest request) {
      election.handleVoteRequest(peerId, request);
    } else if (message instanceof Resignation resignation) {
      relayResignation(peerId, resignation);
      lease.release(resignation.term());
      forgetLeader(resignation.successorId());
    } else if (message instanceof TransferRequired) {
      listener.onTransferRequired(peerId);
    }
  }

  /** The other voters' copies may wait for a retransmission on a slow leader's link. */
  private void relayResignation(int senderId, Resignation resignation) {
    if (node.slowNodes().suspectsPeer(senderId) && !resignation.equals(relayedResignation)) {
      relayedResignation = resignation;
      log.getMembership().without(node.nodeId()).voters().stream()
          .filter(voterId -> voterId != senderId)
          .forEach(voterId -> send(voterId, resignation));
    }
  }

  /**
   * The candidate {@code peerId} may have the longest log without knowing that this replica's
   * reinstatement has committed. It would then never count this replica's vote.
   */
  private void sendCommitNotice(int peerId) {
    if (log.getMembership().contains(peerId)) {
      LogPosition committed = log.getPosition(log.getCommitIndex());
      send(peerId, new PeerMessage.CommitNotice(log.getCurrentTerm(), committed));
    }
  }

  private void handleCommitNotice(LogPosition position) {
    if (log.contains(position)) {
      log.advanceCommitIndex(position.index());
      listener.onStateChange();
    }
  }

  private void requestReadIndex(long nonce) {
    if (leadership == null && leaderId != 0) {
      send(leaderId, new PeerMessage.ReadIndexRequest(log.getCurrentTerm(), nonce));
    }
  }

  private void handleAppend(int peerId, Append append) {
    if (leaderId != peerId) {
      leaderId = peerId;
      hasCaughtUp = false;
      refusedBatchBytes = 0;
      election.reset();
      election.cancelSkip();
    }
    lease.grant(append.term());
    election.setSuccessor(append.successor());
    leaderSilenceNanos = 0;
    hasCommittedEntries = false;
    if (append.optional() && node.pressure().isLocalDiskExhausted()) {
      hasCaughtUp = true; // The leader makes its appends mandatory when it needs this voter.
      listener.onStateChange();
      return; // A rejection would make the leader resend, or demand a state transfer.
    }
    CatchUpQuota quota = node.pressure().getCatchUpQuota();
    long sizeBytes = EntryCache.sumSizeBytes(append.entries());
    long matchIndex = append.previous().index() + append.entries().size();
    if (refusedBatchBytes > 0
        && quota.tryReserve(log.getGroupId(), refusedBatchBytes, refusedBacklogBytes)) {
      refusedBatchBytes = 0;
    }
    if (refusedBatchBytes == 0
        && !quota.tryReserve(log.getGroupId(), sizeBytes, append.backlogBytes())) {
      refusedBatchBytes = sizeBytes;
      refusedBacklogBytes = append.backlogBytes();
    }
    if (refusedBatchBytes > 0) {
      hasCaughtUp = false;
      listener.onStateChange();
      return;
    }
    if (!log.contains(append.previous())) {
      rejectAppend(append);
      return;
    }
    if (!log.merge(append.entries(), driver.getAppliedIndex())) {
      listener.onTransferRequired(peerId);
      return;
    }
    quota.addBytes(sizeBytes);
    hasCommittedEntries = matchIndex >= append.commitIndex();
    hasCaughtUp |= hasCommittedEntries;
    boolean eligible = isSuitableLeader() && driver.isKeepingUp();
    int loadPercent = node.pressure().getLoadPercent();
    AppendReply reply =
        new AppendReply(append.term(), append.sequence(), matchIndex, eligible, loadPercent);
    if (matchIndex <= durableMatchIndex) {
      send(peerId, reply);
    } else {
      if (append.entries().isEmpty()) {
        // A leadership confirmation does not wait for the fsync of earlier entries.
        send(
            peerId,
            new AppendReply(
                append.term(), append.sequence(), durableMatchIndex, eligible, loadPercent));
      }
      acknowledgeWhenDurable(peerId, reply);
    }
    log.advanceCommitIndex(Math.min(append.commitIndex(), matchIndex));
    listener.onStateChange();
  }

  private void acknowledgeWhenDurable(int peerId, AppendReply reply) {
    long matchTerm = log.getTerm(reply.durableIndex());
    log.whenDurable(
        () -> {
          node.witness().advancePosition(log.getGroupId(), matchTerm, reply.durableIndex());
          if (log.getCurrentTerm() == reply.term()) {
            durableMatchIndex = Math.max(durableMatchIndex, reply.durableIndex());
          }
        });
    // Callbacks run in order, so the witness covers the reply before it is sent.
    node.transport().sendWhenDurable(peerId, log, reply);
  }

  private void rejectAppend(Append append) {
    LogPosition hint = log.findPossibleMatch(append.previous());
    if (hint == null && !reportedLogEnd) {
      // The leader may have chosen its probe before this replica installed a later snapshot. If it
      // returns below the base after hearing of the log end, the logs have diverged.
      reportedLogEnd = true;
      hint = log.getLastPosition();
    }
    if (hint == null) {
      listener.onTransferRequired(leaderId);
    } else {
      send(leaderId, new AppendRejection(append.term(), append.sequence(), hint));
      listener.onStateChange();
    }
  }

  private void adoptTerm(long term) {
    endLeadership(0);
    node.saveTerm(log, term, HardState.NO_VOTE);
    durableMatchIndex = 0;
    leaderId = 0;
    election.restartTimer();
    listener.onStateChange();
  }

  private void forgetLeader(int successorId) {
    leaderId = 0;
    election.restartTimer();
    if (successorId == 0) {
      startPreVoteIfEligible();
    } else if (successorId == node.nodeId() && mayCampaign()) {
      election.startCampaign();
    }
    listener.onStateChange();
  }

  private void becomeLeader() {
    if (driver.getAppliedIndex() > log.getLastIndex()) {
      // Most logs were restored beside newer stores. None holds these entries, so followers need a
      // snapshot.
      log.reset(
          new LogPosition(log.getCurrentTerm(), driver.getAppliedIndex()),
          log.getConfiguration(),
          log.getCommitHistory(),
          GroupMetadata.State.COMPLETE);
    }
    election.reset();
    election.cancelSkip();
    election.setSuccessor(false);
    reads.discardUnansweredReads();
    leaderId = node.nodeId();
    leadership = new Leadership(node, log, lease, this);
    leadership.start();
  }

  private void endLeadership(int successorId) {
    if (leadership != null) {
      int discardedCount = leadership.end(successorId);
      leadership = null;
      if (discardedCount > 0) {
        listener.onProposalsDiscarded(discardedCount);
      }
    }
  }

  private void startPreVoteIfEligible() {
    if (mayCampaign()) {
      election.startPreVote();
    }
  }

  private boolean mayCampaign() {
    return log.getQuorum().isActiveVoter(node.nodeId()) && isEligible() && !node.isSuperseded(log);
  }

  private boolean isVoter() {
    return log.getMembership().voters().contains(node.nodeId());
  }

  /** An unsuitable node still campaigns, because no other voter may be able to win. */
  private boolean isSuitableLeader() {
    return isEligible()
        && !node.pressure().isLocalDiskFull()
        && !node.transport().getAddressVerifier().hasFailed();
  }

  private boolean isEligible() {
    return !retired && !node.isDiskStalled();
  }

  private void send(int peerId, PeerMessage message) {
    node.transport().send(peerId, log.getGroupId(), message);
  }
}
