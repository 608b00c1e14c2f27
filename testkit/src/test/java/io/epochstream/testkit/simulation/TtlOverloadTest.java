package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testsupport.simulation.SimulatedLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TtlOverloadTest {
  private static final String EXPIRING = "expiring";

  private SimulatedCluster cluster = ClusterFixture.startDefaultCluster(3);
  private ScriptedClient client = new ScriptedClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** Node 2 serves its sockets on the shard loop. Of 12 nodes, not all share a group. */
  @ParameterizedTest
  @CsvSource({"3, 1, 8000", "3, 2, 2500", "12, 12, 3000"})
  void tailedStreamsOutliveAStallOfTheirIoLoop(int nodeCount, int nodeId, int stallMs) {
    cluster.close();
    cluster = ClusterFixture.startDefaultCluster(nodeCount);
    client = new ScriptedClient(cluster);
    GatewayChannel.Gateway gateway = getGateway(nodeId);
    int streamCount = 40;
    for (int i = 0; i < streamCount; i++) {
      client.createStream(EXPIRING + i, 1_000);
      startTail(gateway.loop(), gateway.channel(), EXPIRING + i);
    }
    cluster.runFor(Duration.ofSeconds(1));

    stallIoLoop(nodeId, stallMs);
    cluster.runFor(Duration.ofSeconds(2));

    for (int i = 0; i < streamCount; i++) {
      assertThat(describeStream(EXPIRING + i)).isInstanceOf(Response.Described.class);
    }
  }

  /** {@code phaseMs} moves the pause within the slow heartbeat interval of 1 s. */
  @ParameterizedTest
  @CsvSource({"5, 1, 0", "5, 1, 250", "5, 1, 500", "5, 1, 750", "12, 40, 0", "24, 40, 0"})
  void tailedStreamsOutliveAPauseOfTheirNode(int nodeCount, int streamCount, int phaseMs) {
    cluster.close();
    cluster = ClusterFixture.startDefaultCluster(nodeCount);
    client = new ScriptedClient(cluster);
    cluster.runFor(Duration.ofMillis(10_000 + phaseMs));
    int nodeId = nodeCount == 5 ? 1 : nodeCount;
    GatewayChannel.Gateway gateway = getGateway(nodeId);
    List<String> streams =
        IntStream.range(0, streamCount).mapToObj(i -> EXPIRING + "x".repeat(i)).toList();
    for (String stream : streams) {
      client.createStream(stream, 1_000);
      startTail(gateway.loop(), gateway.channel(), stream);
    }
    cluster.runFor(Duration.ofMillis(12_400));

    pauseNode(nodeId, 1_500);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(streams).map(this::describeStream).hasOnlyElementsOfType(Response.Described.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_300, 2_000, 2_900, 4_000})
  void tailedStreamOutlivesAPauseOfEachNode(int pauseMs) {
    GatewayChannel.Gateway gateway = getGateway(findNode(GroupStatus.Role.LEADER).getId());
    client.createStream(EXPIRING, 1_000);
    startTail(gateway.loop(), gateway.channel(), EXPIRING);
    cluster.runFor(Duration.ofMillis(1_450));

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      pauseNode(nodeId, pauseMs);
      cluster.runFor(Duration.ofSeconds(15));
      assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Described.class);
    }
  }

  /** Of 10 nodes, some leaders have no peer session with node 1. */
  @Test
  void pageReadsOutliveAPauseOfANodeWithoutASession() {
    cluster.close();
    cluster = ClusterFixture.startDefaultCluster(10);
    client = new ScriptedClient(cluster);
    cluster.runFor(Duration.ofSeconds(35));
    List<String> streams = IntStream.range(0, 20).mapToObj(i -> EXPIRING + i).toList();
    streams.forEach(stream -> client.createStream(stream, 2_000));
    cluster.runFor(Duration.ofMillis(500));

    GatewayChannel.Gateway gateway = getGateway(1);
    List<Response> responses = new ArrayList<>();
    for (String stream : streams) {
      Query.Read read = new Query.Read(stream, 0, 0, 1 << 10);
      gateway.loop().execute(() -> gateway.channel().send(read, responses::add));
    }
    pauseNode(1, 2_200);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(responses).hasSameSizeAs(streams);
    assertThat(responses).hasOnlyElementsOfType(Response.Records.class);
  }

  @Test
  void resolverLeaseExpiresOnTimeDuringAPauseOfANode() {
    String lease = ".epochstream/resolvers/group/lease-0";
    client.createStream(lease, 4_000);
    assertThat(describeStream(lease)).isInstanceOf(Response.Described.class);

    cluster.getNode(3).getProcess().setPaused(true);
    cluster.runFor(Duration.ofMillis(4_500));

    assertThat(describeStream(lease)).isInstanceOf(Response.Refused.class);
  }

  /** The conformance suite waits 5 s for a deletion. */
  @Test
  void unreadStreamExpiresWithinFiveSecondsAfterAShortPause() {
    assertThat(describeUnreadStreamAfterPause(2_800)).isInstanceOf(Response.Refused.class);
  }

  @Test
  void unreadStreamExpiresWithinFiveSecondsAfterALongPause() {
    assertThat(describeUnreadStreamAfterPause(3_500)).isInstanceOf(Response.Refused.class);
  }

  /** {@code phaseMs} moves the rescans relative to the TTL. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3_000, 6_000})
  void streamWithoutRequestsExpiresAMinuteLate(int phaseMs) {
    int nodeId = findNode(GroupStatus.Role.FOLLOWER).getId();
    client.createStream(findNameInSameShard(), 9_000);
    client.createStream(EXPIRING, 10_000 + phaseMs);
    List<StreamChange> changes = observeStream();
    ((SimulatedLoop) getGateway(nodeId).loop()).setStalled(true);

    cluster.runFor(Duration.ofMillis(69_000 + phaseMs));
    assertThat(changes).isNotEmpty().noneMatch(StreamChange.Ended.class::isInstance);
    cluster.runFor(Duration.ofMillis(1_500));
    assertThat(changes).anyMatch(StreamChange.Ended.class::isInstance);
  }

  @Test
  void pageReadsOutliveAPauseInAnIdleCluster() {
    cluster.close();
    cluster = ClusterFixture.startDefaultCluster(5);
    client = new ScriptedClient(cluster);
    cluster.runFor(Duration.ofSeconds(35));
    List<String> streams = IntStream.range(0, 20).mapToObj(i -> EXPIRING + i).toList();
    streams.forEach(stream -> client.createStream(stream, 8_700));
    cluster.runFor(Duration.ofMillis(8_250));

    GatewayChannel.Gateway gateway = getGateway(1);
    List<Response> responses = new ArrayList<>();
    for (String stream : streams) {
      Query.Read read = new Query.Read(stream, 0, 0, 1 << 10);
      gateway.loop().execute(() -> gateway.channel().send(read, responses::add));
    }
    pauseNode(1, 1_500);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(responses).hasSameSizeAs(streams);
    assertThat(responses).hasOnlyElementsOfType(Response.Records.class);
  }

  /** A TTL of 4 s ends in the open write batch, and one of 40 s in the index of an idle cluster. */
  @ParameterizedTest
  @CsvSource({
    "10, 4000, 500, 1500",
    "10, 40000, 500, 2500",
    "10, 40000, 2000, 2200",
    "10, 40000, 500, 6000",
    "24, 40000, 500, 1500"
  })
  void pageReadsOutliveAPauseAcrossTheEndOfTheirTtl(
      int nodeCount, int ttlMs, int remainingMs, int pauseMs) {
    assertThat(readPagesDuringPause(nodeCount, ttlMs, remainingMs, pauseMs))
        .hasOnlyElementsOfType(Response.Records.class);
  }

  @Test
  void pageReadsOutliveAPauseThatStartsJustBeforeTheEndOfTheirTtl() {
    assertThat(readPagesDuringPause(10, 4_000, 20, 1_500))
        .hasOnlyElementsOfType(Response.Records.class);
  }

  /** Sends reads to node 1 and pauses it, {@code remainingMs} before their streams' TTLs end. */
  private List<Response> readPagesDuringPause(
      int nodeCount, int ttlMs, int remainingMs, int pauseMs) {
    cluster.close();
    cluster = ClusterFixture.startDefaultCluster(nodeCount);
    client = new ScriptedClient(cluster);
    cluster.runFor(Duration.ofSeconds(10));
    GatewayChannel.Gateway gateway = getGateway(1);
    long endNanos = gateway.loop().nanoTime() + Duration.ofMillis(ttlMs).toNanos();
    List<String> streams = IntStream.range(0, 20).mapToObj(i -> EXPIRING + i).toList();
    for (String stream : streams) {
      client.createStream(
          stream, Duration.ofNanos(endNanos - gateway.loop().nanoTime()).toMillis());
    }
    cluster.runFor(Duration.ofNanos(endNanos - gateway.loop().nanoTime()).minusMillis(remainingMs));

    List<Response> responses = new ArrayList<>();
    for (String stream : streams) {
      Query.Read read = new Query.Read(stream, 0, 0, 1 << 10);
      gateway.loop().execute(() -> gateway.channel().send(read, responses::add));
    }
    pauseNode(1, pauseMs);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(responses).hasSameSizeAs(streams);
    return responses;
  }

  @Test
  void firstTailOfAnIdleLoopOutlivesAStall() {
    cluster.runFor(Duration.ofSeconds(40));
    int nodeId = findNode(GroupStatus.Role.FOLLOWER).getId();
    GatewayChannel.Gateway gateway = getGateway(nodeId);
    client.createStream(EXPIRING, 500);
    startTail(gateway.loop(), gateway.channel(), EXPIRING);
    cluster.runFor(Duration.ofMillis(50));

    stallIoLoop(nodeId, 2_000);
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Described.class);
  }

  /** No request touches the stream, so only a rescan of the deadlines can expire it. */
  @Test
  void unreadStreamExpiresDuringAContinuingOverload() {
    client.createStream(EXPIRING, 1_000);
    List<StreamChange> changes = observeStream();

    for (int i = 0; i < 125; i++) {
      stallIoLoop(1, 500);
      cluster.runFor(Duration.ofMillis(5));
      if (i == 2) {
        assertThat(changes).isNotEmpty().noneMatch(StreamChange.Ended.class::isInstance);
      }
    }

    assertThat(changes).anyMatch(StreamChange.Ended.class::isInstance);
  }

  @Test
  void stallOfAnotherNodeDelaysNoExpiry() {
    client.createStream(EXPIRING, 1_000);
    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Described.class);
    ((SimulatedLoop) getGateway(findNode(GroupStatus.Role.FOLLOWER).getId()).loop())
        .setStalled(true);

    cluster.runFor(Duration.ofSeconds(1));

    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Refused.class);
  }

  /** The first request that needs the answer decides, and a later one cannot contradict it. */
  @Test
  void readInTimeFindsNoStreamWhoseExpiryWasObserved() {
    client.createStream(EXPIRING, 1_000);
    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Described.class);
    SimulatedNode follower = findNode(GroupStatus.Role.FOLLOWER);
    GatewayChannel.Gateway gateway = getGateway(follower.getId());
    List<Response> responses = new ArrayList<>();
    gateway
        .loop()
        .execute(() -> gateway.channel().send(new Query.Read(EXPIRING, 0, 0, 1), responses::add));
    follower.getProcess().setPaused(true);
    cluster.runFor(Duration.ofMillis(1_500));

    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Refused.class);
    follower.getProcess().setPaused(false);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(responses).singleElement().isInstanceOf(Response.Refused.class);
  }

  /** A node overestimates an age by at most 250 ms. */
  @Test
  void readAfterTheTtlFindsNoStream() {
    GatewayChannel.Gateway gateway = getGateway(1);
    for (int i = 0; i < 10; i++) {
      client.createStream(EXPIRING + i, 1_030);
      cluster.runFor(Duration.ofMillis(1_300));
      Query.Read read = new Query.Read(EXPIRING + i, 0, 0, 1);

      Response response =
          cluster.awaitResult(
              "the page", gateway.loop(), callback -> gateway.channel().send(read, callback));

      assertThat(response).isInstanceOf(Response.Refused.class);
    }
  }

  @Test
  void tailedStreamOutlivesAnOutageOfOverAMinute() {
    SimulatedClient host = cluster.addClient("reader");
    client.createStream(EXPIRING, 1_000);
    startTail(
        host.loop,
        host.openChannel(ChannelOptions.DEFAULT.withSubscriptionTimeout(Duration.ofMinutes(5))),
        EXPIRING);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.nodes.forEach(node -> node.getProcess().setPaused(node.getId() != 1));
    cluster.runFor(Duration.ofSeconds(90));
    cluster.nodes.forEach(node -> node.getProcess().setPaused(false));
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Described.class);
  }

  @Test
  void longPauseOfANodeDelaysNoLaterExpiry() {
    cluster.getNode(1).getProcess().setPaused(true);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.getNode(1).getProcess().setPaused(false);

    client.createStream(EXPIRING, 1_000);
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void ttlIsExactWithoutADelay(int idleSeconds) {
    cluster.runFor(Duration.ofSeconds(idleSeconds));
    for (int i = 0; i < 10; i++) {
      client.createStream(EXPIRING + i, 1_030);
      cluster.runFor(Duration.ofMillis(1_030));
      assertThat(describeStream(EXPIRING + i)).isInstanceOf(Response.Refused.class);
    }
  }

  /** The send window holds 32 of the reads, and each round trip takes tens of milliseconds. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamOutlivesTheSendQueueOfItsPageRead(boolean usesGateway) {
    SimulatedNode follower = findNode(GroupStatus.Role.FOLLOWER);
    GatewayChannel.Gateway gateway = getGateway(follower.getId());
    SimulatedClient host = cluster.addClient("reader");
    EventLoop loop = usesGateway ? gateway.loop() : host.loop;
    ClusterChannel channel =
        usesGateway ? gateway.channel() : host.openChannel(ChannelOptions.DEFAULT);
    String bulkStream = findNameInSameShard();
    client.createStream(bulkStream, 60_000);
    String leaderHost = findNode(GroupStatus.Role.LEADER).getHost();
    cluster
        .network
        .getLink(usesGateway ? follower.getHost() : "reader", leaderHost)
        .setConditions(0, Duration.ofMillis(40).toNanos());
    client.createStream(EXPIRING, 1_000);
    long startNanos = loop.nanoTime();

    Response response =
        cluster.awaitResult(
            "the page",
            loop,
            callback -> {
              for (int i = 0; i < 2_000; i++) {
                channel.send(new Query.Read(bulkStream, 0, 0, 1 << 20), page -> {});
              }
              channel.send(new Query.Read(EXPIRING, 0, 0, 1 << 20), callback);
            });

    assertThat(Duration.ofNanos(loop.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(1_500));
    assertThat(response).isInstanceOf(Response.Records.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backloggedReaderKeepsItsStreamOnlyWhileTheClientIsLive(boolean closesClient) {
    SimulatedClient host = cluster.addClient("reader");
    BackloggedNetwork network = new BackloggedNetwork(host, /* hasSmallFrames= */ false);
    ClusterChannel channel =
        new RoutingChannel(host.loop, network, cluster.seeds, ChannelOptions.DEFAULT);
    startTail(host.loop, channel, EXPIRING);
    cluster.runFor(Duration.ofSeconds(5));
    network.startBacklog();
    cluster.runFor(Duration.ofMillis(100));
    client.createStream(EXPIRING, 8_000);

    findNode(GroupStatus.Role.LEADER).getProcess().setPaused(true);
    for (int second = 0; second < 45; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Described.class);
    }

    if (closesClient) {
      host.loop.execute(channel::close);
    } else {
      cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", true));
    }
    cluster.runFor(Duration.ofSeconds(19));
    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Refused.class);
  }

  /** Describes the stream 5 s after the end of its TTL. */
  private Response describeUnreadStreamAfterPause(int pauseMs) {
    client.createStream(EXPIRING, 1_000);
    cluster.runFor(Duration.ofMillis(250));
    pauseNode(3, pauseMs);
    cluster.runFor(Duration.ofMillis(5_750 - pauseMs));
    return describeStream(EXPIRING);
  }

  private void pauseNode(int nodeId, int durationMs) {
    cluster.getNode(nodeId).getProcess().setPaused(true);
    cluster.runFor(Duration.ofMillis(durationMs));
    cluster.getNode(nodeId).getProcess().setPaused(false);
  }

  private Response describeStream(String stream) {
    return client.sendRequest(new Query.Describe(stream));
  }

  private GatewayChannel.Gateway getGateway(int nodeId) {
    return requireNonNull(cluster.getNode(nodeId).findGateway());
  }

  private int findShardId(String stream) {
    return cluster.placement.map.getShards().stream()
        .filter(shard -> shard.id() != ClusterMap.FOUNDING_CONTROLLER_ID)
        .filter(shard -> shard.toRoute().containsHash(StreamHash.hashName(stream)))
        .findFirst()
        .orElseThrow()
        .id();
  }

  private String findNameInSameShard() {
    return IntStream.range(0, 1_000)
        .mapToObj(index -> "bulk" + index)
        .filter(name -> findShardId(name) == findShardId(EXPIRING))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a node that has {@code role} in the shard of {@link #EXPIRING}. */
  private SimulatedNode findNode(GroupStatus.Role role) {
    return cluster.nodes.stream()
        .filter(node -> node.findStatus(findShardId(EXPIRING)).orElseThrow().role() == role)
        .findFirst()
        .orElseThrow();
  }

  private void stallIoLoop(int nodeId, int durationMs) {
    SimulatedLoop loop = (SimulatedLoop) getGateway(nodeId).loop();
    loop.setStalled(true);
    cluster.runFor(Duration.ofMillis(durationMs));
    loop.setStalled(false);
  }

  /** Subscribes without renewing the TTL, and returns the list that receives the changes. */
  private List<StreamChange> observeStream() {
    List<StreamChange> changes = new ArrayList<>();
    GatewayChannel.Gateway gateway = getGateway(3);
    ClusterChannel.Subscriber subscriber =
        new ClusterChannel.Subscriber() {
          @Override
          public void onChange(StreamChange change) {
            changes.add(change);
          }

          @Override
          public void onFailure(Response.Refused refusal) {}
        };
    gateway.loop().execute(() -> gateway.channel().subscribe(EXPIRING, false, subscriber));
    return changes;
  }

  private static void startTail(EventLoop loop, ClusterChannel channel, String stream) {
    TailListener listener =
        new TailListener() {
          @Override
          public void onStart(StreamInfo info) {}

          @Override
          public void onEvent(TailEvent event) {}

          @Override
          public void onFailure(Response.Refused refusal) {}
        };
    loop.execute(
        () ->
            new TailHub(loop, channel)
                .openCursor(stream, TailView.COMMITTED, TailPosition.START, listener));
  }
}
