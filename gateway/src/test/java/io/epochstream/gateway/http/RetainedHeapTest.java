package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.http.events.EventId;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2Headers;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the heap that unanswered requests retain with what their accounts were charged. */
class RetainedHeapTest {
  private static final long POOL_BYTES = 1L << 30;

  /** Covers loaded classes and the allocator's caches. */
  private static final long TOLERANCE_BYTES = 2 << 20;

  /** A socket, its first 4 KiB and its first tail, which the limit on connections bounds. */
  private static final long CONNECTION_BYTES = 16 << 10;

  private static final String ATTEMPT = "\"stream\":\"s\",\"epoch\":[0,1,1],\"writer\":\"w\"";

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final HttpGateway gateway =
      new HttpGateway(
          cluster,
          new FlushScheduler(cluster),
          new CpuPressure(0),
          cluster,
          cluster,
          HttpSettings.withLimits(Limits.DEFAULT).withMaxOutputBytes(32 << 20));
  private final ConnectionBudget budget = new ConnectionBudget(POOL_BYTES, POOL_BYTES, () -> 0);
  private final List<EmbeddedChannel> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() {
    sockets.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  static Stream<Named<String>> listRequests() {
    String heldAttempts =
        joinElements(40, task -> "{\"epoch\":[0," + task + ",1],\"recordCount\":1}");
    String position =
        "["
            + joinElements(
                3000, task -> "{\"stream\":\"s\",\"epoch\":[0," + task + ",1],\"recordCount\":1}")
            + "]";
    String eventId = new EventId(List.of("s")).getText().replace("null", "1.0");
    return Stream.of(
        Named.of(
            "set",
            createPost(
                "/v1/events?provisionalIds=true",
                "{\"streams\":["
                    + joinElements(1000, index -> "{\"stream\":\"s" + index + "\"}")
                    + "]}")),
        Named.of(
            "set with held attempts",
            createPost(
                "/v1/events?view=provisional",
                "{\"streams\":["
                    + joinElements(
                        500,
                        index ->
                            "{\"stream\":\"s"
                                + index
                                + "\",\"provisional\":["
                                + heldAttempts
                                + "]}")
                    + "]}")),
        Named.of(
            "tail with held attempts",
            "GET /v1/events?view=provisional&stream=s&lastEventId="
                + eventId
                + "*"
                + Base64.getUrlEncoder().withoutPadding().encodeToString(position.getBytes(UTF_8))
                + " HTTP/1.1\r\n\r\n"),
        Named.of(
            "batch of commits",
            createPost(
                "/v1/attempts/batch",
                "{\"operations\":["
                    + joinElements(2000, index -> "{\"op\":\"commit\"," + ATTEMPT + "}")
                    + "]}")),
        Named.of(
            "batch of appends",
            createPost(
                "/v1/attempts/batch",
                "{\"operations\":["
                    + joinElements(
                        2000,
                        index ->
                            "{\"op\":\"append\"," + ATTEMPT + ",\"sequence\":0,\"records\":[1]}")
                    + "]}")),
        Named.of(
            "open",
            createPost(
                "/v1/attempts/open",
                "{"
                    + ATTEMPT
                    + ",\"startedAtMs\":1,\"concurrentTasks\":["
                    + joinElements(50_000, task -> "" + task)
                    + "]}")),
        Named.of(
            "rollback",
            createPost(
                "/v1/attempts/rollback",
                "{"
                    + ATTEMPT
                    + ",\"sequence\":1,\"sequences\":["
                    + joinElements(50_000, index -> "" + index)
                    + "]}")),
        Named.of(
            "seed",
            createPost(
                "/v1/streams/seed",
                "{\"stream\":\"s\",\"startedAtMs\":1,\"producerPrefixes\":["
                    + joinElements(50_000, index -> "\"p\"")
                    + "]}")),
        Named.of(
            "plain append",
            createPost("/v1/stream/s", "[" + joinElements(100_000, index -> "1") + "]")));
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void unansweredRequestsRetainNoMoreThanTheirCharge(String request) {
    int requestCount = 20;
    // The receive budget allows for a body and one copy.
    long bodyBytes = request.startsWith("POST /v1/events") ? 0 : 2L * request.length();
    long initialBytes = measureHeapBytes();

    for (int i = 0; i < requestCount; i++) {
      assertThat(sendText(openSocket(), request)).isEmpty();
    }

    assertThat(measureHeapBytes() - initialBytes)
        .isLessThan(
            budget.getUsedBytes(/* authenticated= */ true)
                + requestCount * (CONNECTION_BYTES + bodyBytes)
                + TOLERANCE_BYTES);
  }

  @Test
  void objectsAndArraysCountAsValues() {
    String element = "{\"provisional\":[" + joinElements(1000, index -> "{}") + "]}";
    assertThat(
            sendText(
                openSocket(),
                createPost(
                    "/v1/events", "{\"streams\":[" + joinElements(300, index -> element) + "]}")))
        .startsWith("HTTP/1.1 413")
        .contains("262144 values");
  }

  @Test
  void feedCursorAboveTheLongestEncodingIsRefusedPermanently() {
    assertThat(
            sendText(
                openSocket(),
                createPost("/v1/commits", "{\"cursor\":\"" + "a".repeat(3 << 20) + "\"}")))
        .startsWith("HTTP/1.1 413");
  }

  @Test
  void incompleteFeedPagesAreBoundedAndUnreachableAfterTheDisconnect() {
    long initialBytes = measureHeapBytes();
    for (int i = 0; i < 30; i++) {
      sendText(openSocket(), "GET /v1/commits?records=true HTTP/1.1\r\n\r\n");
      int requestIndex = cluster.requests.size() - 1;
      // The last commit of each page stays unanswered.
      while (requestIndex < cluster.requests.size()
          && !(cluster.requests.get(requestIndex) instanceof Query.Read read
              && read.offset() == 99)) {
        var callbacks = new ArrayList<>(cluster.callbacks);
        var callback = callbacks.get(callbacks.size() - cluster.requests.size() + requestIndex);
        cluster.callbacks.remove(callback);
        callback.accept(answerFeedQuery(cluster.requests.get(requestIndex++)));
      }
    }

    // The pages have 120 MB of records, and may hold 8 MiB and one more page.
    assertThat(measureHeapBytes() - initialBytes)
        .isBetween(4L << 20, (13L << 20) + TOLERANCE_BYTES);
    sockets.forEach(EmbeddedChannel::close);
    cluster.advanceTime(Duration.ofSeconds(1));
    assertThat(cluster.callbacks).isNotEmpty();
    assertThat(measureHeapBytes() - initialBytes).isLessThan(TOLERANCE_BYTES);
  }

  private static Response answerFeedQuery(Request query) {
    if (query instanceof Query.Read read) {
      RecordBatch records = RecordBatch.ofStrings("1".repeat(40_000));
      return new Response.Records(
          HttpConnectionFixture.STREAM,
          List.of(new CommittedRecords(read.offset(), "", HttpConnectionFixture.EPOCH, records)));
    } else if (query instanceof Query.DescribeFeed) {
      return new Response.FeedDescribed(StreamHash.END, List.of(new FeedSegment(0, 0, 0, 100)), 0);
    }
    List<SequencedFeedEntry> entries =
        IntStream.range(0, 100)
            .mapToObj(
                offset ->
                    new SequencedFeedEntry(
                        offset,
                        FeedEntry.createCommit(
                            "s", 1, offset, 1, "", HttpConnectionFixture.EPOCH, 0)))
            .toList();
    return new Response.FeedEntries(StreamHash.END, null, entries, 100, 100);
  }

  @Test
  void idleHttp2SocketsWithoutATokenRetainNoMoreThanTheirCharge() {
    long initialBytes = measureHeapBytes();
    for (int i = 0; i < 400; i++) {
      EmbeddedChannel socket = addSocket();
      Http2TestClient client = new Http2TestClient(socket, cluster);
      gateway.installHttp2Handlers(socket.pipeline(), stream -> true);
      Http2Headers headers = Http2TestClient.createHeaders("GET", "/missing");
      IntStream.range(0, 110).forEach(index -> headers.add("a", "" + index));
      assertThat(client.startCall(headers, /* isComplete= */ true).status).isEqualTo("404");
      client.sendGet("/missing");
      // The first handler refers to the client, whose memory must not count.
      socket.pipeline().removeFirst();
    }

    assertThat(measureHeapBytes() - initialBytes)
        .isLessThan(budget.getUsedBytes(/* authenticated= */ false) + TOLERANCE_BYTES);
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  private static String joinElements(int count, IntFunction<String> element) {
    return IntStream.range(0, count).mapToObj(element).collect(Collectors.joining(","));
  }

  private static String createPost(String target, String body) {
    return "POST %s HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(target, body.length(), body);
  }

  private EmbeddedChannel addSocket() {
    EmbeddedChannel socket = new EmbeddedChannel();
    socket.freezeTime();
    sockets.add(socket);
    budget.addChannel(socket);
    return socket;
  }

  private EmbeddedChannel openSocket() {
    EmbeddedChannel socket = addSocket();
    gateway.installHandlers(socket.pipeline());
    return socket;
  }

  private String sendText(EmbeddedChannel socket, String text) {
    socket.writeInbound(Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
    cluster.runUntilIdle();
    StringBuilder response = new StringBuilder();
    for (ByteBuf bytes = socket.readOutbound(); bytes != null; bytes = socket.readOutbound()) {
      response.append(bytes.toString(UTF_8));
      bytes.release();
    }
    return response.toString();
  }
}
