package io.epochstream.replication.recovery;

import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.peer.PeerMessage.ProbeReply;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The recovery rule: decides from the answers so far whom a restarted replica must still ask.
 * {@code RecoveryModelTest} checks this class and {@link Quorum} exhaustively.
 *
 * <p>Every election or commit that the replica took part in was started by another voter, or needed
 * one, and that voter remembers. So the replica asks <em>all</em> other voters. A majority is not
 * enough: the voter left out may be a candidate that holds the lost vote. The exception is a voter
 * with a committed suspension, which can neither lead nor complete a quorum.
 *
 * <p>The members are those named by the most up-to-date log reported, so an old membership leads to
 * the current one. Promotable learners, and voters whose removal has not committed, are asked as
 * well: either may be a candidate under a membership that this replica has lost. A learner is not
 * awaited while the group has an {@linkplain #hasEstablishedLeader established leader}.
 *
 * <p>A replica whose {@link BootWitness} has a bound knows what it has forgotten, and needs only
 * replies that {@linkplain #coversBound cover} it.
 *
 * @param localReply the answer that the recovering replica on node {@code localId} would give
 * @param latestVoters the latest committed voters that the node knows from outside its log
 * @param confirmedArbiters the arbiters whose tokens the replica has read since its restart
 */
public record ProbeReplies(
    int localId,
    ProbeReply localReply,
    Map<Integer, ProbeReply> repliesByPeer,
    CommittedVoters latestVoters,
    Set<Arbiter> confirmedArbiters) {
  private static final int MIN_VOTERS_FOR_TWO_LOSSES = 5;

  static final Comparator<ProbeReply> BY_LOG =
      Comparator.comparing(ProbeReply::last)
          .thenComparing(ProbeReply::hasState)
          .thenComparingLong(ProbeReply::commitIndex);

  /** Returns the node with the most up-to-date log, which is the local node in a tie. */
  int findBestNodeId() {
    int bestId = localId;
    for (Map.Entry<Integer, ProbeReply> reply : repliesByPeer.entrySet()) {
      ProbeReply best = getReply(bestId);
      int order = Boolean.compare(isSuperseded(best), isSuperseded(reply.getValue()));
      if (order > 0 || (order == 0 && BY_LOG.compare(reply.getValue(), best) > 0)) {
        bestId = reply.getKey();
      }
    }
    return bestId;
  }

  /**
   * Returns whether the log of {@code reply} lacks a committed change of the voters. Its terms then
   * prove nothing, because restored voters may have continued it among themselves.
   */
  boolean isSuperseded(ProbeReply reply) {
    return Math.max(getHighestCommittedGeneration(), localReply.committed().generation())
        > reply.latest().generation();
  }

  /**
   * Returns whether the local log lacks a committed change of its voters, and so does each of those
   * voters that has answered. Once all have answered, that proves that a majority was restored from
   * before the change. The directories of a declared restore may differ in age.
   */
  boolean isRestoreSuspected(int replicationFactor) {
    List<Integer> voterIds = localReply.membership().voters();
    return isSuperseded(localReply)
        && voterIds.stream().noneMatch(id -> getLoss(id).cause() == LogLoss.Cause.RESTORED)
        && voterIds.size() >= replicationFactor
        && voterIds.stream()
            .map(this::getReply)
            .allMatch(
                reply ->
                    reply.hasState()
                        && reply.latest().generation() <= localReply.latest().generation());
  }

  long getHighestCommittedGeneration() {
    return repliesByPeer.values().stream()
        .mapToLong(reply -> reply.committed().generation())
        .reduce(latestVoters.generation(), Math::max);
  }

  boolean hasAnswered(int nodeId) {
    return nodeId == localId || repliesByPeer.containsKey(nodeId);
  }

  ProbeReply findBestReply() {
    return getReply(findBestNodeId());
  }

  /** Returns the local reply if {@code nodeId} has not answered. */
  ProbeReply getReply(int nodeId) {
    return repliesByPeer.getOrDefault(nodeId, localReply);
  }

  long getHighestTerm() {
    return repliesByPeer.values().stream()
        .mapToLong(ProbeReply::term)
        .reduce(localReply.term(), Math::max);
  }

  /** Returns the members that have yet to answer, which are the seeds if no log names any. */
  List<Integer> listAwaitedIds(List<Integer> seedNodeIds) {
    ProbeReply best = findBestReply();
    Set<Integer> nodeIds = new TreeSet<>(best.membership().voters());
    if (!hasEstablishedLeader()) {
      best.membership().learners().stream()
          .filter(
              id ->
                  best.latest().promotableIds().contains(id)
                      || best.committed().promotableIds().contains(id))
          .forEach(nodeIds::add);
    }
    nodeIds.addAll(nodeIds.isEmpty() ? seedNodeIds : best.committed().membership().voters());
    if (isRestored(localId) && !hasEstablishedLeader()) {
      // Any member's snapshot may be the latest one.
      nodeIds.addAll(best.membership().learners());
      nodeIds.addAll(seedNodeIds);
    }
    // A voter of the best log may have been replaced, and then have lost its tombstone.
    best.membership().voters().stream()
        .filter(repliesByPeer::containsKey)
        .forEach(voterId -> nodeIds.addAll(getReply(voterId).referredIds()));
    if (isSuperseded(best)) {
      nodeIds.addAll(latestVoters.nodeIds());
    }
    return nodeIds.stream().filter(this::isReplyMissing).toList();
  }

  /**
   * Returns whether {@code nodeId} has neither answered nor been suspended. A suspension is no
   * evidence if a voter knows nothing of the group, because that voter may have ended it, or if the
   * voters were restored.
   */
  boolean isReplyMissing(int nodeId) {
    if (hasAnswered(nodeId)) {
      return false;
    }
    ProbeReply best = findBestReply();
    return !isSuspended(nodeId)
        || isSuperseded(best)
        || lacksOriginalVoter(best.membership())
        || best.membership().voters().stream().anyMatch(this::isGroupUnknownTo);
  }

  private boolean isSuspended(int nodeId) {
    return findBestReply()
        .getQuorum()
        .filterSuspensions(confirmedArbiters::contains)
        .hasCommittedSuspension(nodeId);
  }

  /** Returns whether a voter that has answered runs on copied files, and none on original ones. */
  private boolean lacksOriginalVoter(Membership membership) {
    List<LogLoss.Cause> causes =
        membership.voters().stream()
            .filter(this::hasAnswered)
            .map(nodeId -> getLoss(nodeId).cause())
            .toList();
    return (causes.contains(LogLoss.Cause.COPIED) || causes.contains(LogLoss.Cause.RESTORED))
        && !causes.contains(LogLoss.Cause.NONE);
  }

  /**
   * Returns whether the local replica is a learner that needs no further answer, so that it can
   * replace a dead voter. If a majority of an odd number of voters knows of no promotion, none has
   * committed, and any two quorums of an uncommitted one share another voter. So nothing depends on
   * what this replica has lost.
   */
  boolean isConfirmedLearner() {
    ProbeReply best = findBestReply();
    Membership membership = best.membership();
    return !membership.voters().contains(localId)
        && !best.committed().membership().voters().contains(localId)
        && membership.voters().size() % 2 == 1
        && membership.hasQuorum(
            nodeId -> repliesByPeer.containsKey(nodeId) && getReply(nodeId).hasState());
  }

  /**
   * Returns whether a second voter may lose its state during the probes. That can be a leader which
   * has just completed a quorum with a forgotten acknowledgement or vote, and with a peer whose
   * reply is older. Only replies that follow those of all voters show that.
   */
  boolean needsSecondRound() {
    ProbeReply best = findBestReply();
    return Math.max(
            best.membership().voters().size(), best.committed().membership().voters().size())
        >= MIN_VOTERS_FOR_TWO_LOSSES;
  }

  /**
   * Returns whether the best log replaces every entry that the local replica has acknowledged. With
   * that log and the term of {@code bound}, the replica has lost nothing that Raft relies on. The
   * majority is not needed for that: it lets a peer report a stale witness or a lost log.
   */
  boolean coversBound(BootWitness.Bound bound) {
    ProbeReply best = findBestReply();
    return best.last().isAtLeast(bound.position())
        && !isSuperseded(best)
        && best.membership().hasQuorum(this::hasAnswered)
        && streamAnsweredIds().anyMatch(nodeId -> getReply(nodeId).hasState());
  }

  /**
   * Returns the nodes whose lost logs may have held the only copies of a committed entry. The
   * replica must not proceed unless the result is empty.
   */
  public List<Integer> listBlockingLossIds(int minVoterCount) {
    ProbeReply best = findBestReply();
    List<Integer> lostIds = listLostIds(best.membership());
    // A founding node that restarted before it had joined has an empty disk too.
    boolean isNewGroup =
        best.last().equals(LogPosition.ORIGIN)
            && lostIds.stream()
                .noneMatch(nodeId -> getLoss(nodeId).cause() == LogLoss.Cause.DAMAGED);
    if (lostIds.contains(localId)
        && !isNewGroup
        && best.membership().canCommitAlone(lostIds::contains, minVoterCount)) {
      return lostIds;
    }
    return streamAnsweredIds()
        .filter(
            nodeId -> !isRestored(nodeId) && !best.last().isAtLeast(getLoss(nodeId).committed()))
        .toList();
  }

  /**
   * Returns the highest index that the restored replicas prove to have committed in the source
   * cluster, or 0: one of them knows that, or a majority has stored the entry within its term.
   */
  long findProvenIndex() {
    return streamAnsweredIds()
        .filter(this::isRestored)
        .map(this::getReply)
        .mapToLong(
            reply ->
                reply.membership().hasQuorum(id -> hasRestoredEntry(id, reply.loss().committed()))
                    ? Math.max(reply.commitIndex(), reply.loss().committed().index())
                    : reply.commitIndex())
        .reduce(0, Math::max);
  }

  private boolean hasRestoredEntry(int nodeId, LogPosition entry) {
    LogPosition end = getLoss(nodeId).committed();
    return isRestored(nodeId) && end.term() == entry.term() && end.index() >= entry.index();
  }

  private boolean isRestored(int nodeId) {
    return getLoss(nodeId).cause() == LogLoss.Cause.RESTORED;
  }

  private Stream<Integer> streamAnsweredIds() {
    return Stream.concat(Stream.of(localId), repliesByPeer.keySet().stream());
  }

  /**
   * Files of an earlier release count only beside both an empty or damaged log and an original one.
   * Otherwise they are an upgrade, from which the group must continue.
   */
  private List<Integer> listLostIds(Membership membership) {
    List<Integer> memberIds = membership.getMembers().stream().filter(this::hasAnswered).toList();
    boolean countsUpgrades =
        memberIds.stream().anyMatch(this::isEmptyOrDamaged)
            && memberIds.stream().anyMatch(id -> getLoss(id).cause() == LogLoss.Cause.NONE);
    return memberIds.stream()
        .filter(
            id ->
                isEmptyOrDamaged(id)
                    || isProvenOldDisk(id)
                    || (isUnsuspendedCopy(id)
                        && (countsUpgrades || getLoss(id).cause() == LogLoss.Cause.COPIED)))
        .toList();
  }

  /**
   * A voter whose committed suspension is in the best log has completed no later quorum, unless the
   * other lost logs held a whole quorum that ended the suspension, and those block by themselves.
   */
  private boolean isUnsuspendedCopy(int nodeId) {
    return getLoss(nodeId).cause().mayBeCopy()
        && getLoss(nodeId).cause() != LogLoss.Cause.RESTORED
        && !isSuspended(nodeId);
  }

  /** The directories of a declared restore may differ in age, and its shards log their own loss. */
  private boolean isProvenOldDisk(int nodeId) {
    return getLoss(nodeId).cause() != LogLoss.Cause.RESTORED
        && findBestReply().summarizeLog().provesLossOf(nodeId, getReply(nodeId).summarizeLog());
  }

  private boolean isEmptyOrDamaged(int nodeId) {
    LogLoss.Cause cause = getLoss(nodeId).cause();
    return cause == LogLoss.Cause.ERASED || cause == LogLoss.Cause.DAMAGED;
  }

  private LogLoss getLoss(int nodeId) {
    return hasAnswered(nodeId) ? getReply(nodeId).loss() : LogLoss.NONE;
  }

  /** Returns whether the peer {@code nodeId} answered that it knows nothing of the group. */
  boolean isGroupUnknownTo(int nodeId) {
    ProbeReply reply = repliesByPeer.get(nodeId);
    return reply != null && reply.membership().equals(Membership.NONE);
  }

  /**
   * Returns whether another node leads the highest term, and a majority of the voters without this
   * one holds an entry of that term. No learner can then become leader: the leader would know of a
   * promotion in its own term, and that majority refuses a log that ends in an earlier term.
   */
  private boolean hasEstablishedLeader() {
    long term = getHighestTerm();
    return repliesByPeer.values().stream()
        .filter(reply -> reply.leading() && reply.term() == term)
        .anyMatch(leader -> leader.membership().hasQuorum(nodeId -> hasEntryOf(nodeId, term)));
  }

  private boolean hasEntryOf(int peerId, long term) {
    return repliesByPeer.containsKey(peerId) && getReply(peerId).last().term() == term;
  }
}
