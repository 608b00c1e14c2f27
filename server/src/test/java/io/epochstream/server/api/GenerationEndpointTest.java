package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Aliases, forks and conversations over HTTP and through the Java client. */
@ExtendWith(SharedCluster.Resolver.class)
class GenerationEndpointTest {
  private static final Epoch FIRST_TASK = new Epoch(0, 1, 1);
  private static final Epoch SECOND_TASK = new Epoch(0, 2, 1);
  private static final String[] CLOSED_JSON = {
    "Content-Type", "application/json", "Stream-Closed", "true"
  };

  private final SharedCluster cluster;
  private final ApiClient api;
  private final ApiClient otherNode;

  GenerationEndpointTest(SharedCluster cluster) {
    this.cluster = cluster;
    api = cluster.createClient(0);
    otherNode = cluster.createClient(2);
  }

  @Test
  void readersOfTheAliasAndOfTheGenerationEachGetTheirOwnName() {
    try (SseReader alias = otherNode.openEvents("/v1/events?stream=aliased&view=provisional");
        SseReader pinned =
            otherNode.openEvents("/v1/events?stream=aliased%1Frun-1&view=provisional")) {
      api.stageRecords(pin("aliased", "run-1"), FIRST_TASK, "['a']");
      alias.expectEvent("generation", "'stream':'aliased','generation':'run-1'");
      alias.expectEvent("provisional", "'stream':'aliased','records':['a']");
      pinned.expectEvent("generation", "'generation':'run-1'");
      pinned.expectEvent("provisional", "'records':['a']");

      api.commitAttempt(pin("aliased", "run-1"), FIRST_TASK, 1, false);

      alias.expectEvent("commit", "'stream':'aliased'");
      pinned.expectEvent("commit", "'stream':'" + pin("aliased", "run-1") + "'");
    }
  }

  @Test
  void tokensAndEventIdsStayWithTheirGenerationAfterTheNameIsReused() {
    write("reused", "run-1", FIRST_TASK, "a");
    String token = api.get("/v1/stream/reused").getHeader("Stream-Next-Offset");
    String eventId;
    try (SseReader reader = api.openEvents("/v1/events?stream=reused")) {
      reader.expectEvent("generation", "'generation':'run-1'");
      eventId = reader.expectEvent("records", "'records':['a']").id();
    }
    write("reused", "run-2", FIRST_TASK, "other");
    write("reused", "run-1", SECOND_TASK, "b");

    ApiClient.Reply latest = otherNode.get("/v1/stream/reused");
    assertThat(latest.body()).isEqualTo("[\"other\"]");
    assertThat(latest.getHeader("Stream-Generation")).isEqualTo("run-2");
    assertThat(otherNode.get("/v1/stream/reused?offset=" + token).body()).isEqualTo("[\"b\"]");
    try (SseReader reader =
        otherNode.openEvents("/v1/events?stream=reused", "Last-Event-ID", eventId)) {
      reader.expectEvent("generation", "'generation':'run-1'");
      reader.expectEvent("records", "'offset':1,'records':['b']");
    }
    api.send("DELETE", "/v1/stream/reused", "").expectProblem(409, "STREAM_CONFLICT");
    api.send("DELETE", "/v1/stream/reused?generations=all", "").expectStatus(204);
    assertThat(api.get("/v1/streams?prefix=reused").getJson().get("streams")).isEmpty();
    otherNode.get("/v1/stream/reused?offset=" + token).expectProblem(404, "STREAM_NOT_FOUND");
  }

  @Test
  void tailOfAPreconfiguredNameContinuesInItsFirstGeneration() {
    api.send(
            "PUT",
            "/v1/stream/preset",
            "",
            "Content-Type",
            "application/json",
            "Stream-TTL",
            "3600")
        .expectStatus(201);
    try (SseReader reader = otherNode.openEvents("/v1/events?stream=preset")) {
      write("preset", "run-1", FIRST_TASK, "a");

      reader.expectEvent("generation", "'generation':'run-1'");
      reader.expectEvent("records", "'records':['a']");
    }
    assertThat(api.send("HEAD", "/v1/stream/preset%1Frun-1", "").getHeader("Stream-TTL"))
        .isEqualTo("3600");
  }

