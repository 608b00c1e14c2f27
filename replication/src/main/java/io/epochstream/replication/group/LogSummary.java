package io.epochstream.replication.group;

import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The end of one log of a group, by which a rebuild compares its sources.
 *
 * @param latest the last membership in the log, which is {@code committed} or its successor
 * @param suspendedIds the voters with a committed suspension that has provably not ended
 * @param promotedIds the voters of {@code latest} that joined as learners
 * @param generation that of {@code latest}
 */
public record LogSummary(
    LogPosition last,
    Membership latest,
    Membership committed,
    List<Integer> suspendedIds,
    List<Integer> promotedIds,
    long generation,
    long committedGeneration) {
  public static LogSummary create(LogPosition last, Quorum quorum) {
    return create(last, quorum, arbiter -> false);
  }

  /** Also trusts the revocable suspensions whose arbiter meets {@code isConfirmed}. */
  public static LogSummary create(LogPosition last, Quorum quorum, Predicate<Arbiter> isConfirmed) {
    return new LogSummary(
        last,
        quorum.latest().membership(),
        quorum.committed().membership(),
        quorum.committed().suspendedIds().stream()
            .filter(quorum.filterSuspensions(isConfirmed)::hasCommittedSuspension)
            .toList(),
        quorum.latest().promotedIds(),
        quorum.latest().generation(),
        quorum.committed().generation());
  }

  /**
   * Returns whether this log proves that the voter {@code nodeId} has lost entries. A learner is
   * promoted only once its log names it, so an earlier log that does not is from an old disk.
   *
   * @param voterLog the log of that voter
   */
  public boolean provesLossOf(int nodeId, LogSummary voterLog) {
    return promotedIds.contains(nodeId)
        && !voterLog.latest().contains(nodeId)
        && !voterLog.last().isAtLeast(last);
  }

  /**
   * Returns whether this log has every entry that its group has committed or can still commit.
   * {@code RecoveryModelTest} checks this rule.
   *
   * @param intactLogEnds by node id, the last position of each sealed log that has lost no entry
   */
  public boolean hasAllCommits(Map<Integer, LogPosition> intactLogEnds, int replicationFactor) {
    IntPredicate mayHoldLaterCommit =
        nodeId -> !intactLogEnds.containsKey(nodeId) && !suspendedIds.contains(nodeId);
    int minVoterCount = Membership.getMinVoterCount(replicationFactor);
    return !latest.voters().isEmpty()
        && intactLogEnds.values().stream().allMatch(last::isAtLeast)
        && !latest.canCommitAlone(mayHoldLaterCommit, minVoterCount)
        && !committed.canCommitAlone(mayHoldLaterCommit, minVoterCount);
  }

  /** Returns a copy for which {@link #hasAllCommits} is false. */
  public LogSummary withoutVoters() {
    return new LogSummary(
        last,
        Membership.NONE,
        committed,
        suspendedIds,
        promotedIds,
        generation,
        committedGeneration);
  }
}
