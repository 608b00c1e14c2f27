package io.epochstream.examples.agent;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.testkit.cluster.TemporalDevServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AgentServerTest {
  private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
  private static final ObjectMapper OBJECT_MAPPER = new ObjectMapper();

  @TempDir private static Path directory;
  @AutoClose private static TemporalDevServer temporal;
  @AutoClose private static EmbeddedCluster cluster;
  private static AgentServer server;

  private final URI chatUrl = server.getUrl().resolve("chat/" + UUID.randomUUID() + "/");

  @BeforeAll
  static void startServers() throws IOException {
    temporal = TemporalDevServer.start(directory.resolve("temporal.log"));
    cluster = EmbeddedCluster.start(directory, 1);
    server =
        new AgentServer(
            cluster.getUrls().get(0), temporal.getTarget(), 0, AgentServerTest::generateAnswer);
  }

  private static void generateAnswer(String question) {
    new ModelActivity.Implementation().generateAnswer(question);
    checkState(!question.startsWith("throw"), "the attempt fails after its last token or a stop");
  }

  @AfterAll
  static void stopAgent() {
    server.close();
  }

  @Test
  void failedAnswerIsWithdrawnAndAReloadShowsOnlyTheRetry() throws Exception {
    try (Stream<String> live = openEvents()) {
      assertThat(postJson("ask", "\"fail 世界\"")).isEqualTo(202);
      assertThat(live.takeWhile(line -> !line.contains("\"done\""))).contains("event: withdraw");
    }
    assertThat(readTranscript())
        .startsWith("[question]fail 世界This is attempt 2 ")
        .endsWith("You wrote: fail 世界 ")
        .containsOnlyOnce("attempt");
  }

  @Test
  void stopKeepsThePartialAnswer() throws Exception {
    try (Stream<String> live = openEvents()) {
      postJson("ask", "\"" + "word ".repeat(700) + "last\"");
      assertThat(live.anyMatch(line -> line.contains("\"token\""))).isTrue();
    }
    assertThat(postJson("stop", "null")).isEqualTo(202);
    try (Stream<String> live = openEvents()) {
      assertThat(live.anyMatch(line -> line.contains("\"done\""))).isTrue();
    }
    assertThat(readTranscript())
        .contains("lastThis ")
        .containsOnlyOnce("last")
        .endsWith("[stopped]");
  }

  @Test
  void queuedQuestionIsAnsweredAfterAStoppedAttemptFails() throws Exception {
    postJson("ask", "\"throw " + "word ".repeat(700) + "\"");
    waitForRecord("\"token\"");
    postJson("ask", "\"second\"");
    waitForRecord("{\"type\":\"queued\",\"text\":\"second\"}");
    assertThat(postJson("stop", "null")).isEqualTo(202);
    waitForRecord("{\"type\":\"token\",\"text\":\"second \"}");
    waitForRecord("\"stopped\"");
    assertThat(readTranscript()).endsWith("word [queued]second");
  }

  private void waitForRecord(String text) throws Exception {
    try (Stream<String> live = openEvents()) {
      assertThat(live.anyMatch(line -> line.contains(text))).as(text).isTrue();
    }
  }

  @Test
  void servesThePageAndRejectsInvalidRequests() throws Exception {
    assertThat(
            HTTP_CLIENT
                .send(
                    HttpRequest.newBuilder(server.getUrl()).build(),
                    HttpResponse.BodyHandlers.ofString())
                .body())
        .contains("new EventSource");
    assertThat(postJson("ask", "{")).isEqualTo(400);
    assertThat(postJson("ask", "42")).isEqualTo(400);
    assertThat(postJson("ask", "\"" + "x".repeat(5000) + "\"")).isEqualTo(400);
    assertThat(postJson("unknown", "null")).isEqualTo(404);
    assertThat(postJson("stop", "null")).isEqualTo(409);
  }

  private int postJson(String action, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(chatUrl.resolve(action))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private Stream<String> openEvents() throws Exception {
    return HTTP_CLIENT
        .send(
            HttpRequest.newBuilder(chatUrl.resolve("events")).build(),
            HttpResponse.BodyHandlers.ofLines())
        .body();
  }

  /** Returns what a newly loaded page receives before the first answer's {@code done} record. */
  private String readTranscript() throws Exception {
    StringBuilder transcript = new StringBuilder();
    try (Stream<String> lines = openEvents()) {
      for (String data :
          lines
              .takeWhile(line -> !line.contains("\"done\""))
              .filter(line -> line.startsWith("data:"))
              .toList()) {
        for (JsonNode record :
            OBJECT_MAPPER.readTree(data.substring("data:".length())).path("records")) {
          ChatEvent event = OBJECT_MAPPER.treeToValue(record, ChatEvent.class);
          transcript
              .append(event.type().equals("token") ? "" : "[" + event.type() + "]")
              .append(event.text());
        }
      }
    }
    return transcript.toString();
  }
}
