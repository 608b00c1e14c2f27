package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpServer;
import io.epochstream.controller.ClusterHealth;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.network.ControlMessage.Statistics;
import io.epochstream.controller.network.ControllerStatistics;
import io.epochstream.controller.placement.InitialPlacement;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.server.node.CommandLines;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code cluster remove} against a server with scripted statuses. */
final class RemovalProgressTest {
  /** The first {@code refusalCount} requests get 503, as during the controller's election. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  @Timeout(60)
  void mapFromBeforeTheJoinDoesNotCompleteARemoval(int refusalCount) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    Queue<ClusterStatus> statuses =
        new ConcurrentLinkedQueue<>(
            List.of(createStatus(3, 4), createStatus(4, 4), createStatus(3, 3)));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          if (requestCount.incrementAndGet() <= refusalCount) {
            exchange.sendResponseHeaders(503, -1);
            exchange.close();
            return;
          }
          byte[] body =
              OutputOptions.MAPPER.writeValueAsBytes(
                  exchange.getRequestURI().getPath().equals("/v1/cluster")
                      ? statuses.remove()
                      : Map.of("nodeId", 4, "state", "REMOVING"));
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    StringWriter output = new StringWriter();
    try {
      CommandLines.createCommandLine(new ClusterCommand())
          .setOut(new PrintWriter(output))
          .execute("remove", "--url=http://127.0.0.1:" + server.getAddress().getPort(), "4");
    } finally {
      server.stop(0);
    }

    assertThat(output.toString())
        .matches("Node 4 is REMOVING\\R[1-9] replicas remain\\RComplete\\R");
    assertThat(statuses).isEmpty();
  }

  /** Each status shows node 4 in the state of a later command. A final 400 ends the command. */
  @ParameterizedTest
  @CsvSource({"remove, ACTIVE", "drain, ACTIVE", "remove, DRAINING"})
  @Timeout(60)
  void canceledChangeEndsTheWait(String command, String laterState) throws Exception {
    ObjectNode status = OutputOptions.MAPPER.valueToTree(createStatus(4, 4));
    status.put("settled", true).withObject("/nodes/3").put("state", laterState);
    int maxRequestCount = 10;
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body =
              OutputOptions.MAPPER.writeValueAsBytes(
                  exchange.getRequestURI().getPath().equals("/v1/cluster")
                      ? status
                      : Map.of(
                          "nodeId", 4, "state", command.equals("drain") ? "DRAINING" : "REMOVING"));
          exchange.sendResponseHeaders(
              requestCount.incrementAndGet() < maxRequestCount ? 200 : 400, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    StringWriter output = new StringWriter();
    try {
      int exitCode =
          CommandLines.createCommandLine(new ClusterCommand())
              .setOut(new PrintWriter(output))
              .setErr(new PrintWriter(output))
              .execute(command, "--url=http://127.0.0.1:" + server.getAddress().getPort(), "4");
      assertThat(exitCode).as(output.toString()).isEqualTo(1);
    } finally {
      server.stop(0);
    }

    assertThat(output.toString()).contains("canceled: node 4 is " + laterState);
    assertThat(requestCount).hasValueLessThan(maxRequestCount);
  }

  /** A node that is still starting answers every change with 503. */
  @Test
  @Timeout(60)
  void changeIsResentToTheNextUrl() throws Exception {
    HttpServer startingNode = startServer(503);
    HttpServer readyNode = startServer(200);
    String urls =
        "127.0.0.1:%d,127.0.0.1:%d"
            .formatted(startingNode.getAddress().getPort(), readyNode.getAddress().getPort());
    StringWriter output = new StringWriter();
    try {
      CommandLines.createCommandLine(new ClusterCommand())
          .setOut(new PrintWriter(output))
          .setErr(new PrintWriter(output))
          .execute("remove", "--no-wait", "--url=" + urls, "4");
    } finally {
      startingNode.stop(0);
      readyNode.stop(0);
    }

    assertThat(output.toString()).containsAnyOf("HTTP 503", "Node 4 is REMOVING");
    assertThat(output.toString()).contains("Node 4 is REMOVING");
  }

  private static HttpServer startServer(int status) throws IOException {
    byte[] body = OutputOptions.MAPPER.writeValueAsBytes(Map.of("nodeId", 4, "state", "REMOVING"));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    return server;
  }

  private static ClusterStatus createStatus(int localNodeCount, int controllerNodeCount) {
    Statistics controller =
        new Statistics(
            new ControllerStatistics(1, 1, 0, 0, 0, 0),
            Map.of(),
            /* planning= */ false,
            createMap(controllerNodeCount).computeChecksum());
    return ClusterStatus.fromHealth(
        "cluster", new ClusterHealth(createMap(localNodeCount), Map.of(), controller), 2);
  }

  private static ClusterMap createMap(int nodeCount) {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(
                id -> new NodeInfo(id, HostAndPort.fromParts("node" + id, 1), "machine" + id, ""))
            .toList();
    return InitialPlacement.createClusterMap(nodes, 3, nodeCount);
  }
}
