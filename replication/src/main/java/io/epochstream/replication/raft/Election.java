package io.epochstream.replication.raft;

import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.VoteReply;
import io.epochstream.replication.peer.PeerMessage.VoteRequest;
import io.epochstream.storage.wal.HardState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The pre-votes and votes of one replica, from the loss of a leader until the next is known.
 *
 * <p>All followers learn of a failure at nearly the same time, and each starts its pre-vote at once
 * instead of waiting for a random timeout. A split vote is avoided by order: between equal logs, a
 * pre-candidate grants only to the designated successor or else to a voter listed before itself,
 * and a grant ends its own attempt.
 */
final class Election {
  private static final long MIN_TIMEOUT_NANOS = 50_000_000;
  private static final int MAX_BACKOFF_EXPONENT = 5;

  /** The order is then ignored, because the first voter may be unable to reach a quorum. */
  private static final int ORDERED_ROUND_COUNT = 2;

  private static final int MAX_SKIPPED_TERM_COUNT = 1 << 14;

  private int skippedTermCount;
  private final NodeContext node;
  private final ReplicaLog log;
  private final LeaderLease lease;
  private final Runnable onElected;

  /** Includes this node while it is a pre-candidate, and is empty otherwise. */
  private final Set<Integer> preVotes = new HashSet<>();

  /** The durable votes for this node in {@link #campaignTerm}. */
  private final Set<Integer> votes = new HashSet<>();

  private boolean successor;
  private long preVoteTerm;
  private long campaignTerm = -1;
  private int preVoteRoundCount;
  private int castVoteCount;
  private int unsyncedVoteCount;
  private long remainingNanos;

  Election(NodeContext node, ReplicaLog log, LeaderLease lease, Runnable onElected) {
    this.lease = lease;
    this.node = node;
    this.log = log;
    this.onElected = onElected;
  }

  /** Ends any attempt, because a leader is known or the replica stops. */
  void reset() {
    preVotes.clear();
    campaignTerm = -1;
    preVoteRoundCount = 0;
    castVoteCount = 0;
  }

  /** Sets whether the {@code SuccessorSelector} of the leader has designated this replica. */
  void setSuccessor(boolean value) {
    successor = value;
  }

  boolean isCandidate() {
    return campaignTerm == log.getCurrentTerm();
  }

  /**
   * Returns whether the current attempt, this replica's or another's, has timed out. The timer
   * stops during the fsync of a vote, because a stalled disk would win pre-votes but no election.
   */
  boolean advanceTimer() {
    if (unsyncedVoteCount > 0) {
      return false;
    }
    remainingNanos -= FailureDetector.TICK_NANOS;
    return remainingNanos < 0;
  }

  /** The timeout doubles with each vote cast, so that it outgrows a slow fsync. */
  void restartTimer() {
    long timeoutNanos =
        (MIN_TIMEOUT_NANOS << Math.min(castVoteCount, MAX_BACKOFF_EXPONENT))
            + 2 * node.transport().getRoundTripNanos(log.getMembership().voters());
    remainingNanos = timeoutNanos + node.loop().getRandom().nextLong(timeoutNanos);
  }

  void startPreVote() {
    preVoteRoundCount++;
    preVoteTerm = log.getCurrentTerm() + 1;
    preVotes.clear();
    restartTimer();
    requestVotes(preVoteTerm, true);
    countPreVote(node.nodeId());
  }

  /** Waits for one timeout, and makes {@code peerId} repeat a pre-vote that this replica missed. */
  void deferTo(int peerId) {
    restartTimer();
    send(peerId, createRequest(log.getCurrentTerm() + 1, true));
  }

  /** Requests votes while the fsync of its own runs. That one counts only once it is durable. */
  void startCampaign() {
    long term = log.getCurrentTerm() + 1 + skippedTermCount;
    cancelSkip();
    campaignTerm = term;
    votes.clear();
    castVote(term, node.nodeId());
    requestVotes(term, false);
    log.whenDurable(() -> countVote(node.nodeId(), term));
  }

