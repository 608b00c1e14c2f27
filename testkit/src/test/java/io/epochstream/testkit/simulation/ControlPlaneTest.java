package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ClusterHealth;
import io.epochstream.controller.ClusterHealth.GroupHealth;
import io.epochstream.controller.ClusterHealth.NodeHealth;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.testkit.engine.EngineCounter;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class ControlPlaneTest {
  private final List<SimulatedCluster> clusters = new ArrayList<>();

  @AfterEach
  void closeClusters() {
    clusters.forEach(SimulatedCluster::close);
  }

  @Test
  void clusterGrowsAndHealsWhileTheSteadyControllerDoesNothing() {
    Map<String, ScaleSimulation.Phase> phases = new HashMap<>();
    ScaleSimulation.runPhases(1, 4, 2, phase -> phases.put(phase.name(), phase));

    assertThat(phases.get("steady"))
        .isEqualTo(new ScaleSimulation.Phase("steady", 10, 16, 0, 0, 0, 0, 0));
    // The balancing splits depend on the order in which moves finish, which PlannerTest fixes.
    assertThat(requireNonNull(phases.get("grow")).shardCount()).isBetween(20, 30);
    assertThat(requireNonNull(phases.get("lose")).recordCount()).isPositive();
  }

  @Test
  void shardsServeAndFailOverWithoutTheController() {
    SimulatedCluster cluster = startCluster(12);
    // Separates the shards from two controller voters, so that only the controller loses its
    // majority.
    ClusterMap map = cluster.placement.map;
    List<Integer> lostIds =
        requireNonNull(map.findPlan(ClusterMap.FOUNDING_CONTROLLER_ID)).voters().subList(0, 2);
    for (ShardPlan plan : List.copyOf(map.getPlans())) {
      if (plan.id() != ClusterMap.FOUNDING_CONTROLLER_ID && plan.voters().containsAll(lostIds)) {
        List<Integer> voters =
            Stream.concat(
                    Stream.of(lostIds.get(0)),
                    map.streamMembers()
                        .map(NodeRecord::id)
                        .filter(id -> !lostIds.contains(id))
                        .limit(2))
                .toList();
        ShardPlan moved =
            new ShardPlan(
                plan.version().createSuccessor(1),
                plan.id(),
                plan.startHash(),
                plan.endHash(),
                plan.weight(),
                voters);
        cluster.getNode(1).runOnControlPlane(control -> control.getMap().mergeRecord(moved));
      }
    }
    cluster.runFor(Duration.ofSeconds(1));
    cluster.pollCondition("the moves", cluster.placement::isSettled);

    lostIds.forEach(nodeId -> cluster.getNode(nodeId).cutPower());
    SimulatedClient workers = cluster.addClient("workers");
    AgentScenario scenario =
        AgentScenario.start(workers.loop, workers::openChannel, cluster.history, 1, 20);
    cluster.runFor(Duration.ofSeconds(4));
    ScenarioResult result =
        cluster.awaitResult(
            "the workflows",
            workers.loop,
            callback -> scenario.stop(Duration.ofSeconds(15).toNanos(), callback));

    assertThat(result.isPassed()).as(result.toString()).isTrue();
    assertThat(result.counters().get(EngineCounter.ATTEMPTS_COMPLETED)).isPositive();
    assertThat(cluster.fetchStatus().controller()).isNull();
    assertThat(cluster.nodes).filteredOn(SimulatedNode::isReady).hasSize(10);
  }

  @Test
  void requestsFromAnotherClusterAndConflictingJoinsAreRefused() {
    SimulatedCluster cluster = startCluster(4);
    SimulatedProcess process = new SimulatedProcess(cluster.scheduler, "other", 0);
    EventLoop loop = process.createLoop();
    ControlClient client =
        new ControlClient(loop, cluster.network.createEndpoint(process, loop), "other");
    Function<ControlMessage, ControlMessage> sender =
        request ->
            cluster.awaitResult(
                "a reply",
                loop,
                callback -> client.sendRequest(cluster.seeds.get(0), request, callback));

    assertThat(sender.apply(new ControlMessage.SetNodeState(List.of(4), NodeRecord.State.REMOVING)))
        .isEqualTo(new ControlMessage.Unavailable("the node belongs to another cluster"));
    assertThat(sender.apply(new ControlMessage.Synchronize(new ClusterMap().computeChecksum())))
        .isInstanceOf(ControlMessage.Unavailable.class);
    ControlMessage join =
        new ControlMessage.Join(new NodeInfo(0, cluster.seeds.get(1), "machine9", ""));
    assertThat(sender.apply(join))
        .isEqualTo(new ControlMessage.Unavailable("the node belongs to another cluster"));
    ControlClient member =
        new ControlClient(
            loop, cluster.network.createEndpoint(process, loop), SimulatedCluster.CLUSTER_ID);
    ControlMessage reply =
        cluster.awaitResult(
            "a reply", loop, callback -> member.sendRequest(cluster.seeds.get(0), join, callback));
    assertThat(reply).isInstanceOf(ControlMessage.Refused.class);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.placement.map.listRecords()).isEqualTo(cluster.foundingRecords);
  }

  @Test
  void splitsEvenOutTheLeaderLoadAfterGrowth() {
    SimulatedCluster cluster = startCluster(8);
    ClusterMap map = cluster.placement.map;
    cluster.addNode("machine9");
    cluster.addNode("machine10");
    cluster.runFor(Duration.ofSeconds(40));
    cluster.pollCondition("the moves", cluster.placement::isSettled);

    Map<Integer, Long> ledHashCounts =
        map.getShards().stream()
            .collect(
                Collectors.groupingBy(
                    shard -> shard.membership().voters().get(0),
                    Collectors.summingLong(shard -> shard.endHash() - shard.startHash())));
    assertThat(ledHashCounts.values())
        .hasSize(10)
        .allMatch(count -> count < 1.26 * StreamHash.END / 10);
  }

  @Test
  void removedNodeRejoinsWithAnEmptyDiskWhileTheControllerAwaitsIt() {
    SimulatedCluster cluster = startCluster(4);
    List<Integer> voterIds =
        requireNonNull(cluster.placement.map.findPlan(ClusterMap.FOUNDING_CONTROLLER_ID)).voters();
    SimulatedNode leader = cluster.getNode(voterIds.get(0));
    SimulatedNode removed = cluster.getNode(voterIds.get(2));
    ClusterMap map = cluster.placement.map;
    requestRemoval(cluster, leader, removed.getId());
    cluster.awaitCondition(
        "the controller's move",
        () ->
            !requireNonNull(map.findShard(ClusterMap.FOUNDING_CONTROLLER_ID))
                .membership()
                .contains(removed.getId()));

    // No checkpoint covers the move yet, so the restarted replicas treat it as uncommitted. The
    // REMOVED record is injected, because the controller's own races with that checkpoint.
    cluster.nodes.forEach(SimulatedNode::cutPower);
    removed.replaceStorage(NodeStorage.createEmpty());
    cluster.nodes.stream().filter(node -> !node.equals(removed)).forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(1));
    NodeRecord previous = requireNonNull(map.findNode(removed.getId()));
    NodeRecord removal =
        new NodeRecord(
            previous.version().createSuccessor(previous.version().term()),
            previous.info(),
            previous.ringSlot(),
            NodeRecord.State.REMOVED,
            /* down= */ false,
            /* recovering= */ false);
    cluster.nodes.forEach(
        node -> node.runOnControlPlane(control -> control.getMap().mergeRecord(removal)));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(leader.getGroupStatuses())
        .filteredOn(status -> status.shardId() == ClusterMap.FOUNDING_CONTROLLER_ID)
        .singleElement()
        .satisfies(status -> assertThat(status.awaitedNodeIds()).containsExactly(removed.getId()));

    // The request to rejoin must survive a crash that precedes the controller's recovery.
    removed.start();
    cluster.awaitCondition(
        "the removed node's id", () -> NodeIdentity.readFrom(removed.getStorage().disk()) != null);
    removed.kill();
    removed.start();
    awaitNodeState(cluster, removed.getId(), NodeRecord.State.ACTIVE);
    cluster.pollCondition("the moves", cluster.placement::isSettled);
    assertThat(cluster.nodes).allMatch(SimulatedNode::isReady);

    // The stored request must not undo a later removal.
    requestRemoval(cluster, leader, removed.getId());
    awaitNodeState(cluster, removed.getId(), NodeRecord.State.REMOVED);
    cluster.pollCondition("the removal", cluster.placement::isSettled);
    removed.kill();
    removed.start();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(getNodeState(cluster, removed.getId())).isEqualTo(NodeRecord.State.REMOVED);
  }

  @Test
  void statusShowsAnOutageThatIncludesTheController() {
    SimulatedCluster cluster = startCluster(3);
    cluster.getNode(2).cutPower();
    cluster.getNode(3).kill();
    cluster.runFor(Duration.ofSeconds(2));

    ClusterStatus status = cluster.fetchStatus();

    assertThat(status.settled()).isFalse();
    assertThat(status.unavailableShardCount()).isEqualTo(7);
    assertThat(status.nodes())
        .map(ClusterStatus.NodeStatus::health)
        .containsExactly(NodeHealth.UP, NodeHealth.UNKNOWN, NodeHealth.UNKNOWN);
  }

  @Test
  void groupThatWasNotProbedIsUnknownWithoutTheController() {
    ClusterHealth health =
        new ClusterHealth(startCluster(3).placement.map, Map.of(), /* controller= */ null);

    assertThat(health.countGroups(GroupHealth.UNKNOWN)).isEqualTo(7);
  }

  @Test
  void statusCountsNoVoterOfARecoveringNode() {
    SimulatedCluster cluster = startCluster(3);
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedNode emptied = cluster.getNode(3);
    emptied.replaceStorage(NodeStorage.createEmpty());
    emptied.start();
    cluster.awaitCondition("the rebuild", () -> emptied.hasRole(GroupStatus.Role.RECOVERING));
    // Its recovery needs a reply from each of the other voters.
    ClusterFixture.setDisconnected(cluster, emptied, cluster.getNode(2).getHost(), true);
    cluster.runFor(Duration.ofSeconds(4));

    ClusterStatus status = cluster.fetchStatus();
    assertThat(emptied.isReady()).isFalse();
    assertThat(status.settled()).isFalse();
    assertThat(status.underReplicatedShardCount()).isEqualTo(7);
    assertThat(status.nodes()).noneMatch(ClusterStatus.NodeStatus::down);
    assertThat(status.nodes())
        .map(ClusterStatus.NodeStatus::recovering)
        .containsExactly(false, false, true);

    ClusterFixture.setDisconnected(cluster, emptied, cluster.getNode(2).getHost(), false);
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(emptied.isReady()).isTrue();
    assertThat(cluster.fetchStatus().settled()).isTrue();
  }

  private static void requestRemoval(SimulatedCluster cluster, SimulatedNode gateway, int nodeId) {
    cluster.pollCondition("a settled cluster", cluster.placement::isSettled);
    gateway.runOnControlPlane(
        control -> control.setNodeState(nodeId, NodeRecord.State.REMOVING, reply -> {}));
  }

  private static void awaitNodeState(
      SimulatedCluster cluster, int nodeId, NodeRecord.State expected) {
    cluster.awaitCondition(
        "node " + nodeId + " to be " + expected, () -> getNodeState(cluster, nodeId) == expected);
  }

  private static NodeRecord.State getNodeState(SimulatedCluster cluster, int nodeId) {
    return requireNonNull(cluster.placement.map.findNode(nodeId)).state();
  }

  private SimulatedCluster startCluster(int nodeCount) {
    SimulatedCluster cluster = ClusterFixture.startDefaultCluster(nodeCount);
    clusters.add(cluster);
    return cluster;
  }
}
