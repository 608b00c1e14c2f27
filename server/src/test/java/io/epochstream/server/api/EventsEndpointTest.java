package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.protocol.Epoch;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.Resolver.class)
class EventsEndpointTest {
  private static final Epoch FIRST = new Epoch(0, 1, 1);
  private static final Epoch RETRY = new Epoch(0, 1, 2);
  private static final String[] JSON = {"Content-Type", "application/json"};
  private static final String[] TEXT = {"Content-Type", "text/plain"};

  private final ApiClient api;
  private final ApiClient otherNode;

  EventsEndpointTest(SharedCluster cluster) {
    api = cluster.createClient(0);
    otherNode = cluster.createClient(2);
  }

  @Test
  void retryIsWithdrawnInOneViewAndNeverSeenInTheOther() {
    try (SseReader provisional =
            otherNode.openEvents("/v1/events?stream=retry&view=provisional&caughtUp=true");
        SseReader committed = otherNode.openEvents("/v1/events?stream=retry")) {
      provisional.expectEvent("caught-up", "'stream':'retry','offset':0");
      api.stageRecords("retry", FIRST, "['half']");
      provisional.expectEvent(
          "provisional", "'producer':'workflow','epoch':[0,1,1],'sequence':0,'records':['half']");
      String records = "['<b>\\n\\ndata: x', {\r\n'a':\n\n1}]";
      api.stageRecords("retry", RETRY, records);
      provisional.expectEvent("withdraw", "'epoch':[0,1,1]");
      provisional.expectEvent("provisional", "'epoch':[0,1,2],'records':" + records);
      api.commitAttempt("retry", RETRY, 2, true);
      provisional.expectEvent("commit", "'epoch':[0,1,2],'offset':0,'recordCount':2");
      provisional.expectEvent("end", "'offset':2");

      committed.expectEvent("records", "'offset':0,'epoch':[0,1,2],'records':" + records);
      String lastId = committed.expectEvent("end", "'offset':2").id();
      assertThat(committed.readRemainingEvents()).isEmpty();
      api.get("/v1/events?stream=retry", "Last-Event-ID", lastId).expectStatus(204);
    }
  }

  @Test
  void provisionalResumeResetsAndResendsTheSurvivors() {
    String target = "/v1/events?stream=reload&view=provisional";
    api.stageRecords("reload", FIRST, "['half']");
    String lastId;
    try (SseReader reader = api.openEvents(target)) {
      lastId = reader.expectEvent("provisional", "'records':['half']").id();
    }
    api.stageRecords("reload", RETRY, "['whole']");

    try (SseReader reader = otherNode.openEvents(target, "Last-Event-ID", lastId)) {
      reader.expectEvent("reset", "'stream':'reload'");
      reader.expectEvent("provisional", "'epoch':[0,1,2],'sequence':0,'records':['whole']");
    }
  }

  @Test
  void resumeFromAProvisionalIdSendsNoRecordAgain() {
    String target = "/v1/events?stream=resumed&view=provisional&provisionalIds=true";
    api.stageRecords("resumed", FIRST, "['a','b']");
    String lastId;
    try (SseReader reader = api.openEvents(target)) {
      lastId = reader.expectEvent("provisional", "'records':['a','b']").id();
    }
    api.sendOperation("append", "resumed", FIRST, "'sequence':2,'records':['c']").expectStatus(200);

    try (SseReader reader = otherNode.openEvents(target, "Last-Event-ID", lastId)) {
      reader.expectEvent("provisional", "'sequence':2,'records':['c']");
    }
    api.sendOperation("prepare", "resumed", FIRST, "'recordCount':3").expectStatus(200);
    api.sendOperation("commit", "resumed", FIRST, "").expectStatus(200);

    try (SseReader reader = api.openEvents(target, "Last-Event-ID", lastId)) {
      reader.expectEvent("provisional", "'sequence':2,'records':['c']");
      reader.expectEvent("commit", "'offset':0,'recordCount':3");
    }
  }

  @Test
  void resumeWithAProvisionalPositionWithdrawsAFailedAttempt() {
    String target = "/v1/events?stream=failed&view=provisional";
    api.stageRecords("failed", FIRST, "['half']");
    String lastId;
    try (SseReader reader = api.openEvents(target)) {
      lastId = reader.expectEvent("provisional", "'records':['half']").id();
    }
    api.stageRecords("failed", RETRY, "['whole']");
    String position = "[{\"stream\":\"failed\",\"epoch\":[0,1,1],\"recordCount\":1}]";
    String resumeTarget = target + "&lastEventId=" + lastId + "&provisional=";

    try (SseReader reader =
        otherNode.openEvents(resumeTarget + URLEncoder.encode(position, UTF_8))) {
      reader.expectEvent("withdraw", "'epoch':[0,1,1]");
      reader.expectEvent("provisional", "'epoch':[0,1,2],'sequence':0,'records':['whole']");
    }
    for (String invalid : List.of("{}", "[1]", position.replace(":1}", ":0}"), "[{}]")) {
      api.get(resumeTarget + URLEncoder.encode(invalid, UTF_8)).expectStatus(400);
    }
  }

