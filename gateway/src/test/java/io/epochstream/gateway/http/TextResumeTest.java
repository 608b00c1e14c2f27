package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader of a text stream starts at an offset, where a character may be split. */
class TextResumeTest extends HttpConnectionFixture {
  private static final String EVENTS_TARGET = "/v1/events?stream=s";
  private static final String PROVISIONAL_TARGET = EVENTS_TARGET + "&view=provisional";
  private static final String SSE_TARGET = "/v1/stream/s?live=sse";
  private static final String TRIM_ISSUE_TITLE =
      "A trim inside a UTF-8 character can cause a second 410";
  private static final int OFFSET = 1000;

  /** The last two bytes of U+20AC, and a whole character. */
  private static final RecordBatch CONTINUATION =
      RecordBatch.of(List.of(new byte[] {(byte) 0x82}, new byte[] {(byte) 0xAC, 'x'}));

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

  @ParameterizedTest
  @CsvSource({
    EVENTS_TARGET + ", true, 410",
    EVENTS_TARGET + ", false, 200",
    SSE_TARGET + ", true, 410",
    SSE_TARGET + ", false, 200"
  })
  void resumeAtTrimPointIsRefusedOnlyInsideACharacter(String target, boolean isSplit, int status) {
    StreamInfo info = createInfo(OFFSET, OFFSET + 3);
    startReader(target, TextValues.formatOffset(1, OFFSET), info);

    sendPage(info, OFFSET, RecordBatch.ofStrings(""));
    sendPage(info, OFFSET + 1, isSplit ? CONTINUATION : RecordBatch.ofStrings("\u20ac", "x"));

    String response = readText();
    assertThat(response).startsWith("HTTP/1.1 " + status);
    assertThat(response.contains("\"stream\":\"s\",\"firstOffset\":1000,\"nextOffset\":1003"))
        .isEqualTo(isSplit);
    assertThat(response.contains("\"earliestOffset\":\"-1\"")).isEqualTo(isSplit);
  }

