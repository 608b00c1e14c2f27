package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.ReplicationSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nodes 1 and 2 lose their stores, and their logs start after the end of node 3's log. */
class TruncatedLogRebuildTest {
  private static final String STREAM = "stream";
  private static final int LOG_LIMIT_BYTES = 4 << 10;

  @Test
  void shardIsRebuiltFromTheLaggingReplica() {
    try (SimulatedCluster cluster =
        ClusterFixture.startFixedCluster(
            ReplicationSettings.DEFAULTS
                .withSuspensionDelay(Duration.ofHours(1))
                .withLogLimits(
                    LOG_LIMIT_BYTES, LOG_LIMIT_BYTES, LOG_LIMIT_BYTES, LOG_LIMIT_BYTES))) {
      ScriptedClient client = new ScriptedClient(cluster);
      client.createStream(STREAM, Expiry.UNSET);
      appendRecord(client);
      cluster.runFor(Duration.ofSeconds(1));
      cluster.getNode(3).kill();
      for (int i = 0; i < 500; i++) {
        appendRecord(client);
      }
      for (SimulatedNode node : cluster.nodes.subList(0, 2)) {
        node.replaceStorage(node.getStorage().copyWithoutStore());
      }
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(3));

      RebuildReport report = ClusterFixture.rebuildCluster(cluster, cluster.getNode(3));

      assertThat(report.ranges())
          .filteredOn(range -> !range.controller())
          .extracting(RebuildReport.RangeReport::lossless)
          .containsExactly(false);
      StreamInfo stream = client.describeStream(STREAM);
      assertThat(stream.nextOffset()).isEqualTo(1);
      assertThat(stream.endReason()).isEqualTo(StreamInfo.REASON_DATA_LOST);
    }
  }

  private static void appendRecord(ScriptedClient client) {
    Command append =
        new Command.PlainAppend(
            STREAM,
            ContentKind.DEFAULT_CONTENT_TYPE,
            RecordBatch.ofStrings("{}"),
            false,
            null,
            null);
    assertThat(client.sendRequest(append)).isInstanceOf(Response.Written.class);
  }
}
