package io.epochstream.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.storage.DamagedBlockException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The source of a lossless rebuild loses its disk or has a damaged block, and the other participant
 * is a lagging voter.
 */
class RebuildSourceLossTest {
  private static final int SHARD_ID = 1;
  private static final String STREAM = "s";
  private static final String RECORD = '"' + "x".repeat(1000) + '"';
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
    assertThat(rebuildWithSourceStorage(NodeStorage.createEmpty()))
        .containsOnly(Rebuild.SourceKind.REPLICA);
    assertRecordCount(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingReplicaReplacesASourceThatIsLostBeforeItsSnapshotIsCopied(boolean losesPower) {
    rebuildUntilTheLaggingReplicaIsRemoved();
    if (losesPower) {
      laggingNode.cutPower();
      laggingNode.start();
    }

    assertThat(rebuildWithSourceStorage(NodeStorage.createEmpty()))
        .isNotEmpty()
        .doesNotContain(Rebuild.SourceKind.NONE);
    assertRecordCount(1);
  }

  /** The source's sealed log supplies the record that the lagging replica lacks. */
  @Test
  void laggingReplicaReplacesASourceWithADamagedBlock() {
    rebuildUntilTheLaggingReplicaIsRemoved();

    assertThat(rebuildWithSourceStorage(copyDamagedSource())).isNotEmpty();
    assertRecordCount(2);
  }

  /** Two sources with the same damage would elect a leader, and release the old logs. */
  @Test
  void unreadDamageStopsItsNodeBeforeTheRebuildCommits() {
    source.getStorage().disk().listFiles().stream()
        .filter(name -> name.endsWith(".chunks"))
        .forEach(name -> invertBytes(source.getStorage(), name));

    assertThatThrownBy(() -> ClusterFixture.rebuildCluster(cluster, laggingNode, 1))
        .hasStackTraceContaining(DamagedBlockException.class.getName());

    assertThat(requireNonNull(laggingNode.findMap()).findShard(SHARD_ID)).isNotNull();
  }

  @Test
  void completeLogReplacesASourceWithADamagedBlock() {
    rebuildUntilTheLaggingReplicaIsRemoved();
    invertBytes(laggingNode.getStorage(), Iterables.getOnlyElement(listSnapshotFiles()));

    assertThat(rebuildWithSourceStorage(copyDamagedSource())).isNotEmpty();
    assertRecordCount(2);
  }

  @Test
  void damagedCopyOfTheLaggingReplicaIsReported() {
    rebuildUntilTheLaggingReplicaIsRemoved();
    String fileName = Iterables.getOnlyElement(listSnapshotFiles());
    invertBytes(laggingNode.getStorage(), fileName);
    replaceSourceStorage(NodeStorage.createEmpty());

    assertThat(ClusterFixture.rebuildCluster(cluster, laggingNode, 1).notes())
        .anyMatch(note -> note.contains(fileName + " is unusable"));
  }

  @Test
  void copyOfTheLaggingReplicaIsDeletedOnceItsSuccessorIsComplete() {
    rebuildUntilTheLaggingReplicaIsRemoved();
    assertThat(listSnapshotFiles()).hasSize(1);

    ClusterFixture.rebuildCluster(cluster, laggingNode, 1);

    assertRecordCount(2);
  }

  private void rebuildUntilTheLaggingReplicaIsRemoved() {
    for (int round = 0; round < 100 && hasReplacedReplica(); round++) {
      source.runOnControlPlane(control -> control.runRebuildRound(REQUEST, report -> {}));
      var unused = cluster.runUntil(() -> !hasReplacedReplica(), Duration.ofMillis(500));
    }
    assertThat(hasReplacedReplica()).isFalse();
  }

  /** Stops the source, and returns its storage with damaged record files in the quarantine. */
  private NodeStorage copyDamagedSource() {
    source.kill();
    NodeStorage damaged = source.getStorage().copy();
    for (String name : damaged.disk().listFiles()) {
      if (name.endsWith(".chunks")) {
        invertBytes(damaged, name);
      }
    }
    return damaged.copyWithoutReplicas();
  }

  private boolean hasReplacedReplica() {
    return laggingNode.findStatus(SHARD_ID).isPresent();
  }

  private List<String> listSnapshotFiles() {
    return laggingNode.getStorage().disk().listFiles().stream()
        .filter(name -> name.startsWith("sealed"))
        .toList();
  }

  /** Keeps the first 64 bytes, which have the file's header. */
  private static void invertBytes(NodeStorage storage, String fileName) {
    byte[] contents = storage.disk().readFile(fileName);
    for (int i = 64; i < contents.length; i++) {
      contents[i] = (byte) ~contents[i];
    }
    storage.disk().replaceFile(fileName, contents);
  }

  private void replaceSourceStorage(NodeStorage storage) {
    source.replaceStorage(storage);
    source.start();
    cluster.runFor(Duration.ofSeconds(15));
  }

  /** Returns the kinds of the next rebuild's stream sources. */
  private List<Rebuild.SourceKind> rebuildWithSourceStorage(NodeStorage storage) {
    replaceSourceStorage(storage);
    return ClusterFixture.rebuildCluster(cluster, laggingNode, 1).ranges().stream()
        .filter(range -> !range.controller())
        .map(RebuildReport.RangeReport::source)
        .map(Rebuild.Source::kind)
        .toList();
  }

  /** Also requires that nothing of the replaced shard remains. */
  private void assertRecordCount(int expectedCount) {
    assertThat(client.sendRequest(new Query.Read(STREAM, 0, 0, 1 << 20)))
        .isInstanceOfSatisfying(
            Response.Records.class,
            page ->
                assertThat(page.ranges())
                    .flatMap(range -> range.records().toList())
                    .hasSize(expectedCount)
                    .containsOnly(RECORD.getBytes(UTF_8)));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(listSnapshotFiles()).isEmpty();
    assertThat(List.of(source, laggingNode))
        .noneMatch(node -> node.getReplication().getStoredGroupIds().contains(SHARD_ID));
  }

  private void appendRecord() {
    Command append =
        new Command.PlainAppend(
            STREAM,
            ContentKind.DEFAULT_CONTENT_TYPE,
            RecordBatch.ofStrings(RECORD),
            false,
            null,
            null);
    assertThat(client.sendRequest(append)).isInstanceOf(Response.Written.class);
  }
}
