package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.protocol.Expiry;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader of shard 1 gets plans for a split that the current controller has not issued. */
class LostPlanTest {
  private static final List<String> STREAMS =
      IntStream.range(0, 24).mapToObj(index -> "stream" + index).toList();

  private final SimulatedCluster cluster =
      ClusterFixture.startCluster(
          1,
          new SimulationSettings(
              3,
              1,
              3,
              3,
              250_000,
              2_000_000,
              new NodeSettings(
                  ReplicaSettings.DEFAULT,
                  ReplicationSettings.DEFAULTS,
                  SimulationSettings.FIXED_PLACEMENT,
                  64 << 10)));
  private final ScriptedClient client = new ScriptedClient(cluster);

  @BeforeEach
  void createStreams() {
    cluster.runFor(Duration.ofSeconds(3));
    STREAMS.forEach(stream -> client.createStream(stream, Expiry.UNSET));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** The successor adopts such a split, because a leader may have begun it before the rebuild. */
  @Test
  void leaderIgnoresAPlanOfAReplacedControllerUntilItsSuccessorIssuesIt() {
    for (String machine : List.of("machine4", "machine5")) {
      cluster.addNode(machine);
      cluster.runFor(Duration.ofSeconds(3));
    }
    ClusterFixture.moveGroup(cluster, ClusterMap.FOUNDING_CONTROLLER_ID, List.of(3, 4, 5));
    cluster.runFor(Duration.ofSeconds(3));
    long generation = getMap().findShard(ClusterMap.FOUNDING_CONTROLLER_ID).generation();
    cluster.nodes.subList(3, 5).forEach(SimulatedNode::cutPower);
    cluster.runFor(Duration.ofSeconds(3));
    ClusterFixture.rebuildCluster(cluster, cluster.getNode(1), 4, 5);

    cluster.nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(20));
    int controllerId = getMap().getControllerId();
    List<Integer> shardVoterIds = getMap().findShard(1).membership().voters();
    List<SimulatedNode> stoppedNodes =
        getMap().findShard(controllerId).membership().voters().stream()
            .sorted(Comparator.comparing(shardVoterIds::contains))
            .limit(2)
            .map(cluster::getNode)
            .toList();
    stoppedNodes.forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.nodes)
        .flatExtracting(SimulatedNode::getGroupStatuses)
        .filteredOn(status -> status.role() == GroupStatus.Role.LEADER)
        .extracting(GroupStatus::shardId)
        .contains(1)
        .doesNotContain(controllerId);

    publishSplitPlans(/* childId= */ 9, Version.computeControllerTerm(generation, 1 << 20));

    assertThat(cluster.nodes).allMatch(node -> node.findStatus(9).isEmpty());
    stoppedNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(20));
    assertStreamsExist();
    assertThat(cluster.nodes).allMatch(SimulatedNode::isReady);
    assertThat(getMap().getPlans())
        .allMatch(plan -> plan.isFulfilledBy(getMap().findShard(plan.id())));
  }

  @Test
  void leaderIgnoresAPlanWithTheIdOfARunningShard() {
    publishSplitPlans(/* childId= */ 3, /* controllerTerm= */ 2);

    assertShardsRun(1, 2, 3);
  }

  @Test
  void leaderExecutesACurrentPlanWithAnUnusedId() {
    publishSplitPlans(/* childId= */ 4, /* controllerTerm= */ 2);

    assertShardsRun(1, 4, 2, 3);
  }

  /** Puts plans that split shard 1 into each map, without the controller. */
  private void publishSplitPlans(int childId, long controllerTerm) {
    ShardPlan parent = getMap().findPlan(1);
    long splitHash = parent.endHash() / 2;
    Version version = new Version(controllerTerm, 1000);
    List<ShardPlan> plans =
        List.of(
            new ShardPlan(version, 1, 0, splitHash, splitHash, parent.voters()),
            new ShardPlan(
                version, childId, splitHash, parent.endHash(), splitHash, parent.voters()));
    for (SimulatedNode node : cluster.nodes) {
      node.runOnControlPlane(control -> plans.forEach(control.getMap()::mergeRecord));
    }
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void assertStreamsExist() {
    STREAMS.forEach(stream -> assertThat(client.describeStream(stream).name()).isEqualTo(stream));
  }

  private void assertShardsRun(Integer... shardIds) {
    assertStreamsExist();
    for (SimulatedNode node : cluster.nodes) {
      assertThat(node.getGroupStatuses())
          .as(cluster.describeReplicas())
          .filteredOn(status -> !getMap().isControllerId(status.shardId()))
          .allMatch(status -> status.leaderId() != 0)
          .extracting(GroupStatus::shardId)
          .containsExactlyInAnyOrder(shardIds);
      assertThat(node.isReady()).as("node %d is ready", node.getId()).isTrue();
    }
  }

  private ClusterMap getMap() {
    return cluster.nodes.stream()
        .map(SimulatedNode::findMap)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }
}
