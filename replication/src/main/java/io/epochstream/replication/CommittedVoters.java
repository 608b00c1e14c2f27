package io.epochstream.replication;

import java.util.List;

/**
 * A set of voters that a group has committed, as the cluster map or a peer reports it. It may be
 * arbitrarily old, but it proves that every log with a lower generation lacks a committed entry.
 *
 * @param generation the number of changes of the group's voters up to this set
 * @param term a term in which the set was committed
 * @param recoveries the forced recoveries that led to this set. Only the cluster map reports them
 */
public record CommittedVoters(
    List<Integer> nodeIds, long generation, long term, List<ForcedRecovery> recoveries) {
  public static final CommittedVoters NONE = new CommittedVoters(List.of(), 0, 0);

  public CommittedVoters(List<Integer> nodeIds, long generation, long term) {
    this(nodeIds, generation, term, List.of());
  }

  /**
   * Returns whether forced recoveries followed {@code logTerm}, and none lost a change of the
   * voters up to {@code logGeneration}.
   */
  boolean wasForcedFrom(long logGeneration, long logTerm) {
    List<ForcedRecovery> later =
        recoveries.stream()
            .filter(recovery -> Recovery.isForcedSince(logTerm, recovery.term()))
            .toList();
    return !later.isEmpty()
        && later.stream()
            .allMatch(
                recovery -> !recovery.isRepeated() && recovery.logGeneration() >= logGeneration);
  }

  /**
   * Returns whether a log of {@code logGeneration} lacks this set, although no operator has forced
   * a recovery up to {@code currentTerm}.
   */
  boolean supersedes(long logGeneration, long currentTerm) {
    return generation > logGeneration && !Recovery.isForcedSince(term, currentTerm);
  }
}
