package io.epochstream.controller;

import io.epochstream.replication.group.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Finds a group's next membership on the way to its planned voters. It is stateless, so any leader
 * can resume or redirect a move.
 */
public final class MembershipSteps {
  private MembershipSteps() {}

  /**
   * Returns the next membership, or {@code current} if there is nothing to do yet. One replica
   * moves at a time: it is added as a learner and promoted, and only then is a voter removed. Two
   * voters never share a machine, so a move within a machine removes before it promotes.
   *
   * @param isCaughtUp whether a learner has nearly all of the log
   */
  public static Membership computeNextStep(
      Membership current,
      List<Integer> plannedVoters,
      IntFunction<String> machines,
      IntPredicate isAlive,
      IntPredicate isCaughtUp) {
    for (int learnerId : current.learners()) {
      if (!plannedVoters.contains(learnerId)) {
        return current.without(learnerId);
      }
    }
    List<Integer> voters = current.voters();
    List<Integer> leaving =
        voters.stream()
            .filter(nodeId -> !plannedVoters.contains(nodeId))
            .sorted(
                Comparator.<Integer, Boolean>comparing(isAlive::test)
                    .thenComparing(voters::indexOf, Comparator.reverseOrder()))
            .toList();
    int plannedLeaderId = plannedVoters.get(0);
    if (voters.indexOf(plannedLeaderId) > 0) {
      return current.withPreferredLeader(plannedLeaderId);
    }
    if (voters.size() > plannedVoters.size()) {
      return current.without(leaving.get(0));
    }
    if (current.learners().isEmpty()) {
      return plannedVoters.stream()
          .filter(nodeId -> !voters.contains(nodeId))
          .min(
              Comparator.comparing(
                  nodeId ->
                      findOnSameMachine(leaving, nodeId, machines)
                          .map(voterId -> isAlive.test(voterId) ? 2 : 1)
                          .orElse(0)))
          .map(current::withLearner)
          .orElseGet(() -> new Membership(plannedVoters, List.of()));
    }
    int learnerId = current.learners().get(0);
    Integer replacedId = findOnSameMachine(leaving, learnerId, machines).orElse(null);
    if (replacedId == null || plannedVoters.size() == 1) {
      return current.withVoter(learnerId);
    }
    if (voters.size() < plannedVoters.size()) {
      // The plan changed in the middle of such a move. Another learner restores the size first.
      return current.without(learnerId);
    }
    return isCaughtUp.test(learnerId) ? current.without(replacedId) : current;
  }

  private static Optional<Integer> findOnSameMachine(
      List<Integer> nodeIds, int nodeId, IntFunction<String> machines) {
    return nodeIds.stream()
        .filter(otherId -> machines.apply(otherId).equals(machines.apply(nodeId)))
        .findFirst();
  }
}
