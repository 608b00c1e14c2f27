package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.protocol.Epoch;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.server.node.ReleasedData;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the data directories of a cluster that ran an earlier release. The streams under {@code
 * stored/} come from its stores, and those under {@code logged/} are replayed from its logs. A
 * failure here calls for a migration, never for a new archive.
 */
@ParameterizedClass
@CsvSource({
  "0.1.0, stored",
  "0.1.0, logged",
  "0.2.0, stored",
  "0.2.0, logged",
  "0.3.0, stored",
  "0.3.0, logged"
})
class ReleasedDataTest {
  /** The start time of every attempt in the archive. */
  private static final long STARTED_AT_MS = 1_700_000_000_000L;

  private static final Epoch FIRST_EPOCH = new Epoch(0, 1, 1);

  @TempDir static Path parentDirectory;
  private static Path directory;
  private static EmbeddedCluster cluster;
  private static ApiClient client;

  @Parameter(0)
  String release;

  @Parameter(1)
  String prefix;

  @BeforeParameterizedClassInvocation
  static void startCluster(String release, String prefix) throws IOException {
    directory = parentDirectory.resolve(release + "-" + prefix);
    cluster = ReleasedData.startCluster(release, directory);
    // The second start reads what the first one has migrated.
    cluster.stopNode(0);
    cluster.startNode(0);
    cluster.waitUntilReady();
    client = new ApiClient(cluster.getUrls().get(0));
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void committedRecordsKeepTheirOffsetsProducersAndEpochs() {
    try (SseReader reader = client.openEvents("/v1/events?stream=" + prefix + "/retried")) {
      reader.expectEvent(
          "records", "'offset':0,'producer':'workflow','epoch':[0,1,2],'records':['a','b']");
      reader.expectEvent(
          "records", "'offset':2,'producer':'child','epoch':[0,5,1],'records':['child']");
    }
    assertThat(describeStream("retried").get("reference").asText()).isEqualTo("run-1");
  }

  @Test
  void packedAndCompressedRecordsAreComplete() {
    assertThat(readStream("large"))
        .isEqualTo(
            IntStream.range(0, 8000)
                .mapToObj(index -> "{\"type\": \"text-delta\", \"index\": " + index + "}")
                .collect(Collectors.joining(",", "[", "]")));
  }

  @Test
  void readersResumeFromReleasedOffsetsAndEventIds() throws IOException {
    JsonNode position =
        ApiClient.parseJson(Files.readString(directory.resolve("positions.json"))).get(prefix);

    assertThat(readStream("retried?offset=" + position.get("offset").asText()))
        .isEqualTo("[\"child\"]");
    try (SseReader reader =
        client.openEvents(
            "/v1/events?stream=" + prefix + "/retried",
            "Last-Event-ID",
            position.get("eventId").asText())) {
      reader.expectEvent("records", "'offset':2,'records':['child']");
    }
  }

  @Test
  void fencesStillRefuseTheirAttempts() {
    for (String name : List.of("retried", "aborted", "never-opened", "timed-out")) {
      sendOperation("open", name, FIRST_EPOCH, "").expectProblem(409, "FENCED");
    }
    sendOperation("open", "retried", new Epoch(0, 4, 1), "'producer':'child'")
        .expectProblem(409, "FENCED");
    assertThat(readStream("aborted")).isEqualTo("[]");
    assertThat(readStream("timed-out")).isEqualTo("[]");
  }

  @Test
  void repeatedCommitReturnsTheOriginalOffsets() {
    JsonNode reply =
        sendOperation("commit", "retried", new Epoch(0, 5, 1), "'producer':'child'")
            .expectStatus(200)
            .getJson();

    assertThat(reply.get("offset").asInt()).isEqualTo(2);
    assertThat(reply.get("recordCount").asInt()).isEqualTo(1);
  }

  @Test
  void undecidedAttemptsAreListedAndCanCommit() {
    assertThat(listAttempts())
        .filteredOn(attempt -> attempt.get("stream").asText().equals(prefix + "/undecided"))
        .extracting(attempt -> attempt.get("state").asText())
        .containsExactlyInAnyOrder("prepared", "open");

    Epoch openEpoch = new Epoch(0, 2, 1);
    sendOperation("commit", "undecided", FIRST_EPOCH, "").expectStatus(200);
    sendOperation("append", "undecided", openEpoch, "'sequence':1,'records':['new']")
        .expectStatus(200);
    client.commitAttempt(prefix + "/undecided", openEpoch, 2, false);

    assertThat(readStream("undecided")).isEqualTo("[\"prepared\",\"open\",\"new\"]");
  }

  /** On a busy machine, a page ends at its time limit before the last shard. */
  private static List<JsonNode> listAttempts() {
    List<JsonNode> attempts = new ArrayList<>();
    for (String query = ""; ; ) {
      JsonNode page = client.get("/v1/attempts" + query).expectStatus(200).getJson();
      page.get("attempts").forEach(attempts::add);
      if (page.get("nextCursor").isNull()) {
        return attempts;
      }
      query = "?cursor=" + URLEncoder.encode(page.get("nextCursor").asText(), UTF_8);
    }
  }

  @Test
  void closedStreamsEndAfterTheirLastOutcome() {
    sendOperation("open", "completed", new Epoch(0, 2, 1), "").expectProblem(409, "STREAM_CLOSED");
    assertThat(readStream("completed")).isEqualTo("[\"last\"]");

    sendOperation("commit", "closing", FIRST_EPOCH, "").expectStatus(200);
    try (SseReader reader = client.openEvents("/v1/events?stream=" + prefix + "/closing")) {
      reader.expectEvent("records", "'records':['prepared']");
      reader.expectEvent("end", "'offset':1,'reason':'terminated'");
    }
  }

  @Test
  void tombstoneRefusesTheDeletedAttemptAndAdmitsANewOne() {
    client.get(getPath("deleted")).expectProblem(404, "STREAM_NOT_FOUND");
    String originalOpen =
        "{\"stream\":\"%s/deleted\",\"epoch\":[0,1,1],\"writer\":\"w\",\"startedAtMs\":%d}"
            .formatted(prefix, STARTED_AT_MS);
    client.send("POST", "/v1/attempts/open", originalOpen).expectProblem(409, "FENCED");

    sendOperation("open", "deleted", FIRST_EPOCH, "").expectStatus(200);
    assertThat(readStream("deleted")).isEqualTo("[]");
  }

  @Test
  void trimmedRecordsStayTrimmed() {
    assertThat(readStream("trimmed")).isEqualTo("[2,3]");
    assertThat(describeStream("trimmed").get("firstOffset").asInt()).isEqualTo(2);
  }

  @Test
  void plainStreamsKeepTheirDeduplicationState() {
    appendText("Producer-Id", "p", "Producer-Epoch", "2", "Producer-Seq", "0").expectStatus(204);
    appendText("Producer-Id", "p", "Producer-Epoch", "1", "Producer-Seq", "0").expectStatus(403);
    appendText("Stream-Seq", "a").expectStatus(409);

    assertThat(readStream("plain")).isEqualTo("one two three");
  }

  @Test
  void streamsKeepTheirExpiry() {
    assertThat(readStream("ttl")).isEqualTo("[1]");
    assertThat(client.send("HEAD", getPath("ttl"), "").getHeader("Stream-TTL"))
        .isEqualTo("3153600000");
    assertThat(readStream("dated")).isEqualTo("[2]");
    assertThat(client.send("HEAD", getPath("dated"), "").getHeader("Stream-Expires-At"))
        .isEqualTo("2200-01-01T00:00:00Z");
    client.get(getPath("expired")).expectProblem(404, "STREAM_NOT_FOUND");
  }

  private String getPath(String name) {
    return "/v1/stream/" + prefix + "/" + name;
  }

  private String readStream(String name) {
    return client.get(getPath(name)).expectStatus(200).body();
  }

  private JsonNode describeStream(String name) {
    return client
        .get("/v1/streams/describe?stream=" + prefix + "/" + name)
        .expectStatus(200)
        .getJson();
  }

  private ApiClient.Reply sendOperation(String operation, String name, Epoch epoch, String fields) {
    return client.sendOperation(operation, prefix + "/" + name, epoch, fields);
  }

  private ApiClient.Reply appendText(String... headers) {
    return client.send(
        "POST",
        getPath("plain"),
        "two ",
        Stream.concat(Stream.of("Content-Type", "text/plain"), Stream.of(headers))
            .toArray(String[]::new));
  }
}
