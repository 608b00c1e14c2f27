package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.gateway.http.events.EventId;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.testsupport.KnownIssues;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests how a node that is isolated, starting or stopping refuses and ends tails. */
class TailFailureTest extends HttpConnectionFixture {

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
  void isolatedNodeRefusesAnyRequestUnexecutedIfItsProxyFailsOver() {
    String request = "DELETE /v1/stream/s HTTP/1.1\r\nProxy-Failover: true\r\n\r\n";
    gateway.setIsolationCheck(() -> true);

    assertThat(sendText(request)).startsWith("HTTP/1.1 502").contains("Request-Executed: false");
    gateway.setIsolationCheck(() -> false);
    assertThat(sendText(request)).isEmpty();
  }

  @Test
  void starvedNodeEndsItsTailsOnlyOnceItsLoopIsLate() {
    openTail();
    advancePolls(20);
    gateway.setStarvationCheck(() -> true);
    advancePolls(60);
    assertThat(readText()).isEmpty();

    cluster.advanceTime(Duration.ofMillis(250));
    advancePolls(2);

    assertThat(readText()).contains("event: failure", "UNAVAILABLE", "too little CPU time");
    assertThat(sendText("GET /v1/events?stream=s HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 503");
  }

  /** A node cannot tell a stall of both its peers from its own partition. */
  @Test
  void establishedTailSurvivesAStallOfThePeersForTwoSeconds() throws Exception {
    openTail();
    advancePolls(20);
    gateway.setIsolationCheck(() -> true);
    advancePolls(39);
    String events = readText();

    KnownIssues.expectFailure(
        "A stall of two nodes ends the tails on the third",
        "this node cannot reach a majority of its peers",
        () -> assertThat(events).isEmpty());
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
  @CsvSource({"text/event-stream, 200", "'*/*;q=0.1, Text/Event-Stream;q=1', 200", "*/*, 503"})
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
}
