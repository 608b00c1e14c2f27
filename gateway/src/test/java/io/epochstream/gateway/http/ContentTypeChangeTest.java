package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader starts on a stream that an abort has created, before an open sets its content type. */
class ContentTypeChangeTest extends HttpConnectionFixture {
  private static final String SSE_REQUEST = "GET /v1/stream/s?offset=now&live=sse HTTP/1.1\r\n\r\n";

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
