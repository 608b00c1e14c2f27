package io.epochstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.protocol.Epoch;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.server.node.ReleasedData;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores the archives of {@link ReleasedDataTest} as backups, after which commits may be lost.
 */
class ReleasedBackupTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void restoreKeepsAllRecordsAndEndsTheOpenStreams(String release) throws IOException {
    try (EmbeddedCluster cluster = ReleasedData.restoreCluster(release, directory)) {
      cluster.stopNode(0);
      cluster.startNode(0);
      cluster.waitUntilReady();
      ApiClient client = new ApiClient(cluster.getUrls().get(0));
      JsonNode positions =
          ApiClient.parseJson(Files.readString(directory.resolve("positions.json")));
      for (String prefix : List.of("stored", "logged")) {
        checkOldPositions(client, prefix + "/retried", positions.get(prefix));
        checkUndecidedAttempts(client, prefix + "/undecided");
        assertThat(client.get("/v1/stream/" + prefix + "/large").getJson()).hasSize(8000);
        assertThat(client.get("/v1/stream/" + prefix + "/plain").body()).isEqualTo("one two three");
        assertThat(fetchEndReason(client, prefix + "/plain")).isEqualTo("data-lost");
        assertThat(fetchEndReason(client, prefix + "/completed")).isEqualTo("completed");
      }
      client
          .send("PUT", "/v1/stream/new", "[1]", "Content-Type", "application/json")
          .expectStatus(201);
      client
          .send("POST", "/v1/stream/new", "[2]", "Content-Type", "application/json")
          .expectStatus(204);
    }
  }

  private static void checkOldPositions(ApiClient client, String stream, JsonNode position) {
    String token = position.get("offset").asText();
    String tokenBeyondBackup = token.substring(0, token.length() - 1) + "4";
    String path = "/v1/stream/" + stream + "?offset=";

    assertThat(client.get(path + token).body()).isEqualTo("[\"child\"]");
    client.get(path + tokenBeyondBackup).expectProblem(410, "STREAM_REPLACED");
    client.get(path + tokenBeyondBackup + "&live=sse").expectProblem(410, "STREAM_REPLACED");
    client.get(path + tokenBeyondBackup + "&live=long-poll").expectProblem(410, "STREAM_REPLACED");
    try (SseReader reader =
        client.openEvents(
            "/v1/events?stream=" + stream, "Last-Event-ID", position.get("eventId").asText())) {
      reader.expectEvent("records", "'offset':2,'records':['child']");
      reader.expectEvent("end", "'offset':3,'reason':'data-lost'");
    }
  }

  private static void checkUndecidedAttempts(ApiClient client, String stream) {
    client
        .sendOperation("prepare", stream, new Epoch(0, 2, 1), "'recordCount':1")
        .expectStatus(409);
    client.sendOperation("commit", stream, new Epoch(0, 1, 1), "").expectStatus(200);

    assertThat(client.get("/v1/stream/" + stream).body()).isEqualTo("[\"prepared\"]");
    assertThat(fetchEndReason(client, stream)).isEqualTo("data-lost");
  }

  private static String fetchEndReason(ApiClient client, String stream) {
    return client.get("/v1/streams/describe?stream=" + stream).getJson().get("endReason").asText();
  }
}
