package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until a child shard has had a leader, its parent's unsplit replicas are copies of its data. */
class SplitDurabilityTest {
  private static final int PARENT_ID = 1;
  private static final int CHILD_ID = 2;
  private static final Duration DEFAULT_SUSPENSION_DELAY =
      ReplicationSettings.DEFAULTS.suspensionDelay();

  /** Enough to release the log entries before them. */
  private static final int RECORD_COUNT = 60;

  @Test
  void loneReplicaRepeatsASplitAfterAPowerLoss() {
    assertThat(LongStream.rangeClosed(1, 8)).allMatch(SplitDurabilityTest::restartsWithChild);
  }

  @Test
  void loneReplicaRepeatsASplitBeforeThePeriodicSaveOfItsCommitIndex() throws Exception {
    PlantedBug.NO_PERIODIC_COMMIT_INDEX.runPlanted(this::loneReplicaRepeatsASplitAfterAPowerLoss);
  }

  @Test
  void loneReplicaForgetsTheSplitWithoutItsCommitIndex() throws Exception {
    PlantedBug.NO_PERIODIC_COMMIT_INDEX.runPlanted(
        () ->
            assertThatCode(
                    () ->
                        PlantedBug.NO_DURABLE_SPLIT_COMMIT.runPlanted(
                            () ->
                                assertThat(LongStream.rangeClosed(1, 8))
                                    .anyMatch(seed -> !restartsWithChild(seed))))
                .doesNotThrowAnyException());
  }

  /** The check for a missing store must accept a child whose state only the parent's log holds. */
  @ParameterizedTest
  @ValueSource(ints = {20, 100, 1000, 10_000})
  void onlyCopyStartsAfterAPowerLossThatFollowsASplit(int delayMillis) {
    Predicate<SimulatedCluster> script =
        cluster -> {
          SimulatedNode node = getVoter(cluster, 0);
          ScriptedClient client = new ScriptedClient(cluster);
          LongStream.rangeClosed(1, RECORD_COUNT).forEach(client::commitRecord);
          proposeSplit(cluster);
          cluster.runFor(Duration.ofMillis(delayMillis));
          node.cutPower();
          node.start();
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(client.readTailOffset()).isEqualTo(RECORD_COUNT);
          return findStatus(node, CHILD_ID).filter(status -> status.leaderId() != 0).isPresent();
        };
    assertThat(runScript(delayMillis, /* replicaCount= */ 1, DEFAULT_SUSPENSION_DELAY, script))
        .isTrue();
  }

  @Test
  void replicaAppliesALoggedSplitBeforeASnapshot() {
    assertThat(recoversChildWithoutSuspension()).isTrue();
  }

  @Test
  void returningVoterReplacesTheVoterThatAcknowledgedASplit() {
    SimulationSettings settings = createSettings(3, DEFAULT_SUSPENSION_DELAY).withBootWitnesses();
    try (SimulatedCluster cluster = ClusterFixture.startCluster(1, settings)) {
      cluster.runFor(Duration.ofSeconds(3));
      ScriptedClient client = new ScriptedClient(cluster);
      swapFollowersAfterSplit(cluster, client);

      assertThat(client.readTailOffset()).isEqualTo(RECORD_COUNT);
    }
  }

  @Test
  void snapshotDestroysTheLastCopyOfTheChildWithoutThatRule() throws Exception {
    PlantedBug.SNAPSHOT_SKIPS_SPLIT.runPlanted(
        () -> assertThat(recoversChildWithoutSuspension()).isFalse());
  }

  private static boolean restartsWithChild(long seed) {
    return runScript(
        seed,
        cluster -> {
          SimulatedNode follower = getVoter(cluster, 1);
          proposeSplit(cluster);
          cluster.runFor(Duration.ofMillis(100));
          cluster.nodes.forEach(SimulatedNode::cutPower);
          follower.start();
          cluster.runFor(Duration.ofSeconds(1));
          return findStatus(follower, CHILD_ID).isPresent();
        });
  }

