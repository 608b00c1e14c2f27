package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that can connect to its peers, but accepts no connection at its advertised address. */
class UnreachableNodeTest {
  /** Exceeds the warm-up after which a restarted node requests its leaderships. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(30);

  @Test
  void reachableMajorityKeepsServing(@TempDir Path directory) throws Exception {
    int listenPort = LoopbackPorts.reserveFreePort();
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3)) {
      URI url = cluster.getUrls().get(1);
      assertShardsAnswer(url);
      cluster.stopNode(0);
      ServerOptions options =
          ServerOptions.parse(
              List.of(
                  "--data-dir=" + directory.resolve("node-1"),
                  "--port=" + listenPort,
                  "--advertise=" + cluster.getAddresses().get(0)));
      NodeServer server = NodeServer.start(options, RuntimeDecorator.NONE, failure::complete);
      try (server) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (stopwatch.elapsed().compareTo(OBSERVATION_PERIOD) < 0) {
          assertShardsAnswer(url);
          Thread.sleep(500);
        }
      }
      assertThat(failure).isNotDone();
    } finally {
      LoopbackPorts.releasePort(listenPort);
    }
  }

  /** Resends once, because an election or a pause of this JVM can cause a single 503. */
  private static void assertShardsAnswer(URI url) {
    for (int i = 0; i < DirectoryFixtures.STREAM_COUNT; i++) {
      String target = "/v1/stream/absent-" + i;
      if (DirectoryFixtures.sendRequest(url, "GET", target, "").statusCode() != 404) {
        assertThat(DirectoryFixtures.sendRequest(url, "GET", target, "").statusCode())
            .as(target)
            .isEqualTo(404);
      }
    }
  }
}
