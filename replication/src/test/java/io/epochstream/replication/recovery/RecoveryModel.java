package io.epochstream.replication.recovery;

import static io.epochstream.replication.recovery.ModelState.copyWith;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.BootWitness.Bound;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.peer.PeerMessage.ProbeReply;
import io.epochstream.replication.recovery.ModelState.Absent;
import io.epochstream.replication.recovery.ModelState.Budget;
import io.epochstream.replication.recovery.ModelState.Candidate;
import io.epochstream.replication.recovery.ModelState.DiskState;
import io.epochstream.replication.recovery.ModelState.Follower;
import io.epochstream.replication.recovery.ModelState.Leader;
import io.epochstream.replication.recovery.ModelState.Recovering;
import io.epochstream.replication.recovery.ModelState.ReplicaState;
import io.epochstream.replication.recovery.ModelState.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Raft with membership changes, suspensions, crashes, old disks and recovery. The decisions are
 * those of the production classes {@link Quorum} and {@link ProbeReplies}.
 *
 * <p>An action is one request with its reply, between any two nodes, so every partition is covered.
 * A leader may suspend any other voter at any time. Candidates and leaders keep the replies of
 * nodes that have since forgotten them. An old disk holds any prefix of the replica's log. Only a
 * minority has old disks at a time, but any number of disks may be erased. Each restart may keep or
 * lose the boot witness, and the arbiter may revoke its token at any time.
 *
 * <p>The model omits snapshots, splits, reads and the cluster map, and copies a log in one action.
 * {@code RandomFaultTest} and the scripted tests cover those.
 */
final class RecoveryModel implements ModelChecker.Model<ModelState> {
  /** A deviation from the production rules. */
  enum Defect {
    NONE,
    MAJORITY_OF_REPLIES_SUFFICES,
    TERM_IS_NOT_ADOPTED,
    LOG_IS_NOT_COPIED,
    LEARNERS_ARE_NOT_AWAITED,
    ANY_LEARNER_IS_PROMOTED,
    UNCOMMITTED_SUSPENSION_IS_TRUSTED,
    SUSPENSION_IS_TRUSTED_BESIDE_AN_EMPTY_DISK,
    SUSPENSION_STARTS_AT_COMMIT,
    SUSPENSION_ENDS_BEFORE_COMMIT,
    SUSPENDED_VOTER_CAMPAIGNS,
    SUSPENDED_VOTE_COUNTS,
    ERASED_DISKS_ARE_IGNORED,
    ONLY_AN_ERASED_MAJORITY_WAITS,
    REBUILD_TRUSTS_EVERY_DISK,
    REBUILD_IGNORES_LATER_MEMBERSHIPS,
    WITNESSED_TERM_IS_IGNORED,
    WITNESSED_POSITION_IS_IGNORED,
    LEADER_DOES_NOT_ADVANCE_ITS_BOUND,
    ARBITER_IS_NOT_READ,
    REBUILD_TRUSTS_A_REVOCABLE_SUSPENSION,
    ONE_ROUND_SUFFICES
  }

  /** The arbiter has no replica of its own. Its restart is a revocation. */
  static final int ARBITER_ID = 9;

  private final ModelScenario scenario;
  private final Defect defect;
  private final ModelLog emptyLog = ModelLog.createEmpty();

  RecoveryModel(ModelScenario scenario, Defect defect) {
    this.scenario = scenario;
    this.defect = defect;
  }

  @Override
  public ModelState getInitialState() {
    ModelLog log = emptyLog.appendEntry(1, scenario.initial());
    ReplicaState follower = new ReplicaState(1, true, log, 1, new Follower());
    ModelState state = ModelState.createUniform(scenario.nodeCount(), follower, scenario.budget());
    for (int nodeId = 1; nodeId <= scenario.nodeCount(); nodeId++) {
      state = resetBound(state, nodeId, follower);
    }
    return state.withReplica(1, follower.withRole(new Leader(Map.of())));
  }

  private ModelState resetBound(ModelState state, int nodeId, ReplicaState replica) {
    return scenario.hasBootWitnesses()
        ? state.withBound(nodeId, new Bound(replica.term(), replica.log().last))
        : state;
  }

