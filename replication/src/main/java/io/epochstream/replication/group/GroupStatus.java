package io.epochstream.replication.group;

import java.util.List;
import java.util.Map;

/**
 * One replica's view of its group.
 *
 * @param leaderId 0 if unknown
 * @param membership the latest committed membership that this replica knows
 * @param followerLag on a leader, the number of entries that each other member has not acknowledged
 * @param awaitedNodeIds while recovering, the members that have not answered. Otherwise the
 *     unreachable voters, if the reachable ones are a majority only with a suspended voter
 * @param lostNodeIds the damaged, empty or restored replicas, if only they may have held a
 *     committed entry and this replica therefore waits for an operator
 * @param suspendedNodeIds the voters whose suspension has committed, until their reinstatement has
 *     committed too
 */
public record GroupStatus(
    int shardId,
    Role role,
    long term,
    int leaderId,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    Membership membership,
    Map<Integer, Long> followerLag,
    List<Integer> awaitedNodeIds,
    List<Integer> lostNodeIds,
    List<Integer> suspendedNodeIds) {
  /** A replica's part in its group. */
  public enum Role {
    /** Probes its peers or copies their state, and neither votes nor acknowledges entries. */
    RECOVERING,
    /** Takes no further part in its group, which a rebuild replaces. */
    SEALED,
    LEARNER,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /** Returns whether the replica is neither recovering nor sealed. */
  public boolean takesPartInRaft() {
    return role != Role.RECOVERING && role != Role.SEALED;
  }

  /** Returns all voters if no leader is known, and on the leader those without any match. */
  public List<Integer> listAbsentVoterIds() {
    return membership.voters().stream()
        .filter(nodeId -> leaderId == 0 || followerLag.getOrDefault(nodeId, -1L) == lastIndex)
        .toList();
  }
}
