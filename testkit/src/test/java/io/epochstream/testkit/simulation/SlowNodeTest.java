package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.controller.ClusterStatus.NodeStatus;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.GroupStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whole nodes, of which the leader of the stream's shard becomes slow without failing. */
class SlowNodeTest {
  private static final String STREAM = "stream";

  private final SimulatedCluster cluster =
      ClusterFixture.startCluster(1, ScaleSimulation.createSettings(3, 1, 6));
  private final SimulatedClient client = cluster.addClient("client");
  private final ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
  private int taskCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void writesBecomeFastAgainAndLeadershipReturnsAfterTheSlowdown() {
    cluster.runFor(Duration.ofSeconds(4));
    SimulatedNode slowNode =
        cluster.nodes.stream().filter(this::isLeader).findFirst().orElseThrow();
    int normalCount = countWrites(Duration.ofSeconds(1));

    slowNode.getProcess().setCpuDelayNanos(300_000_000);
    assertThat(countWrites(Duration.ofSeconds(1))).isLessThan(normalCount / 10);
    countWrites(Duration.ofSeconds(2));
    assertThat(isLeader(slowNode)).isFalse();
    assertThat(countWrites(Duration.ofSeconds(1))).isGreaterThan(normalCount / 2);

    slowNode.getProcess().setCpuDelayNanos(0);
    cluster.awaitCondition("the return of leadership", () -> isLeader(slowNode));
  }

  @Test
  void clusterStatusNamesTheSlowNode() {
    cluster.runFor(Duration.ofSeconds(4));
    SimulatedNode slowNode =
        cluster.nodes.stream().filter(this::isLeader).findFirst().orElseThrow();
    assertThat(cluster.fetchStatus().nodes()).noneMatch(NodeStatus::slow);

    slowNode.getProcess().setCpuDelayNanos(300_000_000);
    countWrites(Duration.ofSeconds(3));

    assertThat(cluster.fetchStatus().nodes())
        .filteredOn(NodeStatus::slow)
        .extracting(NodeStatus::id)
        .containsExactly(cluster.nodes.indexOf(slowNode) + 1);
  }

  private int countWrites(Duration duration) {
    int startCount = taskCount;
    long endNanos = cluster.scheduler.getNowNanos() + duration.toNanos();
    while (cluster.scheduler.getNowNanos() < endNanos) {
      AttemptId attempt =
          new AttemptId(STREAM, AttemptId.DEFAULT_PRODUCER, new Epoch(1, ++taskCount, 1), "writer");
      Command open =
          new Command.Open(
              attempt,
              client.loop.currentTimeMillis(),
              List.of(),
              0,
              ContentKind.DEFAULT_CONTENT_TYPE,
              "");
      Response response =
          cluster.awaitResult("a response", client.loop, callback -> channel.send(open, callback));
      assertThat(response).isInstanceOf(Response.Opened.class);
    }
    return taskCount - startCount;
  }

  private boolean isLeader(SimulatedNode node) {
    long hash = new Query.Describe(STREAM).getRoutingHash();
    int shardId =
        cluster.placement.map.getShards().stream()
            .filter(shard -> shard.startHash() <= hash && hash < shard.endHash())
            .findFirst()
            .orElseThrow()
            .id();
    return node.getGroupStatuses().stream()
        .anyMatch(group -> group.shardId() == shardId && group.role() == GroupStatus.Role.LEADER);
  }
}