  private static ModelState advanceBound(
      ModelState state, int nodeId, long term, LogPosition position) {
    Bound bound = state.bounds().get(nodeId);
    return bound == null
        ? state
        : state.withBound(
            nodeId,
            new Bound(Math.max(bound.term(), term), Comparators.max(bound.position(), position)));
  }

  @Override
  public @Nullable String findViolation(ModelState state) {
    ModelLog committed = state.committed();
    if (Set.copyOf(state.ledTerms()).size() < state.ledTerms().size()) {
      return "a term has had two leaders";
    }
    for (ReplicaState replica : state.replicas()) {
      if (!committed.startsWith(replica.log().prefixes.get(replica.commitIndex()))) {
        return "two different entries are committed at one index";
      } else if (replica.role() instanceof Leader
          && replica.term() >= committed.last.term()
          && !replica.log().startsWith(committed)) {
        return "a leader lacks a committed entry";
      } else if (!replica.log().startsWith(committed) && isLosslessSource(state, replica)) {
        return "a rebuild that reports no loss lacks a committed entry";
      }
    }
    return state.replicas().stream().anyMatch(replica -> replica.log().startsWith(committed))
            || countDisks(state, DiskState.ERASED) > getMinoritySize()
        ? null
        : "no replica holds a committed entry";
  }

  /**
   * Seals as many nodes as {@code source} is up to date with. A sealed node takes no further
   * action, so every state that the others can still reach is also checked.
   */
  private boolean isLosslessSource(ModelState state, ReplicaState source) {
    Map<Integer, LogPosition> intactLogEnds = new HashMap<>();
    for (int nodeId = 1; nodeId <= scenario.nodeCount(); nodeId++) {
      ReplicaState replica = state.getReplica(nodeId);
      boolean isIntact =
          replica.getDisk() == DiskState.INTACT && !(replica.role() instanceof Absent);
      if ((isIntact || defect == Defect.REBUILD_TRUSTS_EVERY_DISK)
          && source.log().last.isAtLeast(replica.log().last)) {
        intactLogEnds.put(nodeId, replica.log().last);
      }
    }
    Quorum quorum = source.createReply().getQuorum();
    LogSummary log =
        LogSummary.create(
            source.log().last,
            defect == Defect.REBUILD_TRUSTS_A_REVOCABLE_SUSPENSION ? dropArbiters(quorum) : quorum,
            arbiter -> arbiter.token() == state.token());
    return defect == Defect.REBUILD_IGNORES_LATER_MEMBERSHIPS
        ? !log.latest().voters().isEmpty()
            && !log.latest().hasQuorum(nodeId -> !intactLogEnds.containsKey(nodeId))
        : log.hasAllCommits(intactLogEnds, scenario.nodeCount());
  }

  @Override
  public void forEachSuccessor(ModelState state, BiConsumer<String, ModelState> consumer) {
    for (int nodeId = 1; nodeId <= scenario.nodeCount(); nodeId++) {
      new Actions(state, nodeId, consumer).runAll();
    }
    if (state.token() < scenario.tokenCount()) {
      consumer.accept("revoke", state.revokeToken());
    }
  }

  private static Quorum dropArbiters(Quorum quorum) {
    return new Quorum(
        quorum.committed().withSuspensions(quorum.committed().suspendedIds(), Arbiter.NONE),
        quorum.latest().withSuspensions(quorum.latest().suspendedIds(), Arbiter.NONE));
  }

  private int getMinoritySize() {
    return (scenario.initial().membership().voters().size() - 1) / 2;
  }

  private static long countDisks(ModelState state, DiskState disk) {
    return state.replicas().stream().filter(replica -> replica.getDisk() == disk).count();
  }

  private boolean waitsForOperator(ProbeReplies replies) {
    List<Integer> lostIds = replies.listBlockingLossIds(scenario.nodeCount() - 1);
    return switch (defect) {
      case ERASED_DISKS_ARE_IGNORED -> false;
      case ONLY_AN_ERASED_MAJORITY_WAITS ->
          replies.findBestReply().membership().hasQuorum(lostIds::contains);
      default -> !lostIds.isEmpty();
    };
  }

