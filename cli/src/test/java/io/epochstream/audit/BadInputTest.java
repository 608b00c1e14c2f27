package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Invalid requests get the documented codes, change no stream and reach no disk. */
class BadInputTest {
  private static final int MAX_RECORD_BYTES = 2000;
  private static final int MAX_REQUEST_BYTES = 20_000;
  private static final int MAX_STAGED_BYTES = 4000;

  private static AuditCluster cluster;
  private static HttpApi api;

  private final String stream = "input/" + UUID.randomUUID();

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    cluster =
        new AuditCluster(
            directory,
            1,
            "--max-record-bytes=" + MAX_RECORD_BYTES,
            "--max-request-bytes=" + MAX_REQUEST_BYTES,
            "--max-staged-bytes=" + MAX_STAGED_BYTES);
    api = cluster.getApi();
  }

  @AfterAll
  static void stopNode() {
    cluster.close();
  }

  /** {@code fields} override those of an open attempt [0, 1, 1] that has one record. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      400 INVALID_REQUEST  | append  | "records": [PAYLOAD]
      400 INVALID_REQUEST  | append  | "sequence": -1, "records": [PAYLOAD]
      400 INVALID_REQUEST  | append  | "sequence": 1.5, "records": [PAYLOAD]
      400 INVALID_REQUEST  | append  | "sequence": "1", "records": [PAYLOAD]
      400 INVALID_REQUEST  | append  | "sequence": 18446744073709551617, "records": [PAYLOAD]
      400 INVALID_REQUEST  | append  | "sequence": 1, "records": PAYLOAD
      400 INVALID_REQUEST  | append  | NEXT_RECORD, "unknown": 1
      400 INVALID_REQUEST  | append  | NEXT_RECORD, "epoch": [0, 1]
      400 INVALID_REQUEST  | append  | NEXT_RECORD, "epoch": [0, 1, 1, 1]
      400 INVALID_REQUEST  | append  | NEXT_RECORD, "epoch": [0, 1, -1]
      400 INVALID_REQUEST  | append  | NEXT_RECORD, "epoch": [0, 1, 1.5]
      400 INVALID_REQUEST  | append  | NEXT_RECORD, "writer": null
      400 INVALID_REQUEST  | append  | NEXT_RECORD, "stream": ""
      404 STREAM_NOT_FOUND | append  | NEXT_RECORD, "stream": "absent"
      409 WRITER_CONFLICT  | append  | NEXT_RECORD, "writer": "other"
      409 NOT_OPEN         | append  | NEXT_RECORD, "epoch": [0, 1, 4294967297]
      409 NOT_OPEN         | append  | NEXT_RECORD, "producer": PAYLOAD
      409 FENCED           | append  | NEXT_RECORD, "epoch": [0, 1, 0]
      409 SEQUENCE_GAP     | append  | "sequence": 2, "records": [PAYLOAD]
      409 SEQUENCE_GAP     | append  | "sequence": 4294967297, "records": [PAYLOAD]
      413 LIMIT_EXCEEDED   | append  | "sequence": 1, "records": [PAYLOAD, TEXT(2001)]
      413 LIMIT_EXCEEDED   | append  | "sequence": 1, "records": [PAYLOAD, TEXT(20001)]
      413 LIMIT_EXCEEDED   | append  | "sequence": 1, "records": [PAYLOAD, TEXT(1990), TEXT(1990)]
      400 INVALID_REQUEST  | open    | "epoch": [0, 1, 2], "reference": PAYLOAD
      400 INVALID_REQUEST  | open    | RETRY, "startedAtMs": 0
      400 INVALID_REQUEST  | open    | RETRY, "startedAtMs": 99999999999999
      400 INVALID_REQUEST  | open    | RETRY, "epoch": [0, 1, 9007199254740992]
      400 INVALID_REQUEST  | open    | RETRY, "timeoutMs": -1
      400 INVALID_REQUEST  | open    | RETRY, "concurrentTasks": [1]
      400 INVALID_REQUEST  | open    | RETRY, "writer": ""
      400 INVALID_REQUEST  | open    | RETRY, "stream": "line\\nfeed"
      400 INVALID_REQUEST  | open    | RETRY, "contentType": "text/plain\\r\\nName: value"
      409 STREAM_CONFLICT  | open    | RETRY, "contentType": "text/plain"
      413 LIMIT_EXCEEDED   | open    | RETRY, "stream": TEXT(1025)
      413 LIMIT_EXCEEDED   | open    | RETRY, "producer": TEXT(1025)
      413 LIMIT_EXCEEDED   | open    | RETRY, "reference": TEXT(65537)
      400 INVALID_REQUEST  | prepare | "close": true
      400 INVALID_REQUEST  | prepare | "recordCount": 0
      400 INVALID_REQUEST  | prepare | "recordCount": 1, "close": "yes"
      409 SEQUENCE_GAP     | prepare | "recordCount": 2
      409 NOT_PREPARED     | commit  | "producer": "workflow"
      400 INVALID_REQUEST  | abort   | "startedAtMs": -1
      400 INVALID_REQUEST  | prepare | "recordCount": 1, "records": [PAYLOAD]
      400 INVALID_REQUEST  | open    | RETRY, "records": [PAYLOAD]
      400 INVALID_REQUEST  | commit  | "close": true
      """)
  void refusesAnInvalidOperation(String expectedResult, String operation, String fields)
      throws IOException {
    AttemptClient client = cluster.createAttempt(stream, 1, 1).stageRecords("first");
    Map<String, Object> overrides = new HashMap<>();
    Json.parse("{" + expandMacros(fields) + "}").forEachEntry(overrides::put);
    assertRefusedWithoutEffect(client.send(operation, overrides), expectedResult, client);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      400 INVALID_REQUEST  | POST | /v1/attempts/append                     | ''
      400 INVALID_REQUEST  | POST | /v1/attempts/append                     | {IDENTITY, NEXT_RECORD
      400 INVALID_REQUEST  | POST | /v1/attempts/append                     | {IDENTITY, NEXT_RECORD} {}
      400 INVALID_REQUEST  | POST | /v1/attempts/append                     | {IDENTITY, NEXT_RECORD, "records": [1]}
      400 INVALID_REQUEST  | POST | /v1/attempts/append                     | {IDENTITY, "sequence": 1, "records": [PAYLOAD, NaN]}
      400 INVALID_REQUEST  | POST | /v1/attempts/batch                      | {"operations": [{"op": "append", IDENTITY, NEXT_RECORD}, {
      404 INVALID_REQUEST  | POST | /v1/attempts/publish                    | {IDENTITY, NEXT_RECORD}
      405 INVALID_REQUEST  | PUT  | /v1/attempts/append                     | {IDENTITY, NEXT_RECORD}
      409 STREAM_CONFLICT  | POST | /v1/stream/STREAM                       | [PAYLOAD]
      404 STREAM_NOT_FOUND | POST | /v1/stream/absent                       | [PAYLOAD]
      400 INVALID_REQUEST  | PUT  | /v1/stream/absent                       | [PAYLOAD,
      413 LIMIT_EXCEEDED   | PUT  | /v1/stream/absent                       | [PAYLOAD, TEXT(2001)]
      400 INVALID_REQUEST  | POST | /v1/streams/trim                        | {"stream": "STREAM", "offset": -1}
      400 INVALID_REQUEST  | POST | /v1/streams/trim                        | {"stream": "STREAM", "offset": 1}
      400 INVALID_REQUEST  | GET  | /v1/stream/STREAM?offset=7              | ''
      400 INVALID_REQUEST  | GET  | /v1/stream/%ff                          | ''
      400 INVALID_REQUEST  | GET  | /v1/events                              | ''
      400 INVALID_REQUEST  | GET  | /v1/events?stream=STREAM&view=all       | ''
      400 INVALID_REQUEST  | GET  | /v1/events?stream=STREAM&lastEventId=!! | ''
      400 INVALID_REQUEST  | GET  | /v1/attempts?state=committed            | ''
      400 INVALID_REQUEST  | GET  | /v1/attempts?cursor=!!                  | ''
      """)
  void refusesAnInvalidRequest(String expectedResult, String method, String path, String body)
      throws IOException {
    AttemptClient client = cluster.createAttempt(stream, 1, 1).stageRecords("first");
    String identity =
        "\"stream\": \"STREAM\", \"epoch\": [0, 1, 1], \"writer\": \"%s\""
            .formatted(client.attempt().writer());
    Reply reply =
        api.send(method, expandMacros(path), expandMacros(body.replace("IDENTITY", identity)));
    assertRefusedWithoutEffect(reply, expectedResult, client);
  }

  /** Replaces the upper-case words of a table cell. {@code TEXT(n)} is a string of n characters. */
  private String expandMacros(String template) {
    return Pattern.compile("TEXT\\((\\d+)\\)")
        .matcher(template)
        .replaceAll(match -> '"' + "x".repeat(Integer.parseInt(match.group(1))) + '"')
        .replace("NEXT_RECORD", "\"sequence\": 1, \"records\": [PAYLOAD]")
        .replace(
            "RETRY",
            "\"epoch\": [0, 1, 2], \"reference\": PAYLOAD, \"startedAtMs\": "
                + System.currentTimeMillis())
        .replace("PAYLOAD", '"' + AuditCluster.createRefusedPayload() + '"')
        .replace("STREAM", stream);
  }

  private void assertRefusedWithoutEffect(Reply reply, String expectedResult, AttemptClient client)
      throws IOException {
    assertThat(reply.getResult()).as(reply.body()).isEqualTo(expectedResult);
    assertThat(reply.getHeader("Content-Type")).isEqualTo("application/problem+json");
    assertThat(reply.getField("detail").asText()).isNotBlank();

    client.prepareRecords("first", "second").commit().requireSuccess();
    assertThat(api.readRecords(stream)).containsExactly("first", "second");
    assertThat(api.describeStream("absent").getResult()).isEqualTo("404 STREAM_NOT_FOUND");
    assertThat(cluster.searchDisks(AuditCluster.REFUSED_PAYLOAD)).isEmpty();
  }
}
