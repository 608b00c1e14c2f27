package io.epochstream.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.testsupport.KnownIssues;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader of a text stream starts at an offset, where a character may be split. */
class TextResumeTest extends HttpConnectionFixture {
  private static final String EVENTS_TARGET = "/v1/events?stream=s";
  private static final String SSE_TARGET = "/v1/stream/s?live=sse";
  private static final int OFFSET = 1000;

  @ParameterizedTest
  @CsvSource({
    EVENTS_TARGET + ", 1000, 200",
    EVENTS_TARGET + ", 1001, 410",
    SSE_TARGET + ", 1000, 200",
    SSE_TARGET + ", 1001, 410"
  })
  void concurrentTrimRefusesOnlyAReaderBelowIt(String target, long firstOffset, int status) {
    startReader(target, OFFSET);

    cluster.sendResponse(
        new Response.Refused(
            ErrorCode.OFFSET_TRIMMED,
            "trimmed",
            List.of(),
            createInfo(firstOffset, firstOffset),
            null));

    assertThat(readText()).startsWith("HTTP/1.1 " + status);
  }

  @Test
  void eventSourceGetsATransientFailureAsAnEvent() {
    startReader(EVENTS_TARGET, OFFSET);

    cluster.sendResponse(NO_LEADER);

    assertThat(readText()).startsWith("HTTP/1.1 200").contains("event: failure");
  }

  /** An SSE data line cannot hold a carriage return, so only base64 could carry it. */
  @Test
  void sseKeepsACarriageReturn() throws Exception {
    startReader(SSE_TARGET, 0);
    String response = commitRecords(0, RecordBatch.ofStrings("a\rb"));
    assertThat(response).contains("event: data");

    KnownIssues.expectFailure(
        "`live=sse` changes a carriage return",
        () -> assertThat(response).doesNotContain("data:a\ndata:b\n"));
  }

  /** An earlier release accepted these ISO-8859-1 bytes. */
  @Test
  void storedTextThatIsNotUtf8IsNotReplaced() throws Exception {
    startReader(EVENTS_TARGET, 0);
    String response =
        commitRecords(0, RecordBatch.of(List.of(new byte[] {'c', 'a', 'f', (byte) 0xE9})));
    assertThat(response).contains("event: records");

    KnownIssues.expectFailure(
        "Event streams alter stored text that is not UTF-8",
        () -> assertThat(response).doesNotContain("[\"caf\"]"));
  }

  private void startReader(String target, long offset) {
    sendText(
        "GET %s&offset=%s HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n"
            .formatted(target, TextValues.formatOffset(1, offset)));
    StreamInfo info = createInfo(0, offset);
    cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(info, List.of()));
    cluster.sendResponse(new Response.Described(info));
    cluster.runUntilIdle();
  }

  private String commitRecords(long offset, RecordBatch records) {
    cluster
        .subscribers
        .get(0)
        .onChange(
            new StreamChange.Committed(
                AttemptId.DEFAULT_PRODUCER, EPOCH, offset, records.getRecordCount(), records));
    return readText();
  }

  private static StreamInfo createInfo(long firstOffset, long nextOffset) {
    return new StreamInfo(
        "s", 1, "text/plain", firstOffset, nextOffset, false, null, Expiry.NEVER, "", 0, 0);
  }
}