  private Quorum getQuorum(ModelState state, ReplicaState replica) {
    Quorum quorum =
        replica
            .createReply()
            .getQuorum()
            .filterSuspensions(arbiter -> arbiter.token() == state.token());
    Configuration latest = quorum.latest();
    return switch (defect) {
      case SUSPENSION_STARTS_AT_COMMIT ->
          new Quorum(quorum.committed(), new Configuration(latest.membership()));
      case SUSPENSION_ENDS_BEFORE_COMMIT -> new Quorum(latest, latest);
      default -> quorum;
    };
  }

  private ProbeReply toMessage(Reply reply) {
    Quorum quorum = reply.getQuorum();
    Configuration latest = quorum.latest();
    return reply.toMessage(
        switch (defect) {
          case UNCOMMITTED_SUSPENSION_IS_TRUSTED -> new Quorum(latest, latest);
          case ARBITER_IS_NOT_READ -> dropArbiters(quorum);
          default -> quorum;
        });
  }

  private boolean hasEnoughReplies(ProbeReplies replies, @Nullable Bound bound) {
    ProbeReply best = replies.findBestReply();
    List<Integer> awaitedIds = replies.listAwaitedIds(scenario.initial().membership().voters());
    if (awaitedIds.isEmpty()
        || replies.isConfirmedLearner()
        || (bound != null && replies.coversBound(bound))) {
      return true;
    }
    return switch (defect) {
      case MAJORITY_OF_REPLIES_SUFFICES ->
          best.membership().hasQuorum(nodeId -> !awaitedIds.contains(nodeId));
      case WITNESSED_POSITION_IS_IGNORED ->
          bound != null && replies.coversBound(new Bound(bound.term(), LogPosition.ORIGIN));
      case LEARNERS_ARE_NOT_AWAITED -> best.membership().learners().containsAll(awaitedIds);
      case SUSPENSION_IS_TRUSTED_BESIDE_AN_EMPTY_DISK ->
          awaitedIds.stream().allMatch(best.getQuorum()::hasCommittedSuspension);
      default -> false;
    };
  }

  /** The actions that one node can start in one state. */
  private final class Actions {
    private final ModelState state;
    private final int localId;
    private final ReplicaState local;
    private final BiConsumer<String, ModelState> consumer;

    Actions(ModelState state, int localId, BiConsumer<String, ModelState> consumer) {
      this.state = state;
      this.localId = localId;
      this.consumer = consumer;
      local = state.getReplica(localId);
    }

    void runAll() {
      if (local.role() instanceof Leader leader) {
        proposeEntries();
        forEachPeer(peerId -> replicateEntries(leader, peerId));
      } else if (local.role() instanceof Recovering recovering) {
        forEachPeer(peerId -> probePeer(recovering, peerId));
        readArbiter(recovering);
      } else if (local.isInConsensus() && scenario.candidateIds().contains(localId)) {
        startCampaign();
      }
      if (local.isInConsensus() && !(local.role() instanceof Leader)) {
        forEachPeer(this::adoptCommitIndex);
      }
      if (local.role() instanceof Candidate candidate) {
        forEachPeer(peerId -> requestVote(candidate, peerId));
        countVotes(candidate);
      }
      if (state.remaining().restartCount() > 0 && scenario.restartableIds().contains(localId)) {
        restartAfterCrash();
        restartWithOldDisk();
      }
      if (state.remaining().restartCount() > 0 && scenario.erasableIds().contains(localId)) {
        Recovering role = new Recovering(DiskState.ERASED);
        restartAs("empty disk", new ReplicaState(0, true, emptyLog, 0, role));
      }
    }

    private void forEachPeer(IntConsumer action) {
      for (int peerId = 1; peerId <= scenario.nodeCount(); peerId++) {
        if (peerId != localId) {
          action.accept(peerId);
        }
      }
    }

    private Membership getMembership() {
      return local.log().configuration.membership();
    }

    /** A replica without a leader answers a pre-vote with its commit index. */
    private void adoptCommitIndex(int peerId) {
      ReplicaState peer = state.getReplica(peerId);
      if (peer.isInConsensus()
          && !(peer.role() instanceof Leader)
          && peer.commitIndex() > local.commitIndex()
          && local.log().startsWith(peer.log().prefixes.get(peer.commitIndex()))) {
        ReplicaState informed =
            new ReplicaState(
                local.term(), local.voted(), local.log(), peer.commitIndex(), local.role());
        consumer.accept("commit notice", state.withReplica(localId, informed));
      }
    }

