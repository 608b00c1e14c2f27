package io.epochstream.server.node;

import io.epochstream.gateway.http.HttpGateway;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.usage.JvmMemory;
import io.epochstream.server.usage.ProcessUsage;
import io.epochstream.shard.state.ShardCounters;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The HTTP routes that report on the node itself. */
final class NodeEndpoints {
  private final Node node;
  private final EventLoop shardLoop;
  private final Path dataDirectory;

  NodeEndpoints(Node node, EventLoop shardLoop, Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    this.node = node;
    this.shardLoop = shardLoop;
  }

  record LocalNodeStatus(
      int nodeId, boolean ready, long receivedAppendCount, List<GroupStatus> replicas) {}

  /** Reads {@code /proc} and the data directory, which blocks, off the event loops. */
  private void sendUsage(HttpExchange exchange) {
    boolean liveHeap = "live".equals(exchange.getRequest().getParameter("heap"));
    CompletableFuture.supplyAsync(
            () ->
                ProcessUsage.readCurrentJvm(
                    dataDirectory,
                    liveHeap
                        ? JvmMemory.measureLiveHeapBytes()
                        : JvmMemory.readRetainedHeapBytes()))
        .thenAcceptAsync(usage -> exchange.sendJson(200, usage), exchange.getLoop());
  }

  void addRoutes(HttpGateway gateway) {
    gateway.addRoute(HttpMethod.GET, "/v1/node/usage", Access.Action.ADMIN, this::sendUsage);
    addHealthRoutes(
        gateway,
        "/healthz",
        createHandler(
            () -> true, (exchange, alive) -> exchange.sendJson(200, Map.of("alive", alive))));
    addHealthRoutes(
        gateway,
        "/readyz",
        createHandler(
            () -> Optional.ofNullable(node.findReadinessProblem()),
            (exchange, problem) -> {
              if (problem.isEmpty() && !gateway.isDraining()) {
                exchange.sendJson(200, Map.of("ready", true));
              } else {
                exchange.sendJson(
                    503, Map.of("ready", false, "reason", problem.orElse("the node is stopping")));
              }
            }));
    gateway.addRoute(
        HttpMethod.GET,
        "/v1/node",
        Access.Action.ADMIN,
        createHandler(
            () ->
                new LocalNodeStatus(
                    node.getDirectory().getLocalNodeId(),
                    node.isReady(),
                    node.getShardContext()
                        .getCounters()
                        .getCount(ShardCounters.Counter.RECEIVED_APPENDS),
                    node.getReplication().getGroupStatuses()),
            (exchange, status) -> exchange.sendJson(200, status)));
    new ClusterEndpoints(node, shardLoop).addRoutes(gateway);
  }

  private static void addHealthRoutes(
      HttpGateway gateway, String path, Consumer<HttpExchange> handler) {
    gateway.addRoute(HttpMethod.GET, path, Access.Action.NONE, handler);
    gateway.addRoute(HttpMethod.HEAD, path, Access.Action.NONE, handler);
  }

  /**
   * Returns a handler that runs {@code query} on the shard loop and {@code responder} on the
   * gateway's.
   */
  private <T> Consumer<HttpExchange> createHandler(
      Supplier<T> query, BiConsumer<HttpExchange, T> responder) {
    return exchange ->
        shardLoop.execute(
            () -> {
              T result = query.get();
              exchange.getLoop().execute(() -> responder.accept(exchange, result));
            });
  }
}