  @Test
  void offsetNowResumesExactlyBeforeAnyEvent() {
    api.send("PUT", "/v1/stream/now", "[1]", JSON).expectStatus(201);
    String lastId;
    try (SseReader reader = api.openEvents("/v1/events?stream=now&offset=now&keepAliveMs=100")) {
      lastId = reader.expectEvent("start", "'stream':'now','offset':1").id();
      assertThat(reader.readLine()).isEqualTo(": keep-alive");
    }
    api.send("POST", "/v1/stream/now", "2", JSON).expectStatus(204);

    try (SseReader reader =
        otherNode.openEvents("/v1/events?stream=now&offset=now", "Last-Event-ID", lastId)) {
      reader.expectEvent("records", "'offset':1,'records':[2]");
    }
  }

  @Test
  void hundredLongNamedStreamsResumeOnAnotherNode() {
    List<String> names =
        IntStream.range(0, 100)
            .mapToObj(index -> URLEncoder.encode("答".repeat(340) + index, UTF_8))
            .toList();
    names.parallelStream()
        .forEach(
            name ->
                api.send(
                        "PUT",
                        "/v1/stream/" + name,
                        "[1]",
                        "Content-Type",
                        "application/json",
                        "Stream-Closed",
                        "true")
                    .expectStatus(201));
    String target = "/v1/events?stream=" + String.join("&stream=", names);

    List<SseReader.Event> events = readAllEvents(api, target);

    assertThat(events).hasSize(200);
    for (int index : new int[] {0, 77, 198}) {
      assertThat(readAllEvents(otherNode, target, "Last-Event-ID", events.get(index).id()))
          .map(SseReader.Event::data)
          .containsExactlyInAnyOrderElementsOf(
              events.stream().skip(index + 1L).map(SseReader.Event::data).toList());
    }
    api.get(target + "&stream=extra").expectProblem(413, "LIMIT_EXCEEDED");
    api.get(target + "x", "Last-Event-ID", events.get(0).id())
        .expectProblem(400, "INVALID_REQUEST");
  }

  @Test
  void textSplitAtEveryCharacterArrivesIntactFromEveryResumePoint() {
    String text = " 答\n é🙂";
    api.send("PUT", "/v1/stream/split", "", TEXT).expectStatus(201);
    for (int codePoint : text.codePoints().toArray()) {
      api.send("POST", "/v1/stream/split", Character.toString(codePoint), TEXT).expectStatus(204);
    }
    api.send("POST", "/v1/stream/split", "", "Stream-Closed", "true").expectStatus(204);

    assertThat(api.get("/v1/stream/split").body()).isEqualTo(text);
    List<SseReader.Event> events = readAllEvents(api, "/v1/events?stream=split");
    for (int count = 1; count < events.size(); count++) {
      var remainder =
          readAllEvents(
              otherNode, "/v1/events?stream=split", "Last-Event-ID", events.get(count - 1).id());
      assertThat(joinText(events.subList(0, count)) + joinText(remainder)).isEqualTo(text);
    }
    List<SseReader.Event> pairs = readAllEvents(api, "/v1/stream/split?live=sse&offset=-1");
    for (int count = 2; count <= pairs.size(); count += 2) {
      String offset = pairs.get(count - 1).getJson().get("streamNextOffset").asText();
      var remainder = readAllEvents(otherNode, "/v1/stream/split?live=sse&offset=" + offset);
      assertThat(joinText(pairs.subList(0, count)) + joinText(remainder)).isEqualTo(text);
    }
    assertThat(joinText(events)).isEqualTo(joinText(pairs)).isEqualTo(text);
  }

