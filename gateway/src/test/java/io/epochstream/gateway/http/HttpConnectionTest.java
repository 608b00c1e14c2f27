package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.epochstream.shard.overload.SaturationMonitor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives one connection with a manual clock and a scripted cluster. */
class HttpConnectionTest {
  private static final HttpSettings SETTINGS = HttpSettings.withLimits(Limits.DEFAULT);
  private static final StreamInfo STREAM =
      new StreamInfo("s", 1, "application/json", 0, 0, false, null, Expiry.NEVER, "", 0, 0);
  private static final Response.Refused NO_LEADER =
      new Response.Refused(ErrorCode.UNAVAILABLE, "no leader");
  private static final Epoch EPOCH = new Epoch(0, 1, 1);
  private static final int UPLOAD_PREFIX_BYTES = ReceiveBudget.UNRESERVED_BYTES + 1;

  private final EmbeddedChannel socket = new EmbeddedChannel();
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final HttpGateway gateway =
      new HttpGateway(
          cluster,
          new FlushScheduler(cluster),
          new SaturationMonitor(List.of(), 0),
          cluster,
          cluster,
          SETTINGS);
  private long stagedCount;

  @BeforeEach
  void installHandlers() {
    gateway.installHandlers(socket.pipeline());
  }

  @AfterEach
  void closeSocket() {
    socket.finishAndReleaseAll();
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() {
    sendText("HEAD /v1/stream/s HTTP/1.1\r\n\r\nGET /missing HTTP/1.1\r\n\r\n");
    assertThat(sendText("POST /v1/stream/s HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"))
        .isEmpty();

    cluster.sendResponse(new Response.Described(STREAM));

    assertThat(readText())
        .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 404", "HTTP/1.1 413", "99999999999");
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
  void oversizedHeadersCloseTheConnection() {
    assertThat(sendText("GET / HTTP/1.1\r\nCookie: " + "x".repeat(100_000) + "\r\n\r\n"))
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

  @Test
  void quietTailGetsCommentsAndNoTimeout() {
    openTail();
    cluster.advanceTime(SETTINGS.requestTimeout());

    assertThat(readText()).contains(": keep-alive\n\n");
    assertThat(socket.isOpen()).isTrue();
    socket.close();
    assertThat(cluster.subscribers).isEmpty();
  }

  @Test
  void activeKeepAliveAppliesOnlyDirectlyAfterAProvisionalEvent() {
    ClusterChannel.Subscriber subscriber = openTail("&keepAliveMs=2000&activeKeepAliveMs=500");
    advancePolls(20);
    assertThat(stageRecords(subscriber, 1)).contains("provisional").doesNotContain("keep-alive");

    advancePolls(8);
    assertThat(readText()).isEmpty();
    advancePolls(2);
    assertThat(readText()).containsOnlyOnce(": keep-alive");
    advancePolls(36);
    assertThat(readText()).isEmpty();
    advancePolls(4);
    assertThat(readText()).containsOnlyOnce(": keep-alive");
  }

  @Test
  void isolationEndsATailWithoutAnEndMarker() {
    openTail().onFailure(NO_LEADER);

    assertThat(readText()).contains("event: failure", "UNAVAILABLE").endsWith("0\r\n\r\n");
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/events?stream=s",
    "/v1/stream/s?offset=-1&live=sse",
    "/v1/stream/s?offset=-1&live=long-poll"
  })
  void isolatedNodeRefusesNewAndStartingTails(String target) {
    String request = "GET " + target + " HTTP/1.1\r\n\r\n";
    assertThat(sendText(request)).isEmpty();
    gateway.setIsolationCheck(() -> true);
    advancePolls(1);

    assertThat(readText()).startsWith("HTTP/1.1 503");
    assertThat(sendText(request)).startsWith("HTTP/1.1 503");
    assertThat(cluster.subscribers).isEmpty();
  }

  @Test
  void establishedTailSurvivesOnlyAShortIsolation() {
    openTail();
    advancePolls(20);
    for (boolean isolated : List.of(true, false, true, false)) {
      gateway.setIsolationCheck(() -> isolated);
      advancePolls(23);
    }
    assertThat(readText()).isEmpty();

    gateway.setIsolationCheck(() -> true);
    advancePolls(25);
    assertThat(readText()).contains("event: failure", "UNAVAILABLE").endsWith("0\r\n\r\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void subscriptionTimeoutOnAnIsolatedNodeAwaitsTheGradualEnd(boolean staysIsolated) {
    ClusterChannel.Subscriber subscriber = openTail();
    advancePolls(20);
    gateway.setIsolationCheck(() -> true);
    advancePolls(23);

    subscriber.onFailure(NO_LEADER);
    assertThat(readText()).isEmpty();
    gateway.setIsolationCheck(() -> staysIsolated);
    advancePolls(2);

    assertThat(readText()).containsOnlyOnce("event: failure").endsWith("0\r\n\r\n");
  }

  private void advancePolls(int count) {
    for (int i = 0; i < count; i++) {
      cluster.advanceTime(Duration.ofMillis(50));
    }
  }

  @Test
  void drainEndsTailsAtALimitedRateAndRefusesNewOnes() {
    String request = "GET /v1/events?stream=s HTTP/1.1\r\n\r\n";
    List<EmbeddedChannel> readers = Stream.generate(EmbeddedChannel::new).limit(80).toList();
    for (EmbeddedChannel reader : readers) {
      gateway.installHandlers(reader.pipeline());
      reader.writeInbound(Unpooled.copiedBuffer(request, UTF_8));
    }
    AtomicBoolean drained = new AtomicBoolean();

    gateway.drainTails(() -> drained.set(true));
    assertThat(sendText(request)).startsWith("HTTP/1.1 503");
    for (int expectedCount : List.of(35, 70, 80)) {
      assertThat(readers)
          .filteredOn(reader -> !reader.outboundMessages().isEmpty())
          .hasSize(expectedCount);
      assertThat(drained.get()).isEqualTo(expectedCount == 80);
      advancePolls(1);
    }
    readers.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void shutdownEndsATail() {
    openTail();
    gateway.close();

    assertThat(readText()).contains("event: failure", "shutting down");
    assertThat(socket.isOpen()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"text/event-stream, 200", "*/*, 503"})
  void eventSourceGetsNoStatusThatStopsItsReconnects(String accept, int expectedStatus) {
    sendText("GET /v1/events?stream=s HTTP/1.1\r\nAccept: " + accept + "\r\n\r\n");
    cluster.sendResponse(NO_LEADER);

    assertThat(readText())
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains("UNAVAILABLE")
        .doesNotContain("\nid:");
  }

  /**
   * By the SSE specification, a response's first event resets Last-Event-ID unless it has an id.
   */
  @Test
  void failedResumeRepeatsTheReadersEventId() {
    EventId id = new EventId(List.of("s"));
    id.setEntry(0, new TailPosition(1, 7), false);
    sendText(
        "GET /v1/events?stream=s HTTP/1.1\r\nAccept: text/event-stream\r\nLast-Event-ID: "
            + id.getText()
            + "\r\n\r\n");

    cluster.sendResponse(NO_LEADER);

    assertThat(readText()).containsSubsequence("event: failure", "}\nid: " + id.getText() + "\n\n");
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
  void eventSourceReconnectsIfItsTokenCannotBeCheckedYet() {
    gateway.setAccessPolicy(
        (exchange, access) -> new Response.Refused(ErrorCode.UNAVAILABLE, "starting"));

    assertThat(sendText("GET /v1/events?stream=a HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n"))
        .startsWith("HTTP/1.1 200")
        .endsWith("\r\n\r\nretry: 1000\n");
    assertThat(sendText("GET /v1/events?stream=a HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 503");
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
  void provisionalEventsCoalesceOnlyUnderLoadAndNeverDelayACommit() {
    ClusterChannel.Subscriber subscriber = openTail();
    assertThat(stageRecords(subscriber, 1)).contains("event: provisional");

    stageRecords(subscriber, 9999);
    cluster.advanceTime(Duration.ofMillis(200));
    assertThat(stageRecords(subscriber, 1)).as("after a long gap").contains("event: provisional");
    assertThat(stageRecords(subscriber, 1)).isEmpty();
    assertThat(stageRecords(subscriber, 1)).isEmpty();
    cluster.advanceTime(Duration.ofNanos(DelayBudget.EVENT_HOLD_NANOS));
    assertThat(readText()).contains("\"sequence\":10001", "\"sequence\":10002");

    assertThat(stageRecords(subscriber, 1)).isEmpty();
    subscriber.onChange(
        new StreamChange.Committed("other", EPOCH, 0, 1, RecordBatch.ofStrings("1")));
    assertThat(readText()).containsSubsequence("event: provisional", "event: records");

    cluster.advanceTime(Duration.ofSeconds(1));
    assertThat(stageRecords(subscriber, 1)).contains("event: provisional");
  }

  @Test
  void commitOvertakesTheFanOutOfAnotherStream() {
    List<String> writtenStreams = new ArrayList<>();
    for (int i = 0; i <= 200; i++) {
      String stream = i < 200 ? "popular" : "ordinary";
      EmbeddedChannel reader =
          new EmbeddedChannel(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {
                  writtenStreams.add(stream);
                  context.flush();
                }
              });
      gateway.installHandlers(reader.pipeline());
      reader.writeInbound(
          Unpooled.copiedBuffer("GET /v1/events?stream=" + stream + " HTTP/1.1\r\n\r\n", UTF_8));
      cluster.sendResponse(new Response.Described(STREAM));
    }
    cluster.subscribers.forEach(
        feed -> feed.onChange(new StreamChange.Snapshot(STREAM, List.of())));
    cluster.runUntilIdle();
    writtenStreams.clear();

    cluster.subscribers.forEach(
        feed ->
            feed.onChange(
                new StreamChange.Committed("workflow", EPOCH, 0, 1, RecordBatch.ofStrings("1"))));
    cluster.runUntilIdle();

    assertThat(writtenStreams).hasSize(201);
    assertThat(writtenStreams.subList(0, 20)).contains("ordinary");
  }

  @Test
  void blockedSocketHoldsOneChunkAndStillGetsTheEndOfItsResponse() {
    ClusterChannel.Subscriber subscriber = openTail();
    socket
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    String record = '"' + "z".repeat(1 << 20) + '"';
    subscriber.onChange(
        new StreamChange.Committed("workflow", EPOCH, 0, 1, RecordBatch.ofStrings(record)));
    subscriber.onFailure(NO_LEADER);
    assertThat(readText()).isEmpty();
    assertThat(socket.bytesBeforeWritable()).isLessThan(SseContext.MAX_WRITE_BYTES);

    socket.pipeline().removeFirst();
    socket.flush();
    String text = readText();
    assertThat(text.chars().filter(character -> character == 'z').count()).isEqualTo(1 << 20);
    assertThat(text.substring(1 << 20)).contains("event: failure").endsWith("\r\n0\r\n\r\n");
    assertThat(sendText("GET /missing HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
  }

  /** Stages records one at a time, and returns what the last one caused to be written. */
  private String stageRecords(ClusterChannel.Subscriber subscriber, int count) {
    String text = "";
    for (int i = 0; i < count; i++) {
      subscriber.onChange(
          new StreamChange.Staged("workflow", EPOCH, stagedCount++, RecordBatch.ofStrings("1")));
      text = readText();
    }
    return text;
  }

  private ClusterChannel.Subscriber openTail() {
    return openTail("");
  }

  private ClusterChannel.Subscriber openTail(String parameters) {
    sendText("GET /v1/events?stream=s&view=provisional" + parameters + " HTTP/1.1\r\n\r\n");
    ClusterChannel.Subscriber subscriber = cluster.subscribers.get(0);
    subscriber.onChange(new StreamChange.Snapshot(STREAM, List.of()));
    cluster.sendResponse(new Response.Described(STREAM));
    assertThat(readText()).startsWith("HTTP/1.1 200");
    return subscriber;
  }

  private String sendText(String text) {
    socket.writeInbound(Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
    return readText();
  }

  private String readText() {
    cluster.runUntilIdle();
    StringBuilder text = new StringBuilder();
    for (ByteBuf bytes = socket.readOutbound(); bytes != null; bytes = socket.readOutbound()) {
      text.append(bytes.toString(UTF_8));
      bytes.release();
    }
    return text.toString();
  }
}
