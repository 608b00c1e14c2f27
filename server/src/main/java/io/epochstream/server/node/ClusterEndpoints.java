package io.epochstream.server.node;

import com.google.common.primitives.Ints;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.gateway.http.Access;
import io.epochstream.gateway.http.HttpExchange;
import io.epochstream.gateway.http.HttpGateway;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP routes that report on and change the cluster's membership. */
final class ClusterEndpoints {
  private final Node node;
  private final EventLoop shardLoop;

  ClusterEndpoints(Node node, EventLoop shardLoop) {
    this.node = node;
    this.shardLoop = shardLoop;
  }

  record StateChange(int nodeId, NodeRecord.State state) {}

  record BlockedReplica(
      int shardId,
      List<Integer> awaitedNodeIds,
      List<Integer> lostNodeIds,
      boolean lacksSource,
      boolean mayHoldLastCopy) {}

  record RecoveryResult(
      int nodeId, boolean forced, boolean historyStopped, List<BlockedReplica> replicas) {}

  void addRoutes(HttpGateway gateway) {
    gateway.addRoute(
        HttpMethod.GET,
        "/v1/cluster",
        Access.Action.ADMIN,
        exchange ->
            shardLoop.execute(
                () ->
                    node.getControlPlane().fetchStatus(builder -> sendStatus(exchange, builder))));
    gateway.addRoute(
        HttpMethod.POST,
        "/v1/cluster/drain",
        Access.Action.ADMIN,
        exchange -> setNodeState(exchange, NodeRecord.State.DRAINING));
    gateway.addRoute(
        HttpMethod.POST,
        "/v1/cluster/activate",
        Access.Action.ADMIN,
        exchange -> setNodeState(exchange, NodeRecord.State.ACTIVE));
    gateway.addRoute(
        HttpMethod.POST,
        "/v1/cluster/remove",
        Access.Action.ADMIN,
        exchange -> setNodeState(exchange, NodeRecord.State.REMOVING));
    gateway.addRoute(
        HttpMethod.POST, "/v1/cluster/recover", Access.Action.ADMIN, this::recoverReplicas);
  }

  private void setNodeState(HttpExchange exchange, NodeRecord.State state) {
    String parameter = exchange.getRequest().getParameter("node");
    List<Integer> nodeIds = parameter == null ? null : parseNodeIds(parameter);
    if (nodeIds == null) {
      sendRefusal(
          exchange,
          ErrorCode.INVALID_REQUEST,
          "the parameter 'node' must be a node id, or several with commas between them");
      return;
    }
    List<StateChange> changes = nodeIds.stream().map(id -> new StateChange(id, state)).toList();
    executeUnlessStale(
        exchange,
        () ->
            node.getControlPlane()
                .setNodeState(
                    nodeIds,
                    state,
                    reply -> {
                      if (reply instanceof ControlMessage.Refused refused) {
                        sendRefusal(exchange, ErrorCode.INVALID_REQUEST, refused.reason());
                      } else if (reply instanceof ControlMessage.Unavailable unavailable) {
                        sendRefusal(
                            exchange,
                            ErrorCode.UNAVAILABLE,
                            "the controller is unavailable: " + unavailable.reason());
                      } else {
                        sendResult(exchange, changes.size() == 1 ? changes.get(0) : changes);
                      }
                    }));
  }

  private static @Nullable List<Integer> parseNodeIds(String text) {
    List<Integer> nodeIds = new ArrayList<>();
    for (String element : text.split(",", -1)) {
      Integer nodeId = Ints.tryParse(element);
      if (nodeId == null) {
        return null;
      }
      nodeIds.add(nodeId);
    }
    return nodeIds;
  }

  /** Only lists the blocked replicas, unless the caller accepts the risk. */
  private void recoverReplicas(HttpExchange exchange) {
    boolean forced = "true".equals(exchange.getRequest().getParameter("acceptDataLoss"));
    executeUnlessStale(
        exchange,
        () -> {
          if (forced) {
            node.getControlPlane()
                .findRunningConflict(peer -> forceUnlessConflicting(exchange, peer));
          } else {
            runRecovery(exchange, /* forced= */ false);
          }
        });
  }

  /** A forced recovery of each unready node would otherwise stop the history that serves. */
  private void forceUnlessConflicting(HttpExchange exchange, @Nullable NodeInfo peer) {
    if (peer == null) {
      runRecovery(exchange, /* forced= */ true);
    } else {
      sendRefusal(
          exchange,
          ErrorCode.INVALID_REQUEST,
          "node %d at %s runs another history of this cluster. To keep that history, start this node with an empty data directory. To keep this node's history, stop and empty the nodes of the other one first"
              .formatted(peer.id(), peer.address()));
    }
  }

  private void runRecovery(HttpExchange exchange, boolean forced) {
    List<BlockedReplica> replicas =
        node.getControlPlane().listBlockedReplicas().stream()
            .map(
                status ->
                    new BlockedReplica(
                        status.shardId(),
                        status.awaitedNodeIds(),
                        status.lostNodeIds(),
                        node.getReplication().lacksSource(status.shardId()),
                        node.getReplication().mayHoldLastCopy(status.shardId())))
            .toList();
    boolean historyStopped = node.getReplication().isHistoryStopped();
    if (forced) {
      node.getControlPlane().forceBlockedReplicas();
    }
    sendResult(
        exchange,
        new RecoveryResult(node.getDirectory().getLocalNodeId(), forced, historyStopped, replicas));
  }

  /** Runs {@code change} on the shard loop, once the connection's close would have been read. */
  private void executeUnlessStale(HttpExchange exchange, Runnable change) {
    exchange
        .getLoop()
        .execute(
            () -> {
              Response.Refused refusal = exchange.findStaleRefusal();
              if (refusal == null) {
                shardLoop.execute(change);
              } else {
                exchange.sendRefusal(refusal);
              }
            });
  }

  private static void sendStatus(HttpExchange exchange, Supplier<ClusterStatus> builder) {
    boolean includesMapStale = "true".equals(exchange.getRequest().getParameter("includeMapStale"));
    CompletableFuture.supplyAsync(builder)
        .thenAccept(
            status -> sendResult(exchange, includesMapStale ? status : status.withoutMapStale()));
  }

  private static void sendResult(HttpExchange exchange, Object result) {
    exchange.getLoop().execute(() -> exchange.sendJson(200, result));
  }

  private static void sendRefusal(HttpExchange exchange, ErrorCode code, String detail) {
    exchange.getLoop().execute(() -> exchange.sendRefusal(new Response.Refused(code, detail)));
  }
}
