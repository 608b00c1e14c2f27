package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Beside {@code Stream-Closed}, the header {@code Stream-Next-Offset} is the final offset. */
class CloseResponseTest extends HttpConnectionFixture {
  @Test
  void closeOfEndedStreamReportsFinalOffset() {
    assertThat(closeStream("closed", 0))
        .containsIgnoringCase("Stream-Closed: true")
        .containsIgnoringCase("Stream-Next-Offset: 0000000000000001_0000000000000005");
  }

  @Test
  void closeBesidePreparedAttemptReportsNoFinalOffset() {
    assertThat(closeStream(null, 1))
        .containsIgnoringCase("Stream-Closed: true")
        .doesNotContainIgnoringCase("Stream-Next-Offset:");
  }

  @Test
  void refusalOfAClosedStreamShowsAProducerNoGap() {
    sendText(
        "POST /v1/stream/s HTTP/1.1\r\nContent-Type: application/json\r\nProducer-Id: p\r\nProducer-Epoch: 0\r\nProducer-Seq: 7\r\nContent-Length: 1\r\n\r\n1");
    cluster.sendResponse(new Response.Refused(ErrorCode.STREAM_CLOSED, "closed"));

    assertThat(readText())
        .startsWith("HTTP/1.1 409")
        .containsIgnoringCase("Producer-Expected-Seq: 7");
  }

  private String closeStream(@Nullable String endReason, int preparedCount) {
    sendText("POST /v1/stream/s HTTP/1.1\r\nStream-Closed: true\r\nContent-Length: 0\r\n\r\n");
    StreamInfo stream =
        new StreamInfo(
            "s", 1, "application/json", 0, 5, true, endReason, Expiry.NEVER, "", preparedCount, 0);
    cluster.sendResponse(new Response.Written(stream, false, null));
    return readText();
  }
}
