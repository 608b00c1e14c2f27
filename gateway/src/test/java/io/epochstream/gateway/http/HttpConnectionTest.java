package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.http.connection.Access;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests how a connection validates, limits and answers requests. */
class HttpConnectionTest extends HttpConnectionFixture {
  private static final int UPLOAD_PREFIX_BYTES = ReceiveBudget.UNRESERVED_BYTES + 1;

  @Test
  void pipelinedRequestsAreAnsweredInOrder() {
    sendText("HEAD /v1/stream/s HTTP/1.1\r\n\r\nGET /missing HTTP/1.1\r\n\r\n");
    assertThat(sendText("POST /v1/stream/s HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"))
        .isEmpty();

    cluster.sendResponse(new Response.Described(STREAM));

    assertThat(readText())
        .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 404", "HTTP/1.1 413", "99999999999");
  }

  /** After {@code UNAVAILABLE}, a copy of the first append can still reach the leader. */
  @Test
  void pipelinedAppendRunsOnlyOnceTheAbandonedOneCannotApply() {
    String head =
        "POST /v1/stream/s HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 1\r\n\r\n";
    sendText(head + "1" + head + "2");
    assertThat(cluster.requests).singleElement().isInstanceOf(Command.PlainAppend.class);

    cluster.sendResponse(new Response.Refused(ErrorCode.UNAVAILABLE, "no result after 3000 ms"));

    assertThat(readText())
        .startsWith("HTTP/1.1 503")
        .doesNotContainIgnoringCase("Connection: close");
    assertThat(cluster.requests).hasSize(2);
  }

  /** A close with unread input resets the connection, and the client can lose the response. */
  @Test
  void largeRequestBehindAnUnansweredCommitIsDrained() {
    String head =
        "POST /v1/stream/s HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: ";
    String body =
        "{\"operations\":[{\"op\":\"commit\",\"stream\":\"s\",\"epoch\":[0,1,1],\"writer\":\"w\"}]}";
    sendText(
        head.replace("stream/s", "attempts/batch")
            + body.length()
            + "\r\n\r\n"
            + body
            + head
            + "1000000\r\n\r\n"
            + "2".repeat(ReceiveBudget.UNRESERVED_BYTES + 1));
    assertThat(socket.config().isAutoRead()).isFalse();

    cluster.advanceTime(Duration.ofSeconds(5));

    assertThat(readText()).startsWith("HTTP/1.1 200").contains("UNAVAILABLE");
    assertThat(socket.config().isAutoRead()).isTrue();
  }