  @ParameterizedTest
  @ValueSource(strings = {EVENTS_TARGET, SSE_TARGET})
  void resumeAtTrimmedTailEndsBeforeAContinuation(String target) {
    startReader(target, TextValues.formatOffset(1, OFFSET), createInfo(OFFSET, OFFSET));
    assertThat(readText()).startsWith("HTTP/1.1 200");

    assertThat(commitRecords(OFFSET, CONTINUATION))
        .doesNotContain("event: records", "event: data", TextValues.formatOffset(1, OFFSET + 2))
        .endsWith("0\r\n\r\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {EVENTS_TARGET, SSE_TARGET})
  void newReaderSkipsTheRestOfATrimmedCharacter(String target) {
    startReader(target, "-1", createInfo(OFFSET, OFFSET));

    assertThat(commitRecords(OFFSET, CONTINUATION)).containsAnyOf("[\"\",\"x\"]", "data:x\n");
  }

  @Test
  void provisionalViewJoinsACharacterOfConsecutiveAttempts() {
    startReader(PROVISIONAL_TARGET, 0);
    stageRecord(1, "35e2");
    commitAttempt(1, 0);
    stageRecord(2, "");
    commitAttempt(2, 1);
    stageRecord(3, "82ac21");
    commitAttempt(3, 2);

    assertThat(readText()).contains("[\"5\"]", "[\"\u20ac!\"]").doesNotContain("event: failure");
  }

  @Test
  void provisionalViewDoesNotOmitAnIncompleteCharacter() {
    startReader(PROVISIONAL_TARGET, 0);
    stageRecord(1, "61c3");
    commitAttempt(1, 0);
    stageRecord(2, "62");
    assertThat(readText()).contains("[\"a\"]", "event: commit");

    commitAttempt(2, 1);

    assertThat(readText()).contains("UNAVAILABLE").doesNotContain("event: commit");
  }

  @Test
  void provisionalViewCommitsTextThatWasStagedInsideAnotherCharacter() {
    startReader(PROVISIONAL_TARGET, 0);
    stageRecord(1, "61c3");
    commitAttempt(1, 0);
    stageRecord(3, "62");
    stageRecord(2, "a9");
    commitAttempt(2, 1);
    commitAttempt(3, 2);

    assertThat(readText()).contains("[\"b\"]", "[\"\u00e9\"]").doesNotContain("event: failure");
  }

  @Test
  void provisionalViewSkipsContinuationBytesOnlyAtTheTrimPoint() {
    startReader(PROVISIONAL_TARGET, "-1", createInfo(OFFSET, OFFSET));
    stageRecord(2, "8062");
    stageRecord(1, "61");
    commitAttempt(1, OFFSET);
    commitAttempt(2, OFFSET + 1);

    assertThat(readText()).contains("UNAVAILABLE").containsOnlyOnce("event: commit");
  }

  @Test
  void provisionalViewDoesNotCommitAMisalignedAttempt() {
    startReader(PROVISIONAL_TARGET, 0);
    stageRecord(1, "35e2");
    stageRecord(2, "82ac21");
    commitAttempt(1, 0);
    String expectedEventId = parseLastEventId(readText());

    commitAttempt(2, 1);

    String response = readText();
    assertThat(response).contains("event: failure", "UNAVAILABLE").doesNotContain("event: commit");
    assertThat(parseLastEventId(response)).isEqualTo(expectedEventId);
  }

  @Test
  void provisionalViewRefusesToCommitATrimmedCharacter() {
    startReader(PROVISIONAL_TARGET, TextValues.formatOffset(1, OFFSET), createInfo(OFFSET, OFFSET));
    stageRecord(1, "82ac21");
    commitAttempt(1, OFFSET);

    assertThat(readText()).contains("OFFSET_TRIMMED").doesNotContain("event: commit");
  }

  @Test
  void newProvisionalReaderSkipsTheRestOfATrimmedCharacter() {
    startReader(PROVISIONAL_TARGET, "-1", createInfo(OFFSET, OFFSET));
    stageRecord(1, "82ac21");
    commitAttempt(1, OFFSET);

    assertThat(readText()).contains("[\"!\"]", "event: commit");
  }

  @Test
  void earliestOffsetInsideACharacterIsReadable() throws Exception {
    StreamInfo info = createInfo(OFFSET, OFFSET + 2);
    startReader(
        EVENTS_TARGET, JsonReplies.describeStream(info).get("earliestOffset").asText(), info);
    sendPage(info, OFFSET, CONTINUATION);
    String response = readText();

    KnownIssues.expectFailure(
        TRIM_ISSUE_TITLE, () -> assertThat(response).startsWith("HTTP/1.1 200"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyANewReaderResumesBeforeTheRestOfATrimmedCharacter(boolean isNewReader) {
    StreamInfo info = createInfo(OFFSET, OFFSET);
    startReader(EVENTS_TARGET, isNewReader ? "-1" : TextValues.formatOffset(1, OFFSET), info);
    String eventId = parseLastEventId(readText());
    EmbeddedChannel resumedSocket = new EmbeddedChannel();
    gateway.installHandlers(resumedSocket.pipeline());
    String request = "GET %s&lastEventId=%s HTTP/1.1\r\n\r\n".formatted(EVENTS_TARGET, eventId);
    resumedSocket.writeInbound(Unpooled.copiedBuffer(request, UTF_8));
    cluster.runUntilIdle();
    cluster.sendResponse(new Response.Described(info));
    cluster.runUntilIdle();
    String expectedText = isNewReader ? "[\"\",\"x\"]" : "OFFSET_TRIMMED";
    assertThat(commitRecords(OFFSET, CONTINUATION)).contains(expectedText);
    socket.outboundMessages().addAll(resumedSocket.outboundMessages());
    resumedSocket.outboundMessages().clear();
    resumedSocket.finishAndReleaseAll();
    assertThat(readText()).startsWith("HTTP/1.1 200").contains(expectedText);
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

  private static String parseLastEventId(String response) {
    return response
        .lines()
        .filter(line -> line.startsWith("id: "))
        .reduce((previous, next) -> next)
        .orElseThrow()
        .substring("id: ".length());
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