  /**
   * Makes the next campaign skip a random number of terms. After an undeclared restore of all
   * voters, the new entries then differ from those of the lost history; see {@link CommitHistory}.
   */
  void skipTerms() {
    skippedTermCount =
        node.loop().getRandom().nextInt(CommitHistory.MIN_TERM_JUMP, MAX_SKIPPED_TERM_COUNT);
  }

  void cancelSkip() {
    skippedTermCount = 0;
  }

  void handlePreVoteRequest(int peerId, VoteRequest request, boolean hasLeader) {
    if (hasLeader || request.term() <= log.getCurrentTerm()) {
      send(peerId, new VoteReply(log.getCurrentTerm(), true, false, 0));
    } else if (hasElectionPriorityOver(peerId, request)) {
      if (isPreCandidate() && successor && request.term() == preVoteTerm) {
        // The request shows that the peer has no leader and no later log, so it would grant.
        countPreVote(peerId);
      }
      // The peer may have refused this node earlier, when it still knew a leader.
      if (isPreCandidate()) {
        send(peerId, createRequest(preVoteTerm, true));
      }
    } else {
      // A peer that cannot win must not postpone this node's attempts forever.
      if (isPreCandidate()) {
        restartTimer();
      }
      preVotes.clear();
      send(peerId, new VoteReply(request.term(), true, true, 0));
    }
  }

  /** Handles a request of the current term. */
  void handleVoteRequest(int peerId, VoteRequest request) {
    if (log.getVotedFor() == HardState.NO_VOTE && request.last().isAtLeast(log.getLastPosition())) {
      castVote(request.term(), peerId);
      node.transport()
          .sendWhenDurable(
              peerId, log, new VoteReply(request.term(), false, true, lease.getRemainingNanos()));
    }
  }

  void handleGrant(int peerId, VoteReply reply) {
    if (!reply.preVote()) {
      lease.extendEarlierTerms(reply.leaseNanos());
      countVote(peerId, reply.term());
    } else if (isPreCandidate() && reply.term() == preVoteTerm) {
      countPreVote(peerId);
    }
  }

  private boolean isPreCandidate() {
    return !preVotes.isEmpty() && preVoteTerm == log.getCurrentTerm() + 1;
  }

  private boolean hasElectionPriorityOver(int peerId, VoteRequest request) {
    int logOrder = log.getLastPosition().compareTo(request.last());
    if (logOrder != 0) {
      return logOrder > 0;
    }
    List<Integer> voters = log.getMembership().voters();
    return isPreCandidate()
        && preVoteRoundCount <= ORDERED_ROUND_COUNT
        && (successor == request.successor()
            ? voters.indexOf(node.nodeId()) < voters.indexOf(peerId)
            : successor);
  }

  private void castVote(long term, int candidateId) {
    node.saveTerm(log, term, candidateId);
    unsyncedVoteCount++;
    log.whenDurable(() -> unsyncedVoteCount--);
    preVotes.clear();
    castVoteCount++;
    restartTimer();
  }

  private void countPreVote(int voterId) {
    preVotes.add(voterId);
    if (log.getQuorum().isMetBy(preVotes::contains)) {
      startCampaign();
    }
  }

  private void countVote(int voterId, long term) {
    if (isCandidate() && term == campaignTerm) {
      votes.add(voterId);
      if (votes.contains(node.nodeId()) && log.getQuorum().isMetBy(votes::contains)) {
        onElected.run();
      }
    }
  }

  private void requestVotes(long term, boolean preVote) {
    for (int voterId : log.getMembership().without(node.nodeId()).voters()) {
      send(voterId, createRequest(term, preVote));
    }
  }

  private VoteRequest createRequest(long term, boolean preVote) {
    return new VoteRequest(
        term, preVote, log.getLastPosition(), log.getConfiguration().generation(), successor);
  }

  private void send(int peerId, PeerMessage message) {
    node.transport().send(peerId, log.getGroupId(), message);
  }
}
