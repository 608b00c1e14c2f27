package io.epochstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import io.epochstream.server.node.EmbeddedCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends the example of every described operation, in document order, and checks the responses. */
class OpenApiTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @Test
  void serverMatchesItsDescription(@TempDir Path directory) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1)) {
      String base = cluster.getUrls().get(0).toString();
      JsonNode paths =
          MAPPER.readTree(sendRequest("GET", base + "/v1/openapi.json", "").body()).get("paths");
      for (var path : paths.properties()) {
        String url = base + path.getKey().replace("{name}", "notes");
        List<String> methods = new ArrayList<>();
        for (var operation : path.getValue().properties()) {
          String method = operation.getKey().toUpperCase(Locale.ROOT);
          methods.add(method);
          // These would take the only node out of the cluster.
          if (!(method.equals("POST") && path.getKey().startsWith("/v1/cluster/"))) {
            checkOperation(method, url, operation.getValue());
          }
        }
        assertThat(
                sendRequest("OPTIONS", url, "")
                    .headers()
                    .firstValue("Allow")
                    .orElse("")
                    .split(", ", -1))
            .as(url)
            .containsExactlyInAnyOrderElementsOf(methods);
      }
      assertThat(listServedPaths(base)).containsExactlyInAnyOrderElementsOf(listFieldNames(paths));
      assertThat(sendRequest("GET", base + "/metrics", "").body().lines())
          .contains(
              "epochstream_committed_attempts_total 1",
              "epochstream_commit_visibility_seconds_count 1",
              "epochstream_ready 1")
          .anyMatch(line -> line.matches("epochstream_entry_replication_seconds_count [1-9]\\d*"))
          .anyMatch(line -> line.matches("epochstream_log_sync_seconds_count [1-9]\\d*"))
          .allMatch(
              line ->
                  line.matches(
                      "# HELP \\w+ .+|# TYPE \\w+ \\w+|\\w+(\\{\\w+=\"[^\"]+\"})? [-0-9.E]+"));
    }
  }

  /** Returns the API paths in the routing table, which the refusal of an unknown path lists. */
  private List<String> listServedPaths(String base) throws Exception {
    String detail =
        MAPPER.readTree(sendRequest("GET", base + "/unknown", "").body()).get("detail").asText();
    return Splitter.on(' ')
        .splitToStream(detail.replaceFirst(".*the paths are ", ""))
        .filter(path -> !path.equals("/") && !path.startsWith("/page/"))
        .map(path -> path.endsWith("/") ? path + "{name}" : path)
        .toList();
  }

  private void checkOperation(String method, String url, JsonNode operation) throws Exception {
    StringBuilder target = new StringBuilder(url).append('?');
    for (JsonNode parameter : operation.path("parameters")) {
      if (parameter.has("example")) {
        target
            .append(parameter.get("name").asText())
            .append('=')
            .append(parameter.get("example").asText())
            .append('&');
      }
    }
    HttpResponse<String> response =
        sendRequest(
            method,
            target.toString(),
            operation
                .at("/requestBody/content/application~1json/example")
                .toString()
                .replaceAll(
                    "(?<=\"startedAtMs\":)\\d+", Long.toString(System.currentTimeMillis())));
    JsonNode described = operation.get("responses").get(Integer.toString(response.statusCode()));
    assertThat(described)
        .as("%s %s: %s %s", method, url, response.statusCode(), response.body())
        .isNotNull();
    JsonNode properties = described.at("/content/application~1json/schema/properties");
    if (!properties.isMissingNode()) {
      assertThat(listFieldNames(MAPPER.readTree(response.body())))
          .as(url)
          .isSubsetOf(listFieldNames(properties));
    }
  }

  private static List<String> listFieldNames(JsonNode object) {
    return object.propertyStream().map(Map.Entry::getKey).toList();
  }

  private HttpResponse<String> sendRequest(String method, String url, String body)
      throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(url))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
