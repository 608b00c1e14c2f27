package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamAdmin;
import io.epochstream.client.StreamReader;
import io.epochstream.client.cluster.GenerationDeleter;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.testsupport.KnownIssues;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Aliases, forks and conversations over HTTP and through the Java client. */
@ExtendWith(SharedCluster.Resolver.class)
class GenerationEndpointTest {
  private static final String JSON = ContentKind.DEFAULT_CONTENT_TYPE;
  private static final String RUN_ID = "0199aaaa-bbbb-4ccc-8ddd-eeeeeeeeeeee";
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
  void closeByPlainNameReachesAForkOfANameThatWasCreatedInAdvance() {
    String first = StreamNames.pinGeneration("adopted-name", "run-1");
    String fork = StreamNames.pinGeneration("adopted-name", "run-2");
    try (EpochStreamClient client = cluster.createJavaClient()) {
      StreamAdmin admin = client.getAdmin();
      admin
          .sendRequest(
              new Command.Create("adopted-name", JSON, Expiry.NEVER, RecordBatch.EMPTY, false),
              Response.Written.class)
          .join();
      openAttempt(admin, first, "");
      admin.supersedeStream(first, fork).join();
      admin.seedStream(new Command.Seed(fork, first, List.of(), List.of(), JSON, "", 1)).join();

      admin
          .sendRequest(
              new Command.PlainAppend("adopted-name", "", RecordBatch.EMPTY, true, null, null),
              Response.Written.class)
          .join();

      assertThat(admin.describeStream(fork).join().closed()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteOfAllGenerationsRemovesTheExecutionsOfAnEarlierRelease(boolean hasPlainStream) {
    String name = "released-" + hasPlainStream;
    String second = name + "~" + RUN_ID;
    String otherWorkflow = second + "~3";
    try (EpochStreamClient client = cluster.createJavaClient()) {
      StreamAdmin admin = client.getAdmin();
      for (String stream :
          List.of(second, second + "~2", StreamNames.pinGeneration(second, "fork"))) {
        openAttempt(admin, stream, createReleasedReference(name));
      }
      openAttempt(admin, otherWorkflow, createReleasedReference(otherWorkflow));
      if (hasPlainStream) {
        openAttempt(admin, name, createReleasedReference(name));
      } else {
        admin
            .redirectStream(
                StreamNames.pinGeneration(name, RUN_ID), second, new Redirection("workflow", "", 1))
            .join();
      }

      admin.deleteGenerations(name).join();

      assertThat(admin.findStream(name).join()).isEmpty();
      assertThat(listRetainedStreams(admin, second)).containsExactly(otherWorkflow);
    }
  }

  @Test
  void deleteOfAllGenerationsRemovesAForkThatBeginsAfterItsListing() {
    String source = StreamNames.pinGeneration("forked-name", "run-1");
    String fork = StreamNames.pinGeneration("forked-name", "run-2");
    try (EpochStreamClient client = cluster.createJavaClient()) {
      StreamAdmin admin = client.getAdmin();
      openAttempt(admin, source, "");
      CompletableFuture<Response> result = new CompletableFuture<>();

      new GenerationDeleter(
              (request, callback) -> {
                if (request instanceof Command.Delete delete && delete.stream().equals(source)) {
                  admin.supersedeStream(source, fork).join();
                  admin
                      .seedStream(new Command.Seed(fork, source, List.of(), List.of(), JSON, "", 1))
                      .join();
                }
                callback.accept(admin.sendRequest(request, Response.class).join());
              },
              "forked-name",
              result::complete)
          .start();

      assertThat(result.join()).isEqualTo(new Response.Done());
      assertThat(admin.findStream(fork).join()).isEmpty();
    }
  }

  @Test
  void deleteOfAllGenerationsRemovesAReleasedExecutionWithoutTheFirst() throws Exception {
    String second = "orphan~" + RUN_ID;
    try (EpochStreamClient client = cluster.createJavaClient()) {
      openAttempt(client.getAdmin(), second, createReleasedReference("orphan"));

      client.getAdmin().deleteGenerations("orphan").join();

      Optional<StreamInfo> remaining = client.getAdmin().findStream(second).join();
      KnownIssues.expectFailure(
          "A delete of all generations misses a later execution of 0.3.0 whose first one is deleted",
          "Expecting an empty Optional",
          () -> assertThat(remaining).isEmpty());
    }
  }

  private static String createReleasedReference(String workflowId) {
    return "temporal2/id/default/%s/%s/%s".formatted(RUN_ID, RUN_ID, workflowId);
  }

  private static void openAttempt(StreamAdmin admin, String stream, String reference) {
    AttemptId id = new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(0, 1, 1), "writer");
    admin
        .sendRequest(
            new Command.Open(id, System.currentTimeMillis(), List.of(), 0, JSON, reference),
            Response.Opened.class)
        .join();
  }

  private static List<String> listRetainedStreams(StreamAdmin admin, String prefix) {
    List<String> names = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      Response.StreamPage page = admin.listStreams(prefix, cursor).join();
      page.streams().forEach(stream -> names.add(stream.name()));
      cursor = page.next();
    }
    return names;
  }

  @Test
  void deleteOfAllGenerationsAcceptsTheLongestName() {
    String path = "/v1/stream/" + "x".repeat(Limits.DEFAULT.maxNameBytes());
    api.send("PUT", path, "[1]", CLOSED_JSON).expectStatus(201);

    api.send("DELETE", path + "?generations=all", "", CLOSED_JSON).expectStatus(204);

    api.get(path).expectStatus(404);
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
