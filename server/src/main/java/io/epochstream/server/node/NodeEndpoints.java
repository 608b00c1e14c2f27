package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import io.epochstream.replication.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.http.Access;
import io.epochstream.server.http.HttpExchange;
import io.epochstream.server.http.HttpGateway;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** The HTTP routes that report on the node itself. */
final class NodeEndpoints {
  private final Node node;
  private final EventLoop shardLoop;

  NodeEndpoints(Node node, EventLoop shardLoop) {
    this.node = node;
    this.shardLoop = shardLoop;
  }

  record NodeStatus(int nodeId, boolean ready, List<GroupStatus> replicas) {}

  void addRoutes(HttpGateway gateway) {
    addRoute(
        gateway,
        "/healthz",
        () -> true,
        (exchange, alive) -> exchange.sendJson(200, Map.of("alive", alive)));
    addRoute(
        gateway,
        "/readyz",
        node::isReady,
        (exchange, ready) -> exchange.sendJson(ready ? 200 : 503, Map.of("ready", ready)));
    addRoute(
        gateway,
        "/v1/node",
        () ->
            new NodeStatus(
                node.getDirectory().getLocalNodeId(),
                node.isReady(),
                node.getReplication().getGroupStatuses()),
        (exchange, status) -> exchange.sendJson(200, status));
    addRoute(
        gateway,
        ClusterDiscovery.ROUTING_PATH,
        () -> requireNonNull(node.getDirectory().getRoutingTable()),
        (exchange, table) -> exchange.sendJson(200, ClusterDiscovery.MAPPER.valueToTree(table)));
  }

  /**
   * Adds a route that runs {@code query} on the shard loop and {@code responder} on the gateway's.
   */
  private <T> void addRoute(
      HttpGateway gateway, String path, Supplier<T> query, BiConsumer<HttpExchange, T> responder) {
    gateway.addRoute(
        HttpMethod.GET,
        path,
        Access.Action.ADMIN,
        exchange ->
            shardLoop.execute(
                () -> {
                  T result = query.get();
                  exchange.getLoop().execute(() -> responder.accept(exchange, result));
                }));
  }
}