  @Test
  void forkEndsEventStreamsWithItsSuccessorAndTheJavaReaderFollows() {
    write("forked", "run-1", FIRST_TASK, "kept");
    write("forked", "run-1", SECOND_TASK, "discarded");
    try (EpochStreamClient client = cluster.createJavaClient();
        StreamReader javaReader = client.openReader("forked");
        SseReader reader = otherNode.openEvents("/v1/events?stream=forked&offset=now")) {
      List<String> records = new ArrayList<>();
      applyEvent(javaReader.next(), records);
      api.sendOperation("open", pin("forked", "run-2"), SECOND_TASK, "'seed':'required'")
          .expectProblem(409, "NOT_SEEDED");

      fork("forked", "run-1", "run-2", 1);
      api.stageRecords(pin("forked", "run-2"), SECOND_TASK, "['again']");
      api.commitAttempt(pin("forked", "run-2"), SECOND_TASK, 1, true);

      javaReader.forEachRemaining(event -> applyEvent(event, records));
      assertThat(records).containsExactly("\"kept\"", "\"again\"");
      reader.expectEvent("start", "'offset':2");
      reader.expectEvent("generation", "'generation':'run-1'");
      reader.expectEvent("end", "'reason':'superseded','next':'" + pin("forked", "run-2") + "'");
    }
    assertThat(api.get("/v1/stream/forked%1Frun-1").getHeader("Stream-Next"))
        .isEqualTo("forked%1Frun-2");
    JsonNode problem =
        api.sendOperation("open", pin("forked", "run-1"), FIRST_TASK, "'producer':'child'")
            .expectProblem(409, "SUPERSEDED");
    assertThat(problem.get("next").asText()).isEqualTo("forked\u001Frun-2~side");
  }

  @Test
  void conversationHasOneCursorOverMessagesAnswersAndForks() {
    String target = "/v1/events?stream=talk&conversation=true";
    String eventId;
    try (SseReader reader = otherNode.openEvents(target)) {
      api.send("PUT", "/v1/stream/talk%1Fmessage-1", "[\"question\"]", CLOSED_JSON)
          .expectStatus(201);
      api.send("PUT", "/v1/stream/talk%1Fmessage-1", "[\"question\"]", CLOSED_JSON)
          .expectStatus(200);
      reader.expectEvent(
          "records", "'stream':'talk','offset':0,'generation':'message-1','records':['question']");
      write("talk", "run-1", FIRST_TASK, "kept");
      eventId =
          reader
              .expectEvent(
                  "records",
                  "'offset':1,'generation':'run-1','producer':'workflow','epoch':[0,1,1]")
              .id();
    }
    write("talk", "run-1", SECOND_TASK, "discarded");
    try (SseReader reader = api.openEvents(target, "Last-Event-ID", eventId)) {
      reader.expectEvent("records", "'offset':2,'records':['discarded']");
      fork("talk", "run-1", "run-2", 1);
      reader.expectEvent(
          "superseded", "'offset':3,'generation':'run-1','next':'run-2','discarded':[[2,3]]");
      write("talk", "run-2", SECOND_TASK, "again");
      reader.expectEvent("records", "'offset':4,'generation':'run-2','records':['again']");
    }
    api.send("DELETE", "/v1/stream/talk%1Fmessage-1", "").expectStatus(204);

    JsonNode page =
        otherNode.get("/v1/streams/conversation?stream=talk").expectStatus(200).getJson();
    assertThat(page.get("entries").findValuesAsText("type"))
        .containsExactly("omitted", "records", "records", "superseded", "records");
    assertThat(page.get("upToDate").asBoolean()).isTrue();
    assertThat(
            api.get(
                    "/v1/streams/conversation?stream=talk&offset="
                        + page.get("nextOffset").asText())
                .getJson()
                .get("entries"))
        .isEmpty();
  }

  @Test
  void javaClientReadsAndDeletesAllOfManyGenerations() {
    for (int index = 0; index < 70; index++) {
      api.send("PUT", "/v1/stream/many%1Fmessage-" + index, "[" + index + "]", CLOSED_JSON)
          .expectStatus(201);
    }
    try (EpochStreamClient client = cluster.createJavaClient()) {
      List<ConversationEntry> entries = new ArrayList<>();
      while (entries.size() < 70) {
        entries.addAll(
            client.getAdmin().readConversation("many", 0, entries.size()).join().entries());
      }
      assertThat(entries)
          .extracting(ConversationEntry::generation)
          .isEqualTo(IntStream.range(0, 70).mapToObj(index -> "message-" + index).toList());

      client.getAdmin().deleteGenerations("many").join();
    }
    assertThat(api.get("/v1/streams?prefix=many").getJson().get("streams")).isEmpty();
    api.get("/v1/streams/conversation?stream=many").expectProblem(404, "STREAM_NOT_FOUND");
  }

