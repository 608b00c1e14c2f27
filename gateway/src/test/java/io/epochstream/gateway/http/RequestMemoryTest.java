package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Bytes;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.http.request.JsonBody;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.epochstream.testsupport.KnownIssues;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the bounds on what HTTP connections, requests and responses retain. */
class RequestMemoryTest {
  private static final int POOL_BYTES = 1 << 20;
  private static final int OUTPUT_BYTES = 1 << 20;
  private static final Epoch EPOCH = new Epoch(0, 1, 1);
  private static final Response.Refused NO_LEADER =
      new Response.Refused(ErrorCode.UNAVAILABLE, "no leader");

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final HttpGateway gateway =
      new HttpGateway(
          cluster,
          new FlushScheduler(cluster),
          new CpuPressure(0),
          cluster,
          cluster,
          HttpSettings.withLimits(Limits.DEFAULT).withMaxOutputBytes(OUTPUT_BYTES));
  private final ConnectionBudget budget = new ConnectionBudget(POOL_BYTES, POOL_BYTES, () -> 0);
  private final List<EmbeddedChannel> sockets = new ArrayList<>();

  @AfterEach
  void checkThatDisconnectsReleaseAllOutput() {
    sockets.forEach(EmbeddedChannel::finishAndReleaseAll);
    cluster.runUntilIdle();
    assertThat(gateway.getOutputBudget().getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Transfer-Encoding: chunked\r\n\r\n0\r\n"})
  void numberOfHeaderAndTrailerFieldsIsLimited(String prefix) {
    String start = "POST /missing HTTP/1.1\r\n" + prefix;

    assertThat(sendText(openSocket(), start + "a:b\r\n".repeat(255) + "\r\n"))
        .startsWith("HTTP/1.1 404");
    assertThat(sendText(openSocket(), start + "a:b\r\n".repeat(257) + "a"))
        .startsWith("HTTP/1.1 413")
        .contains("256 header and trailer fields");
  }

  @Test
  void numberOfParametersIsLimited() {
    assertThat(
            sendText(openSocket(), "GET /v1/stream/s?" + "a&".repeat(2000) + " HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 413")
        .contains("2001 parameters");
  }

  /** The decoder retains the line itself, or a buffer of its size. */
  @ParameterizedTest
  @ValueSource(strings = {"", " HTTP/1.1\r\nHost: a\r\n", " HTTP/1.1\r\n\r\n"})
  void longRequestLinesOfManyConnectionsAreBounded(String suffix) {
    for (int i = 0; i < 100; i++) {
      sendText(openSocket(), "GET /" + "x".repeat(50_000) + suffix);
    }

    assertThat(countOpenSockets()).isLessThanOrEqualTo(POOL_BYTES / 50_000);
    assertThat(sendText(openSocket(), "GET /missing HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
  }

  @Test
  void incompleteRequestLineDelaysNoBody() {
    gateway.setReceiveBudget(new ReceiveBudget(256 << 10));
    sendText(openSocket(), "GET /" + "x".repeat(20_000));
    EmbeddedChannel upload = openSocket();

    sendText(upload, "POST / HTTP/1.1\r\nContent-Length: 100000\r\n\r\n" + "x".repeat(20_000));

    assertThat(upload.config().isAutoRead()).isTrue();
  }

  @Test
  void uploadsThatWaitForAReservationAreBounded() {
    gateway.setReceiveBudget(new ReceiveBudget(1 << 20));
    String start = "POST / HTTP/1.1\r\nContent-Length: 1048576\r\n\r\n" + "x".repeat(60_000);

    List<String> responses =
        Stream.generate(() -> sendText(openSocket(), start)).limit(50).toList();

    assertThat(responses.subList(0, 10)).allMatch(String::isEmpty);
    assertThat(responses.subList(20, 50)).allMatch(response -> response.startsWith("HTTP/1.1 429"));
  }

  @Test
  void pipelinedRequestsAreDecodedOneAtATimeAndAllAnswered() {
    EmbeddedChannel socket = openSocket();
    List<HttpRequest> decodedRequests = new ArrayList<>();
    socket
        .pipeline()
        .addAfter(
            socket.pipeline().context(HttpResponseEncoder.class).name(),
            null,
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                if (message instanceof HttpRequest request) {
                  decodedRequests.add(request);
                }
                context.fireChannelRead(message);
              }
            });

    sendText(socket, "HEAD /v1/stream/s HTTP/1.1\r\n\r\nGET /a HTTP/1.1\r\n\r\n".repeat(500));
    assertThat(decodedRequests.size()).isEqualTo(2);

    for (int i = 0; i < 500; i++) {
      cluster.sendResponse(NO_LEADER);
      assertThat(readText(socket)).containsSubsequence("HTTP/1.1 503", "HTTP/1.1 404");
    }
    assertThat(socket.config().isAutoRead()).isTrue();
  }

  @Test
  void cursorsOfEventStreamsAreBounded() {
    String response = "";
    for (int i = 0; i < 10; i++) {
      response = sendText(openSocket(), createEventsRequest(""));
    }

    assertThat(response).startsWith("HTTP/1.1 429").contains("memory");
  }

  @Test
  void readersOfTheSameStreamsShareTheChargeForTheirFeeds() {
    for (int i = 0; i < 12; i++) {
      assertThat(startReader(openSocket(), "")).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void referencesOfTailedStreamsAreChargedOrNotRetained() {
    EmbeddedChannel socket = openSocket();
    assertThat(startReader(socket, "")).startsWith("HTTP/1.1 200");
    List<WeakReference<String>> references = new ArrayList<>();
    int referenceBytes = 8000;
    for (int i = 0; i < 100; i++) {
      String name = ((Query.StreamQuery) cluster.requests.get(i)).stream();
      String reference = "\u20ac" + "r".repeat(referenceBytes / Character.BYTES);
      references.add(new WeakReference<>(reference));
      var stream =
          new StreamInfo(name, 1, "text/plain", 0, 0, false, null, Expiry.NEVER, reference, 0, 0);
      cluster.subscribers.get(i).onChange(new StreamChange.Snapshot(stream, List.of()));
    }
    readText(socket);
    System.gc();
    long retainedCount = references.stream().filter(weak -> weak.get() != null).count();

    boolean exceedsPool =
        ConnectionBudget.getAccount(openSocket())
            .tryAddBytes(POOL_BYTES - retainedCount * referenceBytes);

    assertThat(exceedsPool && socket.isOpen()).isFalse();
  }

  @Test
  void feedIsChargedUntilItsLastReaderFinishes() {
    List<EmbeddedChannel> readers = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      EmbeddedChannel firstReader = openSocket();
      if (!startReader(firstReader, i + "-").startsWith("HTTP/1.1 200")) {
        break;
      }
      readers.add(openSocket());
      startReader(readers.get(i), i + "-");
      firstReader.close();
    }
    assertThat(readers).hasSizeBetween(2, 5);

    readers.forEach(EmbeddedChannel::close);

    assertThat(ConnectionBudget.getAccount(openSocket()).tryAddBytes(POOL_BYTES - 8192)).isTrue();
    assertThat(startReader(openSocket(), "new")).startsWith("HTTP/1.1 200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/events?stream=s%d", "/v1/stream/s%d?offset=-1&live=sse"})
  void cursorsOfDisconnectedReadersCountUntilTheClusterAnswers(String target) {
    String request = "GET " + target + " HTTP/1.1\r\n\r\n";
    for (int i = 0; i < 500; i++) {
      EmbeddedChannel socket = openSocket();
      sendText(socket, request.formatted(i));
      socket.close();
    }
    assertThat(cluster.callbacks.size()).isLessThan(200);
    assertThat(sendText(openSocket(), request.formatted(0))).startsWith("HTTP/1.1 429");
    assertThat(sendText(openSocket(), createPost("/v1/stream/s", "1"))).isEmpty();

    while (!cluster.callbacks.isEmpty()) {
      cluster.sendResponse(NO_LEADER);
    }

    assertThat(sendText(openSocket(), request.formatted(0))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET /v1/events?stream=%s HTTP/1.1\r\n\r\n",
        "GET /v1/stream/%s?offset=-1&live=sse HTTP/1.1\r\n\r\n",
        "GET /v1/stream/%s HTTP/1.1\r\n\r\n",
        "POST /v1/stream/%s HTTP/1.1\r\nContent-Type: text/plain\r\nContent-Length: 1\r\n\r\nx"
      })
  void abandonedRequestsOfOneShardGetNoneOfAnotherRefused(String request) {
    for (int i = 0; i < 500; i++) {
      EmbeddedChannel socket = openSocket();
      sendText(socket, request.formatted("unavailable"));
      socket.close();
    }

    assertThat(sendText(openSocket(), request.formatted("unavailable"))).startsWith("HTTP/1.1 429");
    assertThat(sendText(openSocket(), request.formatted("available"))).isEmpty();
  }

  @Test
  void abandonedReadsGetNoWriteRefused() {
    String read = "HEAD /v1/stream/s HTTP/1.1\r\n\r\n";
    for (int i = 0; i < 100; i++) {
      EmbeddedChannel socket = openSocket();
      sendText(socket, read);
      socket.close();
    }

    assertThat(sendText(openSocket(), read)).startsWith("HTTP/1.1 429");
    assertThat(sendText(openSocket(), createPost("/v1/stream/s", "1"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " HTTP/1.1\r\nHost: a\r\n"})
  void eventSourceWithAnIncompleteHeadIsToldToReconnect(String suffix) {
    EmbeddedChannel socket = openSocket();
    assertThat(ConnectionBudget.getAccount(socket).tryAddBytes(POOL_BYTES - 8192)).isTrue();

    assertThat(sendText(socket, "GET /v1/events?stream=" + "x".repeat(20_000) + suffix))
        .startsWith("HTTP/1.1 200")
        .contains("Access-Control-Allow-Origin: *", "retry: 1000");
    assertThat(socket.isOpen()).isFalse();
  }

  @Test
  void smallResponsesOfStalledClientsWithATokenAreBounded() {
    String requests = "GET /missing HTTP/1.1\r\n\r\n".repeat(40);
    for (int i = 0; i < 200; i++) {
      EmbeddedChannel socket = stallOutput(openSocket());
      assertThat(ConnectionBudget.getAccount(socket).trySetAuthenticated(true)).isTrue();
      sendText(socket, requests);
    }

    assertThat(countUnsentBytes()).isLessThan(POOL_BYTES + 200 * (4 << 10));
    assertThat(sendText(openSocket(), requests)).startsWith("HTTP/1.1 404");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 16_384, 16_385, 30_000, 32_768, 32_769, 70_000, 200_000})
  void responsesOfAnySizeWithoutATokenStayWithinTheirPool(int bodyBytes) {
    openStalledClients(200, bodyBytes, /* authenticated= */ false);

    // Netty adds an overhead per buffer.
    assertThat(countUnsentBytes()).isBetween(1L, POOL_BYTES * 9L / 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 16_384, 16_385, 30_000, 32_768, 32_769, 70_000, 200_000})
  void responsesOfAnySizeWithATokenAreBounded(int bodyBytes) {
    openStalledClients(200, bodyBytes, /* authenticated= */ true);

    assertThat(countUnsentBytes())
        .isBetween(1L, POOL_BYTES + OUTPUT_BYTES * 5L / 4 + bodyBytes + 200 * (4 << 10));
  }

  @Test
  void responsesAboveTheHardLimitEvictStalledClients() {
    openStalledClients(200, 30_000, /* authenticated= */ true);

    cluster.advanceTime(Duration.ofSeconds(1));
    assertThat(sendText(openSocket(), "GET /body HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
    cluster.advanceTime(Duration.ofSeconds(1));

    assertThat(gateway.getOutputBudget().getUsedBytes()).isLessThan(OUTPUT_BYTES);
  }

  private void openStalledClients(int clientCount, int bodyBytes, boolean authenticated) {
    byte[] body = new byte[bodyBytes];
    gateway.addRoute(
        HttpMethod.GET,
        "/body",
        Access.Action.NONE,
        exchange -> exchange.sendBytes(200, "application/octet-stream", body));
    for (int i = 0; i < clientCount; i++) {
      EmbeddedChannel socket = stallOutput(openSocket());
      assertThat(ConnectionBudget.getAccount(socket).trySetAuthenticated(authenticated)).isTrue();
      sendText(socket, "GET /body HTTP/1.1\r\n\r\n".repeat(40));
      sockets.forEach(EmbeddedChannel::runPendingTasks);
    }
  }

  private long countUnsentBytes() {
    // An eviction closes its socket in a task.
    sockets.forEach(EmbeddedChannel::runPendingTasks);
    return sockets.stream()
        .filter(EmbeddedChannel::isOpen)
        .mapToLong(socket -> socket.unsafe().outboundBuffer().totalPendingWriteBytes())
        .sum();
  }

  @Test
  void smallResponsesAreChargedUntilTheSocketAcceptsThem() {
    EmbeddedChannel socket = stallOutput(openSocket());
    var account = ConnectionBudget.getAccount(socket);
    assertThat(account.trySetAuthenticated(true)).isTrue();
    sendText(socket, "GET /missing HTTP/1.1\r\n\r\n".repeat(40));
    assertThat(account.tryAddBytes(POOL_BYTES - 8192)).isFalse();

    socket.pipeline().removeFirst();
    socket.flush();

    assertThat(account.tryAddBytes(POOL_BYTES - 8192)).isTrue();
  }

  @Test
  void readersOfOneTokenLeaveCapacityForAnother() {
    String request = createEventsRequest("").replace("\r\n\r\n", "\r\nAuthorization: %s\r\n\r\n");
    for (int i = 0; i < 30; i++) {
      sendText(openSocket(), request.formatted("Bearer first"));
    }

    String response = sendText(openSocket(), request.formatted("Bearer second"));

    assertThat(response).isEmpty();
    assertThat(sendText(openSocket(), request.formatted("Bearer first")))
        .startsWith("HTTP/1.1 429");
  }

  @Test
  void tokenThatHoldsTheMostEvictsNoConnectionOfAnother() {
    String request =
        createEventsRequest("").replace("\r\n\r\n", "\r\nAuthorization: Bearer %s\r\n\r\n");
    EmbeddedChannel other = openSocket();
    sendText(other, request.formatted("other"));

    for (int i = 0; i < 200; i++) {
      sendText(openSocket(), request.formatted("largest").replaceAll("&stream=[1-9][0-9]", ""));
    }

    assertThat(countOpenSockets()).isPositive();
    assertThat(other.isOpen()).isTrue();
  }

  @Test
  void readersWithATokenEachEvictNoConnectionOfASharedToken() {
    String request =
        createEventsRequest("")
            .replace("\r\n\r\n", "\r\nAuthorization: Bearer %s\r\n\r\n")
            .replaceAll("&stream=[1-9][0-9]", "");
    for (int i = 0; i < 10; i++) {
      sendText(openSocket(), request.formatted("shared"));
    }
    List<EmbeddedChannel> sharedSockets = List.copyOf(sockets);

    for (int i = 0; i < 200; i++) {
      sendText(openSocket(), request.formatted("reader" + i));
    }

    assertThat(countOpenSockets()).isPositive();
    assertThat(sharedSockets).allMatch(EmbeddedChannel::isOpen);
  }

  @Test
  void setThatIsRefusedEvictsNoSmallerConnection() {
    for (int i = 0; i < POOL_BYTES / (64 << 10); i++) {
      var account = ConnectionBudget.getAccount(openSocket());
      assertThat(account.trySetAuthenticated(true) && account.tryAddBytes(64 << 10)).isTrue();
    }
    String body =
        IntStream.range(0, 100)
            .mapToObj(index -> "{\"stream\":\"" + index + "\"}")
            .collect(Collectors.joining(",", "{\"streams\":[", "]}"));
    List<EmbeddedChannel> holders = List.copyOf(sockets);
    holders.forEach(
        holder -> ConnectionBudget.getAccount(holder).setCredentialHash(holders.indexOf(holder)));

    assertThat(sendText(openSocket(), createPost("/v1/events", body))).startsWith("HTTP/1.1 429");

    assertThat(countOpenSockets()).isPositive();
    assertThat(holders).allMatch(EmbeddedChannel::isOpen);
  }

  @Test
  void connectionsWithoutATokenEvictNoHandshakeOfAnotherAddress() {
    EmbeddedChannel handshake = openSocket(createSocketFrom("192.0.2.1"));
    for (int i = 0; i < 1000; i++) {
      openSocket(createSocketFrom("2001:db8::" + i));
    }

    assertThat(countOpenSockets()).isLessThan(1000);
    assertThat(sendText(handshake, "GET /missing HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
  }

  private static EmbeddedChannel createSocketFrom(String address) {
    return new EmbeddedChannel() {
      @Override
      protected SocketAddress remoteAddress0() {
        return new InetSocketAddress(InetAddresses.forString(address), 1);
      }
    };
  }

  @Test
  void burstOfHandshakesAboveThePoolLosesNone() throws Exception {
    int tlsHandshakeBytes = 16 << 10;
    for (int i = 0; i < 100; i++) {
      boolean unused = ConnectionBudget.getAccount(openSocket()).tryAddBytes(tlsHandshakeBytes);
    }

    KnownIssues.expectFailure(
        "A burst of new connections can exceed the memory for handshakes",
        "expected: 100L but was",
        () -> assertThat(countOpenSockets()).isEqualTo(100));
  }

  private static String createEventsRequest(String namePrefix) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "stream=" + namePrefix + index)
        .collect(Collectors.joining("&", "GET /v1/events?", " HTTP/1.1\r\n\r\n"));
  }

  /** Tails 100 absent streams, and returns the start of the response. */
  private String startReader(EmbeddedChannel socket, String namePrefix) {
    String refusal = sendText(socket, createEventsRequest(namePrefix));
    while (!cluster.callbacks.isEmpty()) {
      cluster.sendResponse(new Response.Absent(0));
    }
    return refusal + readText(socket);
  }

  @Test
  void stateOfAReaderForUndecidedAttemptsIsBounded() {
    EmbeddedChannel socket = openSocket();
    sendText(socket, "GET /v1/events?stream=s&view=provisional HTTP/1.1\r\n\r\n");
    var subscriber = cluster.subscribers.get(0);
    subscriber.onChange(new StreamChange.Snapshot(createTextStream("s", 0), List.of()));
    cluster.sendResponse(new Response.Described(createTextStream("s", 0)));
    readText(socket);
    RecordBatch records = RecordBatch.ofStrings("a");
    for (int i = 0; i < 10_000; i++) {
      subscriber.onChange(new StreamChange.Staged("withdrawn" + i, EPOCH, 0, records));
      if (i >= 100) {
        subscriber.onChange(new StreamChange.Withdrawn("withdrawn" + (i - 100), EPOCH));
      }
      assertThat(readText(socket)).doesNotContain("failure");
    }

    String lastText = "";
    for (int i = 0; i < 10_000 && !lastText.contains("failure"); i++) {
      subscriber.onChange(new StreamChange.Staged("open" + i, EPOCH, 0, records));
      lastText = readText(socket);
    }

    assertThat(lastText).contains("event: failure", "OVERLOADED");
  }

  @Test
  void attemptsOfManyStreamsAreChargedToTheirReader() {
    EmbeddedChannel socket = openSocket();
    sendText(socket, createEventsRequest("").replace("?", "?view=provisional&"));
    for (int i = 0; i < 100; i++) {
      StreamInfo stream =
          createTextStream(((Query.StreamQuery) cluster.requests.get(i)).stream(), 0);
      cluster.subscribers.get(i).onChange(new StreamChange.Snapshot(stream, List.of()));
      cluster.sendResponse(new Response.Described(stream));
    }
    assertThat(readText(socket)).startsWith("HTTP/1.1 200");

    // The producer names alone take three times POOL_BYTES.
    RecordBatch records = RecordBatch.ofStrings("a");
    String lastText = "";
    for (int i = 0; i < 3000 && !lastText.contains("failure"); i++) {
      var staged = new StreamChange.Staged("p".repeat(1000) + i, EPOCH, 0, records);
      cluster.subscribers.get(i % 100).onChange(staged);
      cluster.advanceTime(Duration.ofMillis(50));
      lastText = readText(socket);
    }
    String lastEvent = lastText;
    assertThat(lastEvent).contains("event: ");

    assertThat(lastEvent).contains("event: failure", "OVERLOADED");
  }

  /** The cursors are paused, because the descriptions are unanswered. */
  @ParameterizedTest
  @ValueSource(strings = {"attempts", "contentType", "endReason"})
  void feedsOfPausedCursorsAreChargedAndReleased(String largeField) {
    EmbeddedChannel socket = openSocket();
    sendText(socket, createEventsRequest("").replace("?", "?view=provisional&"));
    String text = "x".repeat(POOL_BYTES / 100);
    var stream =
        new StreamInfo(
            "s",
            1,
            largeField.equals("contentType") ? text : "text/plain",
            0,
            0,
            false,
            largeField.equals("endReason") ? text : null,
            Expiry.NEVER,
            "",
            0,
            0);
    var attempt =
        new StreamChange.StagedAttempt(largeField.equals("attempts") ? text : "p", EPOCH, 1);

    List.copyOf(cluster.subscribers)
        .forEach(
            subscriber -> subscriber.onChange(new StreamChange.Snapshot(stream, List.of(attempt))));

    assertThat(readText(socket)).startsWith("HTTP/1.1 429");
    socket.close();
    assertThat(ConnectionBudget.getAccount(openSocket()).tryAddSharedBytes(POOL_BYTES)).isTrue();
  }

  @Test
  void fullPoolEndsNoTailWithOneAttemptPerStream() {
    EmbeddedChannel socket = openSocket();
    sendText(socket, createEventsRequest("").replace("?", "?view=provisional&"));
    for (int i = 0; i < 100; i++) {
      StreamInfo stream =
          createTextStream(((Query.StreamQuery) cluster.requests.get(i)).stream(), 0);
      cluster.subscribers.get(i).onChange(new StreamChange.Snapshot(stream, List.of()));
      cluster.sendResponse(new Response.Described(stream));
    }
    assertThat(readText(socket)).startsWith("HTTP/1.1 200");
    for (int byteCount = POOL_BYTES; byteCount > 0; byteCount /= 2) {
      boolean unused = ConnectionBudget.getAccount(socket).tryAddSharedBytes(byteCount);
    }

    for (int i = 0; i < 100; i++) {
      cluster
          .subscribers
          .get(i)
          .onChange(new StreamChange.Staged("workflow", EPOCH, 0, RecordBatch.ofStrings("a")));
      cluster.advanceTime(Duration.ofMillis(50));
      assertThat(readText(socket)).contains("event: provisional").doesNotContain("failure");
    }
  }

  @Test
  void batchIsChargedByItsOperations() {
    String body = "{\"operations\":[{}" + ",{}".repeat(4000) + "]}";

    assertThat(sendText(openSocket(), createPost("/v1/attempts/batch", body)))
        .startsWith("HTTP/1.1 429");
  }

  @Test
  void uploadsOfDisconnectedClientsCountUntilTheClusterAnswers() {
    String upload = createPost("/v1/stream/s", '"' + "x".repeat(100_000) + '"');
    for (int i = 0; i < 20; i++) {
      EmbeddedChannel socket = openSocket();
      sendText(socket, upload);
      socket.close();
    }
    assertThat(cluster.callbacks).hasSize(2);
    assertThat(sendText(openSocket(), upload)).startsWith("HTTP/1.1 429").contains("disconnected");
    assertThat(sendText(openSocket(), createPost("/v1/stream/s", "1"))).isEmpty();

    cluster.sendResponse(NO_LEADER);

    assertThat(sendText(openSocket(), upload)).isEmpty();
    assertThat(cluster.callbacks).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST", "PUT"})
  void grantIsCheckedBeforeTheBodyIsParsed(String method) {
    gateway.setAccessPolicy((exchange, access) -> new Response.Refused(ErrorCode.FORBIDDEN, "no"));

    assertThat(sendText(openSocket(), createPost("/v1/stream/s", "{").replace("POST", method)))
        .startsWith("HTTP/1.1 403");
  }

  @Test
  void parserSharesNoFieldNameBetweenRequests() throws IOException {
    assertThat(parseFieldName()).isEqualTo("name").isNotSameAs(parseFieldName());
  }

  private static String parseFieldName() throws IOException {
    try (JsonParser parser = JsonBody.FACTORY.createParser("{\"name\":1}".getBytes(UTF_8))) {
      parser.nextToken();
      return parser.nextFieldName();
    }
  }

  @Test
  void recordMayHaveALongKey() {
    String record = "{\"" + "k".repeat(60_000) + "\":1}";

    assertThat(sendText(openSocket(), createPost("/v1/stream/s", record))).isEmpty();
    assertThat(cluster.requests).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/stream/s?offset=-1&live=sse", "/v1/events?stream=s"})
  void stalledReadersShareAnExpandedEncoding(String target) {
    for (int i = 0; i < 50; i++) {
      openStalledTail(target, "s");
    }

    commitText(0, "\n\u0001".repeat(8000).getBytes(UTF_8), (byte) 'a');

    assertThat(countOpenSockets()).isEqualTo(50);
    assertThat(gateway.getOutputBudget().getUsedBytes()).isBetween(1L, (long) OUTPUT_BYTES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/stream/%s?offset=-1&live=sse", "/v1/events?stream=%s"})
  void expandedEncodingsOfDifferentStreamsAreBounded(String target) {
    for (int i = 0; i < 50; i++) {
      openStalledTail(target.formatted("s" + i), "s" + i);
    }

    for (int i = 49; i >= 0; i--) {
      commitText(i, (i + "\n\u0001".repeat(8000)).getBytes(UTF_8), (byte) 'a');
    }

    assertThat(gateway.getOutputBudget().getUsedBytes()).isLessThan(OUTPUT_BYTES * 3 / 2);
    assertThat(countOpenSockets()).isBetween(10L, 40L);
  }

  @Test
  void stalledTailsBelow32KibAreEvictedAboveTheHardLimit() {
    String text = "\u0001".repeat(5000); // 30 KB with JSON escapes.
    for (int i = 0; i < 200; i++) {
      openStalledTail("/v1/events?stream=s" + i, "s" + i);
      commitText(cluster.subscribers.size() - 1, (i + text).getBytes(UTF_8), (byte) 'a');
      cluster.advanceTime(Duration.ofMillis(20));
    }
    cluster.advanceTime(Duration.ofSeconds(1));

    assertThat(gateway.getOutputBudget().getUsedBytes())
        .isBetween(OUTPUT_BYTES / 2L, OUTPUT_BYTES * 11L / 8);
  }

  @Test
  void expandedResponsesOfStalledClientsAreBounded() {
    String request =
        createPost("/v1/attempts/batch", "{\"operations\":[{}" + ",{}".repeat(999) + "]}");
    for (int i = 0; i < 50; i++) {
      sendText(stallOutput(openSocket()), request);
    }
    assertThat(gateway.getOutputBudget().getUsedBytes()).isLessThan(OUTPUT_BYTES * 3 / 2);
    assertThat(sendText(openSocket(), request)).startsWith("HTTP/1.1 503");

    cluster.advanceTime(Duration.ofSeconds(1));
    sendText(openSocket(), request);
    cluster.advanceTime(Duration.ofSeconds(1));

    assertThat(sendText(openSocket(), request)).startsWith("HTTP/1.1 200");
  }

  @Test
  void textTailReadsNoEarlierRecord() {
    EmbeddedChannel socket = openSocket();
    sendText(socket, "GET /v1/stream/s?offset=now&live=sse HTTP/1.1\r\n\r\n");
    StreamInfo stream = createTextStream("s", 5000);
    cluster.subscribers.get(0).onChange(new StreamChange.Snapshot(stream, List.of()));
    cluster.sendResponse(new Response.Described(stream));
    cluster.runUntilIdle();

    assertThat(readText(socket)).startsWith("HTTP/1.1 200");
    assertThat(cluster.requests).noneMatch(Query.Read.class::isInstance);
  }

  private void openStalledTail(String target, String name) {
    EmbeddedChannel socket = openSocket();
    sendText(socket, "GET " + target + " HTTP/1.1\r\n\r\n");
    StreamInfo stream = createTextStream(name, 0);
    cluster
        .subscribers
        .get(cluster.subscribers.size() - 1)
        .onChange(new StreamChange.Snapshot(stream, List.of()));
    cluster.sendResponse(new Response.Described(stream));
    assertThat(readText(socket)).startsWith("HTTP/1.1 200");
    stallOutput(socket);
  }

  private void commitText(int subscriberIndex, byte[] text, byte lastByte) {
    RecordBatch records = RecordBatch.of(List.of(Bytes.concat(text, new byte[] {lastByte})));
    cluster
        .subscribers
        .get(subscriberIndex)
        .onChange(new StreamChange.Committed("p", EPOCH, 0, 1, records));
    cluster.runUntilIdle();
  }

  private static StreamInfo createTextStream(String name, long nextOffset) {
    return new StreamInfo(
        name, 1, "text/plain", 0, nextOffset, false, null, Expiry.NEVER, "", 0, 0);
  }

  private static String createPost(String path, String body) {
    return "POST %s HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, body.length(), body);
  }

  private EmbeddedChannel openSocket() {
    return openSocket(new EmbeddedChannel());
  }

  private EmbeddedChannel openSocket(EmbeddedChannel socket) {
    socket.freezeTime();
    sockets.add(socket);
    budget.addChannel(socket);
    gateway.installHandlers(socket.pipeline());
    return socket;
  }

  private static EmbeddedChannel stallOutput(EmbeddedChannel socket) {
    socket
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    return socket;
  }

  private long countOpenSockets() {
    cluster.runUntilIdle();
    sockets.forEach(EmbeddedChannel::runPendingTasks);
    return sockets.stream().filter(EmbeddedChannel::isOpen).count();
  }

  private String sendText(EmbeddedChannel socket, String text) {
    socket.writeInbound(Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
    return readText(socket);
  }

  private String readText(EmbeddedChannel socket) {
    cluster.runUntilIdle();
    StringBuilder text = new StringBuilder();
    for (ByteBuf bytes = socket.readOutbound(); bytes != null; bytes = socket.readOutbound()) {
      text.append(bytes.toString(UTF_8));
      bytes.release();
    }
    return text.toString();
  }
}
