package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Query.AwaitResolverRequests;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.load.CpuTimes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's hold of a resolver's long poll adds to the delay of a fault at its end. */
class ResolverPollTest {
  private static final Duration WAIT_LIMIT = Duration.ofMillis(3500);
  private static final Duration RESET_DELAY = Duration.ofMillis(500);
  private static final long CPU_DELAY_NANOS = 400_000_000;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pollEndsWithinTheLimitIfItsConnectionToAStarvedLeaderIsReset(long seed) {
    assertPollEnded(runPoll(seed, ResolverPollTest::starveNode));
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 66, 85, 110, 112})
  void pollEndsWithinTheLimitWithoutSchedulerStatistics(long seed) {
    assertPollEnded(
        runPoll(seed, (cluster, node) -> node.getProcess().setCpuDelayNanos(CPU_DELAY_NANOS)));
  }

  private static void assertPollEnded(List<Response> responses) {
    assertThat(responses).singleElement().isInstanceOf(Response.ResolverRequests.class);
  }

  /** Applies {@code leaderFault} during a poll, and returns the responses within the limit. */
  private static List<Response> runPoll(
      long seed, BiConsumer<SimulatedCluster, SimulatedNode> leaderFault) {
    try (SimulatedCluster cluster = ClusterFixture.startCluster(seed)) {
      SimulatedClient client = cluster.addClient("client");
      ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
      cluster.runFor(Duration.ofSeconds(4));
      Response.ResolverRequests page =
          (Response.ResolverRequests)
              cluster.<Response>awaitResult(
                  "the first page",
                  client.loop,
                  callback -> channel.send(new AwaitResolverRequests(0, 0, 0), callback));
      List<SimulatedNode> leaders =
          cluster.nodes.stream().filter(node -> node.hasRole(GroupStatus.Role.LEADER)).toList();
      List<Response> responses = new ArrayList<>();
      Duration starvationTime = AwaitResolverRequests.TIMEOUT.minusMillis(400);

      client.loop.execute(
          () ->
              channel.send(
                  new AwaitResolverRequests(0, page.queueId(), page.sequence()), responses::add));
      cluster.runFor(starvationTime);
      leaders.forEach(node -> leaderFault.accept(cluster, node));
      cluster.runFor(RESET_DELAY);
      cluster.network.resetConnections("client", 1);
      cluster.runFor(WAIT_LIMIT.minus(starvationTime).minus(RESET_DELAY));
      return List.copyOf(responses);
    }
  }

  /** Delays the loops of {@code node}, and reports that wait as Linux's scheduler does. */
  private static void starveNode(SimulatedCluster cluster, SimulatedNode node) {
    node.runOnReplication(
        replication ->
            replication.setCpuTimesSource(
                () -> {
                  long nowNanos = cluster.scheduler.getNowNanos();
                  return new CpuTimes(nowNanos, /* cpuNanos= */ 0, /* runQueueNanos= */ nowNanos);
                }));
    node.getProcess().setCpuDelayNanos(CPU_DELAY_NANOS);
  }
}
