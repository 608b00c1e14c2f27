package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilentControllerTest {
  @Test
  void operatorRequestsAreAnsweredBeforeTheCommandTimesOut() {
    try (SimulatedCluster cluster = ClusterFixture.startDefaultCluster(4)) {
      cluster.pollCondition("the placement", cluster.placement::isSettled);
      List<Integer> voterIds = cluster.fetchStatus().controllerNodeIds();
      voterIds.forEach(nodeId -> cluster.getNode(nodeId).getProcess().setPaused(true));
      SimulatedNode runningNode =
          cluster.nodes.stream()
              .filter(node -> !voterIds.contains(node.getId()))
              .findFirst()
              .orElseThrow();
      List<ClusterStatus> statuses = new ArrayList<>();
      List<ControlMessage> replies = new ArrayList<>();

      runningNode.runOnControlPlane(
          control -> {
            control.fetchStatus(builder -> statuses.add(builder.get()));
            control.setNodeState(runningNode.getId(), NodeRecord.State.DRAINING, replies::add);
          });
      // Each request of `cluster status` has a timeout of 6 s.
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(statuses).singleElement().matches(status -> status.controller() == null);
      assertThat(replies).singleElement().isInstanceOf(ControlMessage.Unavailable.class);
    }
  }
}