    private void startCampaign() {
      boolean eligible =
          defect == Defect.SUSPENDED_VOTER_CAMPAIGNS
              ? getMembership().voters().contains(localId)
              : getQuorum(state, local).isActiveVoter(localId);
      if (eligible && state.remaining().campaignCount() > 0) {
        Candidate role = new Candidate(1 << localId);
        ReplicaState candidate =
            new ReplicaState(local.term() + 1, true, local.log(), local.commitIndex(), role);
        consumer.accept(
            "campaign",
            advanceBound(state, localId, candidate.term(), LogPosition.ORIGIN)
                .consumeBudget(Budget.CAMPAIGN)
                .withReplica(localId, candidate));
      }
    }

    private void requestVote(Candidate candidate, int peerId) {
      ReplicaState peer = state.getReplica(peerId);
      if (!getMembership().voters().contains(peerId)
          || !peer.isInConsensus()
          || peer.term() > local.term()
          || (peer.term() == local.term() && peer.voted())) {
        return;
      }
      boolean granted = local.log().last.isAtLeast(peer.log().last);
      int voteMask = candidate.voteMask() | (granted ? 1 << peerId : 0);
      ReplicaState voter =
          new ReplicaState(local.term(), granted, peer.log(), peer.commitIndex(), new Follower());
      consumer.accept(
          "vote",
          advanceBound(state, peerId, local.term(), LogPosition.ORIGIN)
              .withReplica(peerId, voter)
              .withReplica(localId, local.withRole(new Candidate(voteMask))));
    }

    /** This is a separate action, because a candidate waits for the fsync of its own vote. */
    private void countVotes(Candidate candidate) {
      IntPredicate hasVoted = nodeId -> (candidate.voteMask() & (1 << nodeId)) != 0;
      if (defect == Defect.SUSPENDED_VOTE_COUNTS
          ? getMembership().hasQuorum(hasVoted)
          : getQuorum(state, local).isMetBy(hasVoted)) {
        ReplicaState leader = appendEntry(local.log().configuration).withRole(new Leader(Map.of()));
        consumer.accept("win", state.withLedTerm(local.term()).withReplica(localId, leader));
      }
    }

    private ReplicaState appendEntry(Configuration configuration) {
      ModelLog log = local.log().appendEntry(local.term(), configuration);
      return new ReplicaState(local.term(), true, log, local.commitIndex(), local.role());
    }

    private void proposeEntries() {
      if (state.remaining().proposalCount() > 0) {
        ReplicaState leader = appendEntry(local.log().configuration);
        consumer.accept(
            "propose", state.consumeBudget(Budget.PROPOSAL).withReplica(localId, leader));
      }
      if (state.remaining().changeCount() > 0
          && local.commitIndex() >= local.log().configurationIndex
          && local.log().prefixes.get(local.commitIndex()).last.term() == local.term()) {
        for (Configuration next : listNextConfigurations()) {
          consumer.accept(
              "change", state.consumeBudget(Budget.CHANGE).withReplica(localId, appendEntry(next)));
        }
      }
    }

    private List<Configuration> listNextConfigurations() {
      Membership members = getMembership();
      Configuration current = local.log().configuration;
      List<Integer> suspendedIds = current.suspendedIds();
      List<Configuration> configurations = new ArrayList<>();
      for (Integer nodeId : scenario.suspendableIds()) {
        List<Integer> toggledIds = new ArrayList<>(suspendedIds);
        if (!toggledIds.remove(nodeId)) {
          toggledIds.add(nodeId);
        }
        addSuspensions(configurations, toggledIds);
      }
      addSuspensions(configurations, suspendedIds);
      for (int nodeId : scenario.movableIds()) {
        boolean promotable = current.promotableIds().contains(nodeId);
        if (!members.contains(nodeId)) {
          Configuration added = current.createSuccessor(members.withLearner(nodeId), suspendedIds);
          configurations.add(
              scenario.variesPromotability()
                  ? added
                  : added.withPromotableIds(added.membership().learners()));
        } else if (promotable || defect == Defect.ANY_LEARNER_IS_PROMOTED) {
          configurations.add(current.createSuccessor(members.withVoter(nodeId), suspendedIds));
        }
        if (scenario.variesPromotability()) {
          configurations.add(current.withPromotableIds(promotable ? List.of() : List.of(nodeId)));
        }
        configurations.add(current.createSuccessor(members.without(nodeId), suspendedIds));
      }
      configurations.removeIf(next -> !isValidChange(next));
      return configurations;
    }

