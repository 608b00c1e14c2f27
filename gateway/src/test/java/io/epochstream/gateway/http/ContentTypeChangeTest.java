package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A request starts on a stream that an abort has created, before an open with another content type
 * replaces it.
 */
class ContentTypeChangeTest extends HttpConnectionFixture {
  private static final String SSE_REQUEST = "GET /v1/stream/s?offset=now&live=sse HTTP/1.1\r\n\r\n";

  /** As raw JSON, this record would end the array and replace the event's offset. */
  private static final String RECORD = "1],\"offset\":[7";

  @ParameterizedTest
  @CsvSource({"text/plain, true", "text/plain, false", "image/png, true"})
  void eventsEndBeforeARecordOfAnotherType(String contentType, boolean descriptionArrivesFirst) {
    sendText("GET /v1/events?stream=s HTTP/1.1\r\n\r\n");

    assertThat(configureAndCommit(contentType, descriptionArrivesFirst))
        .contains("STREAM_REPLACED")
        .doesNotContain("event: records");
  }

  @ParameterizedTest
  @ValueSource(strings = {"text/plain", "image/png"})
  void sseEndsBeforeDataOfATypeThatItsHeadersDidNotAnnounce(String contentType) {
    sendText(SSE_REQUEST);

    assertThat(configureAndCommit(contentType, true))
        .contains("\"streamNextOffset\":\"" + TextValues.formatOffset(1, 0))
        .doesNotContain("event: data")
        .endsWith("0\r\n\r\n");
  }

  @Test
  void appendThatRacesItsOpenStoresNothingUntilItIsResent() {
    sendAppend(STREAM);
    assertThat(getSentRecords().getRecordCount()).isZero();
    cluster.sendResponse(new Response.Appended(0));
    assertThat(readText()).startsWith("HTTP/1.1 409").contains("NOT_OPEN");

    sendAppend(new StreamInfo("s", 1, "text/plain", 0, 0, false, null, Expiry.NEVER, "", 1, 0));
    assertThat(getSentRecords()).isEqualTo(RecordBatch.ofStrings("a"));
  }

  @Test
  void appendWithoutUndecidedAttemptGetsTheLeadersRefusal() {
    sendAppend(STREAM);
    cluster.sendResponse(new Response.Refused(ErrorCode.FENCED, "aborted"));

    assertThat(readText()).contains("FENCED");
  }

  @Test
  void batchIgnoresTheContentTypeOfTheAlias() {
    String attempt = "\"stream\":\"s\",\"epoch\":[0,1,1],\"writer\":\"w\"";
    String body =
        "{\"operations\":[{\"op\":\"open\",%s,\"startedAtMs\":1},{\"op\":\"append\",%s,\"sequence\":0,\"records\":[\"123\"]}]}"
            .formatted(attempt, attempt);
    sendText(
        "POST /v1/attempts/batch HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.length(), body));

    cluster.sendResponse(
        new Response.Described(
            new StreamInfo(
                "s\u001Fg", 1, "text/plain", 0, 0, false, null, Expiry.NEVER, "", 1, 0)));

    assertThat(getSentRecords()).isEqualTo(RecordBatch.ofStrings("\"123\""));
  }

  private void sendAppend(StreamInfo description) {
    String body =
        "{\"stream\":\"s\",\"epoch\":[0,1,2],\"writer\":\"w\",\"sequence\":0,\"records\":[\"a\"]}";
    sendText(
        "POST /v1/attempts/append HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.length(), body));
    cluster.sendResponse(new Response.Described(description));
    cluster.runUntilIdle();
  }

  private RecordBatch getSentRecords() {
    return ((Command.Append) cluster.requests.get(cluster.requests.size() - 1)).records();
  }

  private String configureAndCommit(String contentType, boolean descriptionArrivesFirst) {
    StreamInfo configured =
        new StreamInfo("s", 2, contentType, 0, 0, false, null, Expiry.NEVER, "", 0, 0);
    ClusterChannel.Subscriber feed = cluster.subscribers.get(0);
    feed.onChange(new StreamChange.Snapshot(STREAM, List.of()));
    if (descriptionArrivesFirst) {
      cluster.sendResponse(new Response.Described(STREAM));
    }
    feed.onChange(new StreamChange.Snapshot(null, List.of()));
    feed.onChange(new StreamChange.Snapshot(configured, List.of(), 1));
    if (!descriptionArrivesFirst) {
      cluster.sendResponse(new Response.Described(STREAM));
    }
    cluster.runUntilIdle();
    feed.onChange(
        new StreamChange.Committed(
            AttemptId.DEFAULT_PRODUCER, EPOCH, 0, 1, RecordBatch.ofStrings(RECORD)));
    cluster.sendResponse(new Response.Described(configured));
    cluster.runUntilIdle();
    return readText();
  }
}
