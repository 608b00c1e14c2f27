package io.epochstream.replication.recovery;

import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.recovery.ModelState.Budget;
import java.util.List;

/**
 * The bounds of one check of the {@link RecoveryModel}. At first every node has committed {@code
 * initial}, and node 1 leads.
 *
 * @param suspendableIds the voters that a leader may suspend and reinstate
 * @param movableIds the nodes that a leader may add, promote and remove, while all nodes but one
 *     vote
 * @param candidateIds the nodes that may campaign
 * @param restartableIds the nodes that may crash, or return with a disk whose loss they cannot
 *     detect
 * @param erasableIds the nodes that may lose their disks and report that
 * @param tokenCount the number of tokens that an arbiter may have in turn, or 0 without one
 */
record ModelScenario(
    int nodeCount,
    Configuration initial,
    List<Integer> suspendableIds,
    List<Integer> movableIds,
    List<Integer> candidateIds,
    List<Integer> restartableIds,
    List<Integer> erasableIds,
    Budget budget,
    boolean hasBootWitnesses,
    int tokenCount) {
  /** Otherwise each learner is promotable from the start, which leaves more changes for moves. */
  boolean variesPromotability() {
    return !initial.promotableIds().equals(initial.membership().learners());
  }
}
