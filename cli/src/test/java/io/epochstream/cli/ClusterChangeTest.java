package io.epochstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.epochstream.server.node.CommandLines;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * Sends changes of the cluster to a server that answers with {@code errorStatuses}, and then 200.
 */
class ClusterChangeTest {
  private final Queue<Integer> errorStatuses = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  private int port;

  @BeforeEach
  void startServer() throws IOException {
    byte[] body = "{\"nodeId\":4,\"state\":\"DRAINING\"}".getBytes(UTF_8);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(
              errorStatuses.isEmpty() ? 200 : errorStatuses.remove(), body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    port = server.getAddress().getPort();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {502, 503, 504})
  void drainIsResentAfterAGatewayError(int status) {
    errorStatuses.add(status);

    assertThat(
            CommandLines.createCommandLine(new Main())
                .execute("cluster", "drain", "4", "--no-wait", "--url=127.0.0.1:" + port))
        .isZero();
  }

  @Test
  void refusalAfterTheResendTimeoutIsFinal() {
    errorStatuses.add(503);
    ClusterApi api = createApi("127.0.0.1:" + port);

    assertThatThrownBy(
            () -> ClusterCommand.sendChange(api, "/v1/cluster/drain?node=4", Duration.ZERO))
        .hasMessageContaining("HTTP 503");
  }

  @Test
  void hostWithAnUnderscoreIsReachedAfterAnUnknownOne(@TempDir Path directory) throws Exception {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.1 db_1\n");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + hostsFile,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "cluster",
                "drain",
                "4",
                "--no-wait",
                "--url=db_0:%d,db_1:%d".formatted(port, port))
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("Node 4 is DRAINING");
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void tlsHostWithAnUnderscoreIsRefusedWithTheCause() {
    assertThatThrownBy(createApi("https://db_1:" + port)::fetchStatus)
        .hasMessageContainingAll("--url", "db_1", "underscore");
  }

  private static ClusterApi createApi(String url) {
    return new ClusterApi(CommandLine.populateCommand(new ClientOptions(), "--url=" + url));
  }
}
