package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Interrupts the copy of a shard of 16 MiB to node 3, which takes 16 s. */
class ReplicaCopyTest {
  private static final int SHARD_ID = 1;
  private static final int STREAM_COUNT = 256;
  private static final int RECORD_BYTES = 64 << 10;
  private static final long SHARD_BYTES = (long) STREAM_COUNT * RECORD_BYTES;
  private static final long COPY_BYTES_PER_SECOND = 1 << 20;
  private static final String CONTENT_TYPE = "application/octet-stream";

  private final SimulatedCluster cluster = startCluster();
  private final ScriptedClient client = new ScriptedClient(cluster);
  private final SimulatedNode receiver = cluster.getNode(3);
  private final Random random = new Random(1);
  private final Map<String, byte[]> expectedRecords = new TreeMap<>();

  enum Interruption {
    RECEIVER_SHUTDOWN,
    RECEIVER_POWER_LOSS,
    SOURCE_POWER_LOSS,
    CLUSTER_POWER_LOSS,
    /** The source returns with the other node's rows, so the copy must start again. */
    SOURCE_ERASURE
  }

  private static SimulatedCluster startCluster() {
    ReplicationSettings base = ReplicationSettings.DEFAULTS;
    ReplicationSettings replication =
        new ReplicationSettings(
            base.failureTimeout(),
            base.diskStallTimeout(),
            base.suspensionDelay(),
            base.balanceWindow(),
            1 << 20,
            1 << 20,
            1 << 20,
            base.logCacheBytes(),
            COPY_BYTES_PER_SECOND,
            COPY_BYTES_PER_SECOND);
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT, replication, SimulationSettings.FIXED_PLACEMENT, 256 << 10);
    return ClusterFixture.startCluster(
        1, new SimulationSettings(3, 1, 3, 1, 250_000, 2_000_000, node));
  }

  @BeforeEach
  void startCopy() {
    for (int index = 0; index < STREAM_COUNT; index++) {
      createStream("s" + index);
    }
    receiver.replaceStorage(NodeStorage.createEmpty());
    receiver.start();
    cluster.pollCondition(
        "three quarters of the copy", () -> sumSegmentBytes() > SHARD_BYTES * 3 / 4);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void copyResumesAndHasExactlyTheCurrentRecords(Interruption interruption) {
    SimulatedNode source =
        cluster.getNode(cluster.getNode(1).findStatus(SHARD_ID).orElseThrow().leaderId());
    for (int index = 0; index < 8; index++) {
      assertThat(client.sendRequest(new Command.Delete("s" + index, 0)))
          .isInstanceOf(Response.Done.class);
      expectedRecords.remove("s" + index);
      createStream("later" + index);
    }
    switch (interruption) {
      case RECEIVER_SHUTDOWN -> {
        receiver.shutDown();
        cluster.pollCondition("the shutdown", () -> !receiver.getProcess().isAlive());
      }
      case RECEIVER_POWER_LOSS -> receiver.cutPower();
      case SOURCE_POWER_LOSS -> source.cutPower();
      case CLUSTER_POWER_LOSS -> cluster.nodes.forEach(SimulatedNode::cutPower);
      case SOURCE_ERASURE -> {
        receiver.kill();
        source.replaceStorage(source.getStorage().copyWithoutStore());
        source.start();
        cluster.runFor(Duration.ofSeconds(30));
      }
    }
    cluster.runFor(Duration.ofSeconds(1));
    cluster.nodes.forEach(SimulatedNode::start);

    boolean hasResumed = cluster.runUntil(this::hasCopy, Duration.ofSeconds(10));

    assertThat(hasResumed).isEqualTo(interruption != Interruption.SOURCE_ERASURE);
    cluster.pollCondition("the recovery", receiver::isReady);
    cluster.runFor(Duration.ofSeconds(10));
    assertRecordsOfReceiver();
  }

  private boolean hasCopy() {
    return receiver.findStatus(SHARD_ID).filter(status -> status.appliedIndex() > 0).isPresent();
  }

  private void assertRecordsOfReceiver() {
    expectedRecords.forEach(
        (name, record) -> {
          List<Response> responses = new ArrayList<>();
          receiver.submitQuery(new Query.Read(name, 0, 0, 1 << 20), responses::add);
          cluster.awaitCondition("a read", () -> !responses.isEmpty());
          assertThat(((Response.Records) responses.get(0)).ranges().get(0).records().toList())
              .containsExactly(record);
        });
    receiver.shutDown();
    cluster.pollCondition("the shutdown", () -> !receiver.getProcess().isAlive());
    List<Integer> rowSizes = new ArrayList<>();
    KeyValueStore store = receiver.getStorage().openStore();
    store.scanSizes(
        new KeyBounds(new byte[0], new byte[] {(byte) 0xFF}),
        row -> rowSizes.add(row.valueBytes()));
    assertThat(rowSizes)
        .filteredOn(sizeBytes -> sizeBytes > RECORD_BYTES)
        .hasSameSizeAs(expectedRecords.keySet());
  }

  private void createStream(String name) {
    byte[] record = new byte[RECORD_BYTES];
    random.nextBytes(record);
    expectedRecords.put(name, record);
    Command create =
        new Command.Create(
            name,
            CONTENT_TYPE,
            new Expiry(Expiry.UNSET, Expiry.UNSET),
            RecordBatch.of(List.of(record)),
            false);
    assertThat(client.sendRequest(create)).isInstanceOf(Response.Written.class);
  }

  private long sumSegmentBytes() {
    Disk disk = receiver.getStorage().disk();
    return disk.listFiles().stream()
        .filter(name -> name.endsWith(".chunks"))
        .mapToLong(name -> disk.openFile(name).getSize())
        .sum();
  }
}
