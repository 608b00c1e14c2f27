package io.epochstream.replication.replica;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.GroupStatus.Role;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.replication.log.EntryCache;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.StateMachineDriver;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.RaftMessage;
import io.epochstream.replication.peer.PeerMessage.TransferReply;
import io.epochstream.replication.peer.PeerMessage.TransferRequest;
import io.epochstream.replication.raft.Leadership;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.replication.raft.RaftConsensus;
import io.epochstream.replication.recovery.Recovery;
import io.epochstream.replication.recovery.TransferSource;
import io.epochstream.storage.Mutation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's replica of one group. It alternates between {@link Recovery} and {@link
 * RaftConsensus}, and reports leadership to the state machine and the node.
 */
public final class Replica implements ReplicaGroup, RaftConsensus.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final NodeContext node;
  private final ReplicaLog log;
  private final ReplicatedStateMachine stateMachine;
  private final Consumer<ShardLeader> leaderListener;
  private final Consumer<Membership> membershipListener;
  private final StateMachineDriver driver;
  private final TransferSource source;
  private final ArbiterMonitor arbiterMonitor;
  private @Nullable Recovery recovery;
  private @Nullable RaftConsensus consensus;
  private ShardLeader publishedLeader;

  /** The term for which the state machine was told that it leads, or 0. */
  private long leadingTerm;

  /** The log end when the first recovery finished. No earlier boot applied an entry above it. */
  private long recoveredIndex = Long.MAX_VALUE;

  private Membership publishedMembership = Membership.NONE;
  private Pressure followerPressure = Pressure.NONE;
  private boolean membershipInDoubt;

  private boolean started;
  private boolean rolledBack;
  private boolean retired;
  private boolean stopped;

  public Replica(
      NodeContext node,
      ReplicaLog log,
      ReplicatedStateMachine stateMachine,
      Consumer<Mutation> historyWriter,
      Consumer<ShardLeader> leaderListener,
      Consumer<Membership> membershipListener) {
    this.membershipListener = membershipListener;
    this.node = node;
    this.log = log;
    log.commitProvenTermJump();
    this.stateMachine = stateMachine;
    this.leaderListener = leaderListener;
    driver =
        new StateMachineDriver(
            node.loop(), log, stateMachine, historyWriter, this::onApplyProgress);
    source = new TransferSource(node, log, driver);
    arbiterMonitor = new ArbiterMonitor(node, log);
    publishedLeader = new ShardLeader(log.getGroupId(), 0, 0);
  }

  public void start(List<Integer> seedNodeIds) {
    log.loadMemberships(
        log.getMarkerIndex(),
        () -> stopped,
        () -> recordRestoredLog(() -> finishStart(seedNodeIds)));
  }

  private void recordRestoredLog(Runnable callback) {
    int groupId = log.getGroupId();
    if (!stopped && node.isRestored(groupId) && node.lostLog().findRestoredLog(groupId) == null) {
      node.lostLog()
          .recordRestoredLog(
              groupId, log.describeRestoredLog(stateMachine.getAppliedIndex()), callback);
    } else {
      callback.run();
    }
  }

  private void finishStart(List<Integer> seedNodeIds) {
    if (stopped) {
      return;
    }
    started = true;
    Optional.ofNullable(node.lostLog().findRestoredLog(log.getGroupId()))
        .ifPresent(restored -> log.advanceProvenIndex(restored.provenIndex()));
    driver.start();
    if (!log.isSealed()) {
      startRecovery(seedNodeIds, true);
    }
    driver.applyCommitted();
  }

  /** Joins a group that no earlier boot of this node can have taken part in. */
  public void startWithoutRecovery() {
    if (rolledBack || log.isSealed()) {
      start(log.getMembership().voters());
    } else if (!stopped) {
      started = true;
      driver.start();
      node.lostLog().recordRecovery(log.getGroupId(), () -> {});
      joinConsensus();
    }
  }

  /** Leaves the group. The state stays valid for a last checkpoint. */
  public void stop() {
    stopped = true;
    leaveGroup();
  }

  /** Durably ends this replica's votes, acknowledgements and transfers, and tells its peers. */
  void seal() {
    if (!log.isSealed()) {
      LOG.warn(
          "Shard {} is sealed at index {}. It stays unavailable until 'epochstream cluster rebuild' has replaced it",
          log.getGroupId(),
          log.getLastIndex());
      log.seal();
      arbiterMonitor.readTokens();
      leaveGroup();
      for (int peerId : log.getMembership().without(node.nodeId()).getMembers()) {
        node.transport().send(peerId, log.getGroupId(), new PeerMessage.GroupSealed());
      }
    }
  }

  private void leaveGroup() {
    if (recovery != null) {
      recovery.cancel();
      recovery = null;
    }
    leaveConsensus();
    source.close();
  }

  public ReplicaLog getLog() {
    return log;
  }

  ArbiterMonitor getArbiterMonitor() {
    return arbiterMonitor;
  }

  boolean isStarted() {
    return started;
  }

  public StateMachineDriver getDriver() {
    return driver;
  }

  public @Nullable Leadership getLeadership() {
    return consensus == null ? null : consensus.getLeadership();
  }

  /** Returns whether an earlier boot of this node may have applied the entry at {@code index}. */
  public boolean mayHaveAppliedBefore(long index) {
    return index <= recoveredIndex;
  }

  /** Returns whether the replica is starting, or has committed entries to apply. */
  public boolean isReplaying() {
    return !started || driver.isReplaying();
  }

  /** Returns whether this voter copies or applies a backlog. One that awaits a peer does not. */
  public boolean isCatchingUp() {
    if (!log.getMembership().voters().contains(node.nodeId())) {
      return false;
    }
    return recovery != null
        ? recovery.isTransferring()
        : consensus != null
            && consensus.getLeaderId() != 0
            && !(consensus.isCurrentVoter() && driver.isKeepingUp());
  }

  /** Unlike {@link #isCatchingUp}, this includes a voter that awaits a peer. */
  boolean mayLackEntries() {
    return log.getMembership().voters().contains(node.nodeId())
        && (recovery != null || consensus == null || !consensus.hasAllCommittedEntries());
  }

  public boolean isRebuildingVoter() {
    return recovery != null && recovery.isRebuildingVoter();
  }

  /**
   * Returns the lowest index whose successors a peer that is catching up may need. Of the
   * followers, it counts those that match {@code filter}.
   */
  long getPinnedIndex(IntPredicate filter) {
    Leadership leadership = getLeadership();
    return Math.min(
        source.getPinnedIndex(),
        leadership == null ? Long.MAX_VALUE : leadership.getLowestLiveMatchIndex(filter));
  }

  @Override
  public void propose(byte[] entry) {
    checkState(leadingTerm != 0, "propose on shard %s without leadership", log.getGroupId());
    requireNonNull(getLeadership()).propose(entry);
  }

  @Override
  public void whenBatchDue(Runnable task) {
    node.wal().whenBatchDue(task);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    if (leadingTerm != 0) {
      requireNonNull(getLeadership()).confirm(callback);
    }
  }

  @Override
  public long getPredecessorLeaseNanos() {
    Leadership leadership = getLeadership();
    return leadership == null ? 0 : leadership.getPredecessorLeaseNanos();
  }

  @Override
  public long getMajorityWallClockMs() {
    Membership membership = log.getMembership();
    long localMs = node.loop().currentTimeMillis();
    if (membership.voters().isEmpty()) {
      return localMs;
    }
    long majorityMs =
        membership.computeQuorumValue(
            voterId ->
                voterId == node.nodeId() ? localMs : node.transport().getWallClockMs(voterId));
    return majorityMs == 0 ? localMs : majorityMs;
  }

  @Override
  public long[] getVoterWallClocksMs() {
    return log.getMembership().voters().stream()
        .mapToLong(
            voterId ->
                voterId == node.nodeId()
                    ? node.loop().currentTimeMillis()
                    : node.transport().getWallClockMs(voterId))
        .toArray();
  }

  @Override
  public long getProvenIndex() {
    return log.getProvenIndex();
  }

  @Override
  public Pressure getFollowerPressure() {
    return followerPressure;
  }

  @Override
  public boolean isCurrentFollower() {
    return consensus != null && consensus.isFollowingLeader() && driver.isKeepingUp();
  }

  @Override
  public void awaitReadIndex(Runnable callback) {
    if (consensus != null) {
      consensus.getReads().addRead(callback);
    }
  }

  @Override
  public void sendReportToLeader(byte[] report) {
    if (consensus != null && consensus.isFollowingLeader()) {
      node.transport()
          .send(
              consensus.getLeaderId(),
              log.getGroupId(),
              new PeerMessage.FollowerReport(log.getCurrentTerm(), report));
    }
  }

  public void handleMessage(int peerId, PeerMessage message) {
    if (message instanceof PeerMessage.GroupSealed) {
      seal();
    } else if (log.isSealed()) {
      node.transport().send(peerId, log.getGroupId(), new PeerMessage.GroupSealed());
    } else if (message instanceof TransferRequest request) {
      if (recovery != null || consensus != null) {
        if (request instanceof PeerMessage.Probe probe) {
          adoptCommitIndex(probe);
        }
        source.handleRequest(peerId, request, getLeadership() != null);
      } else {
        node.transport()
            .send(peerId, log.getGroupId(), new PeerMessage.Unavailable(request.nonce()));
      }
    } else if (message instanceof PeerMessage.FollowerReport report) {
      stateMachine.onFollowerReport(peerId, report.content());
    } else if (message instanceof PeerMessage.VoterReport report) {
      node.recordVoters(log.getGroupId(), report.voters());
      recoverIfSuperseded();
    } else if (message instanceof TransferReply reply) {
      if (recovery != null) {
        recovery.handleReply(peerId, reply);
      }
    } else if (recovery != null && message instanceof RaftMessage && node.isSuperseded(log)) {
      // The sender may be a former voter, which no member of the later generation contacts.
      node.transport()
          .send(
              peerId,
              log.getGroupId(),
              new PeerMessage.VoterReport(node.getLatestVoters(log.getGroupId())));
    } else if (consensus != null && message instanceof RaftMessage raftMessage) {
      if (revealsLaterMembership(peerId)) {
        leaveConsensus();
        startRecovery(List.of(peerId), true);
      } else if (message instanceof PeerMessage.Append append
          && peerId != consensus.getLeaderId()) {
        handleNewLeader(consensus, peerId, append);
      } else if (message instanceof PeerMessage.VoteRequest request
          && (!request.preVote() || consensus.getLeaderId() == 0)
          && log.getCommittedVoters().supersedes(request.generation())) {
        // The candidate lacks a committed entry, however high the terms in its log are.
        node.transport()
            .send(peerId, log.getGroupId(), new PeerMessage.VoterReport(log.getCommittedVoters()));
      } else {
        consensus.handleMessage(peerId, raftMessage);
      }
    }
  }

  /**
   * Voters that were restored from before a move can elect a leader of their own, in any term. Only
   * the generation tells which of two such leaders has the later log.
   */
  private void handleNewLeader(RaftConsensus current, int peerId, PeerMessage.Append append) {
    if (log.getCommittedVoters().supersedes(append.generation())
        || node.getLatestVoters(log.getGroupId()).supersedes(append.generation())) {
      return;
    }
    if (getLeadership() != null
        && append.term() == log.getCurrentTerm()
        && append.generation() != log.getConfiguration().generation()) {
      if (append.generation() > log.getConfiguration().generation()) {
        onTransferRequired(peerId);
      }
    } else {
      current.handleMessage(peerId, append);
    }
  }

  /** A superseded follower may only lag, so it stays for as long as it has a leader. */
  private void recoverIfSuperseded() {
    if (consensus != null
        && (consensus.getLeaderId() == 0 || getLeadership() != null)
        && node.isSuperseded(log)) {
      leaveConsensus();
      startRecovery(node.getLatestVoters(log.getGroupId()).nodeIds(), false);
    }
  }

  /** Recovers as after a start, because the node has forgotten an unknown part of its past. */
  public void restartRecovery() {
    if (recovery != null) {
      recovery.cancel();
    } else if (consensus == null) {
      // A split's child may be about to start without a recovery.
      rolledBack = true;
      return;
    }
    leaveConsensus();
    recoveredIndex = Long.MAX_VALUE;
    startRecovery(node.getLatestVoters(log.getGroupId()).nodeIds(), true);
  }

  public boolean isCurrentVoter() {
    return consensus != null && consensus.isCurrentVoter();
  }

  public boolean mayHoldLastCopy() {
    return recovery != null
        ? recovery.mayHoldLastCopy()
        : log.getDivergedNodeId() != 0 || (driver.hasState() && node.isSuperseded(log));
  }

  public void onSessionChange(int peerId) {
    CommittedVoters voters = log.getCommittedVoters();
    if (voters.generation() > 0 && log.getMembership().contains(peerId)) {
      node.transport().send(peerId, log.getGroupId(), new PeerMessage.VoterReport(voters));
    }
    if (recovery != null) {
      recovery.onSessionChange(peerId);
    } else if (consensus != null) {
      consensus.onSessionChange(peerId);
    }
  }

  public void runTick() {
    if (consensus == null || consensus.getLeaderId() == 0) {
      arbiterMonitor.runTick();
    }
    recoverIfSuperseded();
    if (recovery != null) {
      recovery.runTick();
    } else if (consensus != null) {
      if (consensus.getLeaderId() != 0 && node.isCopied(log.getGroupId())) {
        node.lostLog().recordRecovery(log.getGroupId(), () -> {});
      }
      Leadership leadership = consensus.getLeadership();
      followerPressure =
          leadership == null
              ? Pressure.NONE
              : node.pressure()
                  .computeFollowerPressure(log.getMembership(), leadership::hasQuorumWithSpace);
      consensus.runTick();
    }
  }

  /** Keeps sessions to all members open, so that an election needs no new connection. */
  public void maintainPeers() {
    log.getMembership().getMembers().forEach(node.transport()::retainPeer);
    source.closeIdleSnapshots();
  }

  public void retire() {
    retired = true;
    if (consensus != null) {
      consensus.retire();
    }
  }

  public void suggestMembers(List<Integer> nodeIds) {
    if (recovery != null) {
      recovery.setSeedNodeIds(nodeIds);
    } else {
      // In a later task, because the caller is a listener of the cluster map.
      node.loop().execute(this::recoverIfSuperseded);
    }
  }

  public void recordDivergence(int leaderId) {
    if (consensus != null) {
      onTransferRequired(leaderId);
    }
    if (recovery != null) {
      recovery.recordDivergence(leaderId);
    }
  }

  /** Ends a leadership below {@code term}, in which another leader has published a descriptor. */
  public void observeTerm(long term) {
    if (consensus != null && term > log.getCurrentTerm()) {
      consensus.handleMessage(node.nodeId(), new PeerMessage.StaleTerm(term));
    }
  }

  /**
   * Returns whether the group is about to suspend a voter that this replica's restart would wait
   * for, or to reinstate one that can take its place.
   */
  public boolean isSuspensionChangePending() {
    Quorum quorum = log.getQuorum();
    return consensus != null
        && quorum.isActiveVoter(node.nodeId())
        && quorum.isMetBy(node::isReachable)
        && !log.getMembership().voters().stream()
            .allMatch(
                id ->
                    node.isReachable(id)
                        ? quorum.isActiveVoter(id)
                        : quorum
                            .filterSuspensions(arbiter -> arbiter.nodeId() != node.nodeId())
                            .hasCommittedSuspension(id));
  }

  /** Returns whether the group has a live quorum, but no other node is known to lead it yet. */
  public boolean isHandoverPending() {
    Membership membership = log.getMembership();
    return consensus != null
        && (consensus.getLeaderId() == 0 || consensus.getLeaderId() == node.nodeId())
        && membership.hasQuorum(node.transport()::isAlive);
  }

  /** Returns whether this node is a member that exchanges frames with no majority of voters. */
  public boolean isQuorumUnreachable() {
    Membership membership = log.getMembership();
    return membership.contains(node.nodeId()) && !membership.hasQuorum(node::isMutuallyReachable);
  }

  public GroupStatus getStatus() {
    Map<Integer, Long> followerLag = new TreeMap<>();
    Leadership leadership = getLeadership();
    if (leadership != null) {
      for (int peerId : log.getMembership().without(node.nodeId()).getMembers()) {
        followerLag.put(peerId, log.getLastIndex() - leadership.getMatchIndex(peerId));
      }
    }
    return new GroupStatus(
        log.getGroupId(),
        getRole(),
        log.getCurrentTerm(),
        publishedLeader.nodeId(),
        log.getLastIndex(),
        log.getCommitIndex(),
        driver.getAppliedIndex(),
        log.getCommittedConfiguration().membership(),
        followerLag,
        listAwaitedIds(),
        recovery == null ? List.of() : recovery.getLostNodeIds(),
        log.getMembership().voters().stream()
            .filter(id -> log.getQuorum().committed().isSuspended(id))
            .toList());
  }

  private List<Integer> listAwaitedIds() {
    if (recovery != null) {
      return recovery.getAwaitedNodeIds();
    }
    boolean blockedBySuspension =
        consensus != null
            && consensus.getLeaderId() == 0
            && log.getMembership().hasQuorum(node::isReachable)
            && !log.getQuorum().isMetBy(node::isReachable);
    return blockedBySuspension ? node.listUnreachableVoters(log.getMembership()) : List.of();
  }

  @Override
  public void onStateChange() {
    if (leadingTerm != 0 && (getRole() != Role.LEADER || log.getCurrentTerm() != leadingTerm)) {
      LOG.info("Shard {} lost the leadership of term {}", log.getGroupId(), leadingTerm);
      leadingTerm = 0;
      publishLeader();
      stateMachine.onLeadershipLost();
    }
    saveCommittedConfiguration();
    driver.applyCommitted();
  }

  /** Lets a cold start skip a member that was removed or suspended just before. */
  private void saveCommittedConfiguration() {
    long index = log.getConfigurationIndex();
    if (index > log.getSavedCommitIndex() && index <= log.getCommitIndex()) {
      log.saveCommitIndex();
    }
  }

  @Override
  public void onProposalsDiscarded(int count) {
    stateMachine.onProposalsDiscarded(count);
  }

  @Override
  public void onTransferRequired(int leaderId) {
    leaveConsensus();
    startRecovery(List.of(leaderId), false);
  }

  private void adoptCommitIndex(PeerMessage.Probe probe) {
    long index = Math.min(probe.commitIndex(), probe.best().index());
    if (index > log.getCommitIndex() && getLeadership() == null && log.contains(probe.best())) {
      log.advanceCommitIndex(index);
      driver.applyCommitted();
    }
  }

  private Role getRole() {
    if (log.isSealed()) {
      return Role.SEALED;
    }
    return consensus == null ? Role.RECOVERING : consensus.getRole();
  }

  /** A new commit ends the doubt, because it shows that a quorum of the known voters is running. */
  private boolean revealsLaterMembership(int senderId) {
    return membershipInDoubt
        && log.getCommitIndex() <= recoveredIndex
        && !log.getMembership().contains(senderId);
  }

  private void startRecovery(List<Integer> seedNodeIds, boolean mayHaveLostState) {
    recovery = new Recovery(node, log, driver, seedNodeIds, mayHaveLostState, this::joinConsensus);

    recovery.sendProbes();
  }

  private void joinConsensus() {
    membershipInDoubt = recovery != null && recovery.isMembershipInDoubt();

    // A split's child starts without a recovery, and a lost history may have a child with its id.
    boolean isColdStart = recovery == null || recovery.isColdStart();
    recovery = null;
    consensus = new RaftConsensus(node, log, driver, this);
    resetWitnessBound();
    if (isColdStart) {
      consensus.skipTerms();
    }
    recoveredIndex = Math.min(recoveredIndex, log.getLastIndex());
    if (retired) {
      consensus.retire();
    }
    consensus.start();
  }

  /** Gives the witness a bound, if this replica has recovered. */
  public void resetWitnessBound() {
    if (consensus != null) {
      node.witness()
          .resetBound(
              log.getGroupId(), new BootWitness.Bound(log.getCurrentTerm(), log.getLastPosition()));
    }
  }

  private void leaveConsensus() {
    if (consensus != null) {
      consensus.stop();
      consensus = null;
      onStateChange();
    }
  }

  private void onApplyProgress() {
    long term = log.getCurrentTerm();
    if (leadingTerm == 0
        && getRole() == Role.LEADER
        && driver.getAppliedIndex() >= log.getCommitIndex()
        && log.getTerm(log.getCommitIndex()) == term) {
      LOG.info(
          "Shard {} leads in term {} from index {}", log.getGroupId(), term, log.getLastIndex());
      leadingTerm = term;
      stateMachine.onLeadershipGained();
    }
    publishLeader();
    publishMembership();
    evictEntries();
    if (consensus != null) {
      consensus.getReads().releaseReads(driver.getAppliedIndex());
    }
  }

  /**
   * A leader keeps its unapplied proposals, and within the limit what it has not yet sent or backed
   * up.
   */
  private void evictEntries() {
    Leadership leadership = getLeadership();
    long appliedIndex = driver.getAppliedIndex();
    EntryCache cache = log.getCache();
    cache.evict(
        leadership == null
            ? appliedIndex
            : Longs.min(appliedIndex, leadership.getEvictableIndex(), cache.getReaderIndex()),
        0);
    cache.evict(leadingTerm == 0 ? Long.MAX_VALUE : appliedIndex, node.settings().logCacheBytes());
  }

  private void publishMembership() {
    Membership committed = log.getCommittedConfiguration().membership();
    if (!committed.equals(publishedMembership)) {
      publishedMembership = committed;
      // In a later task, because the listener may delete this replica.
      node.loop()
          .execute(
              () -> {
                if (!stopped) {
                  membershipListener.accept(committed);
                }
              });
    }
  }

  /** Returns whether a follower knows that its new leader would still refuse a client's request. */
  private boolean isAwaitingFirstCommit() {
    long term = log.getCurrentTerm();
    return publishedLeader.term() != term
        && log.getLastPosition().term() == term
        && log.getTerm(log.getCommitIndex()) != term;
  }

  private void publishLeader() {
    int leaderId = consensus == null ? 0 : consensus.getLeaderId();
    if (leaderId == node.nodeId() ? leadingTerm == 0 : isAwaitingFirstCommit()) {
      leaderId = 0;
    }
    if (leaderId != publishedLeader.nodeId()
        || (leaderId != 0 && log.getCurrentTerm() != publishedLeader.term())) {
      // An unknown leader is reported in the old term, so that it never supersedes the successor.
      publishedLeader =
          new ShardLeader(
              log.getGroupId(),
              leaderId == 0 ? publishedLeader.term() : log.getCurrentTerm(),
              leaderId);
      leaderListener.accept(publishedLeader);
    }
  }
}
