package io.epochstream.replication;

import io.epochstream.replication.group.Membership;
import java.util.List;

/** Moves a group to a set of voters one step at a time, as a placement controller would. */
final class TestController {
  private TestController() {}

  /** Takes the next step, and returns whether the voters are already {@code targetIds}. */
  static boolean reconcile(TestCluster cluster, int groupId, List<Integer> targetIds) {
    TestNode leader = cluster.findLeader(groupId).orElse(null);
    if (leader == null) {
      return false;
    }
    Membership current = leader.getStatus(groupId).membership();
    for (TestNode node : cluster.nodes) {
      if (node.running && current.contains(node.id) && node.getStatus(groupId) == null) {
        node.startGroup(groupId, current.voters(), false);
      }
    }
    Membership next = computeNextStep(current, targetIds);
    leader.loop.execute(() -> leader.service.changeMembership(groupId, next));
    return next.equals(current);
  }

  private static Membership computeNextStep(Membership current, List<Integer> targetIds) {
    for (int nodeId : current.getMembers()) {
      if (!targetIds.contains(nodeId)
          && (current.learners().contains(nodeId) || current.voters().size() > targetIds.size())) {
        return current.without(nodeId);
      }
    }
    for (int nodeId : targetIds) {
      if (!current.voters().contains(nodeId)) {
        return current.contains(nodeId) ? current.withVoter(nodeId) : current.withLearner(nodeId);
      }
    }
    return new Membership(targetIds, List.of());
  }
}
