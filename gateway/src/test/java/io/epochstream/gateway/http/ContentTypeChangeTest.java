package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.testsupport.KnownIssues;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request starts on a stream that an abort has created, before an open sets its content type. */
class ContentTypeChangeTest extends HttpConnectionFixture {
  private static final String SSE_REQUEST =
      "GET /v1/stream/s?offset=" + TextValues.formatOffset(1, 0) + "&live=sse HTTP/1.1\r\n\r\n";

  /** As raw JSON, this record would end the array and replace the event's offset. */
  private static final String RECORD = "1],\"offset\":[7";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "text/plain | true  | [\"1],\\\"offset\\\":[7\"]",
        "text/plain | false | [\"1],\\\"offset\\\":[7\"]",
        "image/png  | true  | [\"MV0sIm9mZnNldCI6Wzc=\"]"
      })
  void eventsUseTheConfiguredType(
      String contentType, boolean descriptionArrivesFirst, String expectedRecords) {
    sendText("GET /v1/events?stream=s HTTP/1.1\r\n\r\n");

    assertThat(configureAndCommit(contentType, descriptionArrivesFirst))
        .contains("\"records\":" + expectedRecords + "}\n");
  }

  @Test
  void sseSendsText() {
    sendText(SSE_REQUEST);

    assertThat(configureAndCommit("text/plain", true)).contains("data:" + RECORD + "\n");
  }

  @Test
  void sseEndsBeforeBinaryDataThatItsHeadersDidNotAnnounce() {
    sendText(SSE_REQUEST);

    assertThat(configureAndCommit("image/png", true))
        .contains("\"streamNextOffset\":\"" + TextValues.formatOffset(1, 0))
        .doesNotContain("event: data")
        .endsWith("0\r\n\r\n");
  }

  @ParameterizedTest
  @CsvSource({
    "HEAD /v1/stream/s",
    "GET /v1/stream/s?offset=-1",
    "GET /v1/stream/s?offset=now",
    "GET /v1/stream/s?offset=-1&live=long-poll",
    "GET /v1/stream/s?offset=-1&live=sse"
  })
  void firstReadOfAnUnconfiguredStreamGets404(String requestLine) {
    startFirstRead(requestLine);
    cluster.sendResponse(new Response.Refused(ErrorCode.STREAM_NOT_FOUND, "unconfigured"));

    assertThat(readText()).startsWith("HTTP/1.1 404");
  }

  @ParameterizedTest
  @CsvSource({
    "offset=-1, application/json, 200",
    "offset=-1, text/plain, 404",
    "offset=-1&live=sse, application/json, 200",
    "offset=-1&live=sse, text/plain, 404",
    "offset=-1&live=sse, image/png, 404"
  })
  void firstReadThatRacesTheOpenReturnsNoPlaceholderType(
      String query, String contentType, int expectedStatus) {
    startFirstRead("GET /v1/stream/s?" + query);
    StreamInfo configured =
        new StreamInfo("s", 1, contentType, 0, 0, false, null, Expiry.NEVER, "", 0, 0);
    List.copyOf(cluster.subscribers)
        .forEach(feed -> feed.onChange(new StreamChange.Snapshot(configured, List.of())));
    cluster.sendResponse(new Response.Described(configured));

    assertThat(readText()).startsWith("HTTP/1.1 " + expectedStatus);
  }

  /** A reader that concatenates pages prepends this body to the text of a later attempt. */
  @ParameterizedTest
  @CsvSource({"s", "s?last=200", "s?offset=0000000000000001_0000000000000000"})
  void readOfAnUnconfiguredStreamReturnsNoJsonArray(String target) throws Exception {
    sendText("GET /v1/stream/" + target + " HTTP/1.1\r\n\r\n");
    for (int index = 0; index < cluster.requests.size(); index++) {
      if (cluster.requests.get(index) instanceof Query.DescribeConfigured) {
        cluster.sendResponse(new Response.Refused(ErrorCode.STREAM_NOT_FOUND, "unconfigured"));
      } else if (cluster.requests.get(index) instanceof Query.Read) {
        cluster.sendResponse(new Response.Records(STREAM, List.of()));
      } else {
        cluster.sendResponse(new Response.Described(STREAM));
      }
      cluster.runUntilIdle();
    }
    String response = readText();
    assertThat(response).containsPattern("^HTTP/1.1 (200|204|404)");

    KnownIssues.expectFailure(
        "A reader can get `[]` in a text stream that an abort created",
        () -> assertThat(response).doesNotEndWith("[]"));
  }

  private void startFirstRead(String requestLine) {
    sendText(requestLine + " HTTP/1.1\r\n\r\n");
    cluster.subscribers.forEach(
        feed -> feed.onChange(new StreamChange.Snapshot(STREAM, List.of())));
    cluster.sendResponse(
        cluster.requests.get(0) instanceof Query.Read
            ? new Response.Records(STREAM, List.of())
            : new Response.Described(STREAM));
    assertThat(readText()).isEmpty();
    assertThat(cluster.requests).endsWith(new Query.DescribeConfigured("s"));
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
        new StreamInfo("s", 1, contentType, 0, 0, false, null, Expiry.NEVER, "", 0, 0);
    ClusterChannel.Subscriber feed = cluster.subscribers.get(0);
    feed.onChange(new StreamChange.Snapshot(STREAM, List.of()));
    if (descriptionArrivesFirst) {
      cluster.sendResponse(new Response.Described(STREAM));
    }
    feed.onChange(new StreamChange.Snapshot(configured, List.of()));
    if (!descriptionArrivesFirst) {
      cluster.sendResponse(new Response.Described(STREAM));
    }
    cluster.runUntilIdle();
    feed.onChange(
        new StreamChange.Committed(
            AttemptId.DEFAULT_PRODUCER, EPOCH, 0, 1, RecordBatch.ofStrings(RECORD)));
    return readText();
  }
}