  @Test
  void trimmedDeletedAndReplacedStreamsAreExplicit() {
    String start = api.send("PUT", "/v1/stream/trim", "", JSON).getHeader("Stream-Next-Offset");
    api.send("POST", "/v1/stream/trim", "[0,1,2]", JSON).expectStatus(204);
    api.send("POST", "/v1/streams/trim", "{\"stream\":\"trim\",\"offset\":2}").expectStatus(200);

    assertThat(api.get("/v1/stream/trim?offset=-1").body()).isEqualTo("[2]");
    api.get("/v1/stream/trim?offset=" + start).expectProblem(410, "OFFSET_TRIMMED");
    JsonNode problem =
        api.get("/v1/events?stream=trim&offset=" + start).expectProblem(410, "OFFSET_TRIMMED");
    String target = "/v1/events?stream=trim&offset=" + problem.get("earliestOffset").asText();
    try (SseReader reader = otherNode.openEvents(target)) {
      reader.expectEvent("records", "'offset':2,'records':[2]");
      api.send("DELETE", "/v1/stream/trim", "").expectStatus(204);
      reader.expectEvent("failure", "'stream':'trim','code':'STREAM_NOT_FOUND'");
      assertThat(reader.readRemainingEvents()).isEmpty();
    }
    api.send("PUT", "/v1/stream/trim", "[0,1,2]", JSON).expectStatus(201);
    api.get(target).expectProblem(410, "STREAM_REPLACED");
  }

  @Test
  void idOfAnAbsentStreamReportsATrim() {
    String target = "/v1/events?stream=awaited-trim";
    String id = readInitialId(target);
    String versionOneId = "1" + id.substring(1, id.indexOf('~')) + "~0.0";
    api.send("PUT", "/v1/stream/awaited-trim", "[0,1,2]", JSON).expectStatus(201);
    try (SseReader reader = otherNode.openEvents(target, "Last-Event-ID", versionOneId)) {
      reader.expectEvent("records", "'offset':0,'records':[0,1,2]");
    }
    api.send("POST", "/v1/stream/awaited-trim", "", "Stream-Closed", "true").expectStatus(204);
    api.send("POST", "/v1/streams/trim", "{\"stream\":\"awaited-trim\",\"offset\":2}")
        .expectStatus(200);

    otherNode.get(target, "Last-Event-ID", id).expectProblem(410, "OFFSET_TRIMMED");
    otherNode.get(target, "Last-Event-ID", versionOneId).expectProblem(410, "OFFSET_TRIMMED");
  }

  @Test
  void idOfAnAbsentStreamResumesOnlyInTheNextIncarnation() {
    String target = "/v1/events?stream=awaited-delete";
    String path = "/v1/stream/awaited-delete";
    String idBeforeFirst = readInitialId(target);
    api.send("PUT", path, "[1]", JSON).expectStatus(201);
    api.send("DELETE", path, "").expectStatus(204);
    String idBeforeSecond = readInitialId(target);
    api.send("PUT", path, "[2]", "Content-Type", "application/json", "Stream-Closed", "true")
        .expectStatus(201);

    otherNode.get(target, "Last-Event-ID", idBeforeFirst).expectProblem(410, "STREAM_REPLACED");
    try (SseReader reader = otherNode.openEvents(target, "Last-Event-ID", idBeforeSecond)) {
      reader.expectEvent("records", "'offset':0,'records':[2]");
    }
    api.send("DELETE", path, "").expectStatus(204);
    otherNode.get(target, "Last-Event-ID", idBeforeSecond).expectProblem(404, "STREAM_NOT_FOUND");
  }

  private String readInitialId(String target) {
    try (SseReader reader = api.openEvents(target)) {
      return reader.readBlock().id();
    }
  }

  @Test
  void stalledReaderResumesWithoutLossAndDelaysNoOtherReader() {
    String target = "/v1/events?stream=stalled";
    api.send("PUT", "/v1/stream/stalled", "", JSON).expectStatus(201);
    List<String> records =
        IntStream.range(0, 64)
            .mapToObj(index -> "\"" + index + "x".repeat(500_000) + "\"")
            .toList();
    try (SseReader stalled = otherNode.openEvents(target);
        SseReader prompt = otherNode.openEvents(target)) {
      for (String record : records) {
        api.send("POST", "/v1/stream/stalled", record, JSON).expectStatus(204);
        prompt.expectEvent("records", "'records':[" + record + "]");
      }
      api.send(
              "POST",
              "/v1/stream/stalled",
              "",
              "Stream-Closed",
              "true",
              "Stream-Close-Reason",
              "cancelled")
          .expectStatus(204);

      records.forEach(record -> stalled.expectEvent("records", "'records':[" + record + "]"));
      stalled.expectEvent("end", "'offset':64,'reason':'cancelled'");
    }
  }

  private static List<SseReader.Event> readAllEvents(
      ApiClient node, String target, String... headers) {
    try (SseReader reader = node.openEvents(target, headers)) {
      return reader.readRemainingEvents();
    }
  }

  private static String joinText(List<SseReader.Event> events) {
    return events.stream()
        .map(
            event ->
                switch (event.name()) {
                  case "data" -> event.data();
                  case "records" ->
                      event
                          .getJson()
                          .get("records")
                          .valueStream()
                          .map(JsonNode::asText)
                          .collect(joining());
                  default -> "";
                })
        .collect(joining());
  }
}
