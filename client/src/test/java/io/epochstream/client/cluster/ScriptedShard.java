package io.epochstream.client.cluster;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.epochstream.testsupport.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A real channel to one shard on three {@link ScriptedNode}s. Node 1 is the first leader. */
final class ScriptedShard implements Network {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final RoutingTable ROUTES =
      new RoutingTable(
          "test",
          NODE_IDS.stream()
              .map(id -> new NodeInfo(id, getAddress(id), "machine" + id, ""))
              .toList(),
          List.of(new RoutingTable.Entry(new ShardRoute(1, 0, Long.MAX_VALUE, NODE_IDS), 1)));

  /** The responses that the channel has passed to callbacks, in that order. */
  final List<Response> results = new ArrayList<>();

  /** The nodes that the channel has connected to, by id. */
  final Map<Integer, ScriptedNode> nodes = new TreeMap<>();

  private final ManualLoop loop = new ManualLoop();
  private final RoutingChannel channel;
  private ShardLeader leader = new ShardLeader(1, 1, 1);

  ScriptedShard(ChannelOptions options) {
    channel = new RoutingChannel(loop, this, List.of(getAddress(1)), options);
  }

  private static HostAndPort getAddress(int nodeId) {
    return HostAndPort.fromParts("scripted", nodeId);
  }

  ScriptedNode getLeader() {
    return nodes.get(leader.nodeId());
  }

  /** Sends each request in its own frame, so that no appends are merged. */
  void sendRequests(Request... requests) {
    for (Request request : requests) {
      channel.send(request, results::add);
      loop.runUntilIdle();
    }
  }

  void electLeader(int nodeId) {
    leader = new ShardLeader(1, leader.term() + 1, nodeId);
    nodes.values().forEach(node -> node.client.onLeader(leader));
    loop.runUntilIdle();
  }

  void runMillis(long millis) {
    for (long i = 0; i < millis; i++) {
      loop.advanceTime(Duration.ofMillis(1));
    }
  }

  void awaitBackoff() {
    runMillis(Backoff.RESEND.maxMs());
  }

  @Override
  public Connection connect(HostAndPort address, Service service, ConnectionHandler handler) {
    ScriptedNode node = new ScriptedNode(loop, (NodeConnection) handler);
    nodes.put(address.getPort(), node);
    loop.execute(
        () -> {
          node.client.onWelcome(ROUTES.clusterId());
          node.client.onRoutingTable(ROUTES);
          node.client.onLeader(leader);
        });
    return node;
  }
}
