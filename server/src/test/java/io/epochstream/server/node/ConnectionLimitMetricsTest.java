package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ConnectionLimitMetricsTest {
  @Test
  void refusalAtTheConnectionLimitIsCounted(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, "--max-connections=1")) {
      URI url = cluster.getUrls().get(0);
      try (Socket socket = new Socket(url.getHost(), url.getPort())) {
        socket
            .getOutputStream()
            .write("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
        assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII))
            .isEqualTo("HTTP/1.1 200");
        assertThat(sendRequest(url, "GET", "/v1/stream/s", "").body())
            .contains("\"code\":\"UNAVAILABLE\"", "--max-connections");
      }

      String metrics =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () -> sendRequest(url, "GET", "/metrics", ""),
                  response -> response.statusCode() == 200)
              .body();

      assertThat(metrics)
          .containsPattern("epochstream_http_refusals_total\\{code=\"UNAVAILABLE\"} [1-9]");
    }
  }
}
