package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ControllerLossMetricsTest {
  /** Exceeds the 10 s between a node's pings of its successor. */
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(40);

  @Test
  void shardsThatFailWithTheControllerAreReported(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 2)) {
      URI url = cluster.getUrls().get(1);
      cluster.stopNode(0);
      assertThat(sendRequest(url, "GET", "/v1/cluster", "").body())
          .contains("\"controllerNodeIds\":[1]", "\"unavailableShardCount\":3");

      await()
          .atMost(DETECTION_TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(sendRequest(url, "GET", "/metrics", "").body())
                      .contains("\nepochstream_unavailable_shards 3\n"));

      cluster.startNode(0);
      await()
          .atMost(DETECTION_TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(sendRequest(url, "GET", "/metrics", "").body())
                      .contains("\nepochstream_unavailable_shards 0\n"));
    }
  }
}
