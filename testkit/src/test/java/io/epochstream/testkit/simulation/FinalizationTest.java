package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.store.ShardRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Raises the feature level of a simulated cluster. */
class FinalizationTest {
  private static final int LOWEST_LEVEL = Feature.SUPPORTED_LEVELS.lowest();
  private static final int NEW_LEVEL = Feature.SUPPORTED_LEVELS.highest();
  private static final int OLD_LEVEL = NEW_LEVEL - 1;
  private static final VersionRange OLD_RELEASE = new VersionRange(LOWEST_LEVEL, OLD_LEVEL);
  private static final int NODE_COUNT = 5;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("finalization.seeds", 20));
  }

  @Test
  void shardsChangeTheirFormatOnlyAfterTheFinalization() {
    try (SimulatedCluster cluster = startUpgradedCluster(1)) {
      assertThat(readShardLevels(cluster)).isNotEmpty().containsOnly(OLD_LEVEL);

      assertThat(finalizeUpgrade(cluster)).isInstanceOf(ControlMessage.Accepted.class);

      assertThat(readShardLevels(cluster)).isNotEmpty().containsOnly(NEW_LEVEL);
    }
  }

  @Test
  void oneFinalizationRaisesTheLowestLevelToTheHighest() {
    try (SimulatedCluster cluster =
        startUpgradedCluster(1, new VersionRange(LOWEST_LEVEL, LOWEST_LEVEL))) {
      assertThat(readShardLevels(cluster)).isNotEmpty().containsOnly(LOWEST_LEVEL);

      assertThat(finalizeUpgrade(cluster)).isInstanceOf(ControlMessage.Accepted.class);

      assertThat(readShardLevels(cluster)).isNotEmpty().containsOnly(NEW_LEVEL);
    }
  }

  @Test
  void leaderRefusesACommandAboveTheClustersLevel() {
    try (TieringFixture fixture =
        new TieringFixture(BackupSettings.DEFAULTS, null, new VersionRange(1, 1))) {
      AttemptId id =
          new AttemptId("stream", AttemptId.DEFAULT_PRODUCER, new Epoch(0, 1, 1), "writer");

      assertThat(
              fixture
                  .sendRequest(
                      new Command.Rollback(id, 1, SequenceRanges.of(0, 1)), Response.Refused.class)
                  .detail())
          .contains("SAVEPOINTS requires feature level 2, but the cluster is at level 1");
    }
  }

  @Test
  void refusalNamesTheDownOrOldMemberAndChangesNothing() {
    try (SimulatedCluster cluster = startUpgradedCluster(1)) {
      SimulatedNode node = cluster.getNode(4);
      node.kill();
      assertThat(finalizeUpgrade(cluster))
          .isInstanceOf(ControlMessage.Refused.class)
          .asString()
          .contains("do not answer: node 4 at node4:4437.");

      restartNodes(cluster, List.of(node), OLD_RELEASE);
      assertThat(finalizeUpgrade(cluster))
          .isInstanceOf(ControlMessage.Refused.class)
          .asString()
          .contains("do not support feature level " + NEW_LEVEL + ": node 4 at node4:4437.");

      assertThat(cluster.placement.map.getFeatureLevel())
          .isEqualTo(FeatureLevelRecord.of(OLD_LEVEL));
    }
  }

  @Test
  void oldReleaseOnADiskFromBeforeTheFinalizationStops() {
    try (SimulatedCluster cluster = startUpgradedCluster(1)) {
      SimulatedNode node = cluster.getNode(4);
      NodeStorage oldStorage = node.getStorage().copy();
      assertThat(finalizeUpgrade(cluster)).isInstanceOf(ControlMessage.Accepted.class);

      node.replaceStorage(oldStorage);
      node.setFeatureLevels(OLD_RELEASE);
      node.start();

      assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(5)))
          .hasStackTraceContaining("the cluster requires feature level " + NEW_LEVEL);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void interruptedFinalizationIsSafeAndCanBeRepeated(long seed) {
    try (SimulatedCluster cluster = startUpgradedCluster(seed)) {
      RandomGenerator random = cluster.scheduler.getRandom();
      for (int round = 0; round < 3; round++) {
        cluster
            .nodes
            .get(random.nextInt(NODE_COUNT))
            .runOnControlPlane(control -> control.finalizeUpgrade(reply -> {}));
        cluster.runFor(Duration.ofMillis(random.nextInt(250)));
        cluster.nodes.stream()
            .filter(node -> random.nextBoolean())
            .forEach(SimulatedNode::cutPower);
        cluster.runFor(Duration.ofSeconds(1));

        if (cluster.placement.map.getFeatureLevel().level() == NEW_LEVEL) {
          assertThat(readStoredLevels(cluster)).noneMatch(level -> level.admits(OLD_RELEASE));
        }
        restartNodes(cluster, List.of(), Feature.SUPPORTED_LEVELS);
      }

      assertThat(finalizeUpgrade(cluster)).isInstanceOf(ControlMessage.Accepted.class);
      cluster.nodes.forEach(SimulatedNode::cutPower);
      assertThat(readStoredLevels(cluster)).containsOnly(FeatureLevelRecord.of(NEW_LEVEL));
    }
  }

  private static SimulatedCluster startUpgradedCluster(long seed) {
    return startUpgradedCluster(seed, OLD_RELEASE);
  }

  /** Founds a cluster with {@code foundingLevels}, and restarts its nodes with the new release. */
  private static SimulatedCluster startUpgradedCluster(long seed, VersionRange foundingLevels) {
    NodeSettings node =
        new NodeSettings(
                ReplicaSettings.DEFAULT,
                ReplicationSettings.DEFAULTS,
                ControllerSettings.DEFAULTS,
                64 << 10)
            .withFeatureLevels(foundingLevels);
    SimulatedCluster cluster =
        ClusterFixture.startCluster(
            seed,
            new SimulationSettings(NODE_COUNT, 1, 3, 2 * NODE_COUNT, 250_000, 2_000_000, node));
    restartNodes(cluster, List.of(), foundingLevels);
    restartNodes(cluster, cluster.nodes, Feature.SUPPORTED_LEVELS);
    return cluster;
  }

  /** Also starts all dead nodes, and waits until the cluster is ready. */
  private static void restartNodes(
      SimulatedCluster cluster, List<SimulatedNode> nodes, VersionRange levels) {
    for (SimulatedNode node : nodes) {
      node.shutDown();
      cluster.awaitCondition("the exit", () -> !node.getProcess().isAlive());
      node.setFeatureLevels(levels);
      node.start();
      cluster.pollCondition("the restart", node::isReady);
    }
    cluster.nodes.forEach(SimulatedNode::start);
    cluster.pollCondition(
        "all nodes", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    cluster.runFor(Duration.ofSeconds(2));
  }

  /** Like the command, repeats a request that a change of the controller's leader interrupts. */
  private static ControlMessage finalizeUpgrade(SimulatedCluster cluster) {
    for (int sendCount = 1; ; sendCount++) {
      List<ControlMessage> replies = new ArrayList<>();
      cluster.getNode(1).runOnControlPlane(control -> control.finalizeUpgrade(replies::add));
      cluster.awaitCondition("the finalization", () -> !replies.isEmpty());
      if (!(replies.get(0) instanceof ControlMessage.Unavailable) || sendCount == 3) {
        return replies.get(0);
      }
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  private static List<FeatureLevelRecord> readStoredLevels(SimulatedCluster cluster) {
    return cluster.nodes.stream()
        .map(node -> ClusterMapFile.readMap(node.getStorage().disk()).getFeatureLevel())
        .toList();
  }

  /** Reads the rows of all replicas, which a restart makes durable. */
  private static List<Integer> readShardLevels(SimulatedCluster cluster) {
    cluster.runFor(Duration.ofSeconds(1));
    restartNodes(cluster, cluster.nodes, Feature.SUPPORTED_LEVELS);
    return cluster.nodes.stream()
        .flatMap(node -> ShardRow.readAll(cluster.openStore(node.getStorage().copy())).stream())
        .map(row -> row.state().getFeatureLevel())
        .toList();
  }
}
