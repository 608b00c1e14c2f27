package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.ReplicationSettings;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The source of a lossless rebuild loses its disk, and the other participant is a lagging voter.
 */
class RebuildSourceLossTest {
  private static final int SHARD_ID = 1;
  private static final String STREAM = "s";
  private static final RebuildRequest REQUEST =
      SimulatedOperator.createRequest(List.of(1), List.of());

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final ScriptedClient client = new ScriptedClient(cluster);
  private final SimulatedNode source = cluster.getNode(2);
  private final SimulatedNode laggingNode = cluster.getNode(3);

  @BeforeEach
  void loseNodeBesideALaggingVoter() {
    client.createStream(STREAM, Expiry.UNSET);
    appendRecord();
    cluster.runFor(Duration.ofSeconds(1));
    laggingNode.cutPower();
    appendRecord();
    cluster.getNode(1).cutPower();
    laggingNode.start();
    cluster.runFor(Duration.ofSeconds(15));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void laggingReplicaReplacesASourceThatIsLostBeforeTheRebuild() {
    assertThat(rebuildWithoutSource()).containsOnly(Rebuild.SourceKind.REPLICA);
  }

  @Test
  void laggingReplicaReplacesASourceThatIsLostBeforeItsSnapshotIsCopied() throws Exception {
    for (int round = 0; round < 100 && hasReplacedReplica(); round++) {
      source.runOnControlPlane(control -> control.runRebuildRound(REQUEST, report -> {}));
      var unused = cluster.runUntil(() -> !hasReplacedReplica(), Duration.ofMillis(500));
    }
    assertThat(hasReplacedReplica()).isFalse();

    List<Rebuild.SourceKind> sourceKinds = rebuildWithoutSource();

    assertThat(sourceKinds).isNotEmpty();
    KnownIssues.expectFailure(
        "A rebuild can delete the only intact copy of records",
        () -> assertThat(sourceKinds).containsOnly(Rebuild.SourceKind.REPLICA));
  }

  private boolean hasReplacedReplica() {
    return laggingNode.findStatus(SHARD_ID).isPresent();
  }

  /** Erases the source's disk, and returns the kinds of the next rebuild's stream sources. */
  private List<Rebuild.SourceKind> rebuildWithoutSource() {
    source.cutPower();
    source.replaceStorage(NodeStorage.createEmpty());
    source.start();
    cluster.runFor(Duration.ofSeconds(15));
    return ClusterFixture.rebuildCluster(cluster, laggingNode, 1).ranges().stream()
        .filter(range -> !range.controller())
        .map(RebuildReport.RangeReport::source)
        .map(Rebuild.Source::kind)
        .toList();
  }

  private void appendRecord() {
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
