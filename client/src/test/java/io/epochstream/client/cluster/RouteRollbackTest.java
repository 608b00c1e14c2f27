package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored cluster has the same id, but may lack a split that its clients know. */
class RouteRollbackTest {
  private final ScriptedShard shard = new ScriptedShard(ChannelOptions.DEFAULT);

  private static RoutingTable.Entry createEntry(
      int id, long startHash, long endHash, long version) {
    return new RoutingTable.Entry(
        new ShardRoute(id, startHash, endHash, List.of(1, 2, 3)), version);
  }

  private static void pushRoutes(ScriptedShard shard, List<RoutingTable.Entry> entries) {
    shard.getLeader().client.onRoutingTable(new RoutingTable("test", List.of(), entries));
    shard.runMillis(1);
  }

  @Test
  void followsLowerTermClaimThatPrecededTheKnownLeadersRefusal() {
    Request request = new Query.Describe(STREAM);
    shard.sendRequests(request);
    shard.runMillis(500);
    shard.nodes.get(2).client.onLeader(new ShardLeader(1, 0, 2));
    shard.runMillis(1);
    assertThat(shard.nodes.get(2).getUnansweredRequests()).isEmpty();

    for (int i = 0; i < 25; i++) {
      while (!shard.getLeader().getUnansweredRequests().isEmpty()) {
        shard.getLeader().sendResponses(new Response.NotLeader(/* maybeApplied= */ false));
      }
      shard.nodes.values().forEach(node -> node.client.onPong());
      shard.runMillis(100);
    }

    assertThat(shard.nodes.get(2).getUnansweredRequests()).containsExactly(request);
  }

  @Test
  void shortRequestsFollowLowerTermClaim() {
    ScriptedShard shortTimeoutShard =
        new ScriptedShard(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofMillis(500)));
    Request request = new Query.Describe(STREAM);
    shortTimeoutShard.sendRequests(request);
    shortTimeoutShard.runMillis(200);
    shortTimeoutShard.nodes.get(2).client.onLeader(new ShardLeader(1, 0, 2));

    for (int i = 0; i < 30; i++) {
      shortTimeoutShard.sendRequests(request);
      while (!shortTimeoutShard.getLeader().getUnansweredRequests().isEmpty()) {
        shortTimeoutShard
            .getLeader()
            .sendResponses(new Response.NotLeader(/* maybeApplied= */ false));
      }
      shortTimeoutShard.nodes.values().forEach(node -> node.client.onFrameProgress());
      shortTimeoutShard.runMillis(100);
    }

    assertThat(shortTimeoutShard.nodes.get(2).getUnansweredRequests()).contains(request);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shortRequestsAcceptOlderRoute(boolean knowsChild) {
    ScriptedShard shortTimeoutShard =
        new ScriptedShard(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofMillis(500)));
    shortTimeoutShard.sendRequests(new Query.Describe("other"));
    shortTimeoutShard
        .getLeader()
        .sendResponses(TestMessages.createRefusal(ErrorCode.STREAM_NOT_FOUND));
    pushRoutes(shortTimeoutShard, createSplitRoutes(knowsChild));
    Request request = new Query.Describe(STREAM);

    for (int i = 0; i < 5; i++) {
      shortTimeoutShard.sendRequests(request);
      shortTimeoutShard.nodes.values().forEach(node -> node.client.onFrameProgress());
      shortTimeoutShard.runMillis(600);
      pushRoutes(shortTimeoutShard, List.of(createEntry(1, 0, StreamHash.END, 1)));
    }
    shortTimeoutShard.sendRequests(request);

    assertThat(shortTimeoutShard.getLeader().getUnansweredRequests()).contains(request);
  }

  private static List<RoutingTable.Entry> createSplitRoutes(boolean includesChild) {
    long hash = StreamHash.hashName(STREAM);
    List<RoutingTable.Entry> splitRoutes = new ArrayList<>(List.of(createEntry(1, 0, hash, 2)));
    if (includesChild) {
      splitRoutes.add(createEntry(2, hash, StreamHash.END, 1));
    }
    return splitRoutes;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsOlderRouteOnlyForWorkThatFindsNoLeader(boolean knowsChild) {
    shard.sendRequests(new Query.Describe("other"));
    shard.getLeader().sendResponses(TestMessages.createRefusal(ErrorCode.STREAM_NOT_FOUND));
    pushRoutes(shard, createSplitRoutes(knowsChild));
    List<RoutingTable.Entry> restoredRoutes = List.of(createEntry(1, 0, StreamHash.END, 1));
    Request request = new Query.Describe(STREAM);

    shard.sendRequests(request);
    pushRoutes(shard, restoredRoutes);
    assertThat(shard.getLeader().getUnansweredRequests()).isEmpty();

    shard.runMillis(2_500);
    pushRoutes(shard, restoredRoutes);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(request);
  }
}
