package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.ControllerSettings;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.placement.SplitCause;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 2 misses a split, the cluster stops, and node 3 never returns. */
class MissedSplitTest {
  private static final List<String> STREAMS =
      IntStream.range(0, 24).mapToObj(index -> "stream" + index).toList();

  /** Reports no node as down, so that the controller splits a shard while node 2 is away. */
  private static final NodeSettings NODE_SETTINGS =
      new NodeSettings(
          ReplicaSettings.DEFAULT,
          ReplicationSettings.DEFAULTS,
          new ControllerSettings(
              SimulationSettings.FIXED_PLACEMENT.planner(),
              Duration.ofHours(1),
              Long.MAX_VALUE,
              Long.MAX_VALUE,
              List.of()),
          64 << 10);

  @Test
  void oneRebuildStartsTheChild() {
    try (SimulatedCluster cluster =
        ClusterFixture.startCluster(
            1, new SimulationSettings(3, 1, 3, 3, 250_000, 2_000_000, NODE_SETTINGS))) {
      ScriptedClient client = new ScriptedClient(cluster);
      cluster.runFor(Duration.ofSeconds(3));
      cluster.getNode(2).kill();
      splitFirstShard(cluster);
      STREAMS.forEach(stream -> client.createStream(stream, Expiry.UNSET));
      cluster.getNode(1).kill();
      cluster.getNode(3).kill();
      List<SimulatedNode> survivors = List.of(cluster.getNode(1), cluster.getNode(2));
      survivors.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(3));

      ClusterFixture.rebuildCluster(cluster, survivors.get(0), 3);
      cluster.runFor(Duration.ofSeconds(20));

      assertThat(survivors).as(cluster.describeReplicas()).allMatch(SimulatedNode::isReady);
      assertThat(STREAMS)
          .allMatch(
              stream ->
                  client.sendRequest(new Query.Describe(stream)) instanceof Response.Described);
    }
  }

  private static void splitFirstShard(SimulatedCluster cluster) {
    SimulatedClient sender = cluster.addClient("sender");
    ClusterMap map = requireNonNull(cluster.getNode(1).findMap());
    ControlMessage request =
        new ControlMessage.RequestSplit(1, map.findShard(1).endHash(), SplitCause.STORED_BYTES);
    ControlMessage reply =
        cluster.awaitResult(
            "the controller's reply",
            sender.loop,
            callback ->
                new ControlClient(sender.loop, sender.network, SimulatedCluster.CLUSTER_ID)
                    .sendToLeader(map, ClusterMap.FOUNDING_CONTROLLER_ID, request, callback));
    assertThat(reply).isInstanceOf(ControlMessage.Accepted.class);
    cluster.runFor(Duration.ofSeconds(5));
  }
}
