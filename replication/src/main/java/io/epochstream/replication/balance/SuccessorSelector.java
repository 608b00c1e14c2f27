package io.epochstream.replication.balance;

import io.epochstream.replication.raft.Leadership;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Designates a successor for each group that a node leads, so that the least loaded survivors share
 * the groups if it fails. See journal/failure-detection.md.
 */
final class SuccessorSelector {
  /** Spreads the groups of an idle node too. */
  private static final int MIN_GROUP_PERCENT = 10;

  private SuccessorSelector() {}

  /** Assumes that each group adds its share of the leader's {@code loadPercent} to a successor. */
  static void designateSuccessors(List<Leadership> leaderships, int loadPercent) {
    Map<Integer, Integer> addedPercents = new HashMap<>();
    for (Leadership leadership : leaderships) {
      int successorId =
          leadership.getCandidateLoads().entrySet().stream()
              .min(
                  Comparator.comparingInt(
                      load -> load.getValue() + addedPercents.getOrDefault(load.getKey(), 0)))
              .map(Map.Entry::getKey)
              .orElse(0);
      leadership.setSuccessor(successorId);
      addedPercents.merge(
          successorId, Math.max(MIN_GROUP_PERCENT, loadPercent / leaderships.size()), Integer::sum);
    }
  }
}