  @Test
  void deleteOfAllGenerationsKeepsARedirect() {
    String target = StreamNames.pinGeneration("cron", "run-1");
    String redirect = StreamNames.pinGeneration("cron", "run-2");
    api.send("PUT", "/v1/stream/cron%1Frun-1", "[1]", CLOSED_JSON).expectStatus(201);
    try (EpochStreamClient client = cluster.createJavaClient()) {
      client.getAdmin().redirectStream(redirect, target, new Redirection("workflow", "", 1)).join();

      client.getAdmin().deleteGenerations("cron").join();
    }
    assertThat(
            api.get("/v1/streams?prefix=cron").getJson().get("streams").findValuesAsText("stream"))
        .containsExactly(redirect);
  }

  @Test
  void invalidRequestsAreRefused() {
    for (String target :
        List.of(
            "/v1/events?stream=bad&conversation=true&view=provisional",
            "/v1/events?stream=bad%1Frun&conversation=true",
            "/v1/events?stream=bad%1F",
            "/v1/stream/bad%1F",
            "/v1/stream/bad%1Fa%1Fb",
            "/v1/stream/%1Frun",
            "/v1/streams/conversation?stream=bad%1Frun")) {
      api.get(target).expectProblem(400, "INVALID_REQUEST");
    }
    api.send("DELETE", "/v1/stream/bad%1Frun?generations=all", "")
        .expectProblem(400, "INVALID_REQUEST");
    post(
            "supersede",
            "{'stream':'%s','next':'%s'}".formatted(pin("bad", "a"), pin("unrelated", "b")))
        .expectProblem(400, "INVALID_REQUEST");
    post("supersede", "{'stream':'%s','next':'%s'}".formatted(pin("bad", "a"), pin("bad", "a")))
        .expectProblem(400, "INVALID_REQUEST");
    post("seed", "{'stream':'bad','startedAtMs':1}").expectProblem(400, "INVALID_REQUEST");
    post("seed", "{'stream':'%s','startedAtMs':1,'ranges':7}".formatted(pin("bad", "a")))
        .expectProblem(400, "INVALID_REQUEST");
    api.sendOperation("open", "bad", FIRST_TASK, "'seed':'required'")
        .expectProblem(400, "INVALID_REQUEST");
    assertThat(api.get("/v1/streams?prefix=bad%1F").getJson().get("streams")).isEmpty();
  }

  /** Returns the name of a generation as it appears in JSON text. */
  private static String pin(String name, String generation) {
    return name + "\\u001f" + generation;
  }

  private void write(String name, String generation, Epoch epoch, String record) {
    api.stageRecords(pin(name, generation), epoch, "['" + record + "']");
    api.commitAttempt(pin(name, generation), epoch, 1, false);
  }

  private void fork(String name, String generation, String next, int keptCommitCount) {
    post(
            "supersede",
            "{'stream':'%s','next':'%s'}".formatted(pin(name, generation), pin(name, next)))
        .expectStatus(200);
    JsonNode listing =
        api.get("/v1/streams/commits?stream=" + name + "%1F" + generation)
            .expectStatus(200)
            .getJson();
    post(
            "seed",
            "{'stream':'%s','predecessor':'%s','startedAtMs':%d,'ranges':[{'stream':'%2$s','incarnation':%4$d,'fromOffset':0,'toOffset':%5$d}]}"
                .formatted(
                    pin(name, next),
                    pin(name, generation),
                    System.currentTimeMillis(),
                    listing.get("incarnation").asLong(),
                    listing.get("commits").get(keptCommitCount).get("offset").asLong()))
        .expectStatus(200);
  }

  private ApiClient.Reply post(String operation, String body) {
    return api.send("POST", "/v1/streams/" + operation, body.replace('\'', '"'));
  }

  private static void applyEvent(TailEvent event, List<String> records) {
    if (event instanceof TailEvent.Superseded) {
      records.clear();
    } else if (event instanceof TailEvent.Records committed) {
      committed.records().toList().forEach(record -> records.add(new String(record, UTF_8)));
    }
  }
}