  @Test
  void pipelinedDeleteBehindABatchWithAnUnansweredCommitIsNotSent() {
    String body =
        """
        {"operations":[{"op":"commit","stream":"s","producer":"p","epoch":[0,1,1],"writer":"w"}]}""";
    sendText(
        "POST /v1/attempts/batch HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: "
            + body.length()
            + "\r\n\r\n"
            + body
            + "DELETE /v1/stream/s HTTP/1.1\r\n\r\n");
    assertThat(cluster.requests).singleElement().isInstanceOf(Command.Commit.class);

    cluster.advanceTime(Duration.ofSeconds(5));

    assertThat(readText()).startsWith("HTTP/1.1 200").containsIgnoringCase("Connection: close");
    assertThat(cluster.requests).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"HEAD, UNAVAILABLE", "DELETE, OVERLOADED"})
  void pipelinedRequestRunsAfterAFailureWithoutEffect(String method, ErrorCode code) {
    sendText(method + " /v1/stream/s HTTP/1.1\r\n\r\nDELETE /v1/stream/s HTTP/1.1\r\n\r\n");

    cluster.sendResponse(new Response.Refused(code, "scripted"));

    assertThat(readText()).doesNotContainIgnoringCase("Connection: close");
    assertThat(cluster.requests).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "GET /v1/stream/%zz, 400",
    "GET /v1/stream/%ff, 400",
    "GET /v1/stream/, 400",
    "GET /v1/events, 400",
    "GET /v1/events?stream=s&view=live, 400",
    "GET /v1/events?stream=s&offset=5, 400",
    "GET /v1/events?stream=s&keepAliveMs=500&activeKeepAliveMs=501, 400",
    "GET /v1/events?stream=s&lastEventId=~~, 400",
    "GET /v1/attempts?cursor=1.*, 400",
    "GET /v1/attempts?minIdleMs=-1, 400",
    "GET /v1/attempts/open, 405",
    "nonsense, 400",
  })
  void malformedRequestNeverReachesTheCluster(String requestLine, int expectedStatus) {
    assertThat(sendText(requestLine + " HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains("INVALID_REQUEST");
    assertThat(cluster.callbacks).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"DELETE, 0", "DELETE, ''", "POST, 1_0", "PUT, 1"})
  void invalidIncarnationPreconditionIsRefused(String method, String incarnation) {
    assertThat(
            sendText(
                method
                    + " /v1/stream/s HTTP/1.1\r\nStream-Incarnation: "
                    + incarnation
                    + "\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("Stream-Incarnation");
    assertThat(cluster.callbacks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"?incarnation=1 HTTP/1.1", " HTTP/1.1\r\nIf-Match: \"1:0:1\""})
  void unsupportedPreconditionIsRefusedInsteadOfIgnored(String remainder) {
    assertThat(sendText("DELETE /v1/stream/s" + remainder + "\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("Stream-Incarnation");
    assertThat(cluster.callbacks).isEmpty();
  }

  /**
   * A cluster that was recreated or restored at the same address reuses incarnations and offsets.
   */
  @Test
  void entityTagMatchesOnlyTheSameRecords() {
    String entityTag = readRecord("1", "").replaceFirst("(?s).*ETag: (\\S+).*", "$1");

    assertThat(readRecord("1", entityTag)).startsWith("HTTP/1.1 304");
    assertThat(readRecord("2", entityTag)).startsWith("HTTP/1.1 200").endsWith("[2]");
  }

  private String readRecord(String storedRecord, String knownTag) {
    sendText("GET /v1/stream/s HTTP/1.1\r\nIf-None-Match: " + knownTag + "\r\n\r\n");
    cluster.sendResponse(
        new Response.Records(
            new StreamInfo("s", 1, "application/json", 0, 1, false, null, Expiry.NEVER, "", 0, 0),
            List.of(
                new CommittedRecords(0, "workflow", EPOCH, RecordBatch.ofStrings(storedRecord)))));
    return readText();
  }

  @Test
  void slowListingEndsItsPageBeforeTheLastShard() {
    sendText("GET /v1/attempts HTTP/1.1\r\n\r\n");
    for (long nextHash = 1; nextHash <= 3; nextHash++) {
      assertThat(readText()).isEmpty();
      cluster.advanceTime(Duration.ofMillis(100));
      cluster.sendResponse(new Response.AttemptPage(List.of(), new ScanCursor(nextHash, "")));
    }

    assertThat(readText()).startsWith("HTTP/1.1 200").contains("\"nextCursor\":\"1.3.\"");
    assertThat(cluster.callbacks).isEmpty();
  }

  @Test
  void listingOfAvailableShardsKeepsItsItemsAndSkipsASilentShard() {
    sendText("GET /v1/streams?shards=available HTTP/1.1\r\n\r\n");
    StreamInfo stream =
        new StreamInfo("first", 1, "application/json", 0, 1, false, null, Expiry.NEVER, "", 0, 0);
    cluster.sendResponse(new Response.StreamPage(List.of(stream), new ScanCursor(10, "")));
    cluster.advanceTime(Duration.ofMillis(500));

    assertThat(readText())
        .startsWith("HTTP/1.1 200")
        .contains("\"first\"", "\"skippedCursor\":\"1.10.\"", "\"nextCursor\":\"1.20.\"");
    cluster.sendResponse(new Response.StreamPage(List.of(), null));
    assertThat(readText()).isEmpty();
  }

  @Test
  void listingOfOneShardWaitsForItAndEndsWithIt() {
    sendText("GET /v1/streams?shards=one&cursor=1.10. HTTP/1.1\r\n\r\n");
    cluster.advanceTime(Duration.ofSeconds(2));
    cluster.sendResponse(new Response.StreamPage(List.of(), new ScanCursor(20, "")));

    assertThat(readText()).startsWith("HTTP/1.1 200").contains("\"nextCursor\":null");
  }

  @Test
  void oversizedHeadersCloseTheConnection() {
    assertThat(sendText("GET / HTTP/1.1\r\nCookie: " + "x".repeat(200_000) + "\r\n\r\n"))
        .contains("LIMIT_EXCEEDED");
    assertThat(socket.isOpen()).isFalse();
  }

  @Test
  void oversizedChunkedBodyIsRefusedAndSkipped() {
    assertThat(
            sendText(
                "POST /v1/stream/s HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"))
        .startsWith("HTTP/1.1 100");
    assertThat(sendText(("100000\r\n" + "x".repeat(1 << 20) + "\r\n").repeat(17)))
        .startsWith("HTTP/1.1 413");
    assertThat(sendText("0\r\n\r\nGET /missing HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
  }

  @Test
  void largeBodyWaitsForTheBudgetWhileSmallerOnesPass() {
    EmbeddedChannel holder = exhaustBudget();
    EmbeddedChannel waiter = startUpload(1 << 20);
    assertThat(waiter.config().isAutoRead()).isFalse();
    assertThat(startUpload(100_000).config().isAutoRead()).isTrue();
    assertThat(sendText("POST /missing HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc"))
        .startsWith("HTTP/1.1 404");

    holder.writeInbound(Unpooled.wrappedBuffer(new byte[(1 << 20) - UPLOAD_PREFIX_BYTES]));
    waiter.runPendingTasks();
    assertThat(waiter.config().isAutoRead()).isTrue();
  }

  @Test
  void stalledUploadIsClosedOnlyWhenAnotherWaits() {
    EmbeddedChannel holder = exhaustBudget();
    holder.advanceTimeBy(10, TimeUnit.SECONDS);
    holder.runPendingTasks();
    assertThat(holder.isOpen()).isTrue();

    EmbeddedChannel waiter = startUpload(1 << 20);
    holder.advanceTimeBy(2, TimeUnit.SECONDS);
    holder.runPendingTasks();
    waiter.runPendingTasks();
    assertThat(holder.isOpen()).isFalse();
    assertThat(waiter.config().isAutoRead()).isTrue();
  }

  @Test
  void uploadBehindATailReservesNothing() {
    gateway.setReceiveBudget(new ReceiveBudget(1 << 20));
    openTail();
    sendText(
        "POST / HTTP/1.1\r\nContent-Length: 1048576\r\n\r\n" + "x".repeat(UPLOAD_PREFIX_BYTES));

    assertThat(socket.config().isAutoRead()).isFalse();
    assertThat(startUpload(1 << 20).config().isAutoRead()).isTrue();
  }

  private EmbeddedChannel exhaustBudget() {
    gateway.setReceiveBudget(new ReceiveBudget(1 << 20));
    return startUpload(1 << 20);
  }

  private EmbeddedChannel startUpload(int bodyBytes) {
    EmbeddedChannel upload = new EmbeddedChannel();
    upload.freezeTime();
    gateway.installHandlers(upload.pipeline());
    upload.writeInbound(
        Unpooled.copiedBuffer(
            "POST / HTTP/1.1\r\nContent-Length: " + bodyBytes + "\r\n\r\n", UTF_8),
        Unpooled.wrappedBuffer(new byte[UPLOAD_PREFIX_BYTES]));
    return upload;
  }

  @Test
  void slowRequestTimesOutDespiteProgress() {
    sendText("POST /v1/stream/s HTTP/1.1\r\nContent-Length: 9\r\n\r\n");
    cluster.advanceTime(SETTINGS.requestTimeout().minusSeconds(1));
    sendText("x");
    cluster.advanceTime(Duration.ofSeconds(1));

    assertThat(socket.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transfer-Encoding: chunked\r\nContent-Encoding: gzip",
        "Transfer-Encoding: gzip, chunked"
      })
  void compressedBodyIsRefusedInsteadOfStored(String headers) {
    assertThat(sendText("POST /v1/stream/s HTTP/1.1\r\n" + headers + "\r\n\r\n1\r\nx\r\n0\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("gzip");
    assertThat(cluster.callbacks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 2\r\n\r\nx",
        "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n",
        "Stream-Closed: true\r\n"
      })
  void requestThatADisconnectTruncatesHasNoEffect(String remainder) {
    sendText("POST /v1/stream/s HTTP/1.1\r\n" + remainder);
    socket.close();

    assertThat(cluster.callbacks).isEmpty();
  }

  @Test
  void accessPolicySeesEachStreamBeforeTheCluster() {
    List<Access> accesses = new ArrayList<>();
    gateway.addRoute(
        HttpMethod.GET, "/status", Access.Action.ADMIN, exchange -> exchange.sendJson(200, "up"));
    gateway.setAccessPolicy(
        (exchange, access) -> {
          accesses.add(access);
          return "b".equals(access.stream())
              ? new Response.Refused(ErrorCode.FORBIDDEN, "not b")
              : null;
        });

    assertThat(sendText("GET /v1/events?stream=a&stream=b HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 403");
    assertThat(sendText("PUT /v1/stream/b HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 403");
    assertThat(sendText("GET /status HTTP/1.1\r\n\r\n")).endsWith("\"up\"");
    assertThat(accesses)
        .containsExactly(
            new Access(Access.Action.READ, "a"),
            new Access(Access.Action.READ, "b"),
            new Access(Access.Action.WRITE, "b"),
            new Access(Access.Action.ADMIN, null));
    assertThat(cluster.callbacks).isEmpty();
  }

  @Test
  void readIsAnsweredAfterTheClientsShutdown() {
    sendText("HEAD /v1/stream/s HTTP/1.1\r\n\r\n");
    assertThat(shutDownInput()).isTrue();

    cluster.sendResponse(new Response.Described(STREAM));

    assertThat(readText()).startsWith("HTTP/1.1 200");
    assertThat(socket.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "GET /v1/events?stream=s HTTP/1.1\r\n\r\n",
        "DELETE /v1/stream/s HTTP/1.1\r\n\r\n",
        "GET /v1/"
      })
  void clientsShutdownClosesAnyOtherConnection(String request) {
    sendText(request);

    assertThat(shutDownInput()).isFalse();
  }

  /** Returns whether the connection stays open. */
  private boolean shutDownInput() {
    socket.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    socket.runPendingTasks();
    return socket.isOpen();
  }
}
