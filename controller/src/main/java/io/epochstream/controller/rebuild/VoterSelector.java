package io.epochstream.controller.rebuild;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.replication.group.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Selects the first voters of rebuilt groups. The planner balances them later. */
final class VoterSelector {
  private final ClusterSurvey survey;
  private final Multiset<Integer> replicaCounts = HashMultiset.create();

  /** How well a node suits a new group, best first. */
  private enum Suitability {
    FREE,
    DRAINING,
    /** It must first move a replaced replica out of its store. */
    HOLDS_OLD_STATE,
    /** It is lost, or retains a replica in the range. */
    UNAVAILABLE
  }

  /** A group's voters, of which {@code unavailableIds} start suspended. */
  record Voters(List<Integer> nodeIds, List<Integer> unavailableIds) {
    boolean hasQuorum() {
      return new Membership(nodeIds, List.of())
          .hasQuorum(nodeId -> !unavailableIds.contains(nodeId));
    }
  }

  VoterSelector(ClusterSurvey survey) {
    this.survey = survey;
    survey.map.getPlans().forEach(plan -> replicaCounts.addAll(plan.voters()));
  }

  /** Returns voters on distinct machines, starting with {@code sourceIds}. */
  Voters selectVoters(ClusterSurvey.FailedRange range, List<Integer> sourceIds) {
    ShardPlan plan = survey.map.findPlan(range.shardId());
    List<NodeRecord> members = survey.map.streamMembers().toList();
    List<NodeRecord> voters = new ArrayList<>();
    Comparator<NodeRecord> order =
        Comparator.<NodeRecord>comparingInt(
                node ->
                    sourceIds.contains(node.id()) ? sourceIds.indexOf(node.id()) : sourceIds.size())
            .thenComparing(node -> getSuitability(node, range))
            .thenComparing(node -> plan == null || !plan.voters().contains(node.id()))
            .thenComparingLong(
                node ->
                    voters.stream()
                        .filter(voter -> voter.info().zone().equals(node.info().zone()))
                        .count())
            .thenComparingInt(node -> replicaCounts.count(node.id()));
    for (int i = 0; i < survey.map.getReplicationFactor(); i++) {
      members.stream()
          .filter(
              node ->
                  voters.stream()
                      .noneMatch(voter -> voter.info().machine().equals(node.info().machine())))
          .min(order)
          .ifPresent(voters::add);
    }
    List<Integer> nodeIds = voters.stream().map(NodeRecord::id).toList();
    replicaCounts.addAll(nodeIds);
    return new Voters(
        nodeIds,
        voters.stream()
            .filter(
                node ->
                    !sourceIds.contains(node.id())
                        && getSuitability(node, range) == Suitability.UNAVAILABLE)
            .map(NodeRecord::id)
            .toList());
  }

  private Suitability getSuitability(NodeRecord node, ClusterSurvey.FailedRange range) {
    NodeSurvey nodeSurvey = survey.nodes.get(node.id());
    if (nodeSurvey == null) {
      return Suitability.UNAVAILABLE;
    }
    List<NodeSurvey.Replica> replicas =
        nodeSurvey.replicas().stream()
            .filter(
                replica ->
                    ClusterSurvey.overlaps(replica.route(), range.startHash(), range.endHash()))
            .toList();
    if (replicas.stream()
        .anyMatch(
            replica ->
                replica.retained() || (replica.diverged() && !survey.hasEnded(replica.route())))) {
      return Suitability.UNAVAILABLE;
    } else if (replicas.stream().anyMatch(NodeSurvey.Replica::hasState)) {
      return Suitability.HOLDS_OLD_STATE;
    }
    return node.state() == NodeRecord.State.ACTIVE ? Suitability.FREE : Suitability.DRAINING;
  }
}
