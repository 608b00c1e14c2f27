package io.epochstream.testkit.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncAttemptWriter;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.AttemptListener;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ChannelFailoverTest extends ChannelFixture {
  enum LeaderFault {
    KILLED,
    PAUSED,
    POWERED_OFF,
    ISOLATED,
    STEPPED_DOWN
  }

  @ParameterizedTest
  @EnumSource
  void pendingRequestsReachTheNewLeaderWithinTenMilliseconds(LeaderFault fault) {
    openAttempt();
    injectFault(fault);
    sendRequests(createAppend(0), new Command.Prepare(ATTEMPT, 1, false));
    cluster.runForMillis(150);
    assertThat(responses).isEmpty();
    cluster.script = request -> null;
    cluster.electLeader(1, 1, 2);
    cluster.runForMillis(10);
    assertThat(responses).containsExactly(new Response.Appended(1), new Response.Done());
  }

  @ParameterizedTest
  @EnumSource
  void quietSubscriptionReachesTheNewLeaderWithinTenMilliseconds(LeaderFault fault) {
    subscribeToStream("s");
    cluster.runForMillis(60_000);
    injectFault(fault);
    cluster.runForMillis(150);
    assertThat(changes).hasSize(1);
    cluster.electLeader(2, 1, 2);
    cluster.runForMillis(10);
    assertThat(changes).hasSize(2);
    assertThat(cluster.nodes.get(2).subscribers).hasSize(1);
    assertThat(responses).isEmpty();
  }

  private void injectFault(LeaderFault fault) {
    ScriptedCluster.FakeNode leader = cluster.nodes.get(0);
    switch (fault) {
      case KILLED -> {
        leader.process.kill();
        cluster.network.resetConnections(leader.host, 1);
      }
      case PAUSED -> leader.process.setPaused(true);
      case POWERED_OFF -> cluster.network.setPoweredOn(leader.host, false);
      case ISOLATED -> cluster.script = request -> ScriptedCluster.NO_RESPONSE;
      case STEPPED_DOWN -> leader.setLeader(new ShardLeader(0, 99, 0));
    }
  }

  @Test
  void leaderThatIsNamedBeforeItServesGetsRequestsOnceItAnnouncesItself() {
    openAttempt();
    cluster.electLeader(1, 0, 2);
    sendRequests(createAppend(0));
    cluster.runForMillis(2000);
    assertThat(responses).isEmpty();
    cluster.nodes.get(1).setLeader(new ShardLeader(0, 2, 2));
    cluster.runForMillis(10);
    assertThat(responses).containsExactly(new Response.Appended(1));
  }

  @Test
  void halfOpenConnectionOfAQuietSubscriptionIsReplaced() {
    subscribeToStream("s");
    cluster.runForMillis(100);
    // A restarted host resets the connection when the first ping arrives.
    cluster.replaceNode(0, cluster.getTable());
    cluster.electLeader(0, 0, 1, 2);
    cluster.runForMillis(2000);
    assertThat(changes).hasSize(2);
    // A connection that drops packets without a reset is closed after 4 s of silence.
    cluster.network.discardConnections("node1");
    cluster.runForMillis(4500);
    assertThat(changes).hasSize(3);
  }

  @Test
  void workFailsAtItsTimeoutWhenAllNodesAreSilent() {
    subscribeToStream("s");
    openAttempt();
    cluster.nodes.forEach(node -> node.process.setPaused(true));
    sendRequests(createAppend(0));
    cluster.runForMillis(5500);
    assertThat(getRefusalCodes()).containsExactly(ErrorCode.UNAVAILABLE);
    cluster.runForMillis(25_000);
    assertThat(getRefusalCodes()).containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE);
    assertThat(responses.get(1).toString()).contains("node1:1 (silent for");
  }

  @Test
  void subscriptionWatchesTheReplicasOfItsNewShardAfterASplit() {
    List<RoutingTable.Entry> whole =
        List.of(new RoutingTable.Entry(new ShardRoute(0, 0, StreamHash.END, List.of(1)), 2));
    List<RoutingTable.Entry> split =
        List.of(
            new RoutingTable.Entry(new ShardRoute(0, 0, 1, List.of(1)), 3),
            new RoutingTable.Entry(new ShardRoute(1, 1, StreamHash.END, List.of(1, 2, 3)), 0));
    cluster.nodes.forEach(
        node ->
            node.setRoutingTable(new RoutingTable("cluster", cluster.getTable().nodes(), whole)));
    subscribeToStream("s");
    cluster.runForMillis(70_000);
    assertThat(cluster.connectCount - cluster.closeCount).isEqualTo(1);
    cluster.nodes.forEach(
        node ->
            node.setRoutingTable(new RoutingTable("cluster", cluster.getTable().nodes(), split)));
    cluster.runForMillis(100);
    injectFault(LeaderFault.PAUSED);
    cluster.electLeader(1, 1, 2);
    cluster.runForMillis(10);
    assertThat(cluster.nodes.get(1).subscribers).hasSize(1);
  }

  @Test
  void lateRequestsProbeOnlyTheReplicasOfTheirShard() {
    openAttempt();
    assertThat(cluster.connectCount).isGreaterThan(1);
    List<RoutingTable.Entry> routes =
        List.of(new RoutingTable.Entry(new ShardRoute(0, 0, StreamHash.END, List.of(1)), 2));
    cluster
        .nodes
        .get(0)
        .setRoutingTable(new RoutingTable("cluster", cluster.getTable().nodes(), routes));
    cluster.runForMillis(10);
    cluster.responseDelayNanos = 400_000_000;
    int startFrameCount = cluster.clientFrameCount;
    for (int sequence = 0; sequence < 10; sequence++) {
      sendRequests(createAppend(sequence));
      cluster.runForMillis(500);
    }
    assertThat(responses).hasSize(10);
    assertThat(cluster.clientFrameCount - startFrameCount).isEqualTo(10);
  }

  @Test
  void missingRouteIsRequestedOnceForAllWaitingRequests() {
    cluster.nodes.forEach(
        node -> node.setRoutingTable(new RoutingTable("cluster", List.of(), List.of())));
    sendRequests(OPEN, createAppend(0));
    cluster.runForMillis(40);
    assertThat(cluster.routeRequestCount).isEqualTo(1);
    assertThat(cluster.connectCount).as("connections to the replicas of the route").isEqualTo(3);
  }

  @Test
  void seedsMayBeDownOrOutsideAnyCluster() {
    cluster.network.setPoweredOn("node1", false);
    cluster.nodes.get(1).process.kill();
    ScriptedCluster.FakeNode joining = cluster.replaceNode(2, null);
    sendRequests(OPEN);
    cluster.runForMillis(10_000);
    assertThat(responses).isEmpty();
    joining.setRoutingTable(cluster.getTable());
    cluster.electLeader(2, 2);
    cluster.runForMillis(10);
    assertThat(responses).containsExactly(OPENED);
  }

  @Test
  void nodeOfAnotherClusterGetsNoRequests() {
    openAttempt();
    cluster.replaceNode(
        0, new RoutingTable("other", cluster.getTable().nodes(), cluster.getTable().entries()));
    cluster.electLeader(0, 0);
    sendRequests(createAppend(0));
    cluster.runForMillis(31_000);
    assertThat(cluster.requests).isEmpty();
    assertThat(responses).singleElement().asString().contains("member of another cluster");
  }

  @Test
  void plainAppendThatMayHaveBeenAppliedIsNotResent() {
    openAttempt();
    cluster.script =
        request -> request instanceof Command.PlainAppend ? ScriptedCluster.NO_RESPONSE : null;
    // Without an incarnation, the first transmission is a lookup that cannot be applied.
    Command append = ((Command.PlainAppend) createPlainAppend()).withIncarnation(7);
    sendRequests(append);
    cluster.runForMillis(200);
    cluster.electLeader(1, 1, 2);
    cluster.runForMillis(1000);
    assertThat(getRefusalCodes()).containsExactly(ErrorCode.UNAVAILABLE);

    cluster.script = request -> new Response.NotLeader(true);
    sendRequests(append);
    cluster.runForMillis(1000);
    assertThat(getRefusalCodes()).containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE);
    assertThat(cluster.requests).hasSize(2);
  }

  @Test
  void plainAppendThatWasNotAppliedIsResent() {
    openAttempt();
    sendRequests(createPlainAppend());
    cluster.electLeader(1, 0, 1, 2);
    cluster.runForMillis(50);
    assertThat(responses).containsExactly(new Response.Done());
    assertThat(cluster.requests).hasSize(1);
  }

  private static Command createPlainAppend() {
    return new Command.PlainAppend(
        "plain", "application/json", RecordBatch.ofStrings("1"), false, null, null);
  }

  @Test
  void randomRefusalsAndFailoversNeverFailAnAttempt() {
    for (int seed = 0; seed < 200; seed++) {
      ScriptedCluster faulty = new ScriptedCluster(seed);
      RandomGenerator random = faulty.scheduler.getRandom();
      List<Response> faults =
          List.of(
              OVERLOADED,
              new Response.NotLeader(false),
              new Response.NotLeader(true),
              new Response.Refused(ErrorCode.UNAVAILABLE, ""));
      faulty.script =
          request -> random.nextInt(6) == 0 ? faulty.scheduler.drawElement(faults) : null;
      AsyncClient worker = faulty.createClient(ChannelOptions.DEFAULT);
      List<AsyncAttemptWriter> writers =
          IntStream.range(0, 4)
              .mapToObj(
                  i ->
                      worker.openAttempt(
                          AttemptSpec.builder("s" + i % 2, new Epoch(1, i, 1), 1)
                              .singleProducer(true)
                              .build(),
                          AttemptListener.NONE))
              .toList();
      List<String> expected = IntStream.range(0, 30).mapToObj(Integer::toString).toList();
      for (String record : expected) {
        writers.forEach(writer -> assertThat(writer.tryAppend(record.getBytes(UTF_8))).isTrue());
        faulty.runForMillis(random.nextInt(8));
        switch (random.nextInt(10)) {
          case 0 -> faulty.electLeader(random.nextInt(3), 0, 1, 2);
          case 1 -> faulty.network.resetConnections("client", 0.5);
          default -> {}
        }
      }
      List<CompletableFuture<Void>> results =
          writers.stream().map(writer -> writer.prepare(false)).toList();
      faulty.runForMillis(20_000);
      assertThat(results)
          .as("seed %s", seed)
          .allSatisfy(result -> assertThat(result).isCompleted());
      assertThat(faulty.stagedRecords.values())
          .as("seed %s", seed)
          .hasSize(4)
          .allMatch(expected::equals);
    }
  }
}
