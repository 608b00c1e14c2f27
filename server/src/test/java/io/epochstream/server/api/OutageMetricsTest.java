package io.epochstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.server.node.EmbeddedCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutageMetricsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @Test
  void exportsTheMetricsOfTheAlertRulesAndReportsAnOutage(
      @TempDir Path directory, @TempDir Path backupDirectory) throws Exception {
    // The backup alerts use a metric that only a node with an object store exports.
    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(directory, 3, "--object-store=" + backupDirectory.toUri())) {
      URI metricsUrl = cluster.getUrls().get(0).resolve("/metrics");
      String metrics =
          await()
              .atMost(TIMEOUT)
              .until(
                  () -> fetchText(metricsUrl),
                  text -> text.contains("\nepochstream_unavailable_shards 0\n"));
      String rules = Files.readString(Path.of("../packaging/alerts.yml"));
      assertThat(
              Pattern.compile("epochstream_\\w+").matcher(rules).results().map(MatchResult::group))
          .isNotEmpty()
          .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));

      cluster.stopNode(1);
      cluster.stopNode(2);

      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  fetchText(metricsUrl).matches("(?s).*\nepochstream_unavailable_shards [1-9].*"));
      assertThat(fetchText(metricsUrl.resolve("/v1/stream/chat?offset=-1&live=long-poll")))
          .contains("UNAVAILABLE");
      assertThat(fetchText(metricsUrl).lines())
          .contains("epochstream_http_refusals_total{code=\"UNAVAILABLE\"} 1");
    }
  }

  private String fetchText(URI url) throws Exception {
    return http.send(
            HttpRequest.newBuilder(url).timeout(TIMEOUT).build(),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
