package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.testsupport.KnownIssues;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A connection that had unacknowledged data in a partition stays in TCP's retransmission backoff
 * for seconds after it. The durations of the partitions cover the phases of that backoff.
 */
class PartitionHealingTest {
  private static final Duration LATENCY_LIMIT = Duration.ofMillis(300);
  private static final String CLIENT_HOST = "timed";

  private final Scheduler scheduler = new Scheduler(1);
  private final Trace trace = new Trace(scheduler, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(scheduler, trace, SimulationSettings.drawSettings(scheduler, 3, 3, 1));
  private final SimulatedClient client = cluster.addClient(CLIENT_HOST);
  private final ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);

  @AfterEach
  void closeTrace() {
    trace.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1600, 3200, 5000, 6400, 8000, 13_000})
  void clientReachesALeaderThatReturnsFromAPartition(int partitionMs) {
    createStream();
    SimulatedNode leader = getVoter(0);
    setLossProbability(List.of(leader.getHost()), 1);
    measureMaxLatency(Duration.ofMillis(partitionMs));
    setLossProbability(List.of(leader.getHost()), 0);

    assertThat(measureMaxLatency(Duration.ofSeconds(8))).isLessThan(LATENCY_LIMIT);
    assertThat(leader.getGroupStatuses().get(1).leaderId()).isEqualTo(leader.getId());
  }

  /** The client stands for the gateway of the follower, whose side of the partition it shares. */
  @ParameterizedTest
  @ValueSource(ints = {1600, 3200, 4400, 5800, 6400, 8000, 13_000})
  void gatewayReachesTheLeaderOnceItsNodeIsReadyAgain(int partitionMs) {
    createStream();
    SimulatedNode follower = getVoter(1);
    List<String> side = List.of(follower.getHost(), CLIENT_HOST);
    setLossProbability(side, 1);
    client.loop.execute(
        () -> channel.send(new Query.Describe(ScriptedClient.STREAM), response -> {}));
    cluster.runFor(Duration.ofMillis(partitionMs));
    setLossProbability(side, 0);
    cluster.awaitCondition("the follower's readiness", follower::isReady);

    assertThat(measureMaxLatency(Duration.ofSeconds(1))).isLessThan(LATENCY_LIMIT);
  }

  /** The leader does not change, so only a retransmission or a timeout ends the wait. */
  @Test
  void clientThatReturnsFromAPartitionReachesItsLeader() throws Exception {
    createStream();
    List<String> side = List.of(CLIENT_HOST);
    Duration maxLatency = Duration.ZERO;
    for (int partitionMs : List.of(700, 1600, 2400, 3200)) {
      setLossProbability(side, 1);
      client.loop.execute(
          () -> channel.send(new Query.Describe(ScriptedClient.STREAM), response -> {}));
      cluster.runFor(Duration.ofMillis(partitionMs));
      setLossProbability(side, 0);
      maxLatency = Comparators.max(maxLatency, measureMaxLatency(Duration.ofSeconds(8)));
    }
    Duration latency = maxLatency;

    assertThat(latency).isLessThan(Duration.ofMillis(3500));
    KnownIssues.expectFailure(
        "A client waits for TCP's backoff after a partition",
        "to be less than: 0.5S",
        () -> assertThat(latency).isLessThan(Duration.ofMillis(500)));
  }

  private void createStream() {
    new ScriptedClient(cluster).commitRecord(1);
    measureMaxLatency(Duration.ofSeconds(3));
  }

  private SimulatedNode getVoter(int index) {
    return cluster.getNode(
        requireNonNull(cluster.placement.map.findShard(1)).membership().voters().get(index));
  }

  private void setLossProbability(List<String> side, double probability) {
    for (String inside : side) {
      for (String outside : cluster.getHosts()) {
        if (!side.contains(outside)) {
          cluster.network.getLink(inside, outside).setConditions(probability, 0);
          cluster.network.getLink(outside, inside).setConditions(probability, 0);
        }
      }
    }
  }

  /** Sends one query at a time for {@code duration}. */
  private Duration measureMaxLatency(Duration duration) {
    long maxNanos = 0;
    long endNanos = scheduler.getNowNanos() + duration.toNanos();
    while (scheduler.getNowNanos() < endNanos) {
      long startNanos = scheduler.getNowNanos();
      Response response =
          cluster.awaitResult(
              "a response",
              client.loop,
              callback -> channel.send(new Query.Describe(ScriptedClient.STREAM), callback));
      assertThat(response).isInstanceOf(Response.Described.class);
      maxNanos = Math.max(maxNanos, scheduler.getNowNanos() - startNanos);
      cluster.runFor(Duration.ofMillis(20));
    }
    return Duration.ofNanos(maxNanos);
  }
}
