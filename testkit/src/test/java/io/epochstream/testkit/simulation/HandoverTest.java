package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.controller.ControllerSettings;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.replication.load.CpuTimes;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A node gives up its leaderships during plain appends without a producer, which fail unless their
 * first copy is answered.
 */
class HandoverTest {
  private static final int STREAM_COUNT = 8;
  private static final Duration DISK_LATENCY = Duration.ofMillis(2);
  private static final Duration SLOW_DISK_LATENCY = Duration.ofMillis(250);
  private static final String CONTENT_TYPE = "text/plain";

  private final List<Response> failures = new ArrayList<>();
  private SimulatedCluster cluster;
  private int appendCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("handover.seeds", 9));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rollingRestartFailsNoRequest(long seed) {
    startLoad(seed, DISK_LATENCY);
    for (SimulatedNode node : cluster.nodes) {
      node.shutDown();
      cluster.awaitCondition("the exit", () -> !node.getProcess().isAlive());
      node.start();
      cluster.pollCondition("the restart", node::isReady);
      awaitAppends();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void stopWithASlowDiskFailsNoRequest(long seed) {
    startLoad(seed, SLOW_DISK_LATENCY);
    SimulatedNode node = cluster.getNode(1);

    node.shutDown();

    cluster.awaitCondition("the exit", () -> !node.getProcess().isAlive());
    awaitAppends();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resignationOfAStarvedNodeFailsNoRequest(long seed) {
    startLoad(seed, seed % 3 == 0 ? SLOW_DISK_LATENCY : DISK_LATENCY);
    SimulatedNode node = cluster.getNode(1);
    assertThat(node.hasRole(GroupStatus.Role.LEADER)).isTrue();

    node.runOnReplication(
        replication ->
            replication.setCpuTimesSource(
                () -> {
                  long nowNanos = cluster.scheduler.getNowNanos();
                  return new CpuTimes(nowNanos, /* cpuNanos= */ 0, /* runQueueNanos= */ nowNanos);
                }));
    node.getProcess().setCpuDelayNanos(Duration.ofMillis(60).toNanos());
    cluster.awaitCondition("the resignation", () -> !node.hasRole(GroupStatus.Role.LEADER));

    awaitAppends();
  }

  private void startLoad(long seed, Duration diskLatency) {
    NodeSettings node =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS,
            ControllerSettings.DEFAULTS,
            64 << 10);
    cluster =
        ClusterFixture.startCluster(
            seed, new SimulationSettings(3, 1, 3, 6, 250_000, diskLatency.toNanos(), node));
    cluster.pollCondition(
        "the start", () -> cluster.nodes.stream().allMatch(SimulatedNode::isReady));
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedClient client = cluster.addClient("client");
    ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
    for (int index = 0; index < STREAM_COUNT; index++) {
      String stream = "stream" + index;
      Command create =
          new Command.Create(stream, CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false);
      client.loop.execute(() -> channel.send(create, created -> appendRepeatedly(channel, stream)));
    }
    awaitAppends();
  }

  private void appendRepeatedly(ClusterChannel channel, String stream) {
    channel.send(
        new Command.PlainAppend(
            stream, CONTENT_TYPE, RecordBatch.ofStrings("x"), false, null, null),
        response -> {
          if (response instanceof Response.Written) {
            appendCount++;
            appendRepeatedly(channel, stream);
          } else {
            failures.add(response);
          }
        });
  }

  /** Runs for longer than the client withholds a failure. */
  private void awaitAppends() {
    int previousCount = appendCount;
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(failures).isEmpty();
    assertThat(appendCount).isGreaterThan(previousCount);
  }
}