    private void addSuspensions(List<Configuration> configurations, List<Integer> nodeIds) {
      Configuration current = local.log().configuration;
      configurations.add(current.withSuspensions(nodeIds, Arbiter.NONE));
      if (scenario.tokenCount() > 0) {
        configurations.add(
            current.withSuspensions(nodeIds, new Arbiter(ARBITER_ID, state.token())));
      }
    }

    private boolean isValidChange(Configuration next) {
      Quorum quorum =
          new Quorum(local.log().configuration, next)
              .filterSuspensions(arbiter -> arbiter.token() == state.token());
      return !next.equals(local.log().configuration)
          && next.membership().voters().size() >= scenario.nodeCount() - 1
          && quorum.isActiveVoter(localId)
          && quorum.isMetBy(nodeId -> true);
    }

    private void replicateEntries(Leader leader, int peerId) {
      ReplicaState peer = state.getReplica(peerId);
      if (!peer.isInConsensus() || peer.term() > local.term()) {
        return;
      }
      boolean voted = peer.term() == local.term() && peer.voted();
      for (ModelLog sent : local.log().prefixes) {
        if (sent != local.log() && peer.log().startsWith(sent)) {
          continue;
        }
        int commitIndex = Math.max(peer.commitIndex(), local.commitIndex());
        ReplicaState follower =
            new ReplicaState(local.term(), voted, sent, commitIndex, new Follower());
        ReplicaState acknowledged = recordAcknowledgement(leader, peerId, sent);
        ModelLog committed = local.log().prefixes.get(acknowledged.commitIndex());
        ModelState witnessed = advanceBound(state, peerId, local.term(), sent.last);
        if (acknowledged.commitIndex() > local.commitIndex()
            && defect != Defect.LEADER_DOES_NOT_ADVANCE_ITS_BOUND) {
          witnessed = advanceBound(witnessed, localId, local.term(), committed.last);
        }
        consumer.accept(
            "replicate",
            witnessed
                .withReplica(peerId, follower)
                .withReplica(localId, acknowledged)
                .withCommitted(committed));
      }
    }

    /** Keeps only the match indexes that can still commit an entry, which is of this term. */
    private ReplicaState recordAcknowledgement(Leader leader, int peerId, ModelLog matched) {
      if (matched.last.term() < local.term()) {
        return local;
      }
      Map<Integer, Integer> matchIndexes = new TreeMap<>(leader.matchIndexes());
      matchIndexes.merge(peerId, matched.getLastIndex(), Math::max);
      long quorumIndex =
          getQuorum(state, local)
              .computeValue(
                  id ->
                      id == localId
                          ? local.log().getLastIndex()
                          : matchIndexes.getOrDefault(id, 0));
      int commitIndex = Math.max(local.commitIndex(), (int) quorumIndex);
      matchIndexes.values().removeIf(index -> index <= commitIndex);
      return new ReplicaState(
          local.term(), true, local.log(), commitIndex, new Leader(Map.copyOf(matchIndexes)));
    }

    /** A leader sends entries before its own fsync, so it can lose those that are uncommitted. */
    private void restartAfterCrash() {
      if (!local.isInConsensus()) {
        return;
      }
      for (ModelLog log : local.log().prefixes) {
        if (log == local.log()
            || (local.role() instanceof Leader
                && log.getLastIndex() >= local.commitIndex()
                && local.log().prefixes.get(log.getLastIndex() + 1).last.term() == local.term())) {
          Recovering role = new Recovering(DiskState.INTACT);
          for (int commitIndex : List.of(1, local.commitIndex())) {
            restartAs("crash", new ReplicaState(local.term(), true, log, commitIndex, role));
          }
        }
      }
    }