  /** The isolation of C would suspend it by default. */
  private static boolean recoversChildWithoutSuspension() {
    return runScript(
        1, /* replicaCount= */ 3, Duration.ofHours(1), SplitDurabilityTest::recoversChild);
  }

  /**
   * Only A applies the split. B acknowledges it, and C skips it by a snapshot. A then loses its
   * disk. Returns whether the child gets a leader.
   */
  private static boolean recoversChild(SimulatedCluster cluster) {
    SimulatedNode nodeA = getVoter(cluster, 0);
    SimulatedNode nodeB = getVoter(cluster, 1);
    ScriptedClient client = new ScriptedClient(cluster);
    swapFollowersAfterSplit(cluster, client);
    LongStream.rangeClosed(RECORD_COUNT + 1, 2 * RECORD_COUNT).forEach(client::commitRecord);
    cluster.runFor(Duration.ofSeconds(6));

    nodeA.replaceStorage(NodeStorage.createEmpty());
    nodeA.start();
    nodeB.start();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(client.readTailOffset()).isEqualTo(2 * RECORD_COUNT);
    return findStatus(nodeB, CHILD_ID).filter(status -> status.leaderId() != 0).isPresent();
  }

  /** Commits a split while C is isolated, and then kills B and reconnects C. */
  private static void swapFollowersAfterSplit(SimulatedCluster cluster, ScriptedClient client) {
    SimulatedNode nodeA = getVoter(cluster, 0);
    SimulatedNode nodeB = getVoter(cluster, 1);
    SimulatedNode nodeC = getVoter(cluster, 2);
    ClusterFixture.setIsolated(cluster, nodeC, true);
    cluster.network.resetConnections(nodeC.getHost(), 1);
    LongStream.rangeClosed(1, RECORD_COUNT).forEach(client::commitRecord);
    cluster.runFor(Duration.ofSeconds(6));
    long splitIndex = findStatus(nodeA, PARENT_ID).orElseThrow().lastIndex() + 1;
    proposeSplit(cluster);
    cluster.awaitCondition(
        "the split's commit",
        () -> findStatus(nodeA, PARENT_ID).orElseThrow().commitIndex() == splitIndex);
    nodeB.kill();
    ClusterFixture.setIsolated(cluster, nodeC, false);
  }

  /** Leaves the client's stream in the parent. */
  private static void proposeSplit(SimulatedCluster cluster) {
    long hash = StreamHash.hashName(ScriptedClient.STREAM);
    getVoter(cluster, 0)
        .runOnReplica(
            hash,
            replica ->
                assertThat(((ShardReplica) replica).proposeSplit(CHILD_ID, hash + 1)).isTrue());
  }

  private static SimulatedNode getVoter(SimulatedCluster cluster, int index) {
    return cluster.getNode(
        requireNonNull(cluster.placement.map.findPlan(PARENT_ID)).voters().get(index));
  }

  private static Optional<GroupStatus> findStatus(SimulatedNode node, int shardId) {
    return node.getGroupStatuses().stream()
        .filter(status -> status.shardId() == shardId)
        .findFirst();
  }

  private static boolean runScript(long seed, Predicate<SimulatedCluster> script) {
    return runScript(seed, /* replicaCount= */ 3, DEFAULT_SUSPENSION_DELAY, script);
  }

  private static boolean runScript(
      long seed, int replicaCount, Duration suspensionDelay, Predicate<SimulatedCluster> script) {
    try (SimulatedCluster cluster =
        ClusterFixture.startCluster(seed, createSettings(replicaCount, suspensionDelay))) {
      cluster.runFor(Duration.ofSeconds(3));
      return script.test(cluster);
    }
  }

  private static SimulationSettings createSettings(int replicaCount, Duration suspensionDelay) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS
                .withLogLimits(8 << 10, 8 << 10, 1 << 10)
                .withSuspensionDelay(suspensionDelay),
            SimulationSettings.FIXED_PLACEMENT,
            2 << 10);
    return new SimulationSettings(replicaCount, 1, replicaCount, 1, 250_000, 2_000_000, node);
  }
}
