package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A lossy rebuild whose only source is a deposed leader, with entries that never committed. */
class DeposedSourceTest {
  private static final int SHARD_ID = 1;
  private static final String APPENDED = "appended";
  private static final String CLOSED = "closed";
  private static final String IDLE = "idle";
  private static final String ENDED = "ended";

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final ScriptedClient client = new ScriptedClient(cluster);
  private final Map<String, Long> incarnations = new HashMap<>();

  private enum SourceFiles {
    INTACT,
    QUARANTINED
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void onlyStreamsWithUncommittedWritesRefuseTheirOldOffsets(SourceFiles files) {
    for (String name : List.of(APPENDED, CLOSED, IDLE, ENDED)) {
      client.createStream(name, Expiry.UNSET);
      appendRecord(name, /* closes= */ name.equals(ENDED));
    }
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode deposed =
        cluster.nodes.stream()
            .filter(
                node -> node.findStatus(SHARD_ID).orElseThrow().role() == GroupStatus.Role.LEADER)
            .findFirst()
            .orElseThrow();
    ClusterFixture.setIsolated(cluster, deposed, true);
    deposed.runOnReplica(
        0,
        replica -> {
          replica.submit(createAppend(APPENDED, "\"uncommitted\"", false), response -> {});
          replica.submit(createAppend(CLOSED, "\"uncommitted\"", true), response -> {});
        });
    cluster.runFor(Duration.ofSeconds(3));
    appendRecord(APPENDED, /* closes= */ false);
    appendRecord(CLOSED, /* closes= */ false);

    cluster.nodes.forEach(SimulatedNode::cutPower);
    ClusterFixture.setIsolated(cluster, deposed, false);
    for (SimulatedNode node : cluster.nodes) {
      if (node != deposed) {
        node.replaceStorage(NodeStorage.createEmpty());
      } else if (files == SourceFiles.QUARANTINED) {
        node.replaceStorage(node.getStorage().copyWithoutReplicas());
      }
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(15));
    ClusterFixture.rebuildCluster(cluster, deposed);

    for (String name : List.of(APPENDED, CLOSED)) {
      assertThat(readWithOldToken(name))
          .isInstanceOfSatisfying(
              Response.Refused.class,
              refused -> assertThat(refused.code()).isEqualTo(ErrorCode.STREAM_REPLACED));
      StreamInfo stream = client.describeStream(name);
      assertThat(stream.nextOffset()).isEqualTo(2);
      assertThat(stream.endReason()).isEqualTo(StreamInfo.REASON_DATA_LOST);
      assertThat(client.describeStream(name).incarnation()).isEqualTo(stream.incarnation());
    }
    assertThat(readWithOldToken(IDLE)).isInstanceOf(Response.Records.class);
    assertThat(readWithOldToken(ENDED)).isInstanceOf(Response.Records.class);
    assertThat(client.describeStream(ENDED).endReason()).isEqualTo("closed");
  }

  private Response readWithOldToken(String name) {
    return client.sendRequest(new Query.Read(name, incarnations.get(name), 0, 1 << 20));
  }

  private void appendRecord(String name, boolean closes) {
    assertThat(client.sendRequest(createAppend(name, "\"committed\"", closes)))
        .isInstanceOfSatisfying(
            Response.Written.class,
            written -> incarnations.put(name, written.stream().incarnation()));
  }

  private static Command createAppend(String name, String record, boolean closes) {
    return new Command.PlainAppend(
        name, ContentKind.DEFAULT_CONTENT_TYPE, RecordBatch.ofStrings(record), closes, null, null);
  }
}
