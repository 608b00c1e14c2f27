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
import io.epochstream.replication.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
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

  /** No request touches the stream, so only a rescan of the deadlines can expire it. */
  @Test
  void unreadStreamExpiresDuringAContinuingOverload() {
    client.createStream(EXPIRING, 1_000);
    List<StreamChange> changes = observeStream();

    for (int i = 0; i < 10; i++) {
      stallIoLoop(1, 500);
      cluster.runFor(Duration.ofMillis(5));
      if (i == 2) {
        assertThat(changes).isNotEmpty().noneMatch(StreamChange.Ended.class::isInstance);
      }
    }

    assertThat(changes).anyMatch(StreamChange.Ended.class::isInstance);
  }

  @Test
  void gracePeriodIsAtMostThirtySeconds() {
    client.createStream(EXPIRING, 1_000);
    ((SimulatedLoop) getGateway(findNode(GroupStatus.Role.FOLLOWER).getId()).loop())
        .setStalled(true);

    cluster.runFor(Duration.ofSeconds(25));
    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Described.class);
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Refused.class);
  }

  @Test
  void longPauseOfANodeCountsAsThreeSeconds() {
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
  void compactStandbyKeepsItsStreamOnlyWhileTheClientIsLive(boolean closesClient) {
    cluster.network.setMemoryAccount(
        new MemoryAccount() {
          @Override
          public boolean tryAddBytes(long byteCount) {
            return true;
          }

          @Override
          public boolean tryAddStandbyBytes(long byteCount) {
            return false;
          }
        });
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
    cluster.runFor(Duration.ofSeconds(45));
    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Described.class);

    if (closesClient) {
      host.loop.execute(channel::close);
    } else {
      cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", true));
    }
    cluster.runFor(Duration.ofSeconds(closesClient ? 9 : 14));
    assertThat(describeStream(EXPIRING)).isInstanceOf(Response.Refused.class);
  }

  private Response describeStream(String stream) {
    return client.sendRequest(new Query.Describe(stream));
  }

  private GatewayChannel.Gateway getGateway(int nodeId) {
    return requireNonNull(cluster.getNode(nodeId).findGateway());
  }

  private int findShardId(String stream) {
    return cluster.placement.map.getShards().stream()
        .filter(shard -> shard.id() != ClusterMap.CONTROLLER_GROUP_ID)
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
