package io.epochstream.replication.group;

import java.util.List;

/**
 * A set of voters that a group has committed, as the cluster map or a peer reports it. It may be
 * arbitrarily old, but it proves that every log with a lower generation lacks a committed entry.
 *
 * @param generation the number of changes of the group's voters up to this set
 */
public record CommittedVoters(List<Integer> nodeIds, long generation) {
  public static final CommittedVoters NONE = new CommittedVoters(List.of(), 0);

  public boolean supersedes(long logGeneration) {
    return generation > logGeneration;
  }
}
