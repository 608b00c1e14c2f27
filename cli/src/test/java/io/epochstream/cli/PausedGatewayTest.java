package io.epochstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends requests to a paused node, and replaces their streams through another before it resumes.
 */
class PausedGatewayTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Request CREATE = new Request("PUT /v1/stream/NAME", "", "1");
  private static final Request DELETE = new Request("DELETE /v1/stream/NAME", "", "");
  private static final Request READ = new Request("GET /v1/stream/NAME", "", "");
  private static final Request HEALTH = new Request("GET /healthz", "", "");
  private static final Map<String, Request> DELAYED_REQUESTS =
      Map.of(
          "create", CREATE,
          "delete", DELETE,
          "append", new Request("POST /v1/stream/NAME", "", "2"),
          "close", new Request("POST /v1/stream/NAME", "Stream-Closed: true\r\n", ""),
          "reason",
              new Request(
                  "POST /v1/stream/NAME",
                  "Stream-Closed: true\r\nStream-Close-Reason: late\r\n",
                  ""),
          "trim",
              new Request("POST /v1/streams/trim", "", "{\"stream\": \"NAME\", \"offset\": 1}"));

  private record Request(String line, String headers, String body) {
    void writeTo(Socket socket, String stream, String connectionHeader) throws IOException {
      String content = body.replace("NAME", stream);
      String text =
          "%s HTTP/1.1\r\nConnection: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n%s\r\n%s"
              .formatted(
                  line.replace("NAME", stream),
                  connectionHeader,
                  content.length(),
                  headers,
                  content);
      socket.getOutputStream().write(text.getBytes(UTF_8));
    }
  }

  private record DelayedRequest(
      Request request, String stream, Socket socket, boolean disconnects) {}

  @Test
  void requestThatWaitedThroughAPauseHasNoEffect(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            LocalClusterSettings.of(directory)
                .withOptions(List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"), List.of()))) {
      NodeProcess paused = cluster.getNodes().get(0);
      NodeProcess healthy = cluster.getNodes().get(1);
      List<DelayedRequest> requests = openConnections(paused);

      var pause = new FaultInjector(cluster).pauseMachines(List.of(paused.getInfo().machine()));
      for (DelayedRequest delayed : requests) {
        delayed.request.writeTo(delayed.socket, delayed.stream, "keep-alive");
        if (delayed.disconnects) {
          delayed.socket.close();
        }
      }
      Thread.sleep(1500); // The clients' timeout.
      for (DelayedRequest delayed : requests) {
        sendRequest(healthy, DELETE, delayed.stream);
        if (!delayed.request.equals(CREATE)) {
          sendRequest(healthy, CREATE, delayed.stream);
        }
      }
      pause.close();

      for (DelayedRequest delayed : requests) {
        if (!delayed.disconnects) {
          assertThat(readStatusLine(delayed.socket)).as(delayed.stream).contains("HTTP/1.1 503");
          delayed.socket.close();
        }
      }
      for (DelayedRequest delayed : requests) {
        String response = sendRequest(paused, READ, delayed.stream);
        if (delayed.request.equals(CREATE)) {
          assertThat(response).as(delayed.stream).startsWith("HTTP/1.1 404");
        } else {
          assertThat(response).as(delayed.stream).endsWith("[1]").doesNotContain("Stream-Closed");
        }
      }
      assertThat(sendRequest(paused, CREATE, "after-pause")).startsWith("HTTP/1.1 20");
    }
  }

  /**
   * Creates a stream and a kept-alive connection for each request, with and without a disconnect.
   */
  private static List<DelayedRequest> openConnections(NodeProcess node) throws IOException {
    List<DelayedRequest> requests = new ArrayList<>();
    for (var entry : DELAYED_REQUESTS.entrySet()) {
      for (boolean disconnects : List.of(true, false)) {
        String stream = entry.getKey() + (disconnects ? "/disconnected" : "/connected");
        sendRequest(node, CREATE, stream);
        Socket socket = openSocket(node);
        HEALTH.writeTo(socket, stream, "keep-alive");
        assertThat(readStatusLine(socket)).startsWith("HTTP/1.1 200");
        requests.add(new DelayedRequest(entry.getValue(), stream, socket, disconnects));
      }
    }
    return requests;
  }

  /** Returns the first response that is not a 503. */
  private static String sendRequest(NodeProcess node, Request request, String stream) {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> {
              try (Socket socket = openSocket(node)) {
                request.writeTo(socket, stream, "close");
                return new String(socket.getInputStream().readAllBytes(), UTF_8);
              }
            },
            response -> !response.startsWith("HTTP/1.1 503"));
  }

  private static Socket openSocket(NodeProcess node) throws IOException {
    Socket socket = new Socket(node.getUrl().getHost(), node.getUrl().getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }
}
