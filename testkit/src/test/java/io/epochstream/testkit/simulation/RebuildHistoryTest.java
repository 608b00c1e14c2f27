package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.protocol.Expiry;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node 3 misses a rebuild whose source is no replica, and returns with a log that ends in an
 * earlier term and at an earlier index than that source.
 */
class RebuildHistoryTest {
  private static final int SHARD_ID = 1;

  private final SimulatedCluster cluster =
      ClusterFixture.startCluster(
          1,
          new SimulationSettings(
              3,
              1,
              3,
              1,
              250_000,
              2_000_000,
              new NodeSettings(
                  ReplicaSettings.DEFAULT,
                  ReplicationSettings.DEFAULTS,
                  SimulationSettings.FIXED_PLACEMENT,
                  2 << 10)));
  private final ScriptedClient client = new ScriptedClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** With {@code hasLaterBase}, the term jump precedes the base or the stored state. */
  @ParameterizedTest
  @CsvSource({
    "BACKUP, false, true", "BACKUP, true, true", "BACKUP, false, false", "BACKUP, true, false",
    "SALVAGE, false, true", "SALVAGE, true, true", "SALVAGE, false, false", "SALVAGE, true, false"
  })
  void replicaIsKeptOnlyIfItHasAnotherHistory(
      Rebuild.SourceKind kind, boolean hasLaterBase, boolean hasDiverged) {
    if (kind == Rebuild.SourceKind.BACKUP) {
      cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
    }
    cluster.runFor(Duration.ofSeconds(10));
    List<NodeStorage> snapshots =
        cluster.nodes.stream().map(node -> node.getStorage().copy()).toList();
    cluster.objectStores.refuseWrites(key -> true);
    if (hasDiverged) {
      createStreams("lost", 3);
    }
    shutDownNodes();
    NodeStorage earlierStorage = cluster.getNode(3).getStorage().copy();

    cluster.objectStores.refuseWrites(key -> false);
    if (kind == Rebuild.SourceKind.BACKUP && hasLaterBase) {
      cluster.objectStores.enableBackup(BackupSettings.DEFAULTS);
      cluster.objectStores.refuseWrites(key -> key.contains("/pages/"));
    }
    if (hasDiverged) {
      cluster.nodes.forEach(node -> node.replaceStorage(snapshots.get(node.getId() - 1)));
    }
    cluster.nodes.forEach(SimulatedNode::start);
    createStreams("later", 20);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.objectStores.refuseWrites(key -> false);
    cluster.runFor(Duration.ofSeconds(70));
    createStreams("last", 1);
    if (hasLaterBase || kind == Rebuild.SourceKind.BACKUP) {
      shutDownNodes();
    } else {
      cluster.nodes.forEach(SimulatedNode::cutPower);
    }

    for (SimulatedNode node : cluster.nodes.subList(0, 2)) {
      NodeStorage damaged =
          (hasLaterBase ? node.getStorage() : node.getStorage().copyWithoutStore())
              .copyWithoutReplicas();
      node.replaceStorage(
          kind == Rebuild.SourceKind.SALVAGE
              ? damaged
              : new NodeStorage(damaged.disk(), damaged.store(), List.of()));
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(3));
    RebuildReport report = ClusterFixture.rebuildCluster(cluster, cluster.getNode(1), 3);
    assertThat(report.ranges())
        .filteredOn(range -> !range.controller())
        .extracting(range -> range.source().kind())
        .containsExactly(kind);

    cluster.getNode(3).replaceStorage(earlierStorage);
    cluster.getNode(3).start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNode(3).findStatus(SHARD_ID).map(GroupStatus::role).orElse(null))
        .as(cluster.describeReplicas())
        .isEqualTo(hasDiverged ? GroupStatus.Role.SEALED : null);
  }

  private void createStreams(String prefix, int streamCount) {
    IntStream.range(0, streamCount)
        .forEach(index -> client.createStream(prefix + index, Expiry.UNSET));
  }

  private void shutDownNodes() {
    cluster.nodes.forEach(SimulatedNode::shutDown);
    cluster.pollCondition(
        "the shutdown",
        () -> cluster.nodes.stream().noneMatch(node -> node.getProcess().isAlive()));
  }
}
