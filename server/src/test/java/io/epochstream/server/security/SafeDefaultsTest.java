package io.epochstream.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SafeDefaultsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0, --trusted-network, needs credentials",
    "0.0.0.0, --trusted-network --cluster-secret-file=a, needs credentials",
    "0.0.0.0, --cluster-secret-file=a --token-secret-file=b, needs TLS",
    "127.0.0.1, --token-secret-file=b, also set --cluster-secret-file",
    "127.0.0.1, --cluster-secret-file=a --token-jwks-file=b, set --token-issuer",
    "127.0.0.1, --tls-key=a, must be set together",
    "127.0.0.1, --allowed-origins=*, --allowed-origins has",
  })
  void unsafeOptionsAreRefused(String host, String arguments, String expectedMessage) {
    SecurityOptions options =
        CommandLine.populateCommand(new SecurityOptions(), arguments.split(" "));
    assertThatThrownBy(() -> options.checkSafety(host)).hasMessageContaining(expectedMessage);
  }

  @Test
  void nodeWithoutCredentialsRefusesOtherOriginsAndHostNames() throws Exception {
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(directory, 1, "--allowed-origins=http://app.test")) {
      assertThat(fetchHealth(cluster, "Host: localhost:1\r\nOrigin: http://localhost:1"))
          .startsWith("HTTP/1.1 200");
      assertThat(fetchHealth(cluster, "Host: other.test"))
          .startsWith("HTTP/1.1 403")
          .contains("--token-secret-file");
      assertThat(fetchHealth(cluster, "Host: [::1]:1\r\nOrigin: null"))
          .startsWith("HTTP/1.1 403")
          .contains("--allowed-origins");
      assertThat(fetchHealth(cluster, "Host: localhost\r\nOrigin: http://app.test"))
          .startsWith("HTTP/1.1 200")
          .contains("Access-Control-Allow-Origin: http://app.test");
    }
  }

  @Test
  void connectionsAboveTheLimitAreRefusedUntilOneCloses() throws Exception {
    Path secretFile = Files.writeString(directory.resolve("secret"), TestKeys.CLUSTER_SECRET);
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(
            directory, 1, "--max-connections=1", "--cluster-secret-file=" + secretFile)) {
      try (Socket first = sendRequest(cluster, "Host: localhost")) {
        assertThat(first.getInputStream().read()).isEqualTo('H');
        assertThat(fetchHealth(cluster, "Host: localhost"))
            .startsWith("HTTP/1.1 503")
            .contains("--max-connections");
        assertThat(fetchHealth(cluster, "Host: localhost\r\nAccept: text/event-stream"))
            .startsWith("HTTP/1.1 200")
            .endsWith("\r\n\r\nretry: 1000\n: the node has reached --max-connections\n");
      }
      await().until(() -> fetchHealth(cluster, "Host: localhost").startsWith("HTTP/1.1 200"));
    }
  }

  @Test
  void defaultConnectionLimitFollowsTheHeap() {
    assertThat(SecurityOptions.computeDefaultMaxConnections(512L << 20)).isEqualTo(32_768);
    assertThat(SecurityOptions.computeDefaultMaxConnections(8L << 30)).isEqualTo(200_000);
  }

  private static String fetchHealth(EmbeddedCluster cluster, String headers) throws IOException {
    try (Socket socket = sendRequest(cluster, headers + "\r\nConnection: close")) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static Socket sendRequest(EmbeddedCluster cluster, String headers) throws IOException {
    HostAndPort address = cluster.getAddresses().get(0);
    Socket socket = new Socket(address.getHost(), address.getPort());
    socket.setSoTimeout(30_000);
    socket
        .getOutputStream()
        .write(("GET /healthz HTTP/1.1\r\n" + headers + "\r\n\r\n").getBytes(UTF_8));
    return socket;
  }
}
