package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.metadata.ShardPlan;
import io.epochstream.controller.metadata.Version;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.placement.SplitCause;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.GroupStatus;
import io.epochstream.replication.ReplicationSettings;
import io.epochstream.server.node.ControlPlane;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.ReplicaSettings;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes 1 and 3 are restored from before some splits of shards 1 to 3, and forced to recover. Node
 * 2 then returns with the plans, descriptors and replicas of those splits. It is not the preferred
 * leader of the controller, so its return does not start a new term there.
 */
class LostSplitTest {
  private static final long FORCED_TERM = 65_538;
  private static final List<String> STREAMS =
      IntStream.range(0, 24).mapToObj(index -> "stream" + index).toList();

  /** Reports no node as down, so that the controller splits shards while node 2 is away. */
  private static final ControllerSettings CONTROLLER_SETTINGS =
      new ControllerSettings(
          SimulationSettings.FIXED_PLACEMENT.planner(),
          Duration.ofHours(1),
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          List.of());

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
                  CONTROLLER_SETTINGS,
                  64 << 10)));
  private final ScriptedClient client = new ScriptedClient(cluster);
  private final SimulatedClient sender = cluster.addClient("sender");
  private final SimulatedNode staleNode = cluster.getNode(2);
  private final List<SimulatedNode> restoredNodes = List.of(cluster.getNode(1), cluster.getNode(3));
  private List<NodeStorage> backups = List.of();

  @BeforeEach
  void createBackups() {
    cluster.runFor(Duration.ofSeconds(3));
    STREAMS.forEach(stream -> client.createStream(stream, Expiry.UNSET));
    cluster.runFor(Duration.ofSeconds(3));
    backups = restoredNodes.stream().map(node -> node.getStorage().copy()).toList();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void nodeWithALostSplitStopsUntilItIsEmptied() {
    splitShards(1);
    restoreBackups();

    staleNode.start();
    cluster.runFor(Duration.ofSeconds(15));

    ClusterFixture.assertHistoryStopped(cluster, List.of(staleNode));
    assertThat(staleNode.findStatus(4)).isPresent();
    assertStreamsExist();
    staleNode.replaceStorage(NodeStorage.createEmpty());
    staleNode.start();
    cluster.runFor(Duration.ofSeconds(15));
    assertSettledWithShards(1, 2, 3);
  }

  @Test
  void nodeRejoinsIfOnlyTheForcedMapsLackedItsSplit() {
    splitShards(1);
    for (int i = 0; i < restoredNodes.size(); i++) {
      SimulatedNode node = restoredNodes.get(i);
      node.kill();
      node.getStorage()
          .disk()
          .replaceFile(
              ClusterMapFile.FILE_NAME, backups.get(i).disk().readFile(ClusterMapFile.FILE_NAME));
    }
    backups = restoredNodes.stream().map(node -> node.getStorage().copy()).toList();
    restoreBackups();

    staleNode.start();
    cluster.runFor(Duration.ofSeconds(15));

    assertSettledWithShards(1, 4, 2, 3);
  }

  @Test
  void splitAfterTheReturnGetsAnUnusedId() {
    splitShards(1);
    restoreBackups();
    startStaleNode();

    splitShards(2);

    assertSettledWithShards(1, 4, 2, 5, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostSplitIsDroppedIfAnotherRangeHasItsId(boolean hasForcedMap) {
    splitShards(1, 2);
    restoreBackups();
    splitShards(3);

    rejoinNode(staleNode, hasForcedMap);

    if (hasForcedMap) {
      assertSettledWithShards(1, 2, 5, 3, 4);
    } else {
      assertSettledWithShards(1, 2, 3, 4);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostSplitsAreRepeatedWithExchangedIds(boolean hasForcedMap) {
    splitShards(1, 2);
    restoreBackups();
    splitShards(2, 1);

    rejoinNode(staleNode, hasForcedMap);

    assertSettledWithShards(1, 5, 2, 4, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostSplitIsRepeatedWithALowerId(boolean hasForcedMap) {
    splitShards(1, 2);
    restoreBackups();
    splitShards(2);

    rejoinNode(staleNode, hasForcedMap);

    assertSettledWithShards(1, 2, 4, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostDescriptorWithAHigherGenerationIsReplaced(boolean hasForcedMap) {
    splitShards(1);
    cluster.addNode("machine4");
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(getMap().findShard(4).generation()).isPositive();
    cluster.getNode(4).kill();
    restoreBackups();
    splitShards(2);

    rejoinNode(staleNode, hasForcedMap);
    rejoinNode(cluster.getNode(4), hasForcedMap);
    cluster.runFor(Duration.ofSeconds(10));

    assertMapHasShards(1, 2, 4, 3);
    assertStreamsExist();
    assertThat(cluster.nodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
  }

  /** Nodes 4 and 5 keep the child running, while its forced parent repeats the split. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostChildWithAMajorityOnOtherNodesHasOneHistory(boolean hasForcedMap) throws Exception {
    String childStream = createStreamInMovedChild();

    forceRestoredNodes();
    if (hasForcedMap) {
      ClusterFixture.mergeStoredMap(staleNode, getMap());
    }
    staleNode.start();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(client.sendRequest(new Query.Describe(childStream)))
        .isInstanceOf(Response.Described.class);
    assertStreamsExist();
    KnownIssues.expectFailure(
        "A child of a lost split keeps running on a majority of other nodes",
        () -> assertThat(cluster.nodes).allMatch(SimulatedNode::isReady));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1500, false", "1500, true"})
  void secondForcedRecoveryKeepsTheRunningChild(int commandIntervalMs, boolean splitsChild) {
    String childStream = createStreamInMovedChild();
    if (splitsChild) {
      splitShards(4);
    }
    // The running child's leader must answer before the repeated child commits an entry.
    cluster
        .network
        .getLink(restoredNodes.get(0).getHost(), restoredNodes.get(1).getHost())
        .setConditions(0, 30_000_000);
    forceRestoredNodes();
    staleNode.start();
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(restoredNodes).noneMatch(SimulatedNode::isReady);

    for (SimulatedNode node : restoredNodes) {
      node.runOnControlPlane(ControlPlane::forceBlockedReplicas);
      cluster.runFor(Duration.ofMillis(commandIntervalMs));
    }
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.nodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
    // The tombstones of the repeated child must not block a move back.
    ClusterFixture.moveGroup(cluster, 4, List.of(1, 3, 4));
    assertThat(client.sendRequest(new Query.Describe(childStream)))
        .isInstanceOf(Response.Described.class);
    assertStreamsExist();
  }

  @Test
  void leaderIgnoresAPlanFromBeforeTheControllersForcedRecovery() {
    publishSplitPlans(/* childId= */ 4, /* controllerTerm= */ FORCED_TERM);

    assertShardsRun(1, 2, 3);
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

  /** Puts plans of term 2 that split shard 1 into each map, without the controller. */
  private void publishSplitPlans(int childId, long controllerTerm) {
    ShardPlan controller = getMap().findPlan(ClusterMap.CONTROLLER_GROUP_ID);
    ShardPlan parent = getMap().findPlan(1);
    long splitHash = parent.endHash() / 2;
    Version version = new Version(2, 1000);
    List<ShardPlan> plans =
        List.of(
            new ShardPlan(
                new Version(controllerTerm, 1000),
                controller.id(),
                controller.startHash(),
                controller.endHash(),
                controller.weight(),
                controller.voters()),
            new ShardPlan(version, 1, 0, splitHash, splitHash, parent.voters()),
            new ShardPlan(
                version, childId, splitHash, parent.endHash(), splitHash, parent.voters()));
    for (SimulatedNode node : cluster.nodes) {
      node.runOnControlPlane(control -> plans.forEach(control.getMap()::mergeRecord));
    }
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** Splits shard 1, moves its child to nodes 4, 5 and 2, and returns a new stream of the child. */
  private String createStreamInMovedChild() {
    splitShards(1);
    cluster.addNode("machine4");
    cluster.addNode("machine5");
    cluster.runFor(Duration.ofSeconds(15));
    ClusterFixture.moveGroup(cluster, 4, List.of(4, 5, staleNode.getId()));
    String childStream =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "later" + index)
            .filter(name -> getMap().findShard(4).toRoute().containsHash(StreamHash.hashName(name)))
            .findFirst()
            .orElseThrow();
    client.createStream(childStream, Expiry.UNSET);
    cluster.runFor(Duration.ofSeconds(5));
    return childStream;
  }

  private void splitShards(int... shardIds) {
    for (int shardId : shardIds) {
      ControlMessage request =
          new ControlMessage.RequestSplit(
              shardId, getMap().findShard(shardId).endHash(), SplitCause.STORED_BYTES);
      ControlMessage reply =
          cluster.awaitResult(
              "the controller's reply",
              sender.loop,
              callback ->
                  new ControlClient(sender.loop, sender.network, SimulatedCluster.CLUSTER_ID)
                      .sendToLeader(getMap(), ClusterMap.CONTROLLER_GROUP_ID, request, callback));
      assertThat(reply).isInstanceOf(ControlMessage.Accepted.class);
      cluster.runFor(Duration.ofSeconds(5));
    }
  }

  private void restoreBackups() {
    forceRestoredNodes();
    assertThat(restoredNodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
  }

  private void forceRestoredNodes() {
    staleNode.kill();
    for (int i = 0; i < restoredNodes.size(); i++) {
      restoredNodes.get(i).replaceStorage(backups.get(i));
    }
    restoredNodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
    for (SimulatedNode node : restoredNodes) {
      node.runOnReplication(
          replication ->
              replication
                  .getGroupStatuses()
                  .forEach(status -> replication.forceRecovery(status.shardId())));
    }
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** Starts node 2 with the forced map, so that it does not stop and spreads its records. */
  private void startStaleNode() {
    rejoinNode(staleNode, /* hasForcedMap= */ true);
  }

  /** Unless {@code hasForcedMap}, {@code node} must stop, and then starts with an empty disk. */
  private void rejoinNode(SimulatedNode node, boolean hasForcedMap) {
    if (hasForcedMap) {
      ClusterFixture.mergeStoredMap(node, getMap());
    } else {
      node.start();
      cluster.runFor(Duration.ofSeconds(15));
      ClusterFixture.assertHistoryStopped(cluster, List.of(node));
      assertThat(restoredNodes).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
      assertStreamsExist();
      node.replaceStorage(NodeStorage.createEmpty());
    }
    node.start();
    cluster.runFor(Duration.ofSeconds(15));
  }

  private void assertStreamsExist() {
    for (String stream : STREAMS) {
      assertThat(client.sendRequest(new Query.Describe(stream)))
          .isInstanceOf(Response.Described.class);
    }
  }

  private void assertShardsRun(Integer... shardIds) {
    assertStreamsExist();
    for (SimulatedNode node : cluster.nodes) {
      assertThat(node.getGroupStatuses())
          .as(cluster.describeReplicas())
          .filteredOn(status -> status.shardId() != ClusterMap.CONTROLLER_GROUP_ID)
          .allMatch(status -> status.leaderId() != 0)
          .extracting(GroupStatus::shardId)
          .containsExactlyInAnyOrder(shardIds);
      assertThat(node.isReady()).as("node %d is ready", node.getId()).isTrue();
    }
  }

  private void assertSettledWithShards(Integer... shardIds) {
    assertShardsRun(shardIds);
    assertMapHasShards(shardIds);
  }

  /** {@code shardIds} are in the order of their ranges. */
  private void assertMapHasShards(Integer... shardIds) {
    assertThat(
            getMap().getShards().stream()
                .filter(shard -> shard.id() != ClusterMap.CONTROLLER_GROUP_ID)
                .sorted(Comparator.comparingLong(ShardDescriptor::startHash))
                .map(ShardDescriptor::id))
        .containsExactly(shardIds);
    assertThat(getMap().getPlans())
        .allMatch(plan -> plan.isFulfilledBy(getMap().findShard(plan.id())));
  }

  private ClusterMap getMap() {
    return requireNonNull(restoredNodes.get(0).findMap());
  }
}
