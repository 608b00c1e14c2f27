package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.protocol.Epoch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.Resolver.class)
class AttemptEndpointTest {
  private static final Epoch FIRST = new Epoch(0, 1, 1);
  private static final Epoch RETRY = new Epoch(0, 1, 2);
  private static final Epoch NEXT_TASK = new Epoch(0, 2, 1);

  private final ApiClient api;
  private final ApiClient otherNode;

  AttemptEndpointTest(SharedCluster cluster) {
    api = cluster.createClient(0);
    otherNode = cluster.createClient(1);
  }

  @Test
  void recordsKeepTheirJsonText() {
    List<String> records =
        List.of(
            "9".repeat(2000),
            "1.10",
            "-0",
            "1e400",
            "{\"b\": 1,\n \"b\": [2 ]}",
            "\"\\u00e9 ,\"",
            "\"答🙂\"",
            "null",
            "[]");
    api.stageRecords("json/text é", FIRST, "[ " + String.join(" ,\r\n", records) + " ]");
    assertThat(api.commitAttempt("json/text é", FIRST, records.size(), false).body())
        .isEqualTo("{\"offset\":0,\"recordCount\":9}");

    assertThat(otherNode.get("/v1/stream/json/text%20%C3%A9").body())
        .isEqualTo("[" + String.join(",", records) + "]");
  }

  @ParameterizedTest
  @CsvSource({
    "reference, temporal2/id/default/run/run/outdated",
    "reference, temporal2-claim/id/default/run/run/outdated",
    "contentType, application/x-epochstream-probe"
  })
  void openOfAnOutdatedTemporalWorkerCreatesNoStream(String field, String value) {
    api.sendOperation("open", "outdated", FIRST, "'%s':'%s'".formatted(field, value))
        .expectProblem(400, "INVALID_REQUEST");

    api.get("/v1/stream/outdated").expectStatus(404);
  }

  @Test
  void refusalsCarryTheirCodeAndThePreparedAttempts() {
    api.stageRecords("refusals", FIRST, "[1]");
    api.stageRecords("refusals", RETRY, "[2]");
    otherNode
        .sendOperation("append", "refusals", FIRST, "'sequence':1,'records':[3]")
        .expectProblem(409, "FENCED");
    api.sendOperation("append", "refusals", RETRY, "'sequence':5,'records':[3]")
        .expectProblem(409, "SEQUENCE_GAP");
    api.sendOperation("append", "absent", RETRY, "'sequence':0,'records':[3]")
        .expectProblem(404, "STREAM_NOT_FOUND");
    api.sendOperation("prepare", "refusals", RETRY, "'recordCount':1").expectStatus(200);

    JsonNode opened = api.sendOperation("open", "refusals", NEXT_TASK, "").getJson();
    JsonNode problem =
        api.sendOperation("prepare", "refusals", NEXT_TASK, "'recordCount':0")
            .expectProblem(409, "IN_DOUBT");
    assertThat(opened.at("/prepared/0/epoch").toString()).isEqualTo("[0,1,2]");
    assertThat(problem.at("/prepared/0/epoch").toString()).isEqualTo("[0,1,2]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "`` | empty",
        "[] | object",
        "{'stream':'bad' | not valid JSON",
        "{'stream':'bad'} {} | second JSON value",
        "{'stream':'bad','stream':'bad'} | twice",
        "{'stream':'bad','closed':true} | closed",
        "{'stream':7} | stream must be a string",
        "{'stream':'bad\\ud800'} | Unicode",
        "{'stream':'bad','epoch':[0,1]} | [0, 1]",
        "{'stream':'bad','epoch':[0,1,-1]} | [0,1,-1]",
        "{'stream':'bad','epoch':[0,1,1.5]} | [0,1,1.5]",
        "{'stream':'bad','epoch':[0,1,9007199254740992]} | 9007199254740992",
        "{'stream':'bad','epoch':[0,1,99999999999999999999]} | 99999999999999999999",
        "{'stream':'bad','epoch':[0,1,1],'writer':'w'} | startedAtMs",
      })
  void malformedOpenIsExplainedAndStoresNothing(String body, String expectedDetail) {
    JsonNode problem =
        api.send("POST", "/v1/attempts/open", body.replace('\'', '"'))
            .expectProblem(400, "INVALID_REQUEST");

    assertThat(problem.get("detail").asText()).contains(expectedDetail);
    api.get("/v1/stream/bad").expectProblem(404, "STREAM_NOT_FOUND");
  }

