package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No node has a state, and the two intact logs lack their first entries. */
class BackupExtensionTest {
  private static final long RETAINED_LOG_BYTES = 128 << 10;

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void rebuildReplaysTheLogsOnTopOfTheBackup(long seed, boolean splits) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS.withLogLimits(
                RETAINED_LOG_BYTES / 4, RETAINED_LOG_BYTES, RETAINED_LOG_BYTES, 16 << 10),
            splits ? ControllerSettings.DEFAULTS : SimulationSettings.FIXED_PLACEMENT,
            8 << 10);
    try (SimulatedCluster cluster =
        ClusterFixture.startCluster(
            seed, new SimulationSettings(3, 1, 3, 1, 250_000, 2_000_000, node))) {
      var unused =
          cluster.objectStores.enableBackup(
              new BackupSettings(Duration.ofSeconds(1), 64 << 10, 1 << 20, Duration.ofDays(1)));
      LedgerWorkload ledger = new LedgerWorkload(cluster);
      cluster.runFor(Duration.ofSeconds(20));
      ledger.stop();
      for (SimulatedNode damaged : cluster.nodes.subList(0, 2)) {
        damaged.replaceStorage(damaged.getStorage().copyWithoutStore());
      }
      cluster.nodes.get(2).replaceStorage(NodeStorage.createEmpty());
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(12));

      RebuildReport report = ClusterFixture.rebuildCluster(cluster, cluster.nodes.get(0));

      ledger
          .getAcknowledgedCounts()
          .forEach(
              (name, count) ->
                  assertThat(ledger.readStream(name).records().size())
                      .as("%s after %s", name, report)
                      .isGreaterThanOrEqualTo(count.intValue()));
      assertThat(report.notes()).anyMatch(note -> note.contains("in the backup"));
      assertThat(report.ranges()).anyMatch(range -> !range.controller() && range.lossless());
    }
  }
}