    private void restartWithOldDisk() {
      ModelState others = state.withReplica(localId, local.withRole(new Follower()));
      if (countDisks(others, DiskState.OLD) >= getMinoritySize()) {
        return;
      }
      for (ModelLog log : local.log().prefixes) {
        Recovering role = new Recovering(DiskState.OLD);
        restartAs(
            "old disk", new ReplicaState(log.last.term(), true, log, local.commitIndex(), role));
      }
      if (!state.committed().configuration.membership().contains(localId)) {
        restartAs("erase", new ReplicaState(0, true, emptyLog, 0, new Absent()));
      }
    }

    private void restartAs(String action, ReplicaState replica) {
      ModelState restarted = state.consumeBudget(Budget.RESTART).withReplica(localId, replica);
      consumer.accept(action, restarted);
      if (restarted.bounds().containsKey(localId)) {
        consumer.accept(action + " and reboot", restarted.withBound(localId, null));
      }
    }

    private void readArbiter(Recovering recovering) {
      if (scenario.tokenCount() > 0) {
        Set<Arbiter> arbiters =
            Set.copyOf(
                Sets.union(
                    recovering.confirmedArbiters(),
                    Set.of(new Arbiter(ARBITER_ID, state.token()))));
        Recovering role =
            new Recovering(
                recovering.disk(), recovering.replies(), arbiters, recovering.firstRoundTerm());
        consumer.accept("read arbiter", state.withReplica(localId, local.withRole(role)));
      }
    }

    /**
     * A leader discards the acknowledgements of earlier sessions. Only five voters rely on that.
     */
    private ModelState startSession(int peerId) {
      ReplicaState peer = state.getReplica(peerId);
      return peer.role() instanceof Leader leader
          ? state.withReplica(
              peerId,
              peer.withRole(
                  new Leader(
                      Map.copyOf(Maps.filterKeys(leader.matchIndexes(), id -> id != localId)))))
          : state;
    }

    private void probePeer(Recovering recovering, int peerId) {
      Map<Integer, Reply> replies =
          copyWith(recovering.replies(), peerId, state.getReplica(peerId).createReply());
      Map<Integer, ProbeReply> messages = new TreeMap<>();
      replies.forEach((nodeId, reply) -> messages.put(nodeId, toMessage(reply)));
      Reply localReply = local.createReply();
      ProbeReplies received =
          new ProbeReplies(
              localId,
              toMessage(localReply),
              messages,
              CommittedVoters.NONE,
              recovering.confirmedArbiters());
      Bound bound = state.bounds().get(localId);
      ModelState probed = received.needsSecondRound() ? startSession(peerId) : state;
      if (!hasEnoughReplies(received, bound)
          || !received.findBestReply().hasState()
          || waitsForOperator(received)) {
        Recovering role =
            new Recovering(
                recovering.disk(),
                replies,
                recovering.confirmedArbiters(),
                recovering.firstRoundTerm());
        consumer.accept("probe", probed.withReplica(localId, local.withRole(role)));
        return;
      }
      if (recovering.firstRoundTerm() < 0
          && received.needsSecondRound()
          && !(bound != null && received.coversBound(bound))
          && defect != Defect.ONE_ROUND_SUFFICES) {
        Recovering role =
            new Recovering(
                recovering.disk(),
                Map.of(),
                recovering.confirmedArbiters(),
                received.getHighestTerm());
        consumer.accept("next round", probed.withReplica(localId, local.withRole(role)));
        return;
      }
      long term =
          defect == Defect.TERM_IS_NOT_ADOPTED
              ? local.term()
              : Math.max(received.getHighestTerm(), recovering.firstRoundTerm());
      if (bound != null && defect != Defect.WITNESSED_TERM_IS_IGNORED) {
        term = Math.max(term, bound.term());
      }
      Reply source =
          defect == Defect.LOG_IS_NOT_COPIED
              ? localReply
              : replies.getOrDefault(received.findBestNodeId(), localReply);
      ModelLog log = source.log();
      int commitIndex = log == local.log() ? local.commitIndex() : source.commitIndex();
      ReplicaState recovered =
          new ReplicaState(Math.max(term, log.last.term()), true, log, commitIndex, new Follower());
      consumer.accept(
          "recover", resetBound(probed, localId, recovered).withReplica(localId, recovered));
    }
  }
}
