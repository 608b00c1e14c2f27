package io.epochstream.replication;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.protocol.ShardLeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The safety invariants of one group, over all its replicas and their boots. */
final class GroupChecker {
  final List<Long> commitLatenciesNanos = new ArrayList<>();
  final Set<Long> discardedEntries = new HashSet<>();
  int installedSnapshotCount;
  int writtenPageCount;

  /** Whether the load proposes nothing to this group. */
  boolean quiet;

  int confirmationCount;
  int abandonedProposalCount;
  private final Map<Long, Long> digestsByIndex = new HashMap<>();
  private final TreeMap<Long, Integer> leadersByTerm = new TreeMap<>();

  /** The time from which each term's leader may acknowledge a fence. */
  private final TreeMap<Long, Long> fenceNanosByTerm = new TreeMap<>();

  private long highestAppliedIndex;
  private long highestServingTerm;

  void recordApply(int nodeId, DigestStateMachine.State state) {

    long expected = digestsByIndex.computeIfAbsent(state.index(), unused -> state.digest());
    checkState(
        expected == state.digest(),
        "node %s applied a different history at index %s",
        nodeId,
        state.index());
    highestAppliedIndex = Math.max(highestAppliedIndex, state.index());
  }

  void recordLeader(ShardLeader leader) {
    if (leader.nodeId() != 0) {
      int expected = leadersByTerm.computeIfAbsent(leader.term(), unused -> leader.nodeId());
      checkState(
          expected == leader.nodeId(), "node %s already led the term of %s", expected, leader);
    }
  }

  void recordLeadershipGained(long term, long fenceNanos) {
    highestServingTerm = Math.max(highestServingTerm, term);
    fenceNanosByTerm.put(term, fenceNanos);
  }

  /** Checks an entry that the leader of {@code term} has logged. */
  void checkLease(long term, long proposedNanos) {
    fenceNanosByTerm
        .tailMap(term, /* inclusive= */ false)
        .forEach(
            (laterTerm, fenceNanos) ->
                checkState(
                    proposedNanos < fenceNanos,
                    "term %s logged a proposal after its lease had ended for term %s",
                    term,
                    laterTerm));
  }

  long getHighestAppliedIndex() {
    return highestAppliedIndex;
  }

  long getHighestServingTerm() {
    return highestServingTerm;
  }

  int getElectionCount() {
    return leadersByTerm.size();
  }

  int getCommitCount() {
    return commitLatenciesNanos.size();
  }

  /** Accepts the loss of the entries above {@code index}. */
  void forgetEntriesAfter(long index) {
    digestsByIndex.keySet().removeIf(key -> key > index);
  }
}