  @Test
  void utf8ByteOrderMarkWorksAndUtf16IsNamed() {
    String body = ApiClient.formatOperation("open", "bom", FIRST, "");

    api.send("POST", "/v1/attempts/open", "\uFEFF" + body).expectStatus(200);
    assertThat(
            api.sendBytes("POST", "/v1/attempts/open", body.getBytes(UTF_16))
                .expectStatus(400)
                .body())
        .contains("UTF-16");
  }

  @Test
  void oversizedAndDeeplyNestedRecordsAreRefused() {
    api.sendOperation("open", "limits", FIRST, "").expectStatus(200);
    for (String record :
        List.of("'" + "x".repeat(4 << 20) + "'", "[".repeat(100_000) + "]".repeat(100_000))) {
      api.sendOperation("append", "limits", FIRST, "'sequence':0,'records':[1," + record + "]")
          .expectProblem(413, "LIMIT_EXCEEDED");
    }
    api.commitAttempt("limits", FIRST, 0, false);
  }

  @Test
  void batchRunsInOrderWithOneResultEach() {
    String operations =
        String.join(
            ",",
            ApiClient.formatOperation(
                "open", "batch", FIRST, "'contentType':'application/octet-stream'"),
            ApiClient.formatOperation("append", "batch", FIRST, "'sequence':0,'records':['aGk=']"),
            ApiClient.formatOperation(
                "append", "batch", FIRST, "'sequence':1,'records':['not base64']"),
            ApiClient.formatOperation("append", "absent", FIRST, "'sequence':0,'records':[1]"),
            ApiClient.formatOperation("seal", "batch", FIRST, ""));

    JsonNode reply =
        api.send("POST", "/v1/attempts/batch", "{\"operations\":[" + operations + "]}")
            .expectStatus(200)
            .getJson();
    otherNode
        .sendOperation("append", "batch", FIRST, "'sequence':1,'records':['IQ==']")
        .expectStatus(200);
    api.commitAttempt("batch", FIRST, 2, false);

    assertThat(reply.findValuesAsText("status")).containsExactly("200", "200", "400", "404", "400");
    assertThat(api.get("/v1/stream/batch").body()).isEqualTo("hi!");
  }

  @ParameterizedTest
  @CsvSource({"/v1/attempts?state=open", "/v1/streams?prefix=listed/"})
  void pagesListEachItemOnce(String target) {
    List<String> expected = IntStream.range(0, 12).mapToObj(index -> "listed/" + index).toList();
    expected.forEach(stream -> api.sendOperation("open", stream, FIRST, "").expectStatus(200));

    List<String> listed = new ArrayList<>();
    String cursor = null;
    do {
      JsonNode page =
          otherNode
              .get(target + "&limit=5" + (cursor == null ? "" : "&cursor=" + cursor))
              .expectStatus(200)
              .getJson();
      assertThat(page.findValues("stream")).hasSizeLessThanOrEqualTo(5);
      listed.addAll(page.findValuesAsText("stream"));
      cursor = page.get("nextCursor").textValue();
    } while (cursor != null);

    assertThat(listed)
        .filteredOn(stream -> stream.startsWith("listed/"))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @CsvSource({"1.0., 200", "2.0., 400", "1.0.*, 400"})
  void cursorNeedsTheCurrentVersionAndAValidPosition(String cursor, int expectedStatus) {
    api.get("/v1/streams?cursor=" + cursor).expectStatus(expectedStatus);
  }
}
