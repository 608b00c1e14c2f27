package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.rebuild.RebuildReport;
import io.epochstream.controller.rebuild.RebuildRequest;
import io.epochstream.gateway.http.HttpGateway;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.protocol.ErrorCode;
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

  record Finalization(int featureLevel) {}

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
        HttpMethod.POST, "/v1/cluster/rebuild", Access.Action.ADMIN, this::runRebuildRound);
    gateway.addRoute(
        HttpMethod.POST,
        "/v1/cluster/upgrade/finalize",
        Access.Action.ADMIN,
        this::finalizeUpgrade);
  }

  private void finalizeUpgrade(HttpExchange exchange) {
    ControlPlane controlPlane = node.getControlPlane();
    executeUnlessStale(
        exchange,
        () ->
            controlPlane.finalizeUpgrade(
                reply -> {
                  if (reply instanceof ControlMessage.Refused refused) {
                    sendRefusal(exchange, ErrorCode.INVALID_REQUEST, refused.reason());
                  } else if (reply instanceof ControlMessage.Unavailable unavailable) {
                    sendRefusal(exchange, ErrorCode.UNAVAILABLE, unavailable.reason());
                  } else {
                    sendResult(
                        exchange,
                        new Finalization(controlPlane.getMap().getFeatureLevel().level()));
                  }
                }));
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

  private void runRebuildRound(HttpExchange exchange) {
    RebuildRequest request;
    try {
      request =
          new RebuildRequest(
              getNodeIds(exchange, "lostNodes"),
              getFlag(exchange, "acceptDataLoss"),
              getFlag(exchange, "withoutMajority"),
              getFlag(exchange, "keepDamagedShards"),
              getFlag(exchange, "acceptUnstampedSegments"),
              getFlag(exchange, "withoutBackup"),
              getNodeIds(exchange, "discardStoppedReplicas"));
    } catch (IllegalArgumentException e) {
      sendRefusal(exchange, ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
      return;
    }
    executeUnlessStale(
        exchange,
        () ->
            node.getControlPlane()
                .runRebuildRound(
                    request,
                    report -> {
                      if (report.state() == RebuildReport.State.REFUSED) {
                        sendRefusal(exchange, ErrorCode.INVALID_REQUEST, report.detail());
                      } else {
                        sendResult(exchange, report);
                      }
                    }));
  }

  private static List<Integer> getNodeIds(HttpExchange exchange, String name) {
    String parameter = exchange.getRequest().getParameter(name);
    List<Integer> nodeIds =
        parameter == null || parameter.isEmpty() ? List.of() : parseNodeIds(parameter);
    checkArgument(
        nodeIds != null,
        "the parameter '%s' must be a node id, or several with commas between them",
        name);
    return nodeIds;
  }

  private static boolean getFlag(HttpExchange exchange, String name) {
    String parameter = requireNonNullElse(exchange.getRequest().getParameter(name), "false");
    checkArgument(
        parameter.equals("true") || parameter.equals("false"),
        "the parameter '%s' must be true or false",
        name);
    return parameter.equals("true");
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
    CompletableFuture.supplyAsync(builder).thenAccept(status -> sendResult(exchange, status));
  }

  private static void sendResult(HttpExchange exchange, Object result) {
    exchange.getLoop().execute(() -> exchange.sendJson(200, result));
  }

  private static void sendRefusal(HttpExchange exchange, ErrorCode code, String detail) {
    exchange.getLoop().execute(() -> exchange.sendRefusal(new Response.Refused(code, detail)));
  }
}
