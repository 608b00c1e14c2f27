package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.replication.group.GroupStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalTest {
  private static final int ADDED_NODE_ID = 6;

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 1000, 2000})
  void removalWaitsWhileTheControllerHasStaleDescriptors(int removalDelayMs) {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(ADDED_NODE_ID - 1)) {
      // A drained node 1 still relays all descriptors, but no longer leads the controller.
      SimulatedNode relay = cluster.getNode(1);
      setNodeState(relay, 1, NodeRecord.State.DRAINING);
      cluster.runFor(Duration.ofSeconds(5));
      cluster.pollCondition("the drain", cluster.placement::isSettled);
      SimulatedNode controller =
          cluster.getNode(
              listLeaderStatuses(cluster).stream()
                  .filter(status -> status.shardId() == ClusterMap.FOUNDING_CONTROLLER_ID)
                  .findFirst()
                  .orElseThrow()
                  .leaderId());
      cluster.addNode("added");
      cluster.pollCondition(
          "a plan for the added node",
          () ->
              cluster.placement.map.getPlans().stream()
                  .anyMatch(plan -> plan.voters().contains(ADDED_NODE_ID)));

      var link = cluster.network.getLink(relay.getHost(), controller.getHost());
      link.setConditions(1, 0);
      cluster.runFor(Duration.ofMillis(removalDelayMs));
      setNodeState(controller, ADDED_NODE_ID, NodeRecord.State.REMOVING);
      cluster.pollCondition(
          "the removal",
          () ->
              requireNonNull(cluster.placement.map.findNode(ADDED_NODE_ID)).state()
                  == NodeRecord.State.REMOVED);

      assertThat(listLeaderStatuses(cluster))
          .isNotEmpty()
          .noneMatch(status -> status.membership().contains(ADDED_NODE_ID));
      link.setConditions(0, 0);
      cluster.pollCondition("a settled cluster", cluster.placement::isSettled);
      assertThat(cluster.getNode(ADDED_NODE_ID).getGroupStatuses()).isEmpty();
    }
  }

  private static void setNodeState(SimulatedNode gateway, int nodeId, NodeRecord.State state) {
    gateway.runOnControlPlane(control -> control.setNodeState(nodeId, state, reply -> {}));
  }

  private static List<GroupStatus> listLeaderStatuses(SimulatedCluster cluster) {
    return cluster.nodes.stream()
        .flatMap(node -> node.getGroupStatuses().stream())
        .filter(status -> status.role() == GroupStatus.Role.LEADER)
        .toList();
  }
}
