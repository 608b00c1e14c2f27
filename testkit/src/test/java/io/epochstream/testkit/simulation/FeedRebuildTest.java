package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.feed.FeedPage;
import io.epochstream.client.feed.FeedReader;
import io.epochstream.client.feed.FeedRequest;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The feed after a rebuild that replays the founding shards' logs from their first entries. */
class FeedRebuildTest {
  @Test
  void cursorContinuesThroughALosslessSalvageWithoutStores() {
    NodeSettings settings =
        new NodeSettings(
            ReplicaSettings.DEFAULT,
            ReplicationSettings.DEFAULTS,
            SimulationSettings.FIXED_PLACEMENT,
            64 << 10);
    try (SimulatedCluster cluster =
        ClusterFixture.startCluster(
            1, new SimulationSettings(3, 1, 3, 2, 250_000, 2_000_000, settings))) {
      cluster.runFor(Duration.ofSeconds(3));
      SimulatedClient client = cluster.addClient("consumer");
      String cursor = readPage(cluster, client, FeedRequest.NOW).nextCursor();
      ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);
      List<String> names = IntStream.range(0, 20).mapToObj(index -> "stream-" + index).toList();
      for (String name : names) {
        Command create =
            new Command.Create(
                name,
                ContentKind.DEFAULT_CONTENT_TYPE,
                Expiry.NEVER,
                RecordBatch.ofStrings("1"),
                false);
        Response response =
            cluster.awaitResult(
                "a create", client.loop, callback -> channel.send(create, callback));
        assertThat(response).isInstanceOf(Response.Written.class);
      }
      cluster.nodes.forEach(SimulatedNode::cutPower);
      cluster.nodes.forEach(
          node -> node.replaceStorage(node.getStorage().copyWithoutStore().copyWithoutReplicas()));
      cluster.nodes.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(3));

      assertThat(ClusterFixture.rebuildCluster(cluster, cluster.getNode(1)).ranges())
          .filteredOn(range -> !range.controller())
          .hasSize(2)
          .allMatch(
              range -> range.lossless() && range.source().kind() == Rebuild.SourceKind.SALVAGE);

      assertThat(readPage(cluster, client, cursor).items())
          .extracting(item -> item.entry().stream())
          .containsExactlyInAnyOrderElementsOf(names);
    }
  }

  private static FeedPage readPage(
      SimulatedCluster cluster, SimulatedClient client, String cursor) {
    FeedReader reader =
        new FeedReader(client.loop, client.openChannel(ChannelOptions.DEFAULT)::send);
    return cluster.awaitResult(
        "a feed page",
        client.loop,
        callback ->
            reader.readPage(
                FeedRequest.ofPrefix("").withCursor(cursor),
                callback,
                refusal -> {
                  throw new IllegalStateException("the feed got " + refusal);
                }));
  }
}
