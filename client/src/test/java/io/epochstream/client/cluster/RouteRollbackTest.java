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

  private void pushRoutes(List<RoutingTable.Entry> entries) {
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsOlderRouteOnlyForWorkThatFindsNoLeader(boolean knowsChild) {
    shard.sendRequests(new Query.Describe("other"));
    shard.getLeader().sendResponses(TestMessages.createRefusal(ErrorCode.STREAM_NOT_FOUND));
    long hash = StreamHash.hashName(STREAM);
    List<RoutingTable.Entry> splitRoutes = new ArrayList<>(List.of(createEntry(1, 0, hash, 2)));
    if (knowsChild) {
      splitRoutes.add(createEntry(2, hash, StreamHash.END, 1));
    }
    pushRoutes(splitRoutes);
    List<RoutingTable.Entry> restoredRoutes = List.of(createEntry(1, 0, StreamHash.END, 1));
    Request request = new Query.Describe(STREAM);

    shard.sendRequests(request);
    pushRoutes(restoredRoutes);
    assertThat(shard.getLeader().getUnansweredRequests()).isEmpty();

    shard.runMillis(2_500);
    pushRoutes(restoredRoutes);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(request);
  }
}
