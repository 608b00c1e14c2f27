package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Utf8;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.gateway.http.events.EventId;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.testsupport.KnownIssues;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream from an earlier release can have text records that are not UTF-8 by themselves. */
class TextResumeTest extends HttpConnectionFixture {
  private static final String EVENTS_TARGET = "/v1/events?stream=s";
  private static final String PROVISIONAL_TARGET = EVENTS_TARGET + "&view=provisional";
  private static final String SSE_TARGET = "/v1/stream/s?live=sse";
  private static final int OFFSET = 1000;

  /** The last two bytes of U+20AC, and a whole character. */
  private static final RecordBatch CONTINUATION =
      RecordBatch.of(List.of(new byte[] {(byte) 0x82}, new byte[] {(byte) 0xAC, 'x'}));

  private static final String CONTINUATION_JSON =
      "\"encoding\":\"base64\",\"records\":[\"gg==\",\"rHg=\"]";

  @Test
  void concurrentTrimRefusesAReaderBelowIt() {
    startReader(SSE_TARGET, TextValues.formatOffset(1, OFFSET), createInfo(0, OFFSET + 2));

    cluster.sendResponse(
        new Response.Refused(
            ErrorCode.OFFSET_TRIMMED,
            "trimmed",
            List.of(),
            createInfo(OFFSET + 1, OFFSET + 2),
            null));

    assertThat(readText()).startsWith("HTTP/1.1 410");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventsFromATrimPointInsideACharacterHaveItsRemainingBytes(boolean isNewReader) {
    StreamInfo info = createInfo(OFFSET, OFFSET + 2);
    String token = JsonReplies.describeStream(info).get("earliestOffset").asText();
    startReader(EVENTS_TARGET, isNewReader ? "-1" : token, info);
    assertThat(readText()).startsWith("HTTP/1.1 200");

    sendPage(info, OFFSET, CONTINUATION);

    assertThat(readText()).contains(CONTINUATION_JSON);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sseAnnouncesBase64OnlyIfItsFirstRecordNeedsIt(boolean isSplit) {
    StreamInfo info = createInfo(OFFSET, OFFSET + 2);
    RecordBatch records = isSplit ? CONTINUATION : RecordBatch.ofStrings("a", "x");
    startReader(SSE_TARGET, TextValues.formatOffset(1, OFFSET), info);

    sendPage(info, OFFSET, records.slice(0, 1));
    String head = readText();
    sendPage(info, OFFSET, records);

    assertThat(head).startsWith("HTTP/1.1 200");
    assertThat(head.contains("Stream-SSE-Data-Encoding: base64")).isEqualTo(isSplit);
    assertThat(readText()).contains(isSplit ? "data:gqx4\n" : "data:ax\n");
  }

  @Test
  void sseWithoutBase64EndsBeforeARecordThatNeedsIt() {
    startReader(SSE_TARGET, OFFSET);
    readText();

    String response =
        commitRecords(
            OFFSET, RecordBatch.of(List.of(new byte[] {'a'}, new byte[] {'b', (byte) 0xE2})));

    assertThat(response)
        .contains("data:a\n\n", TextValues.formatOffset(1, OFFSET + 1))
        .doesNotContain("upToDate", "data:ab")
        .endsWith("0\r\n\r\n");
  }

  @ParameterizedTest
  @CsvSource({"35e2, 82ac21", "61c3, 62", "8062, 61", "636166e9, ff"})
  void provisionalViewKeepsTheBytesOfEachAttempt(String firstHex, String secondHex) {
    startReader(PROVISIONAL_TARGET, "-1", createInfo(OFFSET, OFFSET));

    stageRecord(2, secondHex);
    stageRecord(1, firstHex);
    commitAttempt(1, OFFSET);
    commitAttempt(2, OFFSET + 1);

    String response = readText();
    for (String hex : List.of(firstHex, secondHex)) {
      byte[] record = HexFormat.of().parseHex(hex);
      assertThat(response)
          .contains(
              Utf8.isWellFormed(record)
                  ? ":0,\"records\":[\"" + new String(record, UTF_8) + "\"]"
                  : "\"base64\",\"records\":[\"" + Base64.getEncoder().encodeToString(record));
    }
    assertThat(response).contains("\"offset\":1000,", "\"offset\":1001,").doesNotContain("failure");
  }

  @Test
  void storedEventIdOfATrimPointResumes() {
    StreamInfo info = createInfo(OFFSET, OFFSET);
    EventId id = new EventId(List.of("s"));
    id.setEntry(0, new TailPosition(1, OFFSET), /* ended= */ false);

    startReader(EVENTS_TARGET + "&lastEventId=" + id.getText() + "_", "-1", info);

    assertThat(commitRecords(OFFSET, CONTINUATION))
        .startsWith("HTTP/1.1 200")
        .contains(CONTINUATION_JSON);
  }

  @Test
  void sseKeepsACarriageReturnInBase64() {
    startReader(SSE_TARGET + "&encoding=base64", 0);

    assertThat(commitRecords(0, RecordBatch.ofStrings("a\rb")))
        .contains("Stream-SSE-Data-Encoding: base64", "data:YQ1i\n");
  }

  /** An SSE data line cannot hold a carriage return, so only base64 could carry it. */
  @Test
  void sseKeepsACarriageReturn() throws Exception {
    startReader(SSE_TARGET, 0);

    String response = commitRecords(0, RecordBatch.ofStrings("a\rb"));

    assertThat(response).contains("event: data");
    KnownIssues.expectFailure(
        "`live=sse` changes a carriage return",
        "not to contain: \"data:a data:b",
        () -> assertThat(response).doesNotContain("data:a\ndata:b\n"));
  }

  @Test
  void eventsEscapeUnicodeLineSeparators() {
    startReader(EVENTS_TARGET, 0);

    String response =
        commitRecords(0, RecordBatch.ofStrings("\u2028a\u0085\u00e9\u2705b\u2029", "\u00a8"));

    assertThat(response)
        .contains("text/event-stream; charset=utf-8")
        .contains("[\"\\u2028a\\u0085\u00e9\u2705b\\u2029\",\"\u00a8\"]");
  }

  @Test
  void eventsEscapeUnicodeLineSeparatorsInAStreamName() {
    startReader("/v1/events?stream=a%E2%80%A8b", 0);

    assertThat(commitRecords(0, RecordBatch.ofStrings("x"))).contains("\"stream\":\"a\\u2028b\"");
  }

  private void stageRecord(int task, String hexRecord) {
    RecordBatch records = RecordBatch.of(List.of(HexFormat.of().parseHex(hexRecord)));
    sendChange(
        new StreamChange.Staged(AttemptId.DEFAULT_PRODUCER, new Epoch(0, task, 1), 0, records));
  }

  private void commitAttempt(int task, long offset) {
    sendChange(
        new StreamChange.Committed(
            AttemptId.DEFAULT_PRODUCER, new Epoch(0, task, 1), offset, 1, null));
  }

  private void sendChange(StreamChange change) {
    cluster.subscribers.get(0).onChange(change);
    cluster.runUntilIdle();
  }

  private void sendPage(StreamInfo info, long offset, RecordBatch records) {
    cluster.sendResponse(
        new Response.Records(
            info,
            List.of(new CommittedRecords(offset, AttemptId.DEFAULT_PRODUCER, EPOCH, records))));
    cluster.runUntilIdle();
  }

  private void startReader(String target, long offset) {
    startReader(target, TextValues.formatOffset(1, offset), createInfo(0, offset));
  }

  private void startReader(String target, String offset, StreamInfo info) {
    sendText(
        "GET %s&offset=%s HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n".formatted(target, offset));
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
