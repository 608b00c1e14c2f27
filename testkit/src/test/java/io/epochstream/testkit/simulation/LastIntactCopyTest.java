package io.epochstream.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.Disk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 1 has failed, and node 2 has damage in its early records. Only node 3 has them, and it is
 * behind the retained log.
 */
class LastIntactCopyTest {
  private static final int STREAM_COUNT = 100;
  private static final long RETAINED_LOG_BYTES = 4 << 10;

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(
          ReplicationSettings.DEFAULTS.withLogLimits(1 << 10, RETAINED_LOG_BYTES, 1 << 10));
  private final ScriptedClient client = new ScriptedClient(cluster);
  private final SimulatedNode failedNode = cluster.getNode(1);
  private final SimulatedNode damagedNode = cluster.getNode(2);
  private final SimulatedNode staleNode = cluster.getNode(3);

  @BeforeEach
  void damageEarlyRecords() {
    createStreams("early");
    cluster.runFor(Duration.ofSeconds(5));
    staleNode.cutPower();
    Disk disk = damagedNode.getStorage().disk();
    Map<String, Integer> earlyFileSizes = new TreeMap<>();
    disk.listFiles().stream()
        .filter(name -> name.endsWith(".chunks"))
        .forEach(name -> earlyFileSizes.put(name, requireNonNull(disk.readFile(name)).length));
    cluster.runFor(Duration.ofSeconds(15));
    createStreams("late");
    cluster.runFor(Duration.ofSeconds(5));
    failedNode.cutPower();
    damagedNode.kill();
    earlyFileSizes.forEach(
        (name, size) -> {
          byte[] contents = requireNonNull(disk.readFile(name));
          for (int offset = 64; offset < size - 64; offset += 64) {
            contents[offset] ^= 1;
          }
          disk.replaceFile(name, contents);
        });
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void staleReplicaKeepsItsRowsUntilTheSourceOfItsSnapshotHasThem() {
    failedNode.replaceStorage(eraseReplicas(failedNode));
    cluster.nodes.forEach(SimulatedNode::start);

    cluster.pollCondition(
        "the recovery", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    assertAllRecordsAreServed();
  }

  /** No backup or log has those rows either, so the source must stop for a rebuild. */
  @Test
  void sourceDoesNotWaitIndefinitelyForRowsThatAStaleReplicaLacks() {
    Disk disk = damagedNode.getStorage().disk();
    for (String name :
        disk.listFiles().stream().filter(file -> file.endsWith(".chunks")).toList()) {
      byte[] contents = requireNonNull(disk.readFile(name));
      for (int offset = 65; offset < contents.length - 64; offset += 64) {
        contents[offset] ^= 1;
      }
      disk.replaceFile(name, contents);
    }
    failedNode.replaceStorage(eraseReplicas(failedNode));
    cluster.nodes.forEach(SimulatedNode::start);

    assertThatThrownBy(() -> cluster.runFor(Duration.ofMinutes(2)))
        .hasMessageContaining("node2")
        .hasCauseInstanceOf(DamagedBlockException.class);
  }

  /** The stale node restarts {@code delayMs} after the start of the first salvage. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200, 400})
  void salvageGetsItsLostRowsFromAPeerThatRestarts(int delayMs) {
    damagedNode.replaceStorage(damagedNode.getStorage().copyWithoutReplicas());
    damagedNode.start();
    staleNode.start();
    cluster.runFor(Duration.ofSeconds(15));
    RebuildRequest request = SimulatedOperator.createRequest(List.of(1), List.of());
    BooleanSupplier isSealed =
        () -> staleNode.findStatus(1).orElseThrow().role() == GroupStatus.Role.SEALED;
    for (int round = 0; round < 100 && !isSealed.getAsBoolean(); round++) {
      damagedNode.runOnControlPlane(control -> control.runRebuildRound(request, report -> {}));
      var unused = cluster.runUntil(isSealed, Duration.ofMillis(500));
    }
    cluster.runFor(Duration.ofMillis(delayMs));
    staleNode.kill();
    cluster.runFor(Duration.ofSeconds(1));
    staleNode.start();
    cluster.runFor(Duration.ofSeconds(3));

    ClusterFixture.rebuildCluster(cluster, damagedNode, 1);
    assertAllRecordsAreServed();
  }

  private static NodeStorage eraseReplicas(SimulatedNode node) {
    NodeStorage erased = node.getStorage().copyWithoutReplicas();
    return new NodeStorage(erased.disk(), erased.store(), List.of());
  }

  private static List<String> listNames(String prefix) {
    return IntStream.range(0, STREAM_COUNT).mapToObj(index -> prefix + index).toList();
  }

  private static String formatRecord(String name) {
    return '"' + name.repeat(40) + '"';
  }

  private void createStreams(String prefix) {
    for (String name : listNames(prefix)) {
      Command create =
          new Command.Create(
              name,
              ContentKind.DEFAULT_CONTENT_TYPE,
              new Expiry(Expiry.UNSET, Expiry.UNSET),
              RecordBatch.ofStrings(formatRecord(name)),
              true);
      assertThat(client.sendRequest(create)).isInstanceOf(Response.Written.class);
    }
  }

  private void assertAllRecordsAreServed() {
    for (String prefix : List.of("early", "late")) {
      for (String name : listNames(prefix)) {
        assertThat(client.sendRequest(new Query.Read(name, 0, 0, 1 << 20)))
            .isInstanceOfSatisfying(
                Response.Records.class,
                page ->
                    assertThat(page.ranges())
                        .flatMap(range -> range.records().toList())
                        .containsExactly(formatRecord(name).getBytes(UTF_8)));
      }
    }
  }
}
