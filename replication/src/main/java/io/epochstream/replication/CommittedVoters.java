package io.epochstream.replication;

import java.util.List;

/**
 * A set of voters that a group has committed, as the cluster map or a peer reports it. It may be
 * arbitrarily old, but it proves that every log with a lower generation lacks a committed entry.
 *
 * @param generation the number of changes of the group's voters up to this set
 * @param term a term in which the set was committed
 */
public record CommittedVoters(List<Integer> nodeIds, long generation, long term) {
  public static final CommittedVoters NONE = new CommittedVoters(List.of(), 0, 0);

  /**
   * Returns whether a log of {@code logGeneration} lacks this set, although no operator has forced
   * a recovery up to {@code currentTerm}.
   */
  boolean supersedes(long logGeneration, long currentTerm) {
    return generation > logGeneration && !Recovery.isForcedSince(term, currentTerm);
  }
}
