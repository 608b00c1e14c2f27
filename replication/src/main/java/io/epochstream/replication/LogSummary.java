package io.epochstream.replication;

import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The end of one log of a group, by which a rebuild compares its sources.
 *
 * @param latest the last membership in the log, which is {@code committed} or its successor
 * @param suspendedIds the voters with a committed suspension that the log does not end
 * @param generation that of {@code latest}
 */
public record LogSummary(
    LogPosition last,
    Membership latest,
    Membership committed,
    List<Integer> suspendedIds,
    long generation,
    long committedGeneration) {
  static LogSummary create(LogPosition last, Quorum quorum) {
    return new LogSummary(
        last,
        quorum.latest().membership(),
        quorum.committed().membership(),
        quorum.committed().suspendedIds().stream().filter(quorum::hasCommittedSuspension).toList(),
        quorum.latest().generation(),
        quorum.committed().generation());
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
}
